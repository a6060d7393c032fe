package custody

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Contacts is the stores that the buffer should report to StoreIs from now on. They are those near its
// own streams, those near any stream that has moved away and left frames here, and those that its frames rely on.
func (c *Custody) Contacts(now time.Time) map[*cluster.Node]bool {
	contacts, streams := map[*cluster.Node]bool{}, map[string]bool{}
	for _, stream := range c.streams {
		streams[stream] = true
	}
	for e := range c.all() {
		streams[e.Key.Stream] = true
		for _, s := range e.slots() {
			s.addStores(contacts)
		}
	}
	for _, g := range slices.Concat(c.routes[0].groups, c.routes[1].groups) {
		for _, s := range g.parities {
			s.addStores(contacts)
		}
	}
	failing := func(n *cluster.Node) bool {
		known := c.stores[n]
		return known != nil && (known.boot == 0 || now.Before(known.avoid))
	}
	for stream := range streams {
		for _, site := range c.sites {
			for _, store := range c.placement.Near(site, stream, failing) {
				contacts[store] = true
			}
		}
	}
	maps.DeleteFunc(c.stores, func(n *cluster.Node, _ *store) bool { return !contacts[n] })
	return contacts
}

func (s *slot) addStores(to map[*cluster.Node]bool) {
	if s.order != nil {
		to[s.order.To] = true
	}
	if s.store != nil {
		to[s.store] = true
	}
}
