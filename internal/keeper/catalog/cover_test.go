package catalog

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// A storeroom is the inventories of Ridgeway's stores and then of Corbel's one, and a keeper at Ridgeway.
type storeroom struct {
	*View
	stocks []*stock
}

type stock struct {
	*inventory.Inventory
	boot, heard uint64
	silent      bool
}

func newStoreroom(stores int) storeroom {
	config, r := &cluster.Config{Sites: [2]string{"ridgeway", "corbel"}, StoreGrace: time.Hour}, storeroom{}
	for i := range stores + 1 {
		store := &cluster.Node{Name: fmt.Sprint("store-", i), Location: config.Sites[i/stores], Role: cluster.Store}
		config.Nodes = append(config.Nodes, store)
		r.stocks = append(r.stocks, &stock{Inventory: inventory.New(), boot: 1})
	}
	config.Nodes = append(config.Nodes, &cluster.Node{Name: "buffer", Location: cluster.Readout, Role: cluster.Buffer})
	r.View = NewView(config, "ridgeway")
	return r
}

func (r storeroom) hear(store int) {
	s := r.stocks[store]
	for more := true; more; {
		u := s.Since(s.heard)
		u.Boot, s.heard, more = s.boot, u.Version, u.More
		r.Hear(time.Unix(1000, 0), r.sources[store], u)
	}
	if s.silent {
		r.Miss(time.Unix(1000, 0), r.sources[store])
	}
}

func (s *stock) set(key frame.Key, has bool) {
	h := s.Entry(key.Series()).Holding
	if h.Marked[frame.Primary] = h.Marked[frame.Primary].With(key.N); !has {
		h.Marked[frame.Primary] = h.Marked[frame.Primary].Without(key.N)
	}
	s.Hold(key.Series(), h)
}

func listingOf(index int, keys ...frame.Key) parity.Listing {
	var g parity.Group
	for _, key := range keys {
		g.Rows = append(g.Rows, []frame.Copy{{Key: key}})
	}
	return g.Listing(frame.SumOf(fmt.Append(nil, keys[0], index)))
}

var grouped = frame.Series{Run: 1, Stream: "s"}

func TestAGroupIsHeldOnlyWhileItCanLoseAnyStore(t *testing.T) {
	r := newStoreroom(5)
	step := func(want string, change func()) {
		t.Helper()
		change()
		for store := range r.stocks {
			r.hear(store)
		}
		sum := r.Summary(grouped)
		got := fmt.Sprintf("held %d, rebuild %d, missing %d",
			sum.Held.Len(), r.Cover(grouped).Rebuildable.Len(), sum.unexplained.Len())
		if got != want {
			t.Errorf("%s; want %s", got, want)
		}
	}
	step("held 0, rebuild 0, missing 0", func() {
		for n := range uint32(3) {
			r.stocks[n].set(grouped.At(n), true)
		}
	})
	listing := listingOf(0, grouped.At(0), grouped.At(1), grouped.At(2))
	step("held 3, rebuild 0, missing 0", func() { r.stocks[3].List(listing) })
	step("held 0, rebuild 1, missing 0", func() { r.stocks[0].set(grouped.At(0), false) })
	step("held 0, rebuild 0, missing 0", func() { r.stocks[3].silent = true })
	step("held 0, rebuild 1, missing 0", func() { r.stocks[3].silent = false })
	step("held 0, rebuild 0, missing 0", func() { r.stocks[1].set(grouped.At(0), true) }) // beside another row
	step("held 3, rebuild 0, missing 0", func() { r.stocks[4].set(grouped.At(0), true) })
	step("held 3, rebuild 0, missing 0", func() { r.stocks[0].List(listing) })
	step("held 1, rebuild 0, missing 2", func() { // the same parity twice is no second one
		r.stocks[1].set(grouped.At(1), false)
		r.stocks[2].set(grouped.At(2), false)
	})
}

func TestAParityThatOutlastsAnEvictionRebuildsNothing(t *testing.T) {
	evicted := map[string]inventory.Archived{"s": {Frames: frame.SetOf(0), Evicted: true}}
	for _, parityFirst := range []bool{false, true} {
		r := newStoreroom(2)
		r.config.Retention.Archives = map[string]*cluster.Archive{"ridgeway": {}}
		if r.stocks[0].List(listingOf(0, grouped.At(0))); parityFirst {
			r.hear(0)
		}
		r.MergeRun(1, inventory.RunRecord{
			Version: inventory.RunVersion{Revision: 1}, Retention: inventory.Retention{}.With("ridgeway", evicted),
		})
		r.hear(0)
		if cover := r.Cover(grouped); !cover.Rebuildable.Empty() || cover.Needless.Empty() {
			t.Errorf("parity first: %t; the cover is %+v", parityFirst, cover)
		}
	}
}

