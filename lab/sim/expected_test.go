package sim

import "time"

// An expectedFailure is an open bug that a play shows with today's timing.
type expectedFailure struct {
	says  string // a part of the violation
	entry string // in the journal
	// around changes the setup so that the play goes on, to be held to every other promise.
	around func(*Setup)
}

// expectedFailures are by the names of their tests.
var expectedFailures = map[string]expectedFailure{
	// Bug 1637, which about one timing in nine of this schedule shows. None has refused a frame later than 14 s.
	"TestSlowDisks/seed/24": {
		"is refused though", "bug-1634-waste-on-crawling-disks.md", func(s *Setup) { s.SlowDrain = 20 * time.Second },
	},
}
