package sim

import (
	"sync/atomic"
	"testing"
)

// An expectedFailure is an open bug that a play shows with today's timing.
type expectedFailure struct {
	says  string // a part of the violation
	entry string // in the journal
	// around changes the setup so that the play goes on, to be held to every other promise.
	around func(*Setup)
}

// expectedFailures are by the names of their tests.
var expectedFailures = map[string]expectedFailure{}

// excuseAtMost returns a counter for the subtests that show an open bug. The test fails if more than most of them do.
func excuseAtMost(t *testing.T, most uint64) *atomic.Uint64 {
	var excused atomic.Uint64
	t.Cleanup(func() {
		if excused.Load() > most {
			t.Errorf("%d schedules show a known bug, which may show in only %d", excused.Load(), most)
		}
	})
	return &excused
}
