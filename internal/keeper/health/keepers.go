package health

import (
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// keepers names those that have been silent for longer than a restart takes.
func (f facts) keepers(d *draft) {
	for _, site := range f.Sites {
		if !site.Silent && unkept(f.status, site.Name) {
			f.warnAbout(d, site.Name, hasNoKeeper(site), noKeeper,
				"No keeper at %s answers. Without one it takes frames, but does no repair or processing.",
				title(site.Name))
		}
	}
	for _, k := range first(f.status.Keepers, func(k client.KeeperStatus) bool {
		return gone(k) && !unkept(f.status, k.Location)
	}) {
		f.warnAbout(d, k.Location, "A keeper is silent", f.orRenewal(nodeDown, k.Name),
			"%s has been silent for %s.", k.Name, span(k.SilentSeconds))
	}
}

// withoutCuts excuses the silence of keepers whose site has only just returned. Its stores may be heard first.
func (m *Monitor) withoutCuts(keepers []client.KeeperStatus) []client.KeeperStatus {
	keepers = slices.Clone(keepers)
	for i, k := range keepers {
		away := func(r reading) bool { return r.silent(k.Location) }
		if !away(m.latest()) && slices.ContainsFunc(m.last(timing.KeeperLag), away) {
			keepers[i].SilentSeconds = 0
		}
	}
	return keepers
}

func hasNoKeeper(site client.SiteHealth) string { return title(site.Name) + " has no keeper" }

// unkept reports whether all of a site's keepers are gone. None is listed until they have been asked.
func unkept(status client.Status, site string) bool {
	return len(status.Keepers) > 0 && !slices.ContainsFunc(status.Keepers, func(k client.KeeperStatus) bool {
		return k.Location == site && !gone(k)
	})
}

func gone(k client.KeeperStatus) bool { return k.SilentSeconds > timing.UnsavedAlarm.Seconds() }
