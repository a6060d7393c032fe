package judge

import (
	"time"

	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
)

// measureSlices times each time slice by the frame with the longest added wait. A frame with no result is left out.
func (c *Case) measureSlices() {
	longest := map[int]time.Duration{} // by tick
	for f := range c.fates() {
		if wait, ok := c.addedWait(f); ok {
			if before, timed := longest[f.Tick]; !timed || wait > before {
				longest[f.Tick] = wait
			}
		}
	}
	var waits []time.Duration
	for _, wait := range longest {
		waits = append(waits, wait)
	}
	c.verdict.SliceWait = summarize(waits)
}

// measureEnds finds the run that took longest from its last frame's close to done.
func (c *Case) measureEnds() {
	for _, run := range c.plan.Runs {
		done := c.doneAt(run)
		if done >= never {
			done = max(c.audit[0], c.audit[1])
			c.note("run %d was never done: end_to_done_s runs to the audit", run.Number)
		}
		ended := c.plan.Closes(run.First + run.Frames - 1)
		c.verdict.EndToDone = max(c.verdict.EndToDone, round((done - ended).Seconds()))
	}
}

// doneAt is when a run's end had been accepted, and each of its frames either
// had a loss record, or was listed at both sites and had its prompt result.
func (c *Case) doneAt(run workload.Run) moment {
	done := c.agreed(history.EndRun, run.Number, "")
	for _, s := range c.seriesOf(run) {
		for i := range s.fates {
			if f := &s.fates[i]; f.survives() {
				done = max(done, f.here[0], f.here[1], f.results[0].firstSeen())
			} else {
				done = max(done, f.lost)
			}
		}
	}
	return done
}

// measureExposure adds up the time from each accepted frame's close until it was first listed as saved, or as lost.
func (c *Case) measureExposure() {
	var hours float64
	for f := range c.fates() {
		if f.accepted() {
			hours += max(min(f.firstSaved(), f.lost, max(c.audit[0], c.audit[1]))-f.closed, 0).Hours()
		}
	}
	c.verdict.FrameHoursInOneLocation = round(hours)
}
