//go:build !linux

package handover

import "os"

func createInMemory() (writer, reader *os.File, err error) { return createIn(os.TempDir()) }
