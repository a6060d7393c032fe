package health

import (
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
)

// A sample need have only the runs that have changed, so no sum over them shows that something has just happened.
// Each run or stream is compared with its own last count.

// A tally has the latest count of each run.
type tally map[uint64]int

// risen takes in the next sample's runs, and picks those whose count has risen. Nothing in the first sample is news.
// Nor is the count of a run that is older than the newest in the earlier samples, and has only now been heard of.
func (t *tally) risen(runs []client.Run, count func(client.Run) int) (risen []client.Run) {
	first := *t == nil
	if first {
		*t = tally{}
	}
	var unknown []client.Run
	for _, r := range runs {
		if was, known := (*t)[r.Run]; known && count(r) > was {
			risen = append(risen, r)
		} else if !known && !first && count(r) > 0 {
			unknown = append(unknown, r)
		}
	}
	if len(unknown) > 0 {
		newest := slices.Max(append(slices.Collect(maps.Keys(*t)), 0))
		risen = append(risen, slices.DeleteFunc(unknown, func(r client.Run) bool { return r.Run < newest })...)
	}
	for _, r := range runs {
		(*t)[r.Run] = count(r)
	}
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
