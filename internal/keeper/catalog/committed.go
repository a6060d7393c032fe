package catalog

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// The ledger's news of a result can come before the stores' news of its output. So an output that no store is known to
// have proves nothing, until every store that answers has been asked since its commit was heard.

// commits are the outputs that were heard of since some time, and those of the round before.
type commits struct {
	since          time.Time
	latest, before map[frame.Series]frame.Set
}

func (c *commits) add(name frame.Series, outputs frame.Set) {
	if c.latest == nil {
		c.latest = map[frame.Series]frame.Set{}
	}
	c.latest[name] = c.latest[name].Union(outputs)
}

// ageCommits begins a new round once the stores have answered questions from after the last began.
func (v *View) ageCommits(now, answered time.Time) {
	c := &v.commits
	if !answered.After(c.since) {
		return
	}
	for name, outputs := range c.before {
		if r := v.runs[name.Run]; r != nil && !v.Unreadable(name, outputs).Empty() {
			r.version++
		}
	}
	*c = commits{since: now, before: c.latest}
}

// JustCommitted is the outputs of which the stores may have yet to tell.
func (v *View) JustCommitted(name frame.Series) frame.Set {
	return v.commits.latest[name].Union(v.commits.before[name])
}
