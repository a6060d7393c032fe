package lineage

import (
	"context"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// A distrust is all that puts results of one pass in doubt.
type distrust struct {
	records []results.Distrust
	redos   []results.Pass // each distrusts a worker, but only in the tasks that it redoes
}

func (q *Inquiry) distrustOf(pass string) distrust {
	d, known := q.distrusts[pass]
	if !known {
		d.records = q.db.Distrusts(q.run, pass)
		for _, p := range q.passes {
			if p.Redoes == pass && p.Distrusts != "" {
				d.redos = append(d.redos, p)
			}
		}
		q.distrusts[pass] = d
	}
	return d
}

func (q *Inquiry) distrusted(r results.Result) bool {
	d := q.distrustOf(r.Key.Pass)
	return slices.ContainsFunc(d.records, func(d results.Distrust) bool { return d.Covers(&r) }) ||
		slices.ContainsFunc(d.redos, func(p results.Pass) bool { return r.MadeBy(p.Distrusts) && q.covers(p, r.Key) })
}

// trusted is false for a result that is distrusted, until a trusted attempt has had the same outcome.
func (q *Inquiry) trusted(ctx context.Context, r results.Result) (bool, error) {
	if !q.distrusted(r) {
		return true, nil
	}
	all, err := q.resultsOf(ctx, r.Key)
	return slices.ContainsFunc(all, func(o results.Result) bool {
		return o.SameOutcome(r) && !q.distrusted(o)
	}), err
}

// AnyDistrust reports whether a result in a pass's family may be distrusted.
func (j *Judge) AnyDistrust(p results.Pass) bool {
	passes, distrusts := j.db.Passes(p.Run), func(p results.Pass) bool { return p.Distrusts != "" }
	return len(j.db.Distrusts(p.Run, FirstOf(p.Name, passes))) > 0 ||
		slices.ContainsFunc(passes, distrusts) && slices.ContainsFunc(familyOf(p.Name, passes), distrusts)
}
