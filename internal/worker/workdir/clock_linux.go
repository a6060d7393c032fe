package workdir

import "golang.org/x/sys/unix"

// fileClock is no later than the time that a file would get if it were written now.
func fileClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // every Linux has it
	return now.Nano()
}
