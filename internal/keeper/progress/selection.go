package progress

import (
	"slices"

	"github.com/halcyon-daq/butterfly/client"
)

// Select returns a function that sums up the runs which pass a test, the highest number first. Each call looks only at
// the runs that passed last time or have changed since, so the test must not turn true by time alone.
// Only one goroutine at a time may call it.
func (tr *Tracker) Select(test func(client.Run) bool) func() []client.Run {
	queue := tr.watch.NewQueue()
	return func() (runs []client.Run) {
		for _, id := range slices.Backward(queue.Take()) {
			if run, err := tr.Summary(id); err == nil && test(run) {
				runs = append(runs, run)
				queue.Again(id)
			}
		}
		return runs
	}
}

// SelectPasses is Select for passes.
func (tr *Tracker) SelectPasses(test func(client.Pass) bool) func() []client.Pass {
	runs := tr.Select(func(run client.Run) bool { return slices.ContainsFunc(run.Passes, test) })
	return func() (passes []client.Pass) {
		for _, run := range runs() {
			passes = append(passes, run.Passes...)
		}
		return slices.DeleteFunc(passes, func(p client.Pass) bool { return !test(p) })
	}
}
