package catalog

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// The ledger's news of a result can come before the stores' news of its output. So an output that no store is known to
// have proves nothing, until every store that answers has been asked since its commit was heard.

// commits are a series' outputs that were heard of in one round, and those of the round before. They never change.
type commits struct {
	round          uint64
	latest, before frame.Set
}

// in is the outputs that were heard of in the present round or the last.
func (c *commits) in(round uint64) frame.Set {
	switch {
	case c != nil && c.round == round:
		return c.latest
	case c != nil && c.round == round+1:
		return c.before
	}
	return nil
}

// commitRounds has when the present round began, and the series with commits in it and in the last.
type commitRounds struct {
	since          time.Time
	latest, before []*series
}

// noteCommits is for a series that has just been touched.
func (v *View) noteCommits(s *series, outputs frame.Set) {
	round := v.commitRound
	if s.commits.in(round).Empty() {
		v.rounds.latest = append(v.rounds.latest, s)
	}
	s.commits = &commits{round, s.commits.in(round).Union(outputs), s.commits.in(round - 1)}
}

// ageCommits begins a new round once the stores have answered questions from after the last began.
func (v *View) ageCommits(now, answered time.Time) {
	if !answered.After(v.rounds.since) {
		return
	}
	for _, s := range v.rounds.before {
		if !v.Unreadable(s.name, s.commits.in(v.commitRound-1)).Empty() {
			v.touchRun(v.runs[s.name.Run])
		}
	}
	v.rounds, v.commitRound = commitRounds{since: now, before: v.rounds.latest}, v.commitRound+1
}

// JustCommitted is the outputs of which the stores may have yet to tell.
func (v *Facts) JustCommitted(name frame.Series) frame.Set {
	c := v.series(name).commits
	return c.in(v.commitRound).Union(c.in(v.commitRound - 1))
}
