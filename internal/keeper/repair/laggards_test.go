package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A backfill plays the planner against a link that carries ten frames a second, the oldest first.
type backfill struct {
	*story
	// every has the least time between two frames, for each slow store.
	every     map[string]time.Duration
	calledOff int
	// favoured, if set, names the store whose fetches cross first at a time.
	favoured func(since time.Duration) string
	at       map[string]frame.Set
}

const owed = 600

func newBackfill(t *testing.T, every map[string]time.Duration) *backfill {
	b := &backfill{story: newStory(t, "r2", "r3", "r4", "r5"), every: every, at: map[string]frame.Set{}}
	// The other site's two stores take turns as the home, and each has the extra copies of the other's frames.
	var spans [2]frame.Set
	for n := uint32(0); n < owed; n += 20 {
		spans[n/20%2] = spans[n/20%2].Union(frame.Span(n, n+20))
	}
	for i, store := range []string{"c0", "c1"} {
		entry := inventory.Entry{Series: raw, Holding: frame.Holding{Bytes: owed * 1000}}
		entry.Holding.Marked[frame.Primary], entry.Holding.Marked[frame.Extra] = spans[i], spans[1-i]
		b.view.Hear(b.now, b.source(store), inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}})
	}
	return b
}

// play says how long it takes until the site has every frame.
func (b *backfill) play() time.Duration {
	var waiting []Request
	began, last, arrived := b.now, map[string]time.Time{}, 0
	free := func(store string) bool { return b.now.Sub(last[store]) >= b.every[store] }
	for ; arrived < owed && b.now.Sub(began) < time.Hour; b.now = b.now.Add(100 * time.Millisecond) {
		for _, name := range b.view.Changed() {
			b.planner.Changed(name)
		}
		waiting = append(waiting, b.planner.Plan(b.now, func(frame.Series) bool { return true })...)
		waiting = slices.DeleteFunc(waiting, func(r Request) bool {
			off := slices.Contains(b.planner.Overtaken(), raw.At(r.Frames[0].From))
			if off {
				b.planner.Finished(b.now, r, false)
				b.calledOff++
			}
			return off
		})
		slices.SortFunc(waiting, func(x, y Request) int { return byPlace(x.flight, y.flight) })
		if b.favoured != nil {
			first := b.favoured(b.now.Sub(began))
			if i := slices.IndexFunc(waiting, func(r Request) bool { return r.To.Name == first }); i >= 0 {
				waiting[0], waiting[i] = waiting[i], waiting[0]
			}
		}
		if i := slices.IndexFunc(
			waiting,
			func(r Request) bool { return free(r.To.Name) && free(r.From.Name) },
		); i >= 0 {
			r := waiting[i]
			waiting, last[r.To.Name], last[r.From.Name] = slices.Delete(waiting, i, i+1), b.now, b.now
			b.planner.Finished(b.now, r, false)
			b.at[r.To.Name], arrived = b.at[r.To.Name].Union(r.Frames), arrived+1
			b.has(r.To.Name, raw, frame.Primary, slices.Collect(b.at[r.To.Name].All())...)
		}
	}
	return b.now.Sub(began)
}

func (b *backfill) ranges() (count int) {
	for _, frames := range b.at {
		count += len(frames)
	}
	return count
}

const linkAllows = owed * 100 * time.Millisecond

func TestBackfillOnEqualStoresStaysAtItsHomes(t *testing.T) {
	b := newBackfill(t, nil)
	if took := b.play(); took > linkAllows || b.calledOff > 0 {
		t.Errorf("it took %s, and %d fetches were called off", took, b.calledOff)
	}
}

// Bug 6481. Many equal stores keep the link's order only loosely, and a fetch that is called off may cross twice.
func TestBackfillOnEqualStoresThatRunAheadInTurnsMovesLittle(t *testing.T) {
	b := newBackfill(t, nil)
	b.favoured = func(since time.Duration) string { return fmt.Sprint("r", int(since.Seconds())/4%6) }
	if took := b.play(); took > linkAllows || b.calledOff > owed/20 {
		t.Errorf("it took %s, and %d fetches were called off", took, b.calledOff)
	}
}

func TestBackfillLeavesASlowStoreAndKeepsItsRangesFew(t *testing.T) {
	equal := newBackfill(t, nil)
	equal.play()
	for _, every := range []time.Duration{2 * time.Second, 20 * time.Second} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			b := newBackfill(t, map[string]time.Duration{"r1": every})
			if took := b.play(); took > linkAllows*12/10 || b.ranges() > equal.ranges()*3/2 {
				t.Errorf("it took %s, and left %d ranges in place of %d", took, b.ranges(), equal.ranges())
			}
		})
	}
}

