package judge

import (
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// This file works out from the scenario alone what a perfect system could do.

const (
	// fresh is the age up to which a frame that is missing at a site is not yet owed.
	fresh = 5 * time.Second
	// tolerableLoss is the share of packets that a link may lose and still be expected to fill.
	tolerableLoss = 0.02
	idealStep     = 10 * time.Millisecond
)

// capacity is a link's full rate in bytes a second, given as a multiple of the load's.
func (c *Case) capacity(multiple float64) float64 {
	if multiple == 0 {
		return math.Inf(1)
	}
	return multiple * c.scenario.Load.Rate
}

// scaled is rate times share, where no share of an unbounded rate is none.
func scaled(rate, share float64) float64 {
	if share == 0 {
		return 0
	}
	return rate * share
}

// sagged is the share of a location's link that is left at t.
func (c *Case) sagged(t moment, location string) float64 {
	share := 1.0
	for i := range c.faults {
		if f := &c.faults[i]; f.Do == scenario.Sag && f.maybe.has(t) && f.aimsAt(location) {
			share = min(share, f.To)
		}
	}
	return share
}

// intake is how many bytes a second the sites can surely take off the buffers
// at t. A site can do so by itself if it has two stores that can write, or as far as its slow disks allow.
func (c *Case) intake(t moment) float64 {
	var links [2]float64
	var alone float64
	for site, s := range c.scenario.Sites {
		blocked := c.anyAt(t, func(f *fault) bool {
			return f.severs(s.Name, cluster.Readout) || f.Do == scenario.Lossy && f.To > tolerableLoss && f.ofSite(s.Name)
		})
		if blocked {
			continue
		}
		link, stores := scaled(c.capacity(c.scenario.WAN.Link), c.sagged(t, s.Name)), c.writable(t, site)
		if stores > 0 {
			links[site] = link
		}
		if stores < 2 {
			link = min(link, c.slowIntake(t, site))
		}
		alone += link
	}
	readout := scaled(c.capacity(c.scenario.WAN.ReadoutLink), c.sagged(t, cluster.Readout))
	return min(max(alone, min(links[0], links[1])), readout)
}

// slowIntake is how many bytes a second a site can take off the buffers at t, if all its disks are as slow as its
// slowest. Each frame needs two writes, here or one at each site, and the site may have to write every output twice.
func (c *Case) slowIntake(t moment, site int) float64 {
	s, load, slowest := c.scenario.Sites[site], c.scenario.Load, math.Inf(1)
	stores := s.Stores - c.count(t, func(f *fault) int {
		struck := f.strikes(s.Name, cluster.Store)
		switch {
		case struck == 0 || !f.hampers():
		case f.Do == scenario.SlowDisk:
			slowest = min(slowest, f.To)
		default:
			return struck
		}
		return 0
	})
	if stores < 2 {
		return 0
	}
	return max(slowest*float64(stores*max(s.Disks, 1))-2*load.Work.Output*load.Rate, 0) / 2
}

// offered is the bytes that close at each tick, by buffer.
func (c *Case) offered() [][]float64 {
	bytes := make([][]float64, c.plan.Ticks)
	for tick := range bytes {
		bytes[tick] = make([]float64, c.scenario.Buffers())
	}
	for f := range c.fates() {
		if f.put != nil {
			bytes[f.Tick][f.Stream%c.scenario.Buffers()] += float64(f.size)
		}
	}
	return bytes
}

func sum(numbers []float64) (total float64) {
	for _, x := range numbers {
		total += x
	}
	return total
}

// pressure is when each buffer would be at least half full under a sender that
// gets four fifths of the intake. The margins are for pins, headers and outputs.
func (c *Case) pressure() []spans {
	const full, efficiency = 0.5, 0.8
	capacities, period := c.scenario.Capacities(), c.scenario.Load.Period
	backlog := make([]float64, len(capacities))
	pressed := make([][]span, len(capacities))
	for tick, bytes := range c.offered() {
		t := c.plan.Closes(tick)
		left := max(1-efficiency*min(c.intake(t-period), c.intake(t))*period.Seconds()/max(sum(backlog), 1), 0)
		for b, capacity := range capacities {
			backlog[b] = min(backlog[b]*left+bytes[b], float64(capacity))
			if backlog[b] >= full*float64(capacity) {
				pressed[b] = append(pressed[b], span{t - period, t + period + recovery})
			}
		}
	}
	out := make([]spans, len(pressed))
	for b := range out {
		out[b] = merged(pressed[b])
	}
	return out
}

// idealArrivals is when each tick's frames would be at both sites if nothing
// went wrong. It is nil if the links are too thin for them ever to keep up.
func (c *Case) idealArrivals() []moment {
	const headroom, efficiency = 1.2, 0.9
	wan := c.scenario.WAN
	rate := min(c.capacity(wan.Link), c.capacity(wan.ReadoutLink)/2) / (1 + c.scenario.Load.Work.Output)
	if rate < headroom*c.scenario.Load.Rate/1.05 || wan.Loss > tolerableLoss {
		return nil
	}
	arrivals := make([]moment, c.plan.Ticks)
	var busy moment
	for tick, bytes := range c.offered() {
		busy = max(busy, c.plan.Closes(tick)) + time.Duration(sum(bytes)/(efficiency*rate)*float64(time.Second))
		arrivals[tick] = busy + 10*wan.Delay
	}
	return arrivals
}

// idealCatchUp is the first moment from t on at which a sender that fills a
// site's link with each frame and output once, oldest first, owes it nothing.
func (c *Case) idealCatchUp(site int, t moment) moment {
	name, goodput := c.siteName(site), c.goodput()
	if goodput == 0 {
		goodput = c.capacity(c.scenario.WAN.Link)
	}
	closed := []float64{0} // bytes, before each tick
	for _, bytes := range c.offered() {
		closed = append(closed, closed[len(closed)-1]+sum(bytes)*(1+c.scenario.Load.Work.Output))
	}
	closedBy := func(t moment) float64 { return closed[min(max(int(t/c.scenario.Load.Period), 0), c.plan.Ticks)] }
	ours := slices.DeleteFunc(slices.Clone(c.faults), func(f fault) bool { return !f.ofSite(name) })

	var sent float64
	for now := moment(0); now < t+c.scenario.Duration+100*c.scenario.Settle; now += idealStep {
		share := 1.0
		for i := range ours {
			f := &ours[i]
			if now < f.At || f.For > 0 && now >= f.At+f.For {
				continue
			}
			switch share = min(share, c.idealShare(f, site)); f.Do {
			case scenario.Wipe:
				sent = 0
			case scenario.Rollback:
				sent = min(sent, closedBy(f.At-f.Age))
			}
		}
		sent = min(sent+scaled(goodput, share)*idealStep.Seconds(), closedBy(now))
		if now >= t && sent >= closedBy(now-fresh) {
			return now
		}
	}
	return never
}

// idealShare is the share of a site's link that one of its faults leaves an ideal sender.
func (c *Case) idealShare(f *fault, site int) float64 {
	name, other := c.siteName(site), c.siteName(1-site)
	switch {
	case f.Do == scenario.Sag && f.aimsAt(name):
		return f.To
	case f.Do == scenario.Lossy:
		return 1 - f.To
	case !f.ofLinks() && len(c.disables(f)) == 0:
		return 1 // every store has a good disk left
	case f.Do == scenario.SlowDisk:
		disks := c.scenario.Sites[site].Stores * c.scenario.Sites[site].Disks
		return min(f.To*float64(disks)/c.capacity(c.scenario.WAN.Link), 1)
	case f.Do == scenario.SlowLink:
		return min(f.To*float64(c.scenario.Sites[site].Stores)/c.capacity(c.scenario.WAN.Link), 1)
	case f.ofLinks() && !(f.severs(name, cluster.Readout) && (f.severs(name, other) || f.severs(other, cluster.Readout))):
		return 1 // the frames can still come, if by way of the other site
	}
	return 0
}
