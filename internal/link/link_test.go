package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

const (
	roundTrip = 50 * time.Millisecond
	tick      = time.Millisecond
	megabyte  = 1_000_000
)

// A model is one site's link: a queue that bytes leave in their order, in front of which are connections of a limited speed.
type model struct {
	now                  time.Time
	capacity, connection float64 // in bytes a second
	// speeds are the sources that cannot keep up with the link.
	speeds map[*cluster.Node]float64

	allocator Allocator
	stores    []*Queue[*copyInModel]
	flights   []*flight
	busyUntil time.Time // of the link
	carried   int64
}

type copyInModel struct {
	left         int64
	added, ended time.Time
}

// A flight is a request on its way.
type flight struct {
	store          *Queue[*copyInModel]
	request        *Request[*copyInModel]
	sent           time.Time
	bytes, unsent  float64
	first, last    time.Time // when its first and its latest bytes arrive
	answerHasBegun bool
}

func newModel(capacity, connection float64, stores int) *model {
	m := &model{now: time.Unix(1000, 0), capacity: capacity, connection: connection, speeds: map[*cluster.Node]float64{}}
	for range stores {
		m.stores = append(m.stores, &Queue[*copyInModel]{})
	}
	return m
}

func (m *model) add(store int, from *cluster.Node, rank Rank, n uint32, size int64) *copyInModel {
	c := &copyInModel{left: size, added: m.now}
	m.stores[store].Add(m.now, c, from, rank, frame.Key{N: n}, 0, size)
	return c
}

// run lets time pass, and returns the share of the link that was used.
func (m *model) run(d time.Duration) float64 {
	before := m.carried
	for end := m.now.Add(d); m.now.Before(end); m.now = m.now.Add(tick) {
		for i, q := range m.stores {
			if (m.now.UnixMilli()+7*int64(i))%ReportEvery.Milliseconds() == 0 {
				q.Grant(m.now, m.allocator.Allocate(m.now, fmt.Sprint(i), q.Report(m.now)))
			}
			for r := q.Next(m.now); r != nil; r = q.Next(m.now) {
				f := &flight{store: q, request: r, sent: m.now}
				for _, p := range r.Pieces {
					f.bytes += float64(p.expected)
				}
				f.unsent = f.bytes
				m.flights = append(m.flights, f)
			}
		}
		if m.now.UnixMilli()%roundTrip.Milliseconds() == 0 {
			m.allocator.Pinged(roundTrip + max(m.busyUntil.Sub(m.now), 0))
		}
		m.send()
		m.flights = slices.DeleteFunc(m.flights, m.land)
	}
	return float64(m.carried-before) / m.capacity / d.Seconds()
}

func (m *model) send() {
	spent := map[*cluster.Node]float64{}
	for _, f := range m.flights {
		from := f.request.From
		bytes := min(f.unsent, m.connection*tick.Seconds())
		if speed, slow := m.speeds[from]; slow {
			bytes = min(bytes, speed*tick.Seconds()-spent[from])
		}
		if bytes <= 0 || m.now.Sub(f.sent) < roundTrip {
			continue
		}
		spent[from] += bytes
		f.unsent -= bytes
		if m.busyUntil.Before(m.now) {
			m.busyUntil = m.now
		}
		if f.first.IsZero() {
			f.first = m.busyUntil
		}
		m.busyUntil = m.busyUntil.Add(time.Duration(bytes / m.capacity * float64(time.Second)))
		f.last = m.busyUntil
	}
}

// land reports whether all of a flight has arrived.
func (m *model) land(f *flight) bool {
	if !f.first.IsZero() && !f.answerHasBegun && !m.now.Before(f.first) {
		f.answerHasBegun = true
		f.store.Answered(f.request, f.first.Sub(f.sent))
	}
	if f.unsent > 0 || m.now.Before(f.last) {
		return false
	}
	for i, p := range f.request.Pieces {
		bytes, c := min(p.Length, p.Transfer.size-p.Offset), p.Transfer.Owner
		f.store.Arrived(m.now, f.request, i, bytes)
		f.store.Release(bytes)
		m.carried += bytes
		if c.left -= bytes; c.left == 0 {
			c.ended = m.now
			f.store.Remove(p.Transfer)
		}
	}
	f.store.Ended(f.request)
	return true
}

