package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	tick     = time.Millisecond
	megabyte = 1_000_000
)

// A model is one site's link: a queue that bytes leave in their order, in front of which are connections of a limited speed.
type model struct {
	now                  time.Time
	roundTrip            time.Duration
	capacity, connection float64 // in bytes a second
	// speeds are the sources that cannot keep up with the link.
	speeds map[*cluster.Node]float64
	// Busy sources answer late. Busy stores read nothing for stalled, and then work for as long.
	late, stalled time.Duration
	// wayOut is the part of the round trip and of late that is a delay before an answer leaves.
	wayOut time.Duration

	allocator   Allocator
	stores      []*Queue[*copyInModel]
	connections []*connectionInModel
	byLink      map[*Connection[*copyInModel]]*connectionInModel
	busyUntil   time.Time // of the link
	carried     int64
}

type copyInModel struct {
	size, left   int64
	added, ended time.Time
}

type connectionInModel struct {
	*Connection[*copyInModel]
	store   *Queue[*copyInModel]
	flights []*flight
}

// A flight is a piece on its way.
type flight struct {
	asked          time.Time
	bytes, unsent  float64
	first, last    time.Time // when its first and its latest bytes arrive
	answerHasBegun bool
	roundTrip      time.Duration // as its source's kernel saw it
}

func newModel(capacity, connection float64, stores int) *model {
	m := &model{
		now: time.Unix(1000, 0), roundTrip: 50 * time.Millisecond, capacity: capacity, connection: connection,
		speeds: map[*cluster.Node]float64{}, byLink: map[*Connection[*copyInModel]]*connectionInModel{},
	}
	for range stores {
		m.stores = append(m.stores, &Queue[*copyInModel]{})
	}
	return m
}

func (m *model) add(store int, from *cluster.Node, rank Rank, n uint32, size int64) *copyInModel {
	c := &copyInModel{size: size, left: size, added: m.now}
	m.stores[store].Add(m.now, c, from, rank, frame.Key{N: n}, 0, size)
	return c
}

// owe gives every store more backfill than it can fetch in a test.
func (m *model) owe(size int64) {
	for i := range max(int(20*m.capacity)/int(size), len(m.stores)) {
		m.add(i%len(m.stores), otherSite, Backfill, uint32(i), size)
	}
}

// run lets time pass, and returns the share of the link that was used.
func (m *model) run(d time.Duration) float64 {
	before := m.carried
	for end := m.now.Add(d); m.now.Before(end); m.now = m.now.Add(tick) {
		for i, q := range m.stores {
			if (m.now.UnixMilli()+7*int64(i))%ReportEvery.Milliseconds() == 0 && !q.Idle() {
				q.Grant(m.now, m.allocator.Allocate(m.now, fmt.Sprint(i), q.Report(m.now)))
			}
			for _, p := range q.Next(m.now) {
				if m.byLink[p.On] == nil {
					m.byLink[p.On] = &connectionInModel{Connection: p.On, store: q}
					m.connections = append(m.connections, m.byLink[p.On])
				}
				c := m.byLink[p.On]
				c.flights = append(c.flights, &flight{asked: m.now, bytes: float64(p.expected), unsent: float64(p.expected)})
			}
		}
		if m.now.UnixMilli()%m.roundTrip.Milliseconds() == 0 && m.allocator.WantsPing() {
			took := m.roundTrip + m.late + max(m.busyUntil.Sub(m.now), 0)
			m.allocator.Pinged(m.now, "far", took, took-m.wayOut-time.Hour) // the far clock is an hour ahead
		}
		spent := map[*cluster.Node]float64{}
		for i := range m.connections {
			c := m.connections[(i+int(m.now.UnixMilli()))%len(m.connections)]
			m.send(c, spent)
			if m.stalled == 0 || m.now.UnixNano()/int64(m.stalled)%2 == 0 {
				m.land(c)
			}
		}
	}
	return float64(m.carried-before) / m.capacity / d.Seconds()
}