func TestBackfillLeavesASourceThatTurnsOutSlow(t *testing.T) {
	if took := newBackfill(t, map[string]time.Duration{"c0": time.Second}).play(); took > linkAllows*13/10 {
		t.Errorf("it took %s", took)
	}
}

// Bug 6482. At the end of a debt the site fetches little, and that must not pass for its pace.
func TestASlowStoreLosesItsFramesThoughTheSiteHasLittleElseToFetch(t *testing.T) {
	l, now := laggards{machines: map[*cluster.Node]*record{}}, time.Unix(0, 0)
	slow, quick := &cluster.Node{Location: "here"}, &cluster.Node{Location: "here"}
	from := &cluster.Node{Location: "there"}
	fetch := func(to *cluster.Node, n uint32, size int64) *flight {
		return l.begin(now, Request{Series: raw, Frames: frame.SetOf(n), To: to, From: from, Size: size})
	}
	for n := range uint32(18) {
		fetch(slow, n, 50e6)
	}
	moved := 0
	for n := range uint32(10) { // for ten seconds, an output a second
		output := fetch(quick, 100+n, 2.5e6)
		l.end(now.Add(100*time.Millisecond), output, true)
		now = now.Add(time.Second)
		moved += len(l.review(now, 9, func(*flight) bool { return false }))
	}
	if moved != 18 {
		t.Errorf("%d of 18 fetches have moved", moved)
	}
}

// Bug 6580. While the others are busy, a slow store also finishes some small fetch that nothing has overtaken.
func TestASlowStoreLosesItsFramesThoughItOnceKeptUp(t *testing.T) {
	for _, keptUp := range []bool{false, true} {
		l, now := laggards{machines: map[*cluster.Node]*record{}}, time.Unix(0, 0)
		slow, quick := &cluster.Node{Location: "here"}, &cluster.Node{Location: "here"}
		from := &cluster.Node{Location: "there"}
		fetch := func(to *cluster.Node, n uint32, size int64) *flight {
			return l.begin(now, Request{Series: raw, Frames: frame.SetOf(n), To: to, From: from, Size: size})
		}
		var others []*flight
		for n := range uint32(18) {
			fetch(slow, n, 2e6)
			others = append(others, fetch(quick, 100+n, 2e6))
		}
		moved := 0
		for second := range 60 {
			now = now.Add(time.Second)
			if second < len(others) {
				l.end(now, others[second], true)
			}
			if keptUp && second == 5 {
				l.end(now.Add(500*time.Millisecond), fetch(slow, 200, 1e5), true)
			}
			moved += len(l.review(now, 2, func(*flight) bool { return false }))
		}
		if moved != 18 {
			t.Errorf("%d of 18 fetches have moved", moved)
		}
	}
}

// Bug 6582. The two quick stores could take all that the link carries.
func TestBackfillLeavesSlowStoresThatAreTheGreaterPart(t *testing.T) {
	const every = 2 * time.Second
	b := newBackfill(t, map[string]time.Duration{"r0": every, "r1": every, "r2": every, "r3": every})
	if took := b.play(); took > linkAllows*13/10 {
		t.Errorf("it took %s", took)
	}
}

// The store is as quick as any, and the only fetches that end are its own, so none is overtaken.
func TestAStoreThatIsLeftAloneWithALongQueueSharesIt(t *testing.T) {
	l, now := laggards{machines: map[*cluster.Node]*record{}}, time.Unix(0, 0)
	from := &cluster.Node{Location: "there"}
	stores, queues := make([]cluster.Node, 8), make([][]*flight, 8)
	for n := range uint32(300) {
		for i := range stores {
			if n < 20 || i == 0 {
				r := Request{Series: raw, Frames: frame.SetOf(n), To: &stores[i], From: from, Size: 1e6}
				queues[i] = append(queues[i], l.begin(now, r))
			}
		}
	}
	moved := 0
	for n := 0; n < 60 && moved == 0; n++ {
		now = now.Add(500 * time.Millisecond)
		for _, queue := range queues {
			if n < len(queue) {
				l.end(now, queue[n], true)
			}
		}
		if moved = len(l.review(now, 8, func(*flight) bool { return false })); moved > 0 && n < 19 {
			t.Fatal("fetches have moved while all stores had work")
		}
	}
	if moved < 200 {
		t.Errorf("%d fetches have moved", moved)
	}
}
