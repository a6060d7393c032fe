package judge

import (
	"cmp"
	"slices"
	"sort"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// measureLinkUse finds how much of a link's goodput brought something new to the sites
// that were catching up, from a moment on and while the detector ran. Each site
// counts for as long as it owed, so a moment's debt at a healthy site decides nothing.
func (c *Case) measureLinkUse(from moment) {
	var frames, outputs, possible float64
	for site := range c.owing {
		if during := (span{from, min(c.owing[site].after(from), c.scenario.Duration)}); during.from < during.to {
			ofFrames, ofOutputs := c.brought(site, during)
			frames, outputs = frames+ofFrames, outputs+ofOutputs
			possible += c.goodput() * (during.to - during.from).Seconds()
		}
	}
	if possible > 0 {
		use := &c.verdict.CatchUp
		use.LinkUse, use.LinkUseByFrames = round((frames+outputs)/possible), round(frames/possible)
	}
}

// goodput is what plain TCP gets through a site's link, in bytes a second, or 0 if that is not known.
func (c *Case) goodput() float64 { return cmp.Or(c.options.Goodput, c.cost.Goodput) }

// brought is the bytes that reached a site from elsewhere during a span, each counted once.
//
// No client can see when an output arrives. One that the other site made is
// taken to have come once this site had both the frame and the result.
func (c *Case) brought(site int, during span) (frames, outputs float64) {
	within := func(t moment) bool { return during.from < t && t <= during.to }
	for _, s := range c.series {
		before, after := s.listedAt(site, during.from), s.listedAt(site, during.to)
		for f := range s.in(after) {
			again := c.erased(f, site, during.from, before.Has(f.key.N))
			if again || within(f.here[site]) {
				frames += float64(f.size)
			}
			for _, r := range f.results {
				foreign := len(r.lines) > 0 && r.lines[0].Status == client.OK && r.lines[0].By != c.siteName(site)
				if came := max(r.seen[site], f.here[site]); foreign && (within(came) || again && came <= during.to) {
					outputs += float64(c.plan.OutputSize(f.Frame))
				}
			}
		}
	}
	return frames, outputs
}

// erased reports whether a site had a frame, lost it to a wipe or a rollback, and lacked it at a moment.
func (c *Case) erased(f *fate, site int, at moment, listed bool) bool {
	return slices.ContainsFunc(c.faults, func(x fault) bool {
		struck := x.Is(scenario.Wipe, scenario.Rollback) && x.ofSite(c.siteName(site)) && x.maybe.from < at
		// Keepers that have only just come back have not yet taken back what they last listed.
		lacked := !listed || x.maybe.to >= at
		return struck && lacked && x.destroys(f.key, f.here[site], f.here[site])
	})
}

// listedAt is the frames that were there by the latest answer that any of a site's keepers had given at a moment.
func (s *series) listedAt(site int, t moment) (here frame.Set) {
	for w, views := range s.views {
		later := sort.Search(len(views), func(i int) bool { return views[i].got > t })
		if w.site == site && w.closeWatch && later > 0 {
			here = here.Union(views[later-1].here)
		}
	}
	return here
}
