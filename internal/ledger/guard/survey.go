package guard

import (
	"slices"
	"time"
)

// A Position is a log's last entry. Raft calls the log with the later one more up to date.
type Position struct{ Term, Index uint64 }

// Before reports whether p is less up to date than q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || (p.Term == q.Term && p.Index < q.Index)
}

// A Report is what one member has durably, and whether that can be trusted.
type Report struct {
	Term      uint64
	Last      Position
	Commit    uint64 // the last entry that it knows to be committed
	Current   bool   // it is known to have forgotten nothing
	HasLeader bool   // in Term
	Leads     bool

	foreign bool // see Survey.within
}

// blank reports whether the log has nothing but the list of members, which each
// writes for itself in term 1: the disk is new, or was wiped.
func (r Report) blank() bool { return r.Last.Term <= 1 }

// A Survey has each member's Report, the surveyor's own too, or nil if it gave none.
type Survey []*Report

// Fence is the term that the next survey asks every member to move up to, or zero.
func (g *Guard) Fence() uint64 { return g.fence }

// Learn takes a survey whose questions were all sent after began.
func (g *Guard) Learn(s Survey, began, now time.Time) {
	// In a survey longer than Quiet a member could answer, forget, and be back.
	if g.current || began.Sub(g.started) < Quiet || now.Sub(began) >= Quiet {
		return
	}
	founding := s.founding()
	if g.founding.Conflicts(founding) {
		return
	}
	firstStart := now.Before(g.newUntil) && s.blankButOneSilent()
	s = s.within(founding)
	enough := func(s Survey) bool { return g.enough(s) || firstStart && s.silent() == 1 }
	if g.horizon == 0 {
		horizon := s.highestTerm()
		if founding == NoFounding {
			horizon = g.termToFound(s)
		}
		if horizon == 0 || !enough(s) || !g.join(horizon) {
			return
		}
		g.horizon = horizon
	}
	if floor, ok := g.floorIn(s, enough); ok {
		// Any floor is safe. The first may be an entry that died with its only
		// holder, and the latest runs ahead of a member that is catching up.
		if !g.vouched || floor.Before(g.floor) {
			g.floor, g.vouched = floor, true
		}
		g.checkCurrent()
	}
	g.fence = 0
	if !g.current && !slices.ContainsFunc(s, g.hasFitLeader) {
		g.fence = g.horizon + 1
	}
}

// hasFitLeader is true of a member that has a leader who could give the floor.
func (g *Guard) hasFitLeader(r *Report) bool {
	return r != nil && r.HasLeader && r.Term >= g.horizon
}

// floorIn finds a log with all that our forgotten acknowledgements can commit.
// A leader at the horizon or beyond has one. Without its word, some leader that
// we cannot hear may still be collecting a majority, until enough witnesses have
// moved to a term in which they refuse it.
func (g *Guard) floorIn(s Survey, enough func(Survey) bool) (floor Position, ok bool) {
	fenced := make(Survey, len(s))
	for i, r := range s {
		if r == nil {
			continue
		}
		if r.Leads && r.Term >= g.horizon {
			return r.Last, true
		}
		if r.Term > g.horizon || r.foreign {
			fenced[i] = r
		}
		if floor.Before(r.Last) {
			floor = r.Last
		}
	}
	return floor, enough(fenced)
}

// enough reports whether a survey is sure to have heard from one member of every
// past majority who remembers being in it, whichever one location has lost its
// memory. If all members answered, there is nobody left to wait for: the best log
// is all there is, and will do unless the majority is lost.
func (g *Guard) enough(s Survey) bool {
	if !slices.Contains(s, nil) {
		return !s.MajorityLost()
	}
	for _, forgetful := range g.locations {
		witnesses := 0
		for i, r := range s {
			if r != nil && (r.Current || (!r.blank() && g.locations[i] != forgetful)) {
				witnesses++
			}
		}
		if witnesses <= len(s)/2 {
			return false
		}
	}
	return true
}

// MajorityLost reports whether the ledger has been in use, and most members have nothing of it. They
// may have been the only ones to hold its last commits, so no log that is left can be trusted to be whole.
func (s Survey) MajorityLost() bool {
	emptied, used := 0, false
	for _, r := range s.within(s.founding()) {
		if r == nil {
			continue
		}
		if r.blank() && !r.Current {
			emptied++
		}
		used = used || s.usedBy(r)
	}
	return used && emptied > len(s)/2
}

// usedBy reports whether a member knows of a commit. The log begins with an entry
// for each member, and until a later one is committed, this is still the first start.
func (s Survey) usedBy(r *Report) bool { return r.Commit > uint64(len(s)) }

func (s Survey) highestTerm() uint64 {
	term := uint64(1)
	for _, r := range s {
		if r != nil {
			term = max(term, r.Term)
		}
	}
	return term
}
