package repair

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// rebuild chooses the store that works out a frame. One that has nothing else of the group leaves the group safe.
// Any other will do too, since frames that are then exposed get extra copies.
func (p *Planner) rebuild(now time.Time, key frame.Key) []Request {
	groups := p.view.ToRebuild(key)
	if len(groups) == 0 {
		return nil
	}
	r := Request{Kind: Rebuild, Series: key.Series(), Frames: frame.SetOf(key.N), Group: groups[0]}
	r.Size = p.view.Summary(r.Series).MeanSize
	if r.To, r.Insist = p.targetApart(now, r, r.Group); r.To == nil {
		return nil
	}
	return []Request{r}
}

// targetApart is target, but prefers a store that has no parity and no other row of some groups.
func (p *Planner) targetApart(now time.Time, r Request, groups ...parity.Whereabouts) (*cluster.Node, bool) {
	homes := p.placement.Homes(p.view.Site(), r.Series.At(r.Frames[0].From))
	if len(groups) > 0 {
		taken := func(n *cluster.Node) bool {
			return slices.ContainsFunc(groups, func(g parity.Whereabouts) bool { return g.Uses(n.Name) })
		}
		if to, insist := p.target(now, r, slices.DeleteFunc(slices.Clone(homes), taken)); !insist {
			return to, false
		}
	}
	return p.target(now, r, homes)
}

// dropParities suggests that stores drop the parities of the groups that begin with a frame.
// For a draining store, the Witness is a neighbour that could take the parity over.
func (p *Planner) dropParities(now time.Time, key frame.Key) (requests []Request) {
	for _, group := range p.view.ToDrop(key) {
		for _, stored := range group.Parities {
			if to := p.config.Node(stored.Store); to != nil {
				r := Request{Kind: DropParity, Series: key.Series(), Frames: frame.SetOf(key.N), To: to, Group: group}
				if to.Now().Draining {
					r.Size = p.view.Summary(r.Series).MeanSize
					r.Witness, r.Insist = p.targetApart(now, r, group)
				}
				requests = append(requests, r)
			}
		}
	}
	return requests
}

// newest is the highest of some frames. They are rebuilt first, since they may still be waiting for a worker.
func newest(frames frame.Set, count int) frame.Set {
	return frames.Minus(frames.Lowest(max(frames.Len()-count, 0)))
}
