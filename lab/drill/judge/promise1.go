package judge

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

// promptly is "within seconds": how much longer than a perfect sender Butterfly
// may take to call a frame saved while nothing is wrong.
const promptly = 10 * time.Second

// savedMeansTwoLocations checks promise 1: a frame counts as saved only when it
// is durable on two machines in two locations, one of them a host site. Once
// both sites are up and connected, it becomes byte-identical at both.
func (c *Case) savedMeansTwoLocations() {
	c.savedIsPossible()
	c.savedPromptly()
	c.bytesAreThoseSent()
	if c.endsWhole() {
		c.replicasAreIdentical()
	}
}

// savedIsPossible holds the catalogs against the network.
func (c *Case) savedIsPossible() {
	a, b := c.siteName(0), c.siteName(1)
	noReadout := [2]spans{c.cutBetween(a, cluster.Readout), c.cutBetween(b, cluster.Readout)}
	for _, cut := range noReadout[0].intersect(noReadout[1]) {
		for f := range c.fates() {
			if claimed := min(f.firstSaved(), f.held, f.firstHere()); cut.has(f.closed) && claimed < cut.to {
				c.broken(1, "frame %s was called saved, held or present at %s, when it could not have reached a site", f.key, seconds(claimed))
			}
		}
	}
	for site := range noReadout {
		for _, cut := range noReadout[site].intersect(c.cutBetween(a, b)) {
			c.pinsFit(site, cut)
		}
	}
}

// pinsFit looks at a site's isolation. What closes meanwhile cannot be there,
// so if it is saved, its buffer has kept it; and a buffer holds only so much.
func (c *Case) pinsFit(site int, cut span) {
	capacities := c.scenario.Capacities()
	kept := make([]cluster.Size, len(capacities))
	for f := range c.fates() {
		if cut.has(f.closed) && f.here[site] < cut.to {
			c.broken(1, "%s claimed frame %s at %s, though cut off since before it closed", c.siteName(site), f.key, seconds(f.here[site]))
		}
		if cut.has(f.closed) && f.firstSaved() < cut.to {
			kept[f.Stream%len(kept)] += cluster.Size(f.size)
		}
	}
	for buffer, bytes := range kept {
		if bytes > capacities[buffer] {
			c.broken(1, "while %s was cut off, %d bytes from buffer %d were called saved; it holds %d, so some were at one location only",
				c.siteName(site), bytes, buffer, capacities[buffer])
		}
	}
}

// troubled is from each fault that disturbs until its debt is repaid. A store
// that loses only some of its disks must get over that, even if they stay away.
func (c *Case) troubled() spans {
	owing := merged(slices.Concat(c.owing[0], c.owing[1]))
	var all []span
	for i := range c.faults {
		switch f := &c.faults[i]; {
		case f.disablesDisks() && f.disturbs() && len(c.disables(f)) == 0:
			all = append(all, f.unsettled(recovery)...)
		case f.disturbs():
			all = append(all, span{f.maybe.from, f.maybe.to + recovery})
		}
	}
	troubled := merged(all)
	for i, s := range troubled {
		troubled[i].to = owing.after(s.to)
	}
	return merged(troubled)
}

// savedPromptly is why a Butterfly that says nothing does not pass.
func (c *Case) savedPromptly() {
	arrivals, troubled := c.idealArrivals(), c.troubled()
	if arrivals == nil {
		c.note("the links leave too little headroom to require that frames are saved within seconds")
		return
	}
	for f := range c.fates() {
		due := arrivals[f.Tick] + f.closed - c.plan.Closes(f.Tick) + promptly
		if !f.accepted() || troubled.meets(span{f.closed, due}) {
			continue
		}
		for site, saved := range f.saved {
			if saved > due {
				c.broken(1, "with nothing wrong, frame %s closed at %s and read saved at %s only at: %s", f.key, seconds(f.closed), c.siteName(site), seconds(saved))
			}
		}
	}
}

func (c *Case) bytesAreThoseSent() {
	check := func(f *fate, read *history.Read) {
		if read != nil && read.OK() && (f.put == nil || read.Sum != f.put.Sum) {
			c.broken(1, "%s served frame %s at %s with bytes that the detector did not send", read.Source, f.key, seconds(c.since(read.Sent)))
		}
	}
	for f := range c.fates() {
		check(f, f.audited[0])
		check(f, f.audited[1])
	}
	for _, read := range c.spots {
		if f, r := c.find(read.Key); r == nil {
			check(f, read)
		}
	}
}

func (c *Case) replicasAreIdentical() {
	for f := range c.fates() {
		for site, read := range f.audited {
			if f.survives() && read != nil && !read.OK() {
				c.broken(1, "after settling, frame %s is at %s but not at %s (%s)", f.key, c.siteName(1-site), c.siteName(site), outcome(read.Exchange))
			}
		}
	}
	for w, s := range c.observations() {
		if last := c.lastWord(w, s); last != nil {
			for f := range s.in(s.survivors.Minus(last.saved)) {
				c.broken(1, "after settling, %s calls frame %s %s, not %s", w.Source, f.key, last.gap(f.key.N).State, client.Saved)
			}
		}
	}
}
