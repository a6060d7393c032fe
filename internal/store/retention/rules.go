// Package retention has the rules by which a store changes or deletes a copy that it has.
// They rest on the store's own disk and on fresh word, never on a keeper's view.
package retention

import "github.com/halcyon-daq/butterfly/internal/model/frame"

// Raised is the mark of a copy that is asked for again. It only rises, from
// pending, to extra, to primary, so a late request cannot make a primary droppable.
func Raised(has, asked frame.Mark) frame.Mark { return min(has, asked) }

// Needless picks those of a store's copies that two other stores, one at each site,
// have just called primary. A primary is never dropped as such unless its store is
// draining, and a draining store is no witness, so two drops cannot rest on each other.
func Needless(own, here, there []frame.Copy, draining bool) []frame.Copy {
	type bytes struct {
		key frame.Key
		sum frame.Sum
	}
	witnessed := map[bytes][2]bool{}
	for site, copies := range [][]frame.Copy{here, there} {
		for _, c := range copies {
			if by := witnessed[bytes{c.Key, c.Sum}]; c.Mark == frame.Primary {
				by[site] = true
				witnessed[bytes{c.Key, c.Sum}] = by
			}
		}
	}
	var needless []frame.Copy
	for _, c := range own {
		if (c.Mark == frame.Extra || draining) && witnessed[bytes{c.Key, c.Sum}] == [2]bool{true, true} {
			needless = append(needless, c)
		}
	}
	return needless
}

// Decided sorts a store's pending copies of one output, now that the ledger has
// named the winner. The one to keep, if the store has it, has the winner's mark.
func Decided(own []frame.Copy, winner frame.Copy) (keep, lose []frame.Copy) {
	for _, c := range own {
		switch {
		case c.Mark != frame.Pending:
		case c.Sum == winner.Sum:
			c.Mark = winner.Mark
			keep = append(keep, c)
		default:
			lose = append(lose, c)
		}
	}
	return keep, lose
}
