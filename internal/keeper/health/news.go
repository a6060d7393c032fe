package health

import (
	"slices"

	"github.com/halcyon-daq/butterfly/client"
)

// Runs enter and leave the samples, so no sum over them shows that something has just happened.
// Each run or stream is compared with its own last count.

// A tally has one count for each run of the latest sample.
type tally map[uint64]int

// risen takes in the next sample's runs, and picks those whose count has risen. Nothing in the first sample is news.
// Nor is the count of a run that is older than the newest in the last sample, and has only now been heard of.
func (t *tally) risen(runs []client.Run, count func(client.Run) int) (risen []client.Run) {
	before, now := *t, make(tally, len(runs))
	var newest uint64
	for run := range before {
		newest = max(newest, run)
	}
	for _, r := range runs {
		now[r.Run] = count(r)
		if was, known := before[r.Run]; before != nil && now[r.Run] > was && (known || r.Run > newest) {
			risen = append(risen, r)
		}
	}
	*t = now
	return risen
}

// NewLosses is the runs that have lost frames since the sample before the latest.
func (m *Monitor) NewLosses() []client.Run { return m.newLosses }

func (m *Monitor) newlyRefused(s Stream) bool {
	if before := m.streams[s.Series]; before != nil {
		return s.Throttled > before.throttled
	}
	return s.Throttled > 0 && slices.ContainsFunc(m.newLosses, func(r client.Run) bool { return r.Run == s.Series.Run })
}

func sentAfterEnd(r client.Run) int { return r.BeyondEnd + r.LostBeyondEnd + r.Rejected }
