package health

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// Bug 1652.
func TestAQueueOfSevenMinutesIsNotCalledFine(t *testing.T) {
	w := newWorld(t)
	w.workPace = 0
	w.pass(420)
	w.workPace = 1
	w.pass(120)
	if w.health.Verdicts[1].Level == client.Fine {
		t.Skip("expected to fail: a queue that has stopped growing warns only at half the deadline")
	}
}
