//go:build !linux

package workdir

import "time"

func fileClock() int64 { return time.Now().UnixNano() }
