package judge

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// This file has what is particular to disks that fail or hang under a live
// process, and to machines of which only some disks are struck.

// noticing is how long a failed or hung disk may still count as in service.
const noticing = 10 * time.Second

// disablesDisks reports whether the fault makes disks fail or hang.
func (f *fault) disablesDisks() bool { return f.Is(scenario.FailDisk, scenario.HangDisk) }

// leavesADisk reports whether a node that a fault struck surely has a sound
// disk all the while, whatever other faults do to its disks meanwhile.
func (c *Case) leavesADisk(f *fault, n history.Node) bool {
	site := c.site(n.Location)
	if f.Disks == 0 || f.Do == scenario.Wipe || n.Role != cluster.Store || site < 0 {
		return false // a wipe stops the whole machine
	}
	disks := c.scenario.Sites[site].Disks
	struck := 0
	for i := range c.faults {
		other := &c.faults[i]
		ofDisks := other.disablesDisks() || other.Is(scenario.FillDisk, scenario.SlowDisk)
		if ofDisks && other.strikesNode(n.Name) && other.maybe.meets(f.maybe) {
			struck += cmp.Or(other.Disks, disks)
		}
	}
	return struck < disks
}

// disables lists the nodes that a fault may leave unable to store anything.
func (c *Case) disables(f *fault) []history.Node {
	if !f.hampers() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(f.candidates), func(n history.Node) bool { return c.leavesADisk(f, n) })
}

// hadCauseToStop reports whether a process that ended by itself had no disk left to work with.
// It must have stopped on purpose, with exit status 1: a dead disk excuses no panic and no signal.
func (c *Case) hadCauseToStop(crash *history.Crash) bool {
	if !strings.HasPrefix(crash.Error, "exit status 1;") {
		return false
	}
	for i := range c.faults {
		f := &c.faults[i]
		during := f.maybe
		if f.Do == scenario.HangDisk {
			during.to += scenario.WindDown
		}
		named := func(n history.Node) bool { return n.Name == crash.Node }
		if f.disablesDisks() && during.has(c.since(crash.At)) && slices.ContainsFunc(c.disables(f), named) {
			return true
		}
	}
	return false
}

// noticed is when the disks that a fault disables must be out of service.
func (f *fault) noticed() span { return span{f.surely.from + noticing, f.surely.to} }

// unsettled is when a fault that disables disks may take Butterfly by surprise:
// until it has been noticed and for a time after, and again when the disks come back.
func (f *fault) unsettled(after time.Duration) []span {
	all := []span{{f.maybe.from, f.noticed().from + after}}
	if f.For > 0 {
		all = append(all, span{f.surely.to, f.maybe.to + recovery})
	}
	return all
}

// deadDisksAreNotListed looks at a site with no working disk. Its stores may
// still answer, but it must list every frame as missing.
func (c *Case) deadDisksAreNotListed(w *witness, s *series) {
	for i := range c.faults {
		f, site := &c.faults[i], c.scenario.Sites[w.site]
		everyDisk := f.strikes(w.Site, cluster.Store) == site.Stores && f.drawn == len(f.candidates) && (f.Disks == 0 || f.Disks >= site.Disks)
		if !f.disablesDisks() || !everyDisk {
			continue
		}
		// A keeper that wakes from another fault answers before it has heard any news.
		asleep := c.while(recovery, func(x *fault) bool { return !x.disablesDisks() && x.hampers() && x.strikes(w.Site, cluster.Keeper) > 0 })
		for _, v := range s.views[w] {
			said := func(t moment) bool {
				return v.got <= t && t <= max(v.got, v.sent) && f.noticed().has(t) && asleep.after(t) == t
			}
			if i := slices.IndexFunc(w.answered, said); i >= 0 && !v.here.Empty() {
				c.broken(3, "%s listed frames %v of %d/%s as there at %s, though no disk of its site had worked since %s",
					w.Source, v.here, s.run.Number, s.name, seconds(w.answered[i]), seconds(f.surely.from))
			}
		}
	}
}
