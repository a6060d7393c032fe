package guard

import (
	"flag"
	"fmt"
	"slices"
	"testing"
)

var (
	seeds     = flag.Uint64("seeds", 100, "how many seeds the model plays")
	firstSeed = flag.Uint64("seed", 0, "the first of them")
)

// group draws one member, or a whole location.
func (w *world) group() []*member {
	m := w.members[w.rng.IntN(len(w.members))]
	if w.rng.IntN(2) == 0 {
		return []*member{m}
	}
	return slices.DeleteFunc(slices.Clone(w.members), func(o *member) bool { return w.locations[o.id] != w.locations[m.id] })
}

func (w *world) eachLink(from, to []*member, f func(*link)) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				f(&w.links[a.id][b.id])
			}
		}
	}
}

func hold(l *link) { l.held = true }
func mend(l *link) { l.held, l.cut = false, false }

func (w *world) campaign(m *member) {
	if m.life != nil {
		must(m.raft.Campaign())
		w.drain(m)
	}
}

// misbehave does one thing at random, or nothing.
func (w *world) misbehave() {
	group := w.group()
	each := func(f func(*member)) {
		for _, m := range group {
			f(m)
		}
	}
	switch draw := w.rng.IntN(400); {
	case draw < 30:
		w.campaign(group[0])
	case draw < 90:
		each(w.start)
	case draw < 130:
		each(func(m *member) { m.past = append(m.past, m.disk) })
	case draw < 136:
		each(w.forget)
	case draw < 138:
		each(func(m *member) { m.life = nil })
	case draw < 146:
		w.eachLink(group, w.group(), hold)
	case draw < 150:
		w.eachLink(group, w.members, func(l *link) { l.cut = true })
	case draw < 152:
		w.eachLink(group, w.members, hold)
	case draw < 172:
		w.eachLink(group, w.group(), mend)
	case draw < 178:
		w.eachLink(w.members, w.members, mend)
	case draw < 182 && group[0].life != nil:
		group[0].raft.TransferLeader(uint64(w.group()[0].id + 1))
	case draw == 182:
		for _, m := range w.members {
			m.life = nil
		}
	}
}

// recovers reports whether, once all is mended, every member becomes current and commits something new.
func (w *world) recovers() bool {
	w.eachLink(w.members, w.members, mend)
	for _, m := range w.members {
		w.start(m)
	}
	goal := uint64(len(w.committed) + 10)
	behind := func(m *member) bool { return !m.guard.Report().Current || m.disk.state.GetCommit() < goal }
	for i := range 60 {
		before := len(w.committed)
		for range 20 {
			w.tick()
		}
		if !slices.ContainsFunc(w.members, behind) {
			return true
		}
		if len(w.committed) == before {
			w.campaign(w.members[i%len(w.members)])
		}
	}
	return false
}

// play returns what went wrong, or nil.
func play(w *world) (problem any) {
	defer func() {
		if p := recover(); p != nil {
			problem = p
		}
	}()
	for range 1500 {
		w.misbehave()
		w.tick()
	}
	if !w.recovers() && !w.majorityBlank() {
		return "no recovery in calm"
	}
	return nil
}

// majorityBlank reports whether something was committed, and most disks have no entry at all. With one forgetful
// location, that needs another that has heard nothing since the first start. It looks just like two that lost their disks.
func (w *world) majorityBlank() bool {
	blank := slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return len(m.disk.entries) > 0 })
	return len(w.committed) > 0 && len(blank) > len(w.members)/2
}

func TestModel(t *testing.T) {
	for _, perLocation := range []int{1, 3} {
		t.Run(fmt.Sprint(3*perLocation, " members"), func(t *testing.T) {
			t.Parallel()
			var commits, leaders, waits int
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				w := newWorld(seed, perLocation, true)
				if problem := play(w); problem != nil {
					t.Fatalf("%v; replay with: go test ./internal/ledger/guard -run TestModel -seed %d -seeds 1", problem, seed)
				}
				commits, leaders = commits+len(w.committed), leaders+len(w.leaders)
				if w.majorityBlank() {
					waits++
				}
			}
			t.Logf("%d commits under %d leaders; %d seeds ended in a wait for an operator", commits, leaders, waits)
			// The first hundred seeds need no such excuse, and it must stay rare beyond them.
			if waits > int(*firstSeed+*seeds-1)/100 {
				t.Error("too many seeds are excused from recovering")
			}
			if *seeds >= 100 && commits < 50*int(*seeds) {
				t.Error("the faults leave too little going on to prove anything")
			}
		})
	}
}

// A ledger is used and then restored, and the faults go on with the disks of both foundings.
func TestModelWithDisksFromBeforeARestore(t *testing.T) {
	for _, perLocation := range []int{1, 3} {
		t.Run(fmt.Sprint(3*perLocation, " members"), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
				w := restored(t, seed, perLocation)
				if problem := play(w); problem != nil {
					t.Fatalf("%v; replay with: go test ./internal/ledger/guard -run BeforeARestore -seed %d -seeds 2", problem, seed)
				}
			}
		})
	}
}

// restored is a ledger in its second founding, whose members each have a disk of the first in their past. That has the longer log, and has seen more elections.
func restored(t *testing.T, seed uint64, perLocation int) *world {
	w := newWorld(seed, perLocation, true)
	for i := range 10 {
		w.run(30)
		w.campaign(w.members[i%len(w.members)])
	}
	w.restore()
	if !w.recovers() {
		t.Fatal("the ledger was not founded anew")
	}
	return w
}

func TestModelCatchesPlainRaft(t *testing.T) {
	for _, perLocation := range []int{1, 3} {
		caught := false
		for seed := uint64(0); seed < 1000 && !caught; seed++ {
			_, caught = play(newWorld(seed, perLocation, false)).(violation)
		}
		if !caught {
			t.Errorf("%d members without the guard never lost a commit", 3*perLocation)
		}
	}
}
