package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/sizing"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// recovery is how long after a fault its processes may take to start, and others to notice.
const recovery = 10 * time.Second

// A fault is a scenario's, with what is known of how it was played. Whatever
// excuses Butterfly uses the widest reading, and whatever accuses it the narrowest.
type fault struct {
	scenario.Fault
	maybe, surely span
	// Of the candidates, drawn were struck: all of them, if the drill played the fault.
	candidates []history.Node
	drawn      int
	corrupted  []history.Key // nil if not known
}

func (c *Case) arrangeFaults() error {
	declared := c.scenario.Faults
	if other := c.options.Faults; other != nil {
		declared = slices.Concat(
			slices.DeleteFunc(slices.Clone(declared), func(f scenario.Fault) bool { return !f.OfDetector() }),
			slices.DeleteFunc(slices.Clone(other.Faults), scenario.Fault.OfDetector))
		c.scenario.Expect = other.Expect
	}
	for i, f := range declared {
		played := c.played[i]
		switch {
		case f.OfDetector():
			c.faults = append(c.faults, c.declaredFault(f, 0))
		case !c.start.Rigged && (played == nil || c.options.Faults != nil):
			c.faults = append(c.faults, c.declaredFault(f, c.options.Slack))
		case played == nil:
			return fmt.Errorf("the fault on line %d, at %v, was not played", f.Line, f.At)
		default:
			c.faults = append(c.faults, c.playedFault(f, played))
		}
	}
	// Another route is an ordinary thing for a network. It excuses nothing, and no catch-up begins with it.
	c.faults = slices.DeleteFunc(c.faults, func(f fault) bool { return f.Do == scenario.Reroute })
	for i, f := range c.faults {
		if f.Do == scenario.Corrupt { // it lasts until the scrubber has been round
			c.faults[i].maybe.to = f.maybe.from + c.scenario.Settle
		}
	}
	return nil
}

func (c *Case) playedFault(f scenario.Fault, p *history.Fault) fault {
	out := fault{f, span{c.since(p.From), never}, span{c.since(p.Done), never}, p.Struck, len(p.Struck), p.Corrupted}
	if p.To != 0 {
		out.maybe.to, out.surely.to = c.since(p.To), c.since(p.Undoing)
	}
	return out
}

func (c *Case) declaredFault(f scenario.Fault, slack time.Duration) fault {
	out := fault{Fault: f, maybe: span{f.At - slack, never}, surely: span{f.At + f.Notice + slack, never}}
	if f.For > 0 {
		out.maybe.to, out.surely.to = f.At+f.Notice+f.For+slack, f.At+f.For-slack
	}
	add := func(location string, role cluster.Role, count int) {
		if !slices.ContainsFunc(f.Targets, func(t scenario.Target) bool { return t.Covers(location, role) }) {
			return
		}
		for i := range count {
			n := history.Node{Name: fmt.Sprintf("%s-%s-%d", location, role, i), Location: location, Role: role}
			for stream := i; role == cluster.Buffer && stream < len(c.plan.Streams); stream += count {
				n.Streams = append(n.Streams, c.plan.Streams[stream])
			}
			out.candidates = append(out.candidates, n)
		}
	}
	add(cluster.Readout, cluster.Buffer, c.scenario.Buffers())
	for _, site := range c.scenario.Sites {
		add(site.Name, cluster.Store, site.Stores)
		add(site.Name, cluster.Keeper, sizing.KeepersPerSite)
		add(site.Name, cluster.Worker, site.Processes())
	}
	out.drawn = f.Drawn(len(out.candidates))
	return out
}

// strikes is how many of a location's nodes with a role the fault may have struck.
func (f *fault) strikes(location string, role cluster.Role) int {
	return f.strikesAmong(f.candidates, location, role)
}

func (f *fault) strikesAmong(nodes []history.Node, location string, role cluster.Role) int {
	n := 0
	for _, node := range nodes {
		if node.Location == location && node.Role == role {
			n++
		}
	}
	return min(n, f.drawn)
}

func (f *fault) strikesNode(name string) bool {
	return slices.ContainsFunc(f.candidates, func(n history.Node) bool { return n.Name == name })
}

func (f *fault) strikesBufferOf(stream string) bool {
	return slices.ContainsFunc(f.candidates, func(n history.Node) bool { return slices.Contains(n.Streams, stream) })
}

func (f *fault) aimsAt(location string) bool {
	return slices.Contains(f.Targets, scenario.Target{Location: location}) && f.Count == 0 && f.Share == 0
}

// ofLinks reports whether the fault acts between whole locations, and on no node.
func (f *fault) ofLinks() bool {
	part := func(t scenario.Target) bool { return t.Role != "" || t.Location == scenario.Leader }
	return f.Is(scenario.Sag, scenario.Lossy) ||
		f.Do == scenario.Cut && f.Count == 0 && f.Share == 0 && !slices.ContainsFunc(slices.Concat(f.Targets, f.From), part)
}

// stops reports whether the struck nodes, or their struck disks, are of no use to the others meanwhile.
func (f *fault) stops() bool {
	return f.Is(scenario.Kill, scenario.PowerLoss, scenario.Wipe, scenario.Rollback, scenario.Pause) ||
		f.disablesDisks() || f.Do == scenario.Cut && !f.ofLinks()
}

// hampers reports whether the struck nodes may be unable to store anything meanwhile.
func (f *fault) hampers() bool {
	return f.stops() || f.Is(scenario.FillDisk, scenario.SlowDisk, scenario.SlowCPU, scenario.SlowLink)
}

