package health

import (
	"math"
	"time"

	"github.com/halcyon-daq/butterfly/client"
)

// paceWindow is how far back the workers' pace is compared with the detector's.
const paceWindow = time.Minute

// queued counts the prompt tasks that no worker has begun. A long task, or a span that is filling, is in no queue.
func queued(r reading, streams []Stream) int {
	unprocessed := 0 // these leave out gaps, cancelled passes, and frames that no site has
	for _, stream := range streams {
		unprocessed += stream.Unprocessed.Minus(stream.Exposed).Len()
	}
	return max(min(r.total.Due-r.total.Results, unprocessed)-r.workers.Busy, 0)
}

// shortfall is the share of new prompt tasks that the workers do not keep up with, or 0 if it is under a tenth.
// Tasks come in bursts, and a wave of preemptions is one step. So it goes by the shortest that the queue has been in
// each third of the window, and that must have grown twice.
func (m *Monitor) shortfall() float64 {
	const third = paceWindow / 3
	w := m.last(paceWindow - 1)
	least := [3]int{math.MaxInt, math.MaxInt, math.MaxInt} // the latest first
	for _, r := range w {
		i := m.latest().at.Sub(r.at) / third
		least[i] = min(least[i], r.queued)
	}
	if least[0] <= least[1] || least[1] <= least[2] {
		return 0
	}
	growth := float64(min(least[0]-least[1], least[1]-least[2]))
	done := float64(m.last(third).rise(func(r reading) int64 { return int64(r.total.Results) }))
	if share := growth / (growth + done); share > 0.1 {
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
	}
}
