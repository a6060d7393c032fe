package health

import (
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// gone reports whether a keeper has been silent for longer than a restart takes.
func gone(k client.KeeperStatus) bool { return k.SilentSeconds > timing.UnsavedAlarm.Seconds() }

// keepers names those that are gone.
func (f facts) keepers(d *draft) {
	f.unkeptSites(d)
	for _, k := range first(f.status.Keepers, gone) {
		if !f.unkept(k.Location) {
			d.raise(client.Warning, "A keeper is silent", nodeDown,
				"%s has been silent for %s.", k.Name, span(k.SilentSeconds))
		}
	}
}

// unkeptSites names those whose stores answer, but none of whose keepers does.
func (f facts) unkeptSites(d *draft) {
	for _, site := range f.Sites {
		if !site.Silent && f.unkept(site.Name) {
			d.raise(client.Warning, title(site.Name)+" has no keeper", noKeeper,
				"No keeper at %s answers. Without one it takes frames, but does no repair or processing.",
				title(site.Name))
		}
	}
}

func (f facts) unkept(site string) bool {
	return len(f.status.Keepers) > 0 && !slices.ContainsFunc(f.status.Keepers, func(k client.KeeperStatus) bool {
		return k.Location == site && !gone(k)
	})
}

// orKeeper is the advice for a debt that follows if the site has no keeper to repair it.
func (f facts) orKeeper(otherwise advice, site client.SiteHealth) advice {
	if f.unkept(site.Name) {
		return noKeeper
	}
	return otherwise
}
