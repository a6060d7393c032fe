package catalog

import (
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A Census works out the cluster's incarnation from what its buffers and stores say. A keeper has
// no disk to remember it on, and the first machine that it hears may be the one with an old disk.
type Census struct {
	sources []*cluster.Node
	tried   map[*cluster.Node]bool
	said    map[*cluster.Node]inventory.Incarnation // the last word of each that has ever answered
	chosen  inventory.Incarnation
	offer   inventory.Offer
	mistook bool
	founded bool
}

// NewCensus makes a census that has heard nobody.
func NewCensus(config *cluster.Config) *Census {
	return &Census{
		sources: slices.Concat(config.Select("", cluster.Store), config.Select("", cluster.Buffer)),
		tried:   map[*cluster.Node]bool{},
		said:    map[*cluster.Node]inventory.Incarnation{},
	}
}

// Hear notes a machine's incarnation.
func (c *Census) Hear(n *cluster.Node, i inventory.Incarnation) {
	if old, known := c.said[n]; !known || old != i {
		c.tried[n], c.said[n] = true, i
		c.count()
	}
}

// HearUpdate is Hear for a machine's answer. One with no disk in service cannot tell whether its disks are empty, and counts as silent.
func (c *Census) HearUpdate(n *cluster.Node, u inventory.Update) {
	if u.Incarnation == inventory.NoIncarnation && u.Gauges.Diskless() {
		c.Miss(n)
	} else {
		c.Hear(n, u.Incarnation)
	}
}

// Miss notes that a machine did not answer.
func (c *Census) Miss(n *cluster.Node) {
	if !c.tried[n] {
		c.tried[n] = true
		c.count()
	}
}

// count chooses an incarnation that a quorum has. Failing that, once all have been asked, it takes the
// one that most have, so that a keeper that is cut off can answer. It never chooses a second time.
func (c *Census) count() {
	votes := c.votes()
	all := slices.SortedFunc(maps.Keys(votes), func(a, b inventory.Incarnation) int { return votes[b] - votes[a] })
	best := inventory.NoIncarnation
	if i := slices.IndexFunc(all, func(i inventory.Incarnation) bool { return c.quorum(i) }); i >= 0 {
		best = all[i]
	} else if c.allTried() && (len(all) == 1 || len(all) > 1 && votes[all[0]] > votes[all[1]]) && !c.offer.Certain {
		best = all[0]
	}
	if c.chosen == inventory.NoIncarnation {
		c.chosen = best
	}
	c.mistook = best != inventory.NoIncarnation && best != c.chosen

	unrivalled := c.allTried() && (len(all) == 0 || len(all) == 1 && all[0] == c.chosen)
	switch {
	case c.chosen == inventory.NoIncarnation:
	case c.quorum(c.chosen) || c.offer.Certain && !c.mistook:
		c.offer = inventory.Offer{Incarnation: c.chosen, Certain: true}
	case unrivalled && c.quorum(c.chosen, inventory.NoIncarnation):
		c.offer = inventory.Offer{Incarnation: c.chosen}
	default:
		c.offer = inventory.Offer{}
	}
}

func (c *Census) votes() map[inventory.Incarnation]int {
	votes := map[inventory.Incarnation]int{}
	for _, i := range c.said {
		if i != inventory.NoIncarnation && i != inventory.MixedIncarnations {
			votes[i]++
		}
	}
	return votes
}

func (c *Census) allTried() bool { return len(c.tried) == len(c.sources) }

// quorum reports whether a quorum has one of the given incarnations.
func (c *Census) quorum(of ...inventory.Incarnation) bool { return c.quorumIn(c.said, of...) }

// quorumIn reports whether, in two of the three locations, most machines have named one of the given
// incarnations. It goes by locations since the buffers alone may outnumber all the stores.
func (c *Census) quorumIn(said map[*cluster.Node]inventory.Incarnation, of ...inventory.Incarnation) bool {
	lead := map[string]int{}
	for _, n := range c.sources {
		if i, known := said[n]; known && slices.Contains(of, i) {
			lead[n.Location]++
		} else {
			lead[n.Location]--
		}
	}
	maps.DeleteFunc(lead, func(_ string, by int) bool { return by <= 0 })
	return len(lead) >= 2
}

// IsNew reports whether the cluster needs an incarnation. It does if a quorum has none, nobody is known to have one, and at most one store is
// silent. Empty machines prove nothing, however many they are, since any number can be added to a cluster. But that had a store at each site
// before, so two stores have its incarnation. Nor may the silent store be its site's only one: it may have all that the others have lost.
func (c *Census) IsNew() bool {
	var silent []*cluster.Node
	hasAnswered := map[string]bool{} // by site: one of its stores has
	for _, n := range c.sources {
		switch i, answered := c.said[n]; {
		case i != inventory.NoIncarnation:
			return false
		case n.Role == cluster.Store && answered:
			hasAnswered[n.Location] = true
		case n.Role == cluster.Store:
			silent = append(silent, n)
		}
	}
	enough := len(silent) == 0 || len(silent) == 1 && hasAnswered[silent[0].Location]
	return c.chosen == inventory.NoIncarnation && c.quorum(inventory.NoIncarnation) && c.allTried() && enough
}

// Sources are the machines that the census counts.
func (c *Census) Sources() []*cluster.Node { return c.sources }

// Elected is the proposal that has won, if any, given the one that each of the Sources backs. Each backs the first that it
// hears, and any two quorums share a machine, so all keepers find the same winner. If proposals have crossed and none has a
// quorum, that is known once every machine has answered, and then the lowest wins.
func (c *Census) Elected(backed []inventory.Incarnation) inventory.Incarnation {
	said := map[*cluster.Node]inventory.Incarnation{}
	for i, n := range c.sources {
		said[n] = backed[i]
	}
	for _, proposal := range backed {
		if c.quorumIn(said, proposal) {
			return proposal
		}
	}
	return slices.Min(backed) // NoIncarnation, if a machine was silent
}

// Bootstrap begins the incarnation that was Elected, if there is one and the cluster IsNew.
func (c *Census) Bootstrap(elected inventory.Incarnation) {
	if elected != inventory.NoIncarnation && c.IsNew() {
		c.chosen, c.founded = elected, true
		c.count()
	}
}

// Founded reports whether this census began the incarnation, and so knows that no ledger from before its own start is of it.
func (c *Census) Founded() bool { return c.founded }

// Chosen is the incarnation that this keeper goes by, if it has one yet.
func (c *Census) Chosen() inventory.Incarnation { return c.chosen }

// Blind reports whether some machine may have runs that this keeper cannot know of: it has no incarnation, and has not heard
// from all of them that they have none. One that has heard so knows that the cluster is new, even if it is cut off before it learns the incarnation.
func (c *Census) Blind() bool {
	mayBeOld := func(n *cluster.Node) bool {
		i, answered := c.said[n]
		return !answered || i != inventory.NoIncarnation
	}
	return c.chosen == inventory.NoIncarnation && slices.ContainsFunc(c.sources, mayBeOld)
}

// Offer is what to tell buffers and stores.
func (c *Census) Offer() inventory.Offer { return c.offer }

// Mistaken reports that the chosen incarnation has turned out to be an old one. The keeper must then forget all that it has heard.
func (c *Census) Mistaken() bool { return c.mistook }

// Foreign reports whether a machine, when last heard, had a disk of another incarnation.
func (c *Census) Foreign(n *cluster.Node) bool {
	return c.said[n] == inventory.MixedIncarnations || c.said[n].Conflicts(c.chosen)
}
