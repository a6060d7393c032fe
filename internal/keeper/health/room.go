package health

import (
	"math"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

const (
	// fillMemory is roughly the time over which a site's growth is averaged. It outlasts the pause between two runs.
	fillMemory = time.Hour
	// fullNotice is how long before its stores are full a site is warned: a run, and time to act.
	fullNotice = 12 * time.Hour
	// forecastFrom is the fill below which a site is not warned. A rehearsal could fill most disks within hours.
	forecastFrom = 0.5
)

// A growth is the bytes that a site's stores have gained or are owed, and the seconds that this took. Both fade with
// age.
type growth struct{ bytes, seconds float64 }

// note adds the step between two readings. Room that is freed takes nothing back, and what a store had gained while it
// or a disk was away does not count. Nor does idle time, since the room is wanted for the next run. Nor does repaying
// a debt, whose bytes were taken in earlier seconds.
func (g *growth) note(site string, before, now reading) {
	step := now.at.Sub(before.at).Seconds()
	fade := math.Exp(-step / fillMemory.Seconds())
	g.bytes, g.seconds = g.bytes*fade, g.seconds*fade
	var gained int64
	sameStores := !now.silent(site)
	for i, n := range now.nodes {
		was := before.nodes[i]
		switch {
		case n.Location != site:
		case n.Up != was.Up || n.Disks-len(n.DisksOut) != was.Disks-len(was.DisksOut):
			sameStores = false
		case n.Up:
			gained += max(n.UsedBytes-was.UsedBytes, 0)
		}
	}
	if sameStores {
		g.bytes += float64(now.total.owedBytes[site] - before.total.owedBytes[site])
	}
	if g.bytes += float64(gained); !now.silent(site) && (gained > 0 || now.taking) {
		g.seconds += step
	}
}

// forecastRoom says how long the stores of a site that answer will last, until they take no more outputs.
func (m *Monitor) forecastRoom(site *client.SiteHealth, g growth, status client.Status) {
	if site.Silent || g.seconds < rateWindow.Seconds() || g.bytes < g.seconds {
		return
	}
	var kept, capacity float64
	for _, n := range status.Nodes {
		if n.Location == site.Name && n.Up {
			if kept += float64(n.UsedBytes); !n.Draining {
				capacity += float64(n.CapacityBytes)
			}
		}
	}
	kept += float64(site.DebtBytes - archiveOf(status, site.Name).EvictableBytes)
	site.RoomSeconds = max(((1-cluster.FrameReserve)*capacity-kept)*g.seconds/g.bytes, 1)
	if kept > forecastFrom*capacity {
		site.FullSeconds = site.RoomSeconds
	}
}

// archiveOf is the zero value for a site that has no archive.
func archiveOf(status client.Status, site string) (none client.ArchiveStatus) {
	for _, a := range status.Archives {
		if a.Site == site {
			return a
		}
	}
	return none
}

// room is whether the stores can take what is to come.
func (f facts) room() client.Verdict {
	d := begin("room", "The stores have room")
	if f.full(f.Sites[0]) && f.full(f.Sites[1]) {
		d.raise(client.Alarm, "The stores are full", f.orArchive(storeFull, f.Sites...),
			"Frames are refused once the buffers are full too.")
	}
	for _, site := range f.Sites {
		if f.full(site) {
			d.raise(client.Alarm, title(site.Name)+"'s stores are full", f.orArchive(storeFull, site),
				"%s takes no more outputs, and keeps the last of its room for frames.", title(site.Name))
		}
	}
	for _, n := range first(f.status.Nodes, func(n client.NodeStatus) bool {
		return n.Role == string(cluster.Store) && fuller(n, nearlyFull)
	}) {
		d.raise(client.Warning, "A store is nearly full", f.orArchive(storeFull, client.SiteHealth{Name: n.Location}),
			"%s has only %s free.", n.Name, size(n.CapacityBytes-n.UsedBytes))
	}
	f.unfreed(d)
	for _, site := range f.Sites {
		f.outlook(d, site)
	}
	if d.Level == client.Fine {
		d.say("No store was over %.0f%% full when it last answered.", 100*nearlyFull)
	}
	return d.Verdict
}

// unfreed warns of a purge that a machine cannot trace to an admin.
func (f facts) unfreed(d *draft) {
	for _, n := range first(f.status.Nodes, func(n client.NodeStatus) bool { return n.Up && len(n.UnfreedRuns) > 0 }) {
		cure := advice{"DiskNearlyFull", "If an admin did delete it, run `butterfly run delete RUN --now`."}
		d.raise(client.Warning, "A deleted run's room is not freed", cure,
			"%s keeps run %d, since it cannot tell that an admin has deleted it.", n.Name, n.UnfreedRuns[0])
	}
}

// outlook says when a site's stores will be full, and why nothing makes room.
func (f facts) outlook(d *draft, site client.SiteHealth) {
	name, archive := title(site.Name), archiveOf(f.status, site.Name)
	soon := site.FullSeconds > 0 && site.FullSeconds < fullNotice.Seconds()
	switch {
	case f.full(site):
	case soon:
		d.raise(client.Warning, name+"'s stores are filling up", f.orArchive(fillingUp, site),
			"At this rate %s's stores will be full in about %s.", name, span(site.FullSeconds))
	case site.RoomSeconds > 0 && site.RoomSeconds < (365*24*time.Hour).Seconds():
		d.say("At this rate %s has room for about %s.", name, span(site.RoomSeconds))
	}
	if archive.TapeBehind {
		d.raise(client.Alarm, name+"'s tape is falling behind", tapeBehind,
			"%s cannot evict %s, which its tape has yet to give back.", name, size(archive.UnprovenBytes))
	} else if archive.UnprovenBytes > 0 {
		d.say("%s keeps %s until its tape has given them back.", name, size(archive.UnprovenBytes))
	}
	switch {
	case archive.Problem != "":
		f.warnAbout(d, site.Name, name+"'s archiving is stuck", archiveStuck,
			"%s has %s to archive, and is stuck: %s.", name, size(archive.UnarchivedBytes), clause(archive.Problem))
	case soon && archive.Site == "":
		d.say("%s has no archive, so it frees no room by itself.", name)
	case soon:
		d.say("%s has yet to archive %s.", name, size(archive.UnarchivedBytes))
	}
}

// orArchive is the advice for a lack of room that follows if one of some sites' archiving is stuck.
func (f facts) orArchive(otherwise advice, sites ...client.SiteHealth) advice {
	for _, site := range sites {
		if archiveOf(f.status, site.Name).Problem != "" {
			return archiveStuck
		} else if archiveOf(f.status, site.Name).TapeBehind {
			return tapeBehind
		}
	}
	return otherwise
}
