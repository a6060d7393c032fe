package catalog

import (
	"slices"
	"time"
)

// LastLoss is when a run's latest loss was recorded. It is zero if the run has none.
func (v *Facts) LastLoss(run uint64) (latest time.Time) {
	for _, name := range v.Series(run, "") {
		if v.Summary(name).Lost.Empty() {
			continue
		}
		if refused := v.Record(name).LastRefusal(); refused.After(latest) {
			latest = refused // a gap has only the time of its first
		}
		stream := v.Stream(name)
		for _, gap := range slices.Concat(stream.Unsaved, stream.LostBeyondEnd) {
			if gap.LostAt.After(latest) {
				latest = gap.LostAt
			}
		}
	}
	return latest
}

// Savings sums the Savings of a run's streams.
func (v *Facts) Savings(run uint64) (total int) {
	for _, name := range v.Series(run, "") {
		total += v.Record(name).Savings()
	}
	return total
}
