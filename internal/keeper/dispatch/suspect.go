package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A failure is suspect if it was committed only because its result was due: the program had not got past the frame
// (breakdown.go), or the other site had not tried it (sites.go). This file finds out when to try such frames again:
//
//	The program is mended once it has got past a suspect failure, or has succeeded on one as a canary.
//
// Package passes then begins a retry, which is a redo of those frames. The first pass's successes vouch for the
// program and the workers in the retry too, so a frame that is truly bad ends there as a plain failure.
type suspicion struct {
	suspects    []*series // those with Facts.Suspect
	suspectFrom time.Time
	checks      uint64
	check       *attempt // the last canary on a suspect failure
	mended      bool
}

// Mended lists the passes whose suspect failures are worth a retry.
func (t *Table) Mended() (passes []PassID) {
	for _, p := range t.passes {
		if p.mended {
			passes = append(passes, p.id)
		}
	}
	return passes
}

// updateSuspects applies a series' new facts.
func (t *Table) updateSuspects(s *series, before Facts) {
	if s.facts.Suspect.Equal(before.Suspect) {
		return
	}
	p := t.pass(s)
	if len(p.suspects) == 0 {
		p.suspectFrom = t.now
	}
	if s.facts.Suspect.Empty() {
		p.suspects = without(p.suspects, s)
	} else if before.Suspect.Empty() {
		p.suspects = append(p.suspects, s)
	}
	if !before.Suspect.Minus(s.facts.Suspect).Empty() { // a retry has begun, and the next needs a reason of its own
		p.check, p.mended = nil, false
	}
}

// reviewSuspects decides whether a pass's program is mended.
func (t *Table) reviewSuspects(p *pass) {
	if len(p.suspects) == 0 || p.mended {
		return
	}
	v := t.survey(p)
	p.mended = p.check != nil && p.check.State == work.Finished ||
		slices.ContainsFunc(p.suspects, func(s *series) bool { return v.vouchesFor(s.facts.Suspect[0].From) })
}

// checkSuspects tries one suspect failure at a time as a canary. Each waits for an eighth of the time for which the
// pass has had any, up to the deadline.
func (t *Table) checkSuspects(p *pass, slots *budget) {
	if len(p.suspects) == 0 || p.mended || p.contained || slots.spare(t)+slots.reserve <= 0 {
		return
	}
	if last := p.check; last != nil {
		rest := min(max(last.started.Sub(p.suspectFrom)/8, retryDeferredEvery), t.config.Deadline)
		if last.running() || t.now.Sub(last.vacated) < rest {
			return
		}
	}
	for e := t.ready.Front(); e != nil; e = e.Next() {
		if w := e.Value.(*worker); t.readyFor(w, p) {
			p.checks++
			s := p.suspects[p.checks%uint64(len(p.suspects))]
			lease, found := s.facts.canary(s.id, s.facts.Suspect, p.checks)
			if found {
				p.check = t.offer(w, p, lease)
				p.check.check = true
				t.counts.Canaries++
			}
			return
		}
	}
}
