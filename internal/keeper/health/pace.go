package health

import (
	"math"
	"time"

	"github.com/halcyon-daq/butterfly/client"
)

// paceWindow is how far back the workers' pace is compared with the detector's.
const (
	paceWindow = time.Minute
	third      = paceWindow / 3
)

// queued counts the prompt tasks that no worker has begun. A long task, or a span that is filling, is in no queue.
func queued(r reading, streams []Stream) int {
	unprocessed := 0 // these leave out gaps, cancelled passes, and frames that no site has
	for _, stream := range streams {
		unprocessed += stream.Unprocessed.Minus(stream.Exposed).Len()
	}
	return max(min(r.total.Due-r.total.Results, unprocessed)-r.workers.Busy, 0)
}

// leastQueues is the shortest that the queue has been in each third of the window, the latest first.
// Tasks come in bursts, so its other lengths say little.
func (m *Monitor) leastQueues() [3]int {
	least := [3]int{math.MaxInt, math.MaxInt, math.MaxInt}
	for _, r := range m.last(paceWindow - 1) {
		i := m.latest().at.Sub(r.at) / third
		least[i] = min(least[i], r.queued)
	}
	return least
}

func (m *Monitor) resultsIn(while time.Duration) float64 {
	return float64(m.last(while).rise(func(r reading) int64 { return int64(r.total.Results) }))
}

// standingWait is how many seconds a task spends in a queue that the workers are not working off. It is 0 unless that
// is longer than the window, and than a tenth of the deadline.
func (m *Monitor) standingWait() float64 {
	least, done := m.leastQueues(), m.resultsIn(paceWindow)
	if done == 0 || float64(least[2]-least[0]) > done/10 {
		return 0
	}
	wait := float64(min(least[0], least[1], least[2])) / done * paceWindow.Seconds()
	if wait <= max(paceWindow, m.config.Deadline/10).Seconds() {
		return 0
	}
	return wait
}

// shortfall is the share of new prompt tasks that the workers do not keep up with, or 0 if it is under a tenth.
// A wave of preemptions is one step, so the queue must have grown twice.
func (m *Monitor) shortfall() float64 {
	least := m.leastQueues()
	if least[0] <= least[1] || least[1] <= least[2] {
		return 0
	}
	growth := float64(min(least[0]-least[1], least[1]-least[2]))
	if share := growth / (growth + m.resultsIn(third)); share > 0.1 {
		return share
	}
	return 0
}

// forecastLateness says when the first result will be late. The wait grows by the shortfall every second.
func (m *Monitor) forecastLateness(h *client.Health) {
	if share := m.shortfall(); share > 0 {
		h.LateSeconds = max(h.DeadlineSeconds-h.OldestUnprocessedSeconds, 0) / share
	}
}

// pace warns of that long before half the deadline is used.
func (f facts) pace(d *draft) {
	if f.LateSeconds > 0 {
		d.raise(client.Warning, "Processing is falling behind", f.orStoppage(fallingBehind),
			"Frames come faster than results. At this rate results will be late in about %s.", span(f.LateSeconds))
	} else if f.standingWait > 0 {
		d.raise(client.Warning, "Processing is falling behind", f.orStoppage(fallingBehind),
			"Frames wait about %s for a worker, and the queue is not shrinking.", span(f.standingWait))
	}
}
