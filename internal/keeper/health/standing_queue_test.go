package health

import "testing"

// Bug 1652.
func TestAQueueOfSevenMinutesIsNotCalledFine(t *testing.T) {
	w := newWorld(t)
	w.workPace = 0
	w.pass(420)
	w.workPace = 1
	w.pass(120)
	w.troubles("warning: Processing is falling behind")
}
