//go:build !linux

package handover

import "os"

func advise([]byte, int) {}

// lend lends nothing here.
func lend(_ *os.File, frame []byte) (rest []byte, _ error) { return frame, nil }

func drained(*os.File) bool { return true }
