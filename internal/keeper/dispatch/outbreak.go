package dispatch

import (
	"slices"
	"time"
)

// An outbreak is a time in which one frame has come to count as deadly, and nothing in its pass has succeeded.
// The program may kill whatever worker runs it, and no frame can be blamed for that. So the outbreak is contained:
//
//	The pass stalls. It gets no attempts but one canary at a time, at ever longer intervals, until any succeeds.
//
// A pass that has worked before is given time first, since a storm of preemption looks the same. And no canary
// can help where the frames are all that there is to go by: see unprovable.
type outbreak struct {
	clearedAt time.Time // the pass's last success
	brokeOut  time.Time
	contained bool
	probe     *attempt // the last canary
}

// noteOutbreak is told of each death.
func (t *Table) noteOutbreak(it *item) {
	if p := it.pass; p.brokeOut.IsZero() && it.deadly() && p.clearedAt.Before(it.firstDeath) {
		p.brokeOut = t.now
	}
}

// reviewOutbreak decides what deaths can show in a pass, and whether it must be kept from workers.
func (t *Table) reviewOutbreak(p *pass) {
	if !p.busy() {
		p.outbreak = outbreak{clearedAt: p.clearedAt}
	}
	if p.brokeOut.IsZero() && !slices.ContainsFunc(p.waiting, (*item).deadly) {
		return
	}
	// Nothing will ever succeed in a pass whose only task is deadly, and that is promised its result too.
	p.proven = t.hasGoodFrame(p)
	p.unprovable = !p.proven && (t.accepted(p) || t.hasOneTask(p))
	p.contained = !p.brokeOut.IsZero() && !p.unprovable && (!p.proven || t.since(p.brokeOut) > t.config.Deadline/4)
	if !p.contained || !t.probeIsDue(p) {
		return
	}
	free := func(w *worker) bool { return w.runs(p) && t.available(w) && w.hasRoomFor(p) }
	watched := func(w *worker) bool { return free(w) && w.probations[p] != nil }
	if i := slices.IndexFunc(t.roster, free); i >= 0 && !slices.ContainsFunc(t.roster, watched) {
		t.beginProbation(t.roster[i], p)
	}
}

// probeIsDue reports whether a contained pass may have a canary. Each waits for as long again
// as the outbreak had lasted when the last began, up to a quarter of the deadline.
func (t *Table) probeIsDue(p *pass) bool {
	if p.probe == nil {
		return true
	}
	rest := min(p.probe.started.Sub(p.brokeOut), t.config.Deadline/4)
	atWork := p.probe.running() && !p.probe.overdue
	return !atWork && t.now.Sub(p.probe.started) > rest
}

func (t *Table) hasOneTask(p *pass) bool {
	tasks := 0
	for _, stream := range p.streams {
		facts := t.config.Facts(p.series(stream))
		tasks += facts.Due.Union(facts.Coming).Union(facts.Done).Len()
	}
	return tasks == 1
}

// triesWithoutProof reports whether a deadly frame may have a trial on a worker that has shown nothing. All of this
// keeper's may be unfit for the program. So unless a person has accepted the failure, other keepers have half of the
// deadline to succeed before the last trial.
func (t *Table) triesWithoutProof(it *item) bool {
	return it.pass.unprovable && (it.strikes < strikesToFail-1 || t.since(it.firstDeath) >= t.longestDeferral() || t.accepted(it.pass))
}
