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
	"TestTheRefusalsOfAFullBufferOnBusyDisksEnd": {
		"after its close", "bug-3061-late-results-on-slow-machines.md", func(s *Setup) { s.Deadline *= 3 },
	},
	"TestSlowDisks/seed/24": {
		"is refused though", "bug-1634-waste-on-crawling-disks.md", func(s *Setup) { s.SlowDrain = time.Minute },
	},
	"TestThinDisksOutlastAnOutage": {
		"gets an extra copy", "bug-3062-extra-copies-outlast-an-outage.md", func(s *Setup) { s.RecoversIn = 0 },
	},
}
