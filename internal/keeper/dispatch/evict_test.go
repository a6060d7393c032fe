package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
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

// Bug 889: nothing made room for a canary, so nothing showed that the program had been mended.
func TestAMendedPromptProgramGetsItsWorkersBackFromALaterPass(t *testing.T) {
	for _, width := range []int{1, 4} {
		for _, kills := range []bool{false, true} {
			t.Run(fmt.Sprint(width, " slots, kills: ", kills), func(t *testing.T) {
				w, broken := newWorld(t, 1, 1, 0), true
				hire := func(k *keeper) { w.hire(k, 4).programs["slow"] = "v1" }
				for _, k := range w.keepers {
					k.config.Widths = map[string]int{"prompt": width}
					hire(k)
					hire(k)
				}
				w.program = func(p *process, l work.Lease) (time.Duration, work.State) {
					switch {
					case l.Key.Pass != frame.Prompt:
						return time.Duration(100+l.Key.N%100) * time.Second, work.Finished
					case !broken:
						return time.Second, work.Finished
					case kills && !p.silent:
						p.silent = true
						w.after(time.Second, func() { hire(p.keeper) })
					}
					return moment, work.Failed
				}
				w.programs = map[string]string{}
				w.emit(100000)
				w.programs[frame.Prompt], w.entries(prompt("s000", 0).Series()).done = "prompt", w.readable["s000"]
				w.detectSecondRun(8)
				w.wait(time.Minute)
				w.programs["again"] = "slow"
				w.changedAll("again")
				w.wait(40 * time.Second)

				broken = false
				w.wait(30 * time.Second)
				if got := w.resultsOf(frame.Prompt); got != 8 {
					t.Errorf("half a deadline after the mend, %d of 8 frames have a result", got)
				}
			})
		}
	}
}