// severs reports whether no connection works between two locations meanwhile.
func (f *fault) severs(a, b string) bool {
	if f.Do == scenario.Sag && f.To == 0 || f.Do == scenario.Lossy && f.To == 1 {
		return f.aimsAt(a) || f.aimsAt(b)
	}
	// All of a cut's targets are on one side of it.
	from := func(l string) bool {
		return !f.aimsAt(l) && (len(f.From) == 0 || slices.Contains(f.From, scenario.Target{Location: l}))
	}
	return f.Do == scenario.Cut && f.ofLinks() && (f.aimsAt(a) && from(b) || f.aimsAt(b) && from(a))
}

// ofSite reports whether this is a fault of the site's link, or of the site as a whole.
func (f *fault) ofSite(site string) bool {
	if f.ofLinks() {
		return f.aimsAt(site) || f.aimsAt(cluster.Readout) && len(f.From) == 0 || f.severs(site, cluster.Readout)
	}
	return f.hampers() && f.aimsAt(site)
}

// disturbs reports whether the fault can delay the saving of frames, or the
// news of it. No fault of workers, of the ledger or of a clock may.
func (f *fault) disturbs() bool {
	moves := func(n history.Node) bool { return n.Role != cluster.Worker && n.Role != cluster.Ledger }
	return f.ofLinks() || f.Do == scenario.Burst || f.hampers() && slices.ContainsFunc(f.candidates, moves)
}

// while is when any fault that passes a test may be in effect, and for a time after.
func (c *Case) while(after time.Duration, test func(*fault) bool) spans {
	var all []span
	for i := range c.faults {
		if f := &c.faults[i]; test(f) {
			all = append(all, span{f.maybe.from, f.maybe.to + after})
		}
	}
	return merged(all)
}

// count sums a number over the faults that may be in effect at t.
func (c *Case) count(t moment, number func(*fault) int) int {
	n := 0
	for i := range c.faults {
		if f := &c.faults[i]; f.maybe.has(t) {
			n += number(f)
		}
	}
	return n
}

func (c *Case) anyAt(t moment, test func(*fault) bool) bool { return c.while(0, test).after(t) > t }

// theEnd is a moment at which only the faults that stay are in effect.
const theEnd = never - 1

// stopped is how many of a site's nodes with a role may be of no use at t.
func (c *Case) stopped(t moment, site int, role cluster.Role) int {
	return c.count(t, func(f *fault) int {
		if !f.stops() {
			return 0
		}
		return f.strikes(c.siteName(site), role)
	})
}

// writable is how many of a site's stores are surely able to take frames at t.
func (c *Case) writable(t moment, site int) int {
	return c.scenario.Sites[site].Stores - c.count(t, func(f *fault) int {
		return f.strikesAmong(c.disables(f), c.siteName(site), cluster.Store)
	})
}

// mute reports whether a site may have nobody left to answer the audit.
func (c *Case) mute(site int) bool {
	return c.stopped(theEnd, site, cluster.Keeper) >= sizing.KeepersPerSite
}

// endsWhole reports whether both sites are up and connected in the end.
func (c *Case) endsWhole() bool {
	a, b := c.siteName(0), c.siteName(1)
	return !c.mute(0) && !c.mute(1) && c.writable(theEnd, 0) > 0 && c.writable(theEnd, 1) > 0 &&
		!c.anyAt(theEnd, func(f *fault) bool {
			return f.severs(a, b) || f.severs(a, cluster.Readout) || f.severs(b, cluster.Readout)
		})
}

// cutBetween is when no packet at all could pass between two locations.
func (c *Case) cutBetween(a, b string) spans {
	var all []span
	for i := range c.faults {
		if f := &c.faults[i]; f.Do == scenario.Cut && !f.OneWay && f.severs(a, b) {
			all = append(all, f.surely)
		}
	}
	return merged(all)
}

// dark is when nobody may have been able to process a frame that only this site
// had: two of its stores were stopped, or it was cut off from the other site
// while it lacked a majority or workers of its own.
func (c *Case) dark(site int) spans {
	name := c.siteName(site)
	stopped := c.while(0, func(f *fault) bool {
		return f.stops() && f.strikes(name, cluster.Store) > 0 && c.stopped(f.maybe.from, site, cluster.Store) >= 2
	})
	apart := c.while(0, func(f *fault) bool { return f.severs(name, c.siteName(1-site)) })
	idle := c.while(0, func(f *fault) bool {
		return f.severs(name, cluster.Readout) || !f.ofLinks() && f.strikes(name, cluster.Worker)+f.strikes(name, cluster.Keeper) > 0
	})
	return merged(slices.Concat(stopped, apart.intersect(idle)))
}

// noteLateFaults owns up to a machine that was too busy to keep the scenario's times.
func (c *Case) noteLateFaults() {
	for _, f := range c.faults {
		applied, undone := f.At+f.Notice, f.At+f.Notice+f.For
		switch {
		case !c.start.Rigged:
		case f.surely.from > applied+clockSlack:
			c.note("%v, due at %v, was in full effect only at %s", f.Fault, applied, seconds(f.surely.from))
		case f.For > 0 && f.Do != scenario.Corrupt && f.maybe.to > undone+clockSlack:
			c.note("%v, due to end at %v, ended only at %s", f.Fault, undone, seconds(f.maybe.to))
		}
	}
}

// noteStalls owns up to a machine that added faults of its own. They excuse nothing.
func (c *Case) noteStalls() {
	if len(c.stalls) == 0 {
		return
	}
	worst := slices.MaxFunc(c.stalls, func(a, b *history.Stall) int { return cmp.Compare(a.Took, b.Took) })
	c.note("stalls of the drill's own machine, from %s on: %d; the longest was of its %s, for %s from %s",
		seconds(c.since(c.stalls[0].At)), len(c.stalls), worst.Of, seconds(worst.Took.Sub(0)), seconds(c.since(worst.At)))
}