var (
	buffer    = &cluster.Node{Name: "buffer", Location: cluster.Readout}
	otherSite = &cluster.Node{Name: "store", Location: "ridgeway"}
)

// The link is 1.5 times the detector's rate, and the site owes far more than it can fetch.
func TestBackfillFillsTheLinkAndLiveFramesDoNotWaitForIt(t *testing.T) {
	for _, c := range []struct {
		frame      int64
		streams    int
		connection float64
	}{
		{frame: 10_000, streams: 240, connection: 80 * megabyte},
		{frame: megabyte, streams: 12, connection: 80 * megabyte},
		{frame: 4 * megabyte, streams: 6, connection: 2 * megabyte},
		{frame: 50 * megabyte, streams: 3, connection: 25 * megabyte},
		{frame: 50 * megabyte, streams: 24, connection: 25 * megabyte},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			const seconds, warmUp = 12, 4
			stores := max(4, int(c.frame)*c.streams/(100*megabyte))
			m := newModel(1.5*float64(c.frame)*float64(c.streams), c.connection, stores)
			for i := range seconds * c.streams {
				m.add(i%stores, otherSite, Backfill, uint32(i/c.streams), c.frame)
			}
			var live []*copyInModel
			for second := range seconds {
				for i := range c.streams {
					live = append(live, m.add(i%stores, buffer, Live, uint32(100+second), c.frame))
				}
				if use := m.run(time.Second); second >= warmUp && use < 0.95 {
					t.Errorf("in second %d, %.2f of the link was used", second, use)
				}
			}
			m.run(time.Second)
			for _, frame := range live[warmUp*c.streams:] {
				if took := frame.ended.Sub(frame.added); frame.left > 0 || took > 1500*time.Millisecond {
					t.Fatalf("a live frame took %v, where the link needs 0.67 s for all of them", took)
				}
			}
		})
	}
}

func TestASlowOrDeadSourceDoesNotHoldUpTheOthers(t *testing.T) {
	for _, speed := range []float64{0, 10 * megabyte} {
		m := newModel(200*megabyte, 80*megabyte, 4)
		m.speeds[buffer] = speed
		for i := range 80 {
			m.add(i%4, buffer, First, uint32(i), 50*megabyte)
			m.add(i%4, otherSite, Backfill, uint32(i), 50*megabyte)
		}
		m.run(4 * time.Second)
		if use := m.run(4 * time.Second); use < 0.7 {
			t.Errorf("with first copies from a source of %.0f bytes a second, %.2f of the link was used", speed, use)
		}
	}
}

func TestTheWindowFollowsASag(t *testing.T) {
	m := newModel(200*megabyte, 80*megabyte, 4)
	for i := range 80 {
		m.add(i%4, otherSite, Backfill, uint32(i), 50*megabyte)
	}
	m.run(4 * time.Second)
	m.capacity /= 10
	m.run(4 * time.Second)
	first := m.add(0, buffer, First, 100, 2*megabyte)
	if m.run(400 * time.Millisecond); first.left > 0 {
		t.Errorf("a first copy that needs 0.1 s of the link is still on its way, behind a window of %d bytes", m.allocator.Window())
	}
	m.capacity *= 10
	m.run(2 * time.Second)
	if use := m.run(time.Second); use < 0.95 {
		t.Errorf("two seconds after the sag, %.2f of the link is used", use)
	}
}

func TestSmallCopiesShareARequest(t *testing.T) {
	m := newModel(megabyte, megabyte, 1)
	for i := range 20 {
		m.add(0, buffer, Live, uint32(i), 100)
	}
	q := m.stores[0]
	q.Grant(m.now, Grant{Credit: megabyte, Window: megabyte})
	if r := q.Next(m.now); len(r.Pieces) != 20 || q.Next(m.now) != nil {
		t.Errorf("the first request has %d of them", len(r.Pieces))
	}
}

