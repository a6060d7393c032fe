package results

import (
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// Suspects says what has become of the failures of a series that were committed as suspect. A result never changes,
// so that follows from the pass's redos. Those in neither Open nor Recovered are plain failures by now.
type Suspects struct {
	// Open is those that are still in doubt: nobody has accepted them, and each redo's result is suspect too.
	Open frame.Set
	// Idle is those of the Open for which no redo owes a result. A retry leaves out those that its pass has too.
	Idle frame.Set
	// Recovered is those on which a redo has succeeded.
	Recovered frame.Set
}

// Suspects says what has become of a series' suspect failures.
func (c *Core) Suspects(s frame.Series) Suspects {
	all := c.outcomes(s).Suspect
	if all.Empty() {
		return Suspects{}
	}
	open := c.unaccepted(s)
	var inherited, recovered frame.Set
	if p, _ := c.Pass(s.Run, s.Pass); p.Retry { // the next retry is its sibling
		if s.Pass = p.Redoes; c.Control(s.Run, s.Pass).AcceptFailures {
			open = nil
		}
		inherited = c.outcomes(s).Suspect
	}
	for _, redo := range c.redosBelow(s.Run, s.Pass) {
		o := c.outcomes(s.InPass(redo.Name))
		open = open.Minus(o.Done.Minus(c.unaccepted(s.InPass(redo.Name))))
		recovered = recovered.Union(all.Intersect(o.Done).Minus(o.Failed))
	}
	idle := open.Minus(inherited).Minus(c.OwedByRedos(s, open))
	return Suspects{Open: open, Idle: idle, Recovered: recovered}
}

func (c *Core) unaccepted(s frame.Series) frame.Set {
	if c.Control(s.Run, s.Pass).AcceptFailures {
		return nil
	}
	return c.outcomes(s).Suspect
}

// OwedByRedos is those of a series' tasks that a redo has taken up, and has no result for. It may be cancelled.
func (c *Core) OwedByRedos(s frame.Series, tasks frame.Set) (owed frame.Set) {
	for _, redo := range c.redosBelow(s.Run, s.Pass) {
		plan := task.NewPlan(redo, func(name string) Pass { p, _ := c.Pass(s.Run, name); return p })
		owed = owed.Union(plan.Select(s.Stream, tasks).Minus(c.outcomes(s.InPass(redo.Name)).Done))
	}
	return owed
}

// redosBelow lists a pass's redos, their redos, and so on.
func (c *Core) redosBelow(run uint64, pass string) (redos []Pass) {
	for _, p := range c.Passes(run) {
		for above := p; above.Redoes != ""; above, _ = c.Pass(run, above.Redoes) {
			if above.Redoes == pass {
				redos = append(redos, p)
			}
		}
	}
	return redos
}
