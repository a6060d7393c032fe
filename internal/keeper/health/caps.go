package health

import (
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
)

// caps tells of each max_rate, and warns while keepers let a link exceed it.
func (f facts) caps(d *draft) {
	for _, site := range slices.Sorted(maps.Keys(f.maxRate)) {
		if f.pressed {
			d.raise(client.Warning, "A link's max_rate is yielding", capYields,
				"A buffer is short of room, so the link to %s may exceed its max_rate of %s.", site, f.maxRate[site])
		} else {
			d.say("The link to %s is kept to its max_rate of %s.", site, f.maxRate[site])
		}
	}
}

// isCap reports whether what looks like a full link or window is the site's max_rate.
func (f facts) isCap(l client.Limit) bool {
	limit := float64(f.maxRate[l.Name])
	atCap := func(s client.SiteHealth) bool {
		return s.Name == l.Name && s.LiveRate+s.BackfillRate > (1-shareMargin)*limit
	}
	onTheWay := l.Kind == client.LimitLink || l.Kind == client.LimitWindow
	return onTheWay && limit > 0 && !f.pressed && slices.ContainsFunc(f.Sites, atCap)
}