func TestOnlyAFirstCopyOrAnOutputBeginsWithoutCredit(t *testing.T) {
	for rank := range Backfill + 1 {
		m := newModel(megabyte, megabyte, 1)
		m.add(0, buffer, rank, 0, megabyte)
		if began := m.stores[0].Next(m.now) != nil; began != (rank <= First) {
			t.Errorf("rank %d began: %v", rank, began)
		}
	}
}

func TestALiveCopyThatHasWaitedGivesWayToANewOne(t *testing.T) {
	m := newModel(megabyte, megabyte, 1)
	q := m.stores[0]
	m.add(0, buffer, Live, 0, megabyte)
	m.now = m.now.Add(timing.FrameLate + tick)
	fresh := m.add(0, buffer, Live, 2, megabyte)
	q.Report(m.now)
	q.Grant(m.now, Grant{Credit: 1, Window: megabyte})
	if q.Next(m.now).Pieces[0].Transfer.Owner != fresh {
		t.Error("the late one went first")
	}
}

func TestABrokenPieceIsAskedForAgainUntilItsSourceSeemsGone(t *testing.T) {
	m := newModel(megabyte, megabyte, 1)
	q := m.stores[0]
	m.add(0, buffer, First, 0, megabyte)
	for try := 1; ; try++ {
		r := q.Next(m.now)
		if r.Pieces[0].Offset != 0 {
			t.Fatalf("try %d skips to byte %d", try, r.Pieces[0].Offset)
		}
		again := r.Pieces[0].Retry()
		q.Ended(r)
		if again != (try <= maxBreaks) {
			t.Fatalf("after try %d, it is to be asked for again: %v", try, again)
		}
		if !again {
			return
		}
	}
}

func TestABrokenPieceIsAskedForAgainThoughMemoryIsFull(t *testing.T) {
	var q Queue[int]
	now := time.Now()
	q.Add(now, 0, &cluster.Node{}, First, frame.Key{}, 0, 2*maxHeld)
	q.Grant(now, Grant{Credit: 2 * MaxPiece, Window: stripes * MaxPiece})
	head := q.Next(now)
	for r := q.Next(now); r != nil; r = q.Next(now) {
		q.Arrived(now, r, 0, r.Pieces[0].Length)
		q.Ended(r)
	}
	head.Pieces[0].Retry()
	q.Ended(head)
	q.Grant(now, Grant{Window: stripes * MaxPiece})
	if again := q.Next(now); q.held < maxHeld || again == nil || again.Pieces[0].Offset != 0 || q.Next(now) != nil {
		t.Fatalf("with %d bytes held, it asked for %+v; want the first piece and no other", q.held, again)
	}
}

func TestTheWindowGoesToTheBestRankOfAnyStoreThatStillReports(t *testing.T) {
	var a Allocator
	now := time.Now()
	credit := func(store string, rank Rank) int64 {
		return a.Allocate(now, store, Report{Wants: []Want{{Place: Place{Rank: rank}, Bytes: 100 * megabyte}}}).Credit
	}
	credit("a", Backfill)
	credit("b", First)
	if backfill, first := credit("a", Backfill), credit("b", First); first == 0 || backfill != 0 {
		t.Fatalf("a first copy has a credit of %d, and backfill at another store %d", first, backfill)
	}
	if now = now.Add(2 * reportLife); credit("a", Backfill) == 0 {
		t.Fatal("a silent store kept its share")
	}
}

func TestANewKeeperStartsFromTheStoresLastWindow(t *testing.T) {
	var a Allocator
	if g := a.Allocate(time.Now(), "a", Report{Window: 40 * megabyte}); g.Window != 40*megabyte {
		t.Fatalf("the window is %d", g.Window)
	}
}
