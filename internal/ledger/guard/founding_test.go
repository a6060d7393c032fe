package guard

import (
	"slices"
	"testing"
)

// runNew is run, with a keeper that tells every member that the cluster is new until something is committed.
func (w *world) runNew(ticks int, meanwhile func()) {
	for range ticks {
		for _, m := range w.members {
			if m.life != nil && len(w.leaders) == 0 {
				m.guard.HearClusterIsNew(w.now)
			}
		}
		meanwhile()
		w.tick()
	}
}

func (w *world) anyVouched() bool {
	return slices.ContainsFunc(w.members, func(m *member) bool { return m.life != nil && m.guard.vouched })
}

// Bug 509.
func TestANewLedgerStartsWithAnyOneMemberDown(t *testing.T) {
	for _, perLocation := range []int{1, 3} {
		for down := range 3 * perLocation {
			w := newWorld(1, perLocation, true)
			w.members[down].life = nil
			if w.run(100); w.anyVouched() {
				t.Fatalf("the ledger was founded without member %d and without a keeper's word", down)
			}
			w.runNew(50, func() {})
			w.campaign(w.members[(down+1)%len(w.members)])
			if w.run(30); len(w.committed) < 4 {
				t.Fatalf("nothing was committed with member %d of %d down", down, len(w.members))
			}
			if !w.recovers() {
				t.Fatalf("member %d of %d did not join", down, len(w.members))
			}
		}
	}
}

func TestAKeepersWordExcusesOneSilentMemberOfABlankLedgerAndNoMore(t *testing.T) {
	for picture, want := range map[string]bool{
		"b b -":       true,
		"bbb bbb bb-": true,
		"bbb bbb b--": false,
		"b r -":       false,
		"bbb bbb br-": false,
		"b b r":       false,
	} {
		for _, fresh := range []bool{true, false} {
			locations, s := drawn(picture)
			g := New(locations, nil, Position{1, 9}, start)
			g.MayFound(0, 7)
			g.HearClusterIsNew(later)
			now := later
			if !fresh {
				now = now.Add(newsLasts)
			}
			if g.Learn(s, now, now); (g.horizon != 0) != (want && fresh) {
				t.Errorf("%s, with a word that is fresh (%t): the horizon is %d", picture, fresh, g.horizon)
			}
		}
	}
}

// The first two members cannot hear each other, so each takes itself for the founder. The world panics if both ledgers commit.
func TestTwoFoundersMakeOneLedger(t *testing.T) {
	for _, perLocation := range []int{1, 3} {
		for seed := range *seeds / 5 {
			w := newWorld(seed, perLocation, true)
			w.between(w.some(0), w.some(1), cut)
			w.runNew(150, func() {
				if w.rng.IntN(10) == 0 {
					w.campaign(w.group()[0])
				}
			})
			if !w.recovers() {
				t.Fatalf("seed %d: %d members did not settle on one founding", seed, len(w.members))
			}
		}
	}
}
