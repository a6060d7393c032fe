package ledger

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// The choices that are made from a survey. Members are named by their index in it.

const nobody = -1

// maxLag is how many entries behind the best a member may be and still get clients.
const maxLag = 1000

// chooseMember picks the member for a client at a location: one that serves, as
// near as can be, or failing that a local one that can still answer stale reads.
// Among equals it takes the first from index start on.
func chooseMember(members []*cluster.Node, reports []*report, location string, start int) int {
	var term, applied uint64
	for _, r := range reports {
		if r != nil && r.Serving {
			term, applied = max(term, r.Term), max(applied, r.Applied)
		}
	}
	rank := func(member *cluster.Node, r *report) int {
		if r == nil || !r.Current {
			return 0
		}
		serves := r.Serving && r.Term == term && r.Applied+maxLag >= applied
		switch {
		case serves && member.Location == location:
			return 4
		case serves && member.Location == cluster.Readout: // crosses one site's link, not two
			return 3
		case serves:
			return 2
		case member.Location == location:
			return 1
		}
		return 0
	}
	best, bestRank := nobody, 0
	for step := range members {
		i := (start + step) % len(members)
		if r := rank(members[i], reports[i]); r > bestRank {
			best, bestRank = i, r
		}
	}
	return best
}

// A dwell spaces out a client's changes of member. Each one fails the calls in
// flight, so when all members falter by turns, as on a starved machine, a client
// that always took the best would never see a call through.
type dwell struct {
	left   time.Time // when it last left a member
	length time.Duration
}

const (
	minDwell = 500 * time.Millisecond
	maxDwell = 16 * time.Second
	// calm, beyond the dwell, is how long a client must have stayed for the dwell to start over.
	calm = 5 * time.Second
)

// leave reports whether the client may leave its member now, and if so takes it that it does.
func (d *dwell) leave(now time.Time) bool {
	switch stayed := now.Sub(d.left); {
	case stayed < d.length:
		return false
	case stayed-d.length < calm:
		d.length = min(2*d.length, maxDwell)
	default:
		d.length = minDwell
	}
	d.left = now
	return true
}

// chooseSuccessor picks the readout member that a leader at a site should hand over to.
// From there a commit needs only the better of the two sites' links, and a site
// that goes dark costs no election. The successor must hear as many members as the
// leader, and have caught up, since commits stop until it has.
func chooseSuccessor(members []*cluster.Node, reports []*report, self int) int {
	own := reports[self]
	if own == nil || !own.Leads || members[self].Location == cluster.Readout {
		return nobody
	}
	for i, r := range reports {
		if r != nil && members[i].Location == cluster.Readout &&
			r.Serving && r.Term == own.Term && r.Reach >= own.Reach && r.Last.Index >= own.Applied {
			return i
		}
	}
	return nobody
}

func readoutLeads(members []*cluster.Node, reports []*report) bool {
	for i, r := range reports {
		if r != nil && r.Leads && members[i].Location == cluster.Readout {
			return true
		}
	}
	return false
}

// outvoted reports whether a majority of all members agree on a digest that differs from self's.
func outvoted(reports []*report, self int) bool {
	own := reports[self]
	if own == nil {
		return false
	}
	votes := map[uint32]int{}
	for _, r := range reports {
		if r == nil || r.Digest.From != own.Digest.From || r.Digest.To != own.Digest.To || r.Digest == own.Digest {
			continue
		}
		votes[r.Digest.Sum]++
		if votes[r.Digest.Sum] > len(reports)/2 {
			return true
		}
	}
	return false
}