func (m *model) send(c *connectionInModel, spent map[*cluster.Node]float64) {
	room := m.connection * tick.Seconds()
	if speed, slow := m.speeds[c.From]; slow {
		room = min(room, speed*tick.Seconds()-spent[c.From])
	}
	for _, f := range c.flights {
		bytes := min(f.unsent, room)
		if bytes <= 0 || m.now.Sub(f.asked) < m.roundTrip+m.late {
			continue
		}
		spent[c.From], f.unsent, room = spent[c.From]+bytes, f.unsent-bytes, room-bytes
		if m.busyUntil.Before(m.now) {
			m.busyUntil = m.now
		}
		if f.first.IsZero() {
			f.first, f.roundTrip = m.busyUntil, m.roundTrip+m.busyUntil.Sub(m.now)
		}
		m.busyUntil = m.busyUntil.Add(time.Duration(bytes / m.capacity * float64(time.Second)))
		f.last = m.busyUntil
	}
}

// land delivers those of a connection's pieces that have arrived.
func (m *model) land(c *connectionInModel) {
	for ; len(c.flights) > 0; c.flights = c.flights[1:] {
		f := c.flights[0]
		if !f.first.IsZero() && !f.answerHasBegun && !m.now.Before(f.first) {
			f.answerHasBegun = true
			c.store.Answered(m.now, c.Connection, 0)
			c.store.Timed(m.now, c.Connection, f.roundTrip)
		}
		if f.unsent > 0 || m.now.Before(f.last) {
			return
		}
		p := c.Oldest()
		copy := p.Transfer.Owner
		c.store.Arrived(m.now, c.Connection, int64(f.bytes), copy.size)
		m.carried += int64(f.bytes)
		if copy.left -= int64(f.bytes); copy.left == 0 {
			copy.ended = m.now
			c.store.Remove(p.Transfer)
		}
	}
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
			t.Parallel()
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

func TestTheWindowOpensWithinTwoSeconds(t *testing.T) {
	for _, capacity := range []float64{2 * megabyte, 200 * megabyte, 2000 * megabyte} {
		m := newModel(capacity, 40*megabyte, max(4, int(capacity)/(100*megabyte)))
		m.owe(min(int64(capacity)/4, 50*megabyte))
		m.run(2 * time.Second)
		if use := m.run(time.Second); use < 0.95 {
			t.Errorf("in its third second, a link of %.0f bytes a second was used to %.2f", capacity, use)
		}
	}
}

func TestTheWindowIsStillOpenAfterAnIdleHour(t *testing.T) {
	m := newModel(200*megabyte, 40*megabyte, 4)
	for i := range 16 {
		m.add(i%4, buffer, First, uint32(i), 50*megabyte)
	}
	m.run(8 * time.Second)
	m.now = m.now.Add(time.Hour)
	first := m.add(0, buffer, First, 100, 50*megabyte)
	if m.run(500 * time.Millisecond); first.left > 0 {
		t.Errorf("a frame that needs 0.25 s of the link is still on its way, with a window of %d bytes", m.allocator.Window())
	}
}

func TestTheWindowFollowsARouteThatGrowsLonger(t *testing.T) {
	m := newModel(200*megabyte, 80*megabyte, 4)
	m.owe(50 * megabyte)
	m.run(4 * time.Second)
	m.roundTrip, m.connection = 4*m.roundTrip, m.connection/4
	m.run(3 * time.Second)
	if use := m.run(5 * time.Second); use < 0.95 {
		t.Errorf("three seconds after the change, %.2f of the link is used", use)
	}
}

func TestAFrameUsesFewConnectionsAndKeepsThemBusy(t *testing.T) {
	m := newModel(200*megabyte, 40*megabyte, 1)
	for n := range uint32(4) {
		m.add(0, buffer, First, n, 50*megabyte)
		m.run(time.Second)
	}
	opened := len(m.connections)
	frame := m.add(0, buffer, First, 4, 50*megabyte)
	for m.run(2 * ReportEvery); frame.left > 25*megabyte; m.run(tick) {
		if len(m.connections[0].pieces) < 2 {
			t.Fatal("the first connection has no next piece, and will idle for a round trip")
		}
	}
	busy := slices.DeleteFunc(slices.Clone(m.connections), func(c *connectionInModel) bool { return len(c.pieces) == 0 })
	if len(busy) > 6 || len(m.connections) > opened {
		t.Errorf("%d connections are busy, and %d are new", len(busy), len(m.connections)-opened)
	}
}

func TestSmallCopiesShareAConnection(t *testing.T) {
	m := newModel(megabyte, megabyte, 1)
	for i := range 20 {
		m.add(0, buffer, Live, uint32(i), 100)
	}
	q := m.stores[0]
	q.Grant(m.now, Grant{Credit: megabyte, Window: megabyte})
	if pieces := q.Next(m.now); len(pieces) != 20 || pieces[0].On != pieces[19].On {
		t.Errorf("it asked for %+v", pieces)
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

func TestCopiesThatFreeABufferGoByAgeAndSkippedOnesGiveWay(t *testing.T) {
	order := []Place{
		{Rank: Live, Frame: 9, Begun: true}, {Rank: Extra, Frame: 3}, {Rank: Live, Frame: 4}, {Rank: First, Frame: 5},
		{Rank: Live, Frame: 5}, {Rank: Late, Frame: 2}, {Rank: Late, Frame: 1}, {Rank: Backfill},
	}
	for i, earlier := range order {
		for _, later := range order[i+1:] {
			if earlier.Compare(later) >= 0 || later.Compare(earlier) <= 0 {
				t.Errorf("%+v does not come before %+v", earlier, later)
			}
		}
	}
}

func TestAStoreWhoseNetworkTheLinkAloneFillsIsBusy(t *testing.T) {
	for spare, want := range map[float64]bool{2e7: true, 2e8: false} {
		if q := (Queue[int]{Network: Network{Nearby: 1e6, Spare: spare}, intake: 1e8}); q.Busy() != want {
			t.Errorf("with %g bytes a second to spare, busy is %t", spare, !want)
		}
	}
}

func TestAStoreWantsNoMoreOfTheWindowThanItCanUse(t *testing.T) {
	for name, q := range map[string]*Queue[int]{
		"a slow disk":    {Disks: []Disk{{Rate: 10 * megabyte}}},
		"a busy machine": {Disks: []Disk{{Rate: 1000 * megabyte}}, Network: Network{Nearby: 1e7}, intake: 1e7},
		"a slow machine": {Disks: []Disk{{Rate: 1000 * megabyte}}, Network: Network{Spare: 1e7}},
	} {
		now := time.Unix(1000, 0)
		q.Grant(now, Grant{Window: 500 * megabyte})
		for n := range uint32(10) {
			q.Add(now, 0, buffer, First, frame.Key{N: n}, 0, 50*megabyte)
		}
		q.byNode[buffer].rate = 1000 * megabyte
		var wanted int64
		for _, want := range q.Report(now).Wants {
			wanted += want.Bytes
		}
		if wanted == 0 || wanted > 5*megabyte {
			t.Errorf("with %s, it wants %d bytes", name, wanted)
		}
	}
}

// Bug 6900. Three buffers each take over a second for a frame, and a fourth frame has been skipped.
func TestSlowSourcesLeaveAStoreWithRoomItsLateCopies(t *testing.T) {
	for network, want := range map[Network]bool{{Spare: 110 * megabyte}: true, {Nearby: 110 * megabyte}: false} {
		now := time.Unix(1000, 0)
		q := &Queue[int]{Disks: []Disk{{Rate: 1000 * megabyte}}, Network: network, intake: 120 * megabyte}
		q.Grant(now, Grant{Window: 500 * megabyte})
		for n, rank := range []Rank{Live, Live, Live, Late} {
			from := &cluster.Node{Location: cluster.Readout}
			q.Add(now, 0, from, rank, frame.Key{N: uint32(n)}, 0, 50*megabyte)
			q.byNode[from].rate = 40 * megabyte
		}
		if wants := q.wants(); (wants[len(wants)-1].Place.Rank == Late) != want {
			t.Errorf("with a network of %+v, it wants %+v", network, wants)
		}
	}
}

func TestABrokenPieceIsAskedForAgainUntilItsSourceSeemsGone(t *testing.T) {
	m := newModel(megabyte, megabyte, 1)
	q := m.stores[0]
	m.add(0, buffer, First, 0, megabyte)
	m.add(0, buffer, Backfill, 1, megabyte)
	m.add(0, otherSite, Backfill, 2, megabyte)
	for try := 1; try <= maxBreaks+1; try++ {
		p := q.Next(m.now)[0]
		if p.Offset != 0 {
			t.Fatalf("try %d skips to byte %d", try, p.Offset)
		}
		if failed := q.Closed(p.On, false); try <= maxBreaks && len(failed) != 0 || try > maxBreaks && len(failed) != 2 {
			t.Fatalf("after try %d, %d copies have failed", try, len(failed))
		}
	}
}

func TestASilentConnectionFailsCopiesOnlyIfItsWholeSourceIsSilent(t *testing.T) {
	m := newModel(200*megabyte, 40*megabyte, 1)
	m.add(0, buffer, First, 0, 2000*megabyte)
	m.run(3 * time.Second)
	q, stuck := m.stores[0], m.connections[0]
	m.connections = m.connections[1:]
	m.run(time.Second)
	if failed := q.Closed(stuck.Connection, true); len(failed) != 0 {
		t.Fatal("the copy failed, though other connections are bringing it")
	}
	last := slices.MaxFunc(m.connections, func(a, b *connectionInModel) int { return a.moved.Compare(b.moved) })
	if failed := q.Closed(last.Connection, true); len(failed) != 1 {
		t.Fatal("the copy did not fail, though nothing came after that connection fell silent")
	}
}

func TestABrokenPieceIsAskedForAgainThoughMemoryIsFull(t *testing.T) {
	var q Queue[int]
	now := time.Now()
	q.Add(now, 0, &cluster.Node{}, First, frame.Key{}, 0, 2*maxEarly)
	q.Grant(now, Grant{Credit: 1, Window: megabyte})
	head := q.Next(now)[0]
	q.Early(maxEarly)
	q.Closed(head.On, false)
	if wants := q.Report(now).Wants; len(wants) == 0 {
		t.Fatal("it wants no credit for the broken piece")
	}
	for _, credit := range []int64{0, megabyte} {
		q.Grant(now, Grant{Credit: credit, Window: megabyte})
		again := q.Next(now)
		if len(again) != 1 || again[0].Offset != 0 {
			t.Fatalf("with a credit of %d, it asked for %+v; want the first piece and no other", credit, again)
		}
		q.Closed(again[0].On, false)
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

func TestTheLinkStaysFullWhenAnotherKeeperTakesOver(t *testing.T) {
	m := newModel(200*megabyte, 80*megabyte, 4)
	m.owe(50 * megabyte)
	m.run(4 * time.Second)
	m.allocator = Allocator{}
	if use := m.run(500 * time.Millisecond); use < 0.95 {
		t.Fatalf("%.2f of the link was used", use)
	}
}

func TestANewKeeperStartsFromTheStoresLastGrant(t *testing.T) {
	var a Allocator
	if g := a.Allocate(time.Now(), "a", Report{Last: Grant{Window: 40 * megabyte, Rate: 400 * megabyte}}); g.Window != 40*megabyte {
		t.Fatalf("the window is %d", g.Window)
	}
}

// A machine that has had the link to itself for a while has taught the window its own low rate.
func TestASlowSourceIsNotTakenForASlowLink(t *testing.T) {
	m := newModel(200*megabyte, 80*megabyte, 4)
	m.speeds[buffer] = 10 * megabyte
	for i := range 80 {
		m.add(i%4, buffer, First, uint32(i), 50*megabyte)
	}
	m.run(10 * time.Second)
	m.owe(50 * megabyte)
	m.run(6 * time.Second)
	if use := m.run(4 * time.Second); use < 0.7 {
		t.Errorf("%.2f of the link was used", use)
	}
}

// The window is told no capacity. It must find one that changes, and not queue much more than the link holds.
func TestTheWindowFindsTheLinkAndKeepsItsQueueShort(t *testing.T) {
	const copySize = 50_000
	m := newModel(20*megabyte, 80*megabyte, 1)
	m.roundTrip = 100 * time.Millisecond
	for i := range 800 * megabyte / copySize {
		m.add(0, otherSite, Backfill, uint32(i), copySize)
	}
	for _, m.capacity = range []float64{20 * megabyte, 8 * megabyte, 50 * megabyte} {
		m.run(5 * time.Second)
		use := m.run(5 * time.Second)
		queued := m.busyUntil.Sub(m.now) + m.roundTrip
		if use < 0.98 {
			t.Errorf("%.3f of a link of %.0f bytes a second was used", use, m.capacity)
		}
		if queued > 5*m.roundTrip {
			t.Errorf("on a link of %.0f bytes a second, a live frame would find %v ahead of it", m.capacity, queued)
		}
	}
}

// Other stores' live frames may fill the window for hours, and leave none for the old copy whose pieces hold this store's memory.
func TestAnOldCopyThatHoldsTheMemoryNeedsNoCreditToFreeIt(t *testing.T) {
	var q Queue[string]
	now := time.Now()
	q.Add(now, "old", otherSite, Backfill, frame.Key{}, 0, 2*maxEarly)
	q.Grant(now, Grant{Credit: 1, Window: megabyte})
	head := q.Next(now)[0]
	q.Early(maxEarly)
	q.Closed(head.On, false)
	q.Add(now, "new", buffer, First, frame.Key{N: 1}, 0, megabyte)

	var a Allocator
	a.Allocate(now, "another store", Report{Wants: []Want{{Place: Place{Rank: Live}, Bytes: 100 * megabyte}}})
	q.Grant(now, a.Allocate(now, "this store", q.Report(now)))
	if again := q.Next(now); len(again) != 1 || again[0].Transfer.Owner != "old" || again[0].Offset != 0 {
		t.Fatalf("a frame that no site has is waiting for memory, and the store asked for %+v", again)
	}
}

func TestNoMoreIsAskedOfACopyThatItsDiskHoldsUp(t *testing.T) {
	var q Queue[string]
	now := time.Now()
	slow := q.Add(now, "slow", buffer, Live, frame.Key{N: 0}, 0, 50*megabyte)
	q.Add(now, "sound", buffer, Live, frame.Key{N: 1}, 0, 50*megabyte)
	slow.Queued(leastQueued)
	q.Grant(now, Grant{Credit: 1, Window: megabyte})
	if asked := q.Next(now); len(asked) != 1 || asked[0].Transfer.Owner != "sound" {
		t.Fatalf("it asked for %+v; want a piece of the copy whose disk keeps up", asked)
	}
}

// One buffer that drains after an outage has nearly all of the link, and needs it. Each probe lets old copies take some.
func TestASourceThatFillsTheLinkIsSeldomProbed(t *testing.T) {
	var w window
	now, probing := time.Now(), time.Duration(0)
	for range time.Minute / beat {
		now = now.Add(beat)
		w.count(now, "a store", map[string]int64{otherSite.Name: megabyte}, true)
		w.count(now, "another", map[string]int64{buffer.Name: 19 * megabyte}, true)
		if float64(w.size()) > 2*w.best*horizon.Seconds() {
			probing += beat
		}
	}
	if probing > 2*time.Second {
		t.Errorf("the window was enlarged for %v of a minute", probing)
	}
}

// Three copies on a disk that had turned slow once stopped all that came after them, and the other disk stood idle.
func TestCopiesThatWaitForOneDiskLeaveTheOtherItsWork(t *testing.T) {
	for disks, more := range map[[3]string]bool{{"slow", "slow", "slow"}: true, {"slow", "slow", "sound"}: false} {
		q, now := Queue[string]{FurtherDisks: 1}, time.Now()
		for n, disk := range disks {
			waiting := q.Add(now, "waiting", buffer, Live, frame.Key{N: uint32(n)}, 0, 50*megabyte)
			waiting.Disk = disk
			waiting.Queued(leastQueued)
		}
		q.Add(now, "next", buffer, Live, frame.Key{N: 3}, 0, 50*megabyte)
		q.Grant(now, Grant{Credit: 1, Window: megabyte})
		if asked := q.Next(now); (len(asked) > 0) != more {
			t.Errorf("with copies that wait for the disks %v, it asked for %d pieces of the next", disks, len(asked))
		}
	}
}

func TestBusyDisksTakeCopiesInTheLinksOrder(t *testing.T) {
	const rate = 10 * megabyte
	now := time.Unix(1000, 0)
	q := &Queue[string]{Disks: []Disk{{Backlog: rate, Rate: rate}}}
	q.Grant(now, Grant{Credit: rate, Window: rate})
	next := func() (owners []string) {
		for _, n := range q.NextNearby(now) {
			owners = append(owners, n.Owner)
		}
		for _, p := range q.Next(now) {
			owners = append(owners, p.Transfer.Owner)
		}
		return slices.Compact(owners)
	}
	expect := func(when string, want ...string) {
		t.Helper()
		if got := next(); !slices.Equal(got, want) {
			t.Fatalf("%s, %v begin; want %v", when, got, want)
		}
	}
	q.Add(now, "backfill", otherSite, Backfill, frame.Key{}, 0, 1000)
	second := q.Add(now, "second", buffer, Live, frame.Key{N: 1}, 0, 1000)
	q.AddNearby("extra", Extra, frame.Key{N: 2}, 1000)
	q.AddNearby("output", Output, frame.Key{N: 3}, 1000)
	expect("with a second of work at the disk", "output")
	q.Disks[0].Backlog = 0
	expect("once it has room", "second")
	q.Remove(second)
	expect("with no better copy left", "extra", "backfill")
}

func TestSlowConnectionsFillTheLink(t *testing.T) {
	m := newModel(40*megabyte, 200_000, 4)
	for i := range 400 {
		m.add(i%4, &cluster.Node{Name: fmt.Sprint(i), Location: cluster.Readout}, First, uint32(i), 4*megabyte)
	}
	m.run(20 * time.Second)
	if use := m.run(5 * time.Second); use < 0.8 {
		t.Errorf("with frames that take 1.7 s on their connections, %.2f of the link is used", use)
	}
}

func TestAnAnswerThatWaitedOutACutIsNotTakenForTheRoute(t *testing.T) {
	var w window
	now := time.Unix(1000, 0)
	w.count(now, "store", map[string]int64{"buffer": 1}, true)
	now = now.Add(20 * time.Second)
	w.count(now, "store", map[string]int64{"buffer": 1}, true)
	if w.sample(now, "a keeper", 19*time.Second); w.queue.step.roundTrip > 0 {
		t.Errorf("the window will not change for %v", w.queue.step.roundTrip)
	}
}

// A store that starts on a full link sees only slow connections. It once let in many copies for that, and the oldest crawled.
func TestAStoreThatStartsOnAFullLinkGoesByItsSitesQuickestConnection(t *testing.T) {
	const size = 50 * megabyte
	var a Allocator
	now := time.Unix(1000, 0)
	a.Allocate(now.Add(-time.Hour), "idle", Report{Quickest: map[string]int64{cluster.Readout: 8 * megabyte}})
	q := &Queue[*copyInModel]{}
	q.Add(now, nil, buffer, First, frame.Key{}, 0, size)
	q.quickest[cluster.Readout].ever, q.byNode[buffer].rate = 200_000, size
	q.Grant(now, a.Allocate(now, "new", q.Report(now)))
	if want := q.Report(now).Wants[0].Bytes; want != size {
		t.Errorf("a copy of %d bytes wants %d", size, want)
	}
}

// Half a frame frees no room. Older frames must not overtake those that have begun, until a full buffer has many
// half across.
func TestAFirstCopyThatHasBegunIsFinishedFirst(t *testing.T) {
	m := newModel(megabyte, megabyte, 1)
	q := m.stores[0]
	begun := m.add(0, buffer, First, 7, megabyte)
	q.Grant(m.now, Grant{Credit: 1, Window: megabyte})
	q.Next(m.now)
	m.add(0, buffer, First, 3, megabyte)
	if q.transfers[0].Owner != begun {
		t.Error("an older frame overtakes it at its store")
	}
	var a Allocator
	older := Report{Wants: []Want{{Place: Place{Rank: First, Frame: 3}, Bytes: megabyte}}}
	a.Allocate(m.now, "begun", Report{Wants: []Want{{Place: Place{Rank: First, Frame: 7, Begun: true}, Bytes: megabyte}}})
	if credit := a.Allocate(m.now, "older", older).Credit; credit > 0 {
		t.Errorf("an older frame at another store takes %d bytes of its window", credit)
	}
}

// After an outage, waiting for the first connection before opening the rest cost a live frame three round trips.
func TestACopyThatABufferOrdersOpensItsConnectionsTogether(t *testing.T) {
	for rank, together := range map[Rank]bool{Live: true, Backfill: false} {
		s := &source[int]{node: buffer, quickest: &bestDepth{bytes: megabyte}, width: 4}
		if first, second := s.choose(rank), s.choose(rank); (first != second) != together {
			t.Errorf("at rank %d, there are %d connections", rank, len(s.connections))
		}
	}
}

// Bug 7081. The round trip has grown to a second, and a copy of 10 MB is to cross in a horizon.
func TestOnAVeryLongRoundTripOnlyASourceThatDeliversGetsMoreConnections(t *testing.T) {
	for rate, several := range map[float64]bool{megabyte / 100: false, 10 * megabyte: true} {
		quickest := &bestDepth{bytes: 8 * megabyte, route: route{earlier: time.Second, latest: time.Second}}
		s := &source[int]{node: buffer, quickest: quickest, roundTrip: time.Second, rate: rate}
		if s.widen(10*megabyte, horizon.Seconds()); (s.width > 1) != several {
			t.Errorf("a source of %.0f bytes a second is given %.1f connections", rate, s.width)
		}
	}
}
