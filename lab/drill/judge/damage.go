package judge

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// A blow is a fault that may have destroyed copies of a frame or an output,
// or put them out of reach for good. Kills, pauses, cuts, losses of power, and
// full, failed or hung disks that come to an end are not blows: they excuse no loss.
type blow struct {
	span
	location string
	machines int
	only     string // the machine's name, if just one can have been struck
}

// damage is all the blows that one frame or output may have taken.
type damage struct {
	blows []blow
	// mending is the time that the scenario gives for repair. Blows further apart do not add up.
	mending time.Duration
}

// damageTo finds the blows to something that was written from born on, and had
// reached each site by the given moments.
func (c *Case) damageTo(key history.Key, born moment, reached [2]moment) damage {
	d := damage{mending: c.scenario.Settle}
	for i := range c.faults {
		f := &c.faults[i]
		if key.Pass == "" && f.strikesBufferOf(key.Stream) && f.destroys(key, born, born+c.scenario.Readout.Buffer) {
			d.blows = append(d.blows, blow{f.maybe, cluster.Readout, 1, ""})
		}
		for site, by := range reached {
			if machines := f.strikes(c.siteName(site), cluster.Store); machines > 0 && f.destroys(key, born, by) {
				if f.Do == scenario.Corrupt {
					machines = min(machines, max(f.hitsOn(key), 1))
				}
				d.blows = append(d.blows, blow{f.maybe, c.siteName(site), machines, f.onlyStore(c.siteName(site))})
			}
		}
	}
	for site, s := range c.scenario.Sites {
		if c.mute(site) {
			d.blows = append(d.blows, blow{span{0, never}, s.Name, max(s.Stores, 2), ""})
		}
	}
	if key.Pass == "" && c.intake(theEnd) == 0 { // what is in a buffer stays there
		d.blows = append(d.blows, blow{span{0, never}, cluster.Readout, 1, ""})
	}
	return d
}

func (c *Case) damageToFrame(f *fate) damage { return c.damageTo(f.key, f.closed, f.here) }

// destroys reports whether a struck node may lose a copy that it wrote between two moments.
func (f *fault) destroys(key history.Key, earliest, latest moment) bool {
	switch {
	case f.stops() && f.maybe.to >= never:
		return f.Do == scenario.Cut || earliest <= f.surely.from // a dead machine takes nothing new
	case f.Do == scenario.Corrupt:
		return f.hitsOn(key) > 0 || f.corrupted == nil && earliest <= f.surely.from
	case f.Do == scenario.Wipe:
		return earliest <= f.surely.from
	case f.Do == scenario.Rollback:
		return earliest <= f.surely.from && latest >= f.maybe.from-f.Age
	}
	return false
}

// onlyStore names the one store of a site that the fault can have struck, or is empty.
func (f *fault) onlyStore(site string) string {
	stores := slices.DeleteFunc(slices.Clone(f.candidates), func(n history.Node) bool { return n.Location != site || n.Role != cluster.Store })
	if len(stores) != 1 {
		return ""
	}
	return stores[0].Name
}

func (f *fault) hitsOn(key history.Key) int {
	return len(f.corrupted) - len(slices.DeleteFunc(slices.Clone(f.corrupted), func(k history.Key) bool { return k == key }))
}

// twice reports whether two blows that add up pass a test.
func (d damage) twice(test func(a, b blow) bool) bool {
	for i, a := range d.blows {
		for _, b := range d.blows[:i] {
			if (span{a.from - d.mending, a.to + d.mending}).meets(b.span) && test(a, b) {
				return true
			}
		}
	}
	return false
}

// atTwoLocations is beyond what a saved frame must survive.
func (d damage) atTwoLocations() bool {
	return d.twice(func(a, b blow) bool { return a.location != b.location })
}

// toTwoMachines is beyond what a held frame or an output must survive.
func (d damage) toTwoMachines() bool {
	twoStores := func(a, b blow) bool {
		sameStore := a.only != "" && a.only == b.only
		return a.location != cluster.Readout && b.location != cluster.Readout && !sameStore
	}
	return slices.ContainsFunc(d.blows, func(b blow) bool { return b.machines >= 2 }) || d.twice(twoStores) || d.atTwoLocations()
}

// toBuffer is beyond what a frame that is only buffered must survive.
func (d damage) toBuffer() bool {
	return slices.ContainsFunc(d.blows, func(b blow) bool { return b.location == cluster.Readout })
}

// began is when the first blow fell.
func (d damage) began() moment {
	first := never
	for _, b := range d.blows {
		first = min(first, b.from)
	}
	return first
}

// mayBeLost reports whether the faults went beyond the strongest thing said of a frame.
// One that was never seen held may have been, between two polls, and let go by its buffer.
func (c *Case) mayBeLost(f *fate) bool {
	switch d := c.damageToFrame(f); {
	case f.firstSaved() < never:
		return d.atTwoLocations()
	case f.held < never:
		return c.untilVanished(f, d).toTwoMachines()
	default:
		return !f.accepted() || d.toBuffer() || d.toTwoMachines()
	}
}

// untilVanished leaves out the blows that fell when a held frame had already
// vanished: no keeper listed it, although every store and keeper was well.
func (c *Case) untilVanished(f *fate, d damage) damage {
	s := c.seriesOf(c.plan.RunAt(f.Tick))[f.Stream]
	hampered := c.while(recovery, func(x *fault) bool {
		return x.hampers() && slices.ContainsFunc(x.candidates, func(n history.Node) bool { return n.Role == cluster.Store || n.Role == cluster.Keeper })
	})
	vanished := never
	for _, b := range d.blows {
		before := b.from - 1
		if f.held+clockSlack < before && hampered.after(before) == before && !s.listed(f.key.N, span{before - clockSlack, before}) {
			vanished = min(vanished, b.from)
		}
	}
	d.blows = slices.DeleteFunc(slices.Clone(d.blows), func(b blow) bool { return b.from >= vanished })
	return d
}

// mayLoseOutput reports whether the faults went beyond what a committed output must survive.
func (c *Case) mayLoseOutput(f *fate, r *result) bool {
	return c.damageTo(r.lines[0].Key, f.closed, [2]moment{never, never}).toTwoMachines()
}
