package sim

// An expectedFailure is an open bug that a play shows with today's timing.
type expectedFailure struct {
	says  string // a part of the violation
	entry string // in the journal
	// around changes the setup so that the play goes on, to be held to every other promise.
	around func(*Setup)
}

// expectedFailures are by the names of their tests.
var expectedFailures = map[string]expectedFailure{}
