package protocol

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

const (
	// speedNoise is added to each time, so that small transfers, which only wait for a sync, all count as usual.
	speedNoise = 250 * time.Millisecond
	// speedMemory is about how long a store that was slow is put behind the others.
	speedMemory = 30 * time.Second
	// usualMemory is about how many transfers give the usual speed.
	usualMemory = 32
)

// Speeds remembers how quickly a site's stores have lately served one kind of transfer. The zero value is ready for
// use.
type Speeds struct {
	mu             sync.Mutex
	bytes, seconds float64 // of the latest transfers
	stores         map[string]slowness
}

// A slowness is how many times over a store's transfers took twice as long as usual.
type slowness struct {
	doublings float64
	at        time.Time
}

func (s slowness) faded(now time.Time) float64 {
	return s.doublings * math.Exp(-now.Sub(s.at).Seconds()/speedMemory.Seconds())
}

// Note takes in a transfer of some bytes that began at a time. One that is not done would have taken longer still.
func (s *Speeds) Note(store *cluster.Node, began time.Time, bytes int64, done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	took := now.Sub(began).Seconds()
	if s.bytes > 0 {
		usual := float64(bytes)*s.seconds/s.bytes + speedNoise.Seconds()
		was, is := s.stores[store.Name].faded(now), math.Log2((took+speedNoise.Seconds())/usual)
		if done || is > was {
			s.stores[store.Name] = slowness{(was + is) / 2, now}
		}
		took = min(took, 2*usual) // or a slow store would set the usual speed
	} else {
		s.stores = map[string]slowness{}
	}
	if done {
		const kept = 1 - 1.0/usualMemory
		s.bytes, s.seconds = s.bytes*kept+float64(bytes), s.seconds*kept+took
	}
}

// Order puts the stores that have taken twice as long as usual behind the rest, which keep their order.
func (s *Speeds) Order(stores []*cluster.Node) []*cluster.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	grade := func(n *cluster.Node) int { return max(int(s.stores[n.Name].faded(now)), 0) }
	if !slices.ContainsFunc(stores, func(n *cluster.Node) bool { return grade(n) > 0 }) {
		return stores
	}
	return slices.SortedStableFunc(slices.Values(stores), func(a, b *cluster.Node) int {
		return cmp.Compare(grade(a), grade(b))
	})
}
