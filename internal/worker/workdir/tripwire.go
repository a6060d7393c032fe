package workdir

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A tripwire tells whether a directory has been listed. A nil one is never tripped.
type tripwire struct {
	// byTime says that the access time tells, which was untouched. Otherwise the kernel's notices do.
	byTime bool
	opened atomic.Int32
}

// armForListing prefers the access time, since a user may have only 128 queues for notices.
func armForListing(dir string) (*tripwire, error) {
	if !keepsAccessTimes(dir) {
		return armForOpening(dir)
	}
	return &tripwire{byTime: true}, markUntouched(dir, stampOf(dir).modified)
}

// tripped takes the path at which its file is now.
func (t *tripwire) tripped(path string) bool {
	if t == nil {
		return false
	}
	if t.byTime {
		var info unix.Stat_t
		return unix.Lstat(path, &info) != nil || info.Atim.Nano() != untouched
	}
	takeNotices()
	return t.opened.Load() > 0
}

// CountOpenings gives a function that says how often a file has been opened for writing since.
func CountOpenings(path string) (count func() int, _ error) {
	t, err := armForOpening(path)
	return func() int {
		takeNotices()
		return int(t.opened.Load())
	}, err
}
