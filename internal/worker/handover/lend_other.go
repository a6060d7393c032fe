//go:build !linux

package handover

import "os"

func advise([]byte, int) {}

// lend lends nothing here.
func lend(_ *os.File, frame []byte) (rest []byte, _ error) { return frame, nil }

func lendFile(_, _ *os.File, _ int64) (lent int64, _ error) { return 0, nil }

func drained(*os.File) bool { return true }
