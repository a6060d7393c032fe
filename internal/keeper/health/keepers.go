package health

import (
	"math"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// keepers names those that have been silent for longer than a restart takes.
func (f facts) keepers(d *draft) {
	for _, site := range f.Sites {
		if !site.Silent && f.unkept(site.Name) {
			d.raise(client.Warning, hasNoKeeper(site), noKeeper,
				"No keeper at %s answers. Without one it takes frames, but does no repair or processing.",
				title(site.Name))
		}
	}
	for _, k := range first(f.status.Keepers, func(k client.KeeperStatus) bool {
		return k.SilentSeconds > timing.UnsavedAlarm.Seconds() && !f.unkept(k.Location)
	}) {
		d.raise(client.Warning, "A keeper is silent", nodeDown,
			"%s has been silent for %s.", k.Name, span(k.SilentSeconds))
	}
}

func hasNoKeeper(site client.SiteHealth) string { return title(site.Name) + " has no keeper" }

func (f facts) unkept(site string) bool {
	return unkeptSeconds(f.status.Keepers, site) > timing.UnsavedAlarm.Seconds()
}

// unkeptSeconds is for how long none of a site's keepers has answered.
func unkeptSeconds(keepers []client.KeeperStatus, site string) float64 {
	if len(keepers) == 0 { // they have not been asked yet
		return 0
	}
	least := math.Inf(1)
	for _, k := range keepers {
		if k.Location == site {
			least = min(least, k.SilentSeconds)
		}
	}
	return least
}
