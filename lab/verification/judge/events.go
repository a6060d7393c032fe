package judge

import (
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// eventLog: a follower that takes its cursor from keeper to keeper gets the events that each keeper lists in the end,
// once and in their order. Its cursor never lapses, since no act destroys both the ledger and its backups.
func eventLog(h *history, v *Verdict) {
	var followed []record.Entry
	for _, e := range h.logs {
		if !e.Log.Final {
			v.require(e.Log.Status != http.StatusGone, e.To, "%s no longer has the follower's cursor", e.Log.Keeper)
			followed = append(followed, e.Log.Entries...)
		}
	}
	for _, e := range h.logs {
		if !e.Log.Final {
			continue
		}
		h.requireMilestones(v, e.Log.Keeper, e.Log.Entries)
		for i, listed := range e.Log.Entries[:min(len(followed), len(e.Log.Entries))] {
			v.require(listed == followed[i], e.To,
				"event %d is %+v at %s, and was %+v", i, listed, e.Log.Keeper, followed[i])
		}
	}
	if len(h.logs) > 0 {
		h.requireMilestones(v, "the follower", followed)
	}
}

// requireMilestones requires each of the run's milestones once, with the count that the record bears out.
func (h *history) requireMilestones(v *Verdict, who string, entries []record.Entry) {
	for _, want := range record.Milestones(h.Passes) {
		want.Frames, want.Results = h.counts(want)
		got := slices.DeleteFunc(slices.Clone(entries), func(e record.Entry) bool { return !e.Marks(h.Run, want) })
		v.require(len(got) == 1 && got[0].Frames == want.Frames && got[0].Results == want.Results, h.end.To,
			"%s has %+v for %s %s, with %d frames and %d results",
			who, got, want.Kind, want.Pass, want.Frames, want.Results)
	}
}

func (h *history) counts(milestone record.Entry) (frames, results int) {
	if milestone.Kind == "run_ended" {
		return h.end.End.Frames, 0
	}
	for _, f := range h.frames {
		if milestone.Kind == "run_settled" && !h.survived(f) {
			frames++
		}
		if _, done := f.results[milestone.Pass]; done {
			results++
		}
	}
	return frames, results
}
