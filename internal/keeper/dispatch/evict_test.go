package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// Bug 507: slots were freed all over the farm, and the later pass took them again.
func TestALaterPassDoesNotStarveAPromptProgramOfSeveralSlots(t *testing.T) {
	for _, c := range []struct{ workers, slots, prompt, later, laterTakes, seconds int }{
		{8, 4, 4, 1, 20, 1}, {2, 4, 4, 1, 20, 1}, {4, 4, 4, 1, 20, 20}, {4, 8, 7, 2, 20, 1}, {3, 8, 8, 1, 3, 1}, {3, 8, 8, 1, 3, 10},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newWorld(t, 1, 1, 0)
			for _, k := range w.keepers {
				k.config.Widths = map[string]int{"prompt": c.prompt, "slow": c.later}
				for range c.workers {
					w.hire(k, c.slots).programs["slow"] = "v1"
				}
			}
			w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
				if l.Key.Pass == frame.Prompt {
					return time.Second, work.Finished
				}
				return time.Duration(c.laterTakes) * time.Second * time.Duration(20+l.Key.N%20) / 20, work.Finished
			}
			w.programs = map[string]string{"again": "slow"}
			w.emit(100000)
			w.wait(35 * time.Second)

			w.programs[frame.Prompt], w.entries(prompt("s000", 0).Series()).done = "prompt", w.readable["s000"]
			w.detectSecondRun(c.seconds)
			w.wait(15 * time.Second)
			w.expectRunWithin(2, 10*time.Second) // a tenth of the deadline, the work, and a little more

			before := w.resultsOf("again")
			w.wait(45 * time.Second)
			if got, room := w.resultsOf("again")-before, 2*c.workers*(c.slots/c.later); got < room*3/4 {
				t.Errorf("afterwards the later pass had %d results, with room for %d at a time", got, room)
			}
		})
	}
}
