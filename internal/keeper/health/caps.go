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
				"A buffer is short of room, so the link to %s may exceed its max_rate of %s/s.", site, f.maxRate[site])
		} else {
			d.say("The link to %s is kept to its max_rate of %s/s.", site, f.maxRate[site])
		}
	}
}
