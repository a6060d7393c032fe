package cluster

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

const (
	// placementSpan is how many successive frames of a stream share a home. A
	// store's inventory costs one range a span, and keepers hold a year of them.
	placementSpan = 1024
	// placementWidth is how many stores a stream's spans rotate over: enough to
	// spread a hot stream, few enough that a buffer talks to a handful of stores.
	placementWidth = 4
	// placementSpares are further stores that a buffer keeps in touch with, for
	// extra copies and for when a home is down.
	placementSpares = 2
)

// A Placement says where in a site a frame should go. It is a preference and
// never a record of where frames are. Because buffers and keepers share it, two
// that ask for the same copy ask the same store, and the bytes cross the link once.
type Placement struct {
	streams map[string]int
	stores  map[string][]*Node // by site, less the draining
}

// Placement works out the placement for this cluster file.
func (c *Config) Placement() *Placement {
	p := &Placement{streams: map[string]int{}, stores: map[string][]*Node{}}
	for i, stream := range c.Streams() {
		p.streams[stream] = i
	}
	for _, site := range c.Sites {
		p.stores[site] = slices.DeleteFunc(c.Select(site, Store), func(n *Node) bool { return n.Draining })
	}
	return p
}

// Index numbers the streams from 0, for sharing them out evenly. A stream that
// the cluster file does not list gets 0.
func (p *Placement) Index(stream string) int { return p.streams[stream] }

// FirstSite is the site, 0 or 1, that gets a stream's frames first while both links do well.
func (p *Placement) FirstSite(stream string) int { return p.Index(stream) % 2 }

// Homes lists a site's stores, the best place for the key first.
func (p *Placement) Homes(site string, key frame.Key) []*Node {
	turn := int((key.Run + uint64(key.N/placementSpan)) % placementWidth)
	return p.from(site, p.Index(key.Stream)+turn)
}

// Near lists the stores of a site that a stream's buffer keeps in touch with. It is a
// handful, and one more for each of them that is failing.
func (p *Placement) Near(site, stream string, failing func(*Node) bool) []*Node {
	stores, working := p.from(site, p.Index(stream)), 0
	for i, store := range stores {
		if !failing(store) {
			working++
		}
		if working == placementWidth+placementSpares {
			return stores[:i+1]
		}
	}
	return stores
}

func (p *Placement) from(site string, start int) []*Node {
	stores := p.stores[site]
	if len(stores) == 0 {
		return nil
	}
	start %= len(stores)
	return slices.Concat(stores[start:], stores[:start])
}
