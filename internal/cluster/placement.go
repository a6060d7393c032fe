package cluster

import (
	"cmp"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A span is successive frames of a stream that share a home. Short spans over many stores even out the load
// quickly. But each span costs a range in an inventory, of which keepers hold a year, and begins on connections that
// are not yet quick. So spans are short when a run begins, and double as it grows. Few streams need a finer
// grain than many do, and can afford it: the totals here are shared out among the streams, within bounds.
const (
	minSpan, maxSpan = 16, 1024
	// These count a stream's spans from one doubling to the next.
	minSpans, maxSpans, totalSpans = 16, 256, 4096
	// The width is how many stores a stream's spans rotate over. Each costs an entry in an inventory, and a contact of a buffer.
	minWidth, maxWidth, totalWidth = 12, 32, 768
	// spareStores are further stores that a buffer keeps in touch with.
	spareStores = 2
)

// A Placement says where in a site a frame should go. It is a preference and
// never a record of where frames are. Because buffers and keepers share it, two
// that ask for the same copy ask the same store, and the bytes cross the link once.
//
// A site's stores form a ring. Streams are dealt round it, and all move on by one store with each span.
type Placement struct {
	streams map[string]int
	dealt   map[string]int     // the order in which streams are dealt
	stores  map[string][]*Node // by site, less the draining

	width, spansPerDoubling int
}

// Placement works out the placement for this cluster file.
func (c *Config) Placement() *Placement {
	p := &Placement{streams: map[string]int{}, dealt: map[string]int{}, stores: map[string][]*Node{}}
	for i, stream := range c.Streams() {
		p.streams[stream] = i
	}
	// A buffer's streams stay together, so that they share stores. Neighbouring buffers are parted, since they tend to be hot together.
	buffers := c.Select("", Buffer)
	position := func(n *Node) uint { return bits.Reverse(uint(slices.Index(buffers, n))) }
	for _, buffer := range slices.SortedFunc(slices.Values(buffers), func(a, b *Node) int { return cmp.Compare(position(a), position(b)) }) {
		for _, stream := range buffer.Streams {
			p.dealt[stream] = len(p.dealt)
		}
	}
	for _, site := range c.Sites {
		p.stores[site] = slices.DeleteFunc(c.Select(site, Store), func(n *Node) bool { return n.Draining })
	}
	streams := max(len(p.streams), 1)
	p.width = min(max(totalWidth/streams, minWidth), maxWidth)
	p.spansPerDoubling = min(max(totalSpans/streams, minSpans), maxSpans)
	return p
}

// Index numbers the streams from 0, for sharing them out evenly. A name that the cluster
// file does not list, such as a group's, stands in for a stream that is picked by its hash.
func (p *Placement) Index(stream string) int { return place(p.streams, stream) }

func place(streams map[string]int, name string) int {
	if i, listed := streams[name]; listed || name == frame.PackStream {
		return i
	}
	return int(crc32.ChecksumIEEE([]byte(name)) % uint32(max(len(streams), 1)))
}

// FirstSite is the site, 0 or 1, that gets a stream's frames first while both links do well.
func (p *Placement) FirstSite(stream string) int { return p.Index(stream) % 2 }

// Homes lists a site's stores, the best place for the key first.
func (p *Placement) Homes(site string, key frame.Key) []*Node {
	stores := p.ring(site, key.Stream)
	if len(stores) == 0 {
		return nil
	}
	span := min(minSpan<<bits.Len32(key.N/uint32(2*minSpan*p.spansPerDoubling)), maxSpan)
	spans, width := int(key.N)/span, min(p.width, len(stores))
	turn := int((key.Run + uint64(spans)) % uint64(width))
	homes := slices.Concat(stores[turn:width], stores[:turn], stores[width:])

	// The second and third homes take extra copies, and the frames of a store that is down. They are equally far
	// on for all the streams of one round of the deal, which keeps them even, and differently far for each round and span.
	rounds := (len(p.dealt) + len(stores) - 1) / len(stores)
	step := spans*rounds + place(p.dealt, key.Stream)/len(stores)
	for i := 1; i < min(3, width); i++ {
		j := i + i*step%(width-i)
		homes[i], homes[j] = homes[j], homes[i]
	}
	return homes
}

// Near lists the stores of a site that a stream's buffer keeps in touch with. They are
// those that its spans rotate over, some spares, and one more for each of them that is failing.
func (p *Placement) Near(site, stream string, failing func(*Node) bool) []*Node {
	stores, working := p.ring(site, stream), 0
	for i, store := range stores {
		if !failing(store) {
			working++
		}
		if working == p.width+spareStores {
			return stores[:i+1]
		}
	}
	return stores
}

// ring lists a site's stores from the one that a stream is dealt to. If the last
// round of the deal has too few streams for every store, they are spaced out evenly.
func (p *Placement) ring(site, stream string) []*Node {
	stores := p.stores[site]
	if len(stores) == 0 {
		return nil
	}
	dealt := place(p.dealt, stream)
	start, inLastRound := dealt%len(stores), len(p.dealt)%len(stores)
	if inLastRound > 0 && dealt >= len(p.dealt)-inLastRound {
		start = start * len(stores) / inLastRound
	}
	return slices.Concat(stores[start:], stores[:start])
}
