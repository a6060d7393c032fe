package guard

import (
	"cmp"
	"slices"
	"time"
)

// A Founding names one life of the ledger, from a start with every disk blank until the next, as in a restore.
// Raft tells entries apart by term and index alone, so the logs of two foundings must never meet.
//
// It is a random number, and is the upper half of every term. So it is in each message and each entry,
// and no crash or copy can part it from a member's data. The lower half counts elections.
type Founding uint64

// NoFounding is that of a member that is still in term 1, which each begins in by itself.
const NoFounding Founding = 0

const electionBits = 32

// FoundingOf is the founding that a term belongs to.
func FoundingOf(term uint64) Founding {
	if term <= 1 {
		return NoFounding
	}
	return Founding(term>>electionBits) + 1 // the terms of a ledger from before there were foundings have no upper half
}

// Elections is a term without its founding, for people to read.
func Elections(term uint64) uint32 { return uint32(term) }

// Conflicts reports whether the two are known to differ.
func (f Founding) Conflicts(o Founding) bool { return f != NoFounding && o != NoFounding && f != o }

// MayFound gives this member its place in surveys, and the random number under which it would found the ledger.
func (g *Guard) MayFound(place int, random uint32) {
	g.place, g.firstTerm = place, uint64(max(random, 1))<<electionBits
}

// termToFound is zero for all but the first member that has answered, so that the members are not split among several foundings.
// Should two that cannot hear each other both found, each member still joins only one, so only one can have a majority.
func (g *Guard) termToFound(s Survey) uint64 {
	if slices.IndexFunc(s, func(r *Report) bool { return r != nil }) != g.place {
		return 0
	}
	return g.firstTerm
}

// newsLasts is how long a keeper's word that the cluster is new is good for.
const newsLasts = 10 * time.Second

// HearClusterIsNew takes a keeper's word that all stores were empty a moment ago, and that it has seen no ledger since.
// Members cannot tell that from the loss of all disks but a silent one, so without it they wait for every member.
func (g *Guard) HearClusterIsNew(now time.Time) { g.newUntil = now.Add(newsLasts) }

// blankButOneSilent reports whether one member gave no answer, and no other has an entry.
func (s Survey) blankButOneSilent() bool {
	return s.silent() == 1 && !slices.ContainsFunc(s, func(r *Report) bool { return r != nil && !r.blank() })
}

func (s Survey) silent() (n int) {
	for _, r := range s {
		if r == nil {
			n++
		}
	}
	return n
}

// join makes this member one of a term's founding, for as long as it has its data. It reports false if it is of another.
func (g *Guard) join(term uint64) bool {
	g.founding = cmp.Or(g.founding, FoundingOf(term))
	return g.founding == FoundingOf(term)
}

// Replaced reports whether most members are current in another founding than this member's.
// Its data can then never be of use to them, and it must start blank.
func (g *Guard) Replaced(s Survey) bool {
	theirs, current := s.founding(), 0
	for _, r := range s {
		if r != nil && r.Current && FoundingOf(r.Term) == theirs {
			current++
		}
	}
	return g.founding.Conflicts(theirs) && current > len(s)/2
}

// founding is the one that the ledger is taken to be of. A member that is current in a ledger that has been
// used has outlived every founding before its own, since each begins with all members new. Otherwise most members decide.
func (s Survey) founding() (best Founding) {
	inUse, members := map[Founding]int{}, map[Founding]int{}
	for _, r := range s {
		if r == nil || FoundingOf(r.Term) == NoFounding {
			continue
		}
		f := FoundingOf(r.Term)
		members[f]++
		if r.Current && s.usedBy(r) {
			inUse[f]++
		}
		if cmp.Or(inUse[f]-inUse[best], members[f]-members[best], cmp.Compare(f, best)) > 0 {
			best = f
		}
	}
	return best
}

// within is the survey as one founding must read it. A member of another has answered, and has nothing of this one.
func (s Survey) within(f Founding) Survey {
	ours := make(Survey, len(s))
	for i, r := range s {
		if ours[i] = r; r != nil && f.Conflicts(FoundingOf(r.Term)) {
			ours[i] = &Report{Commit: r.Commit, foreign: true}
		}
	}
	return ours
}
