package cluster

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"maps"
	"math/bits"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A span is successive frames of a stream that share a home. Short spans over many stores even out the load
// quickly. But each span costs a range in an inventory, of which keepers hold a year, and begins on connections that
// are not yet quick. So spans are short when a run begins, and double as it grows. Few streams need a finer
// grain than many do, and can afford it: the totals here are shared out among the streams, within bounds.
const (
	minSpan, maxSpan = 16, 1024
	// These count a stream's spans from one doubling to the next.
	minSpans, maxSpans, totalSpans = 16, 256, 4096
	// The width is how many stores a stream's spans rotate over. Each costs an entry in an inventory, and a contact of
	// a buffer.
	minWidth, maxWidth, totalWidth = 12, 32, 768
	// spareStores are further stores that a buffer keeps in touch with.
	spareStores = 2
)

// A Placement says where in a site a frame should go. It is a preference and
// never a record of where frames are. Because buffers and keepers share it, two
// that ask for the same copy ask the same store, and the bytes cross the link once.
//
// It follows from the names of the streams, buffers and stores, in whatever order they are listed.
// A store that joins or leaves moves few homes. journal/placement.md has the figures.
type Placement struct {
	// listedFirst is the SiteNumber of the file's first site.
	listedFirst int

	streams map[string]int // numbered buffer by buffer
	rows    map[string]int // numbered by name
	sites   map[string]seating

	turns, spansPerDoubling int
}

// A seating is a site's stores, less the draining, by their seats in its rota.
type seating struct {
	stores []*Node
	rota   func() [][]int // worked out when it is first needed
}

// Placement works out the placement for this cluster file.
func (c *Config) Placement() *Placement {
	p := &Placement{streams: map[string]int{}, rows: map[string]int{}, sites: map[string]seating{}}
	buffers := c.Select("", Buffer)
	slices.SortFunc(buffers, func(a, b *Node) int { return compareNames(a.Name, b.Name) })
	bufferOf := map[string]int{}
	for b, buffer := range buffers {
		for _, stream := range slices.SortedFunc(slices.Values(c.Entry(buffer).Streams), compareNames) {
			if _, numbered := p.streams[stream]; !numbered {
				bufferOf[stream], p.streams[stream] = b, len(p.streams)
			}
		}
	}
	streams := max(len(p.streams), 1)
	owners := make([]int, streams)
	for row, stream := range slices.SortedFunc(maps.Keys(p.streams), compareNames) {
		p.rows[stream], owners[row] = row, bufferOf[stream]
	}
	p.turns = min(max(totalWidth/streams, minWidth), maxWidth)
	p.spansPerDoubling = min(max(totalSpans/streams, minSpans), maxSpans)
	p.listedFirst = c.SiteNumber(c.Sites[0])
	for _, site := range c.Sites {
		stores := seat(slices.DeleteFunc(c.Select(site, Store), func(n *Node) bool { return c.Entry(n).Draining }))
		p.sites[site] = seating{stores, sharedRota(owners, p.turns, len(stores))}
	}
	return p
}

// Prepare does the slow part of the work now, which the first use would otherwise do. It takes seconds for hundreds of
// stores.
func (p *Placement) Prepare() *Placement {
	for _, s := range p.sites {
		if len(s.stores) > 0 {
			s.rota()
		}
	}
	return p
}

// compareNames puts s9 before s10.
func compareNames(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// seat orders stores by rendezvous hashing: each seat in turn goes to the highest bidder that has none.
// One store more or fewer among n changes about ln(n) seats.
func seat(stores []*Node) []*Node {
	for seat := range stores {
		var highest [sha256.Size]byte
		for i := seat; i < len(stores); i++ {
			if bid := sha256.Sum256(fmt.Append(nil, seat, "/", stores[i].Name)); bytes.Compare(bid[:], highest[:]) > 0 {
				highest, stores[seat], stores[i] = bid, stores[i], stores[seat]
			}
		}
	}
	return stores
}

// Index numbers the streams from 0, for sharing them out evenly. A name that the cluster
// file does not list, such as a group's, stands in for a stream that is picked by its hash.
func (p *Placement) Index(stream string) int { return place(p.streams, stream) }

// StreamCount is the number of streams in the cluster file.
func (p *Placement) StreamCount() int { return len(p.streams) }

func place(streams map[string]int, name string) int {
	if i, listed := streams[name]; listed || name == frame.PackStream {
		return i
	}
	return int(crc32.ChecksumIEEE([]byte(name)) % uint32(max(len(streams), 1)))
}

// FirstSite is the place in Config.Sites of the site that gets a stream's frames first while both links do well.
func (p *Placement) FirstSite(stream string) int { return (p.Index(stream) + p.listedFirst) % 2 }

// Homes lists a site's stores, the best place for the key first.
func (p *Placement) Homes(site string, key frame.Key) []*Node {
	span := min(minSpan<<bits.Len32(key.N/uint32(2*minSpan*p.spansPerDoubling)), maxSpan)
	turn := (key.Run + uint64(key.N)/uint64(span)) % uint64(p.turns)
	return p.visits(site, key.Stream, int(turn))
}

// Near lists the stores of a site that a stream's buffer keeps in touch with. They are
// those that its spans rotate over, some spares, and one more for each of them that is failing.
func (p *Placement) Near(site, stream string, failing func(*Node) bool) []*Node {
	stores, working := p.visits(site, stream, 0), 0
	for i, store := range stores {
		if !failing(store) {
			working++
		}
		if working == p.turns+spareStores {
			return stores[:i+1]
		}
	}
	return stores
}

// visits lists a site's stores: first the one that a stream visits at a turn, then those of its other turns, and then
// the rest. So the second and third homes, which take extra copies and a failed store's frames, are even too.
func (p *Placement) visits(site, stream string, turn int) []*Node {
	s := p.sites[site]
	if len(s.stores) == 0 {
		return nil
	}
	stores, listed := make([]*Node, 0, len(s.stores)), make([]bool, len(s.stores))
	add := func(seat int) {
		if !listed[seat] {
			stores, listed[seat] = append(stores, s.stores[seat]), true
		}
	}
	row := place(p.rows, stream)
	seats := s.rota()[row]
	for i := range seats {
		add(seats[(turn+i)%len(seats)])
	}
	for i := range s.stores {
		add((row + i) % len(s.stores))
	}
	return stores
}