func TestADrainingStoreDropsAParityWhoseFramesAreThenFoundDestroyed(t *testing.T) {
	loss := inventory.Record{Losses: inventory.Losses(frame.Span(0, 2), inventory.Destroyed, time.Unix(1000, 0))}
	told := inventory.Records{Series: []inventory.SeriesRecord{{Series: grouped, Record: loss}}}
	for who, record := range map[string]func(storeroom){
		"this keeper":    func(r storeroom) { r.merge(grouped, loss) },
		"another keeper": func(r storeroom) { r.stocks[1].Merge(told) },
	} {
		r := newStoreroom(2)
		r.config.Nodes[0].Draining = true
		r.stocks[0].List(listingOf(0, grouped.At(0), grouped.At(1)))
		if r.hear(0); !r.Cover(grouped).Needless.Empty() {
			t.Error("the parity may go before the loss is on record")
		}
		record(r)
		if r.hear(1); r.Cover(grouped).Needless.Empty() {
			t.Errorf("%s has recorded the loss, and the parity stays", who)
		}
	}
}

// A keeper assesses only the groups that each piece of news touches.
func TestAKeeperThatFollowsEachChangeAgreesWithANewOne(t *testing.T) {
	r, random := newStoreroom(6), rand.New(rand.NewPCG(1, 1))
	r.config.Hold = cluster.HoldByTwoParities
	r.config.Retention.Archives = map[string]*cluster.Archive{"ridgeway": {}}
	evicted := map[string]inventory.Archived{"s": {Frames: frame.Span(0, 2), Evicted: true}}
	eviction := inventory.RunRecord{
		Version: inventory.RunVersion{Revision: 1}, Retention: inventory.Retention{}.With("ridgeway", evicted),
	}
	const evictedAt = 5000
	seen := [10]bool{}
	for step := range evictedAt + 1000 {
		store, first := random.IntN(len(r.stocks)), random.Uint32N(3)
		listing := listingOf(random.IntN(2), grouped.At(first), grouped.At(first+1))
		switch s, draw := r.stocks[store], random.IntN(20); {
		case draw < 12:
			s.set(grouped.At(random.Uint32N(4)), draw < 4)
		case draw < 17:
			if listing.Offline = draw == 12; draw > 13 {
				listing.Rows = nil
			}
			s.List(listing)
		case draw < 19:
			s.silent = random.IntN(4) == 0
		default:
			*s = stock{Inventory: inventory.New(), boot: s.boot + 1}
		}
		r.hear(store)
		fresh := storeroom{View: NewView(r.config, r.site)}
		for i, s := range r.stocks {
			fresh.stocks = append(fresh.stocks, &stock{Inventory: s.Inventory, boot: s.boot, silent: s.silent})
			fresh.hear(i)
		}
		if step >= evictedAt {
			for _, each := range []storeroom{r, fresh} {
				each.MergeRun(1, eviction)
				each.hear(store)
			}
		}
		got, want := r.Cover(grouped), fresh.Cover(grouped)
		for i, set := range got.sets() {
			if seen[i] = seen[i] || !set.Empty(); !set.Equal(*want.sets()[i]) {
				t.Fatalf("at step %d it has %+v, and a new one %+v", step, got, want)
			}
		}
	}
	if slices.Contains(seen[:], false) {
		t.Errorf("some sets were always empty: %v", seen)
	}
}

// BenchmarkTwoDarkHours has 240 streams held by parity on 32 stores. It times a store's falling silent and coming back.
func BenchmarkTwoDarkHours(b *testing.B) {
	r := newStoreroom(32)
	hold := func(from, to uint32) {
		for stream := range 240 {
			name := frame.Series{Run: 1, Stream: fmt.Sprint("s", stream)}
			for first := from; first < to; first += 8 {
				var keys []frame.Key
				for n := first; n < first+8; n++ {
					keys = append(keys, name.At(n))
					r.stocks[(stream+int(n)%14)%32].set(name.At(n), true)
				}
				r.stocks[(stream+int(first+8)%14)%32].List(listingOf(0, keys...))
			}
		}
	}
	hearAll := func() (heap float64, took time.Duration) {
		began := time.Now()
		for store := range r.stocks {
			r.hear(store)
			for _, name := range r.Changed() {
				r.Summary(name)
			}
		}
		took = time.Since(began)
		return heapMB(), took
	}
	hold(0, 7200)
	before := heapMB()
	after, start := hearAll()
	hold(7200, 7208)
	_, following := hearAll()
	for b.Loop() {
		r.Miss(time.Unix(1000, 0), r.sources[0])
		r.hear(0)
	}
	b.ReportMetric(after-before, "MB")
	b.ReportMetric(start.Seconds(), "s/start")
	b.ReportMetric(following.Seconds()/8, "cores")
}

func heapMB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}
