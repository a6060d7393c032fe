package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A frame is exposed if the loss of one more machine would destroy it: the other site lacks it, and its extra copy or
// part of its parity's group has gone. Its repair comes before the prompt pass, and even before new frames while
// every buffer has room for those. That lasts for at most timing.RepairFirst, so that results still come
// within their deadline. See journal/exposed-frames.md.
type exposure struct {
	since time.Time // zero while no frame is exposed
	// urgent says that the time for coming first is not yet over.
	urgent bool
	// contended says that a repair has been late, so the stores have too little to spare for both repair and tasks.
	contended bool
}

// mendsExposure reports whether requests of this kind give the site's copies their redundancy back.
func (k Kind) mendsExposure() bool { return k == Double || k == Rebuild }

// noteExposure is told at each Plan whether any frame is due for such a repair.
func (p *Planner) noteExposure(now time.Time, exposed bool) {
	e := &p.exposure
	if !exposed {
		*e = exposure{}
		return
	}
	if e.since.IsZero() {
		e.since = now
	}
	e.urgent = now.Sub(e.since) < timing.RepairFirst(p.config.Deadline)
	e.contended = e.contended || slices.ContainsFunc(p.mending, func(r Request) bool {
		return r.Series.Raw() && now.Sub(r.sent) > timing.FrameLate
	})
}

// HoldsTasks reports whether the site should begin no task for now, so that its stores repair exposed frames instead.
func (p *Planner) HoldsTasks() bool {
	return p.exposure.urgent && p.exposure.contended && len(p.mending) > 0
}

// mendingRank is the rank of a Double or a Rebuild that is asked for now.
func (p *Planner) mendingRank(name frame.Series) link.Rank {
	switch {
	case !p.exposure.urgent || !name.Raw() && !p.config.TakesData(name.Pass):
		return link.Backfill
	case p.buffersCanWait():
		return link.Extra
	}
	return link.Prompt
}

// buffersCanWait reports whether every buffer would keep a quarter of its unpinned room, if new frames waited for all
// the repairs that already go before them.
func (p *Planner) buffersCanWait() bool {
	const mostFill = 0.75
	var fullest, room, ahead float64
	for _, s := range p.view.Sources() {
		if g := s.Gauges; s.Up && s.Role == cluster.Buffer && g.Capacity > g.Pinned {
			unpinned := float64(g.Capacity - g.Pinned)
			fullest, room = max(fullest, float64(g.Used-g.Pinned)/unpinned), room+unpinned
		}
	}
	for _, r := range p.mending {
		if r.mendsAt == link.Extra {
			ahead += float64(r.Size) * float64(p.keepers)
		}
	}
	return room == 0 || fullest+ahead/room <= mostFill
}

// leastMendingFirst orders stores by the repairs that they have under way, so that each gets them at its own pace.
// They are counted in twos of the given size, so that a stream's copies stay together while stores differ little.
func (p *Planner) leastMendingFirst(stores []*cluster.Node, size int64) []*cluster.Node {
	bytes := map[*cluster.Node]int64{}
	for _, r := range p.mending {
		bytes[r.To] += r.Size
	}
	step := max(2*size, 1)
	return slices.SortedStableFunc(slices.Values(stores), func(a, b *cluster.Node) int {
		return cmp.Compare(bytes[a]/step, bytes[b]/step)
	})
}
