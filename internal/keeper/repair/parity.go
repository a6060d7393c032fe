package repair

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/parity"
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
	taken := func(n *cluster.Node) bool {
		return slices.ContainsFunc(r.Group.Parities, func(s parity.Stored) bool { return s.Store == n.Name }) ||
			slices.ContainsFunc(r.Group.Frames, func(f parity.Found) bool { return f.Here == n.Name && !f.SameRow })
	}
	homes := p.placement.Homes(p.view.Site(), key)
	if r.To, r.Insist = p.target(now, r, slices.DeleteFunc(slices.Clone(homes), taken)); r.Insist {
		r.To, _ = p.target(now, r, homes)
	}
	if r.To == nil {
		return nil
	}
	return []Request{r}
}

// dropParities suggests that stores drop the parities of the groups that begin with a frame.
func (p *Planner) dropParities(key frame.Key) (requests []Request) {
	for _, group := range p.view.ToDrop(key) {
		for _, stored := range group.Parities {
			if to := p.config.Node(stored.Store); to != nil {
				requests = append(requests, Request{
					Kind: DropParity, Series: key.Series(), Frames: frame.SetOf(key.N), To: to, Group: group,
				})
			}
		}
	}
	return requests
}

// newest is the highest of some frames. They are rebuilt first, since they may still be waiting for a worker.
func newest(frames frame.Set, count int) frame.Set {
	return frames.Minus(frames.Lowest(max(frames.Len()-count, 0)))
}
