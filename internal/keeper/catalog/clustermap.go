package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// quietBeforeDrained is how long a buffer that is leaving must have been sent no frame. A sender may go to and fro
// between two buffers, or send frames of a run that has ended.
const quietBeforeDrained = 10 * time.Second

// SetMap has the view go by another map. A machine that is added has yet to be heard, and one that is removed is
// forgotten with all its copies.
func (v *View) SetMap(now time.Time, config *cluster.Config) {
	sameFile := v.config != nil && config.Origin().Epoch != 0 && config.Origin().Epoch == v.config.Origin().Epoch
	v.config, v.machines = config, nil
	before := v.byNode
	v.sources, v.byNode = nil, map[*cluster.Node]*Source{}
	for _, n := range slices.Concat(config.Select("", cluster.Store), config.Select("", cluster.Buffer)) {
		source := before[n]
		if source == nil {
			// A view that has caught up stays so, and counts the machine as silent.
			source, v.firstMiss = &Source{Node: n, tried: now, down: now}, cmp.Or(v.firstMiss, v.started)
			source.added = !v.started.IsZero()
		}
		delete(before, n)
		v.sources, v.byNode[n] = append(v.sources, source), source
		if source.leavingFrom = cmp.Or(source.leavingFrom, config.Origin().Serial); !source.Leaving() {
			source.leavingFrom = 0
		}
	}
	v.listed.Store(new(v.sources))
	v.setTakers(config.Takers())
	for _, removed := range before {
		removed.Up, removed.Gone, removed.boot = false, true, 0
		v.forgetStale(removed)
		v.groups.forgetStale(removed)
	}
	for _, g := range v.groups.byID { // a store may have begun to drain
		v.groups.touch(g)
	}
	v.assessGroups()
	if !v.started.IsZero() {
		v.epoch++
		if sameFile { // what is on its way still is
			v.rejudge()
		} else {
			v.upheaval()
		}
		v.ChangeAll()
	}
}

// hearMap notes which map a source goes by, and when a buffer has taken a frame.
func (s *Source) hearMap(asked time.Time, u inventory.Update) {
	s.Map = u.Map
	if s.Role == cluster.Buffer && u.Gauges.Live > s.Gauges.Live {
		s.lastFrame = asked
	}
}

// Drained reports whether a machine may be removed. When last heard, it knew that it was leaving, and had nothing.
func (v *View) Drained(s *Source) bool {
	knows := s.Leaving() && !s.Asked.IsZero() && s.Map.Serial >= cmp.Or(s.leavingFrom, v.config.Origin().Serial+1)
	if !knows || len(s.Gauges.Arriving)+s.Gauges.Taking > 0 ||
		s.Asked.Sub(s.lastFrame) < quietBeforeDrained || s.Role == cluster.Buffer && v.tookLastFrame(s) {
		return false
	}
	anyLeft := slices.ContainsFunc(v.Debtors(), func(run uint64) bool { return v.Debt(run).Left[s.Name] > 0 })
	return !anyLeft && (s.Gauges.Used == 0 || s.Gauges.Used <= v.undecidedBytes(s))
}

// undecidedBytes is the size of a store's attempts in the series of which it has nothing else. A stalled pass may never
// commit them, and a task whose attempt has gone is tried again.
func (v *View) undecidedBytes(store *Source) (bytes int64) {
	for _, r := range v.runs {
		for _, s := range r.series.list {
			if i := s.holder(store); i >= 0 && !s.name.Raw() && s.holders[i].Good().Empty() {
				bytes += s.holders[i].Bytes
			}
		}
	}
	return bytes
}

// tookLastFrame reports whether a buffer has the newest frame of a stream in an open run. However long ago that came,
// the sender may not have heard of a move, and will then send the next one there too.
func (v *View) tookLastFrame(buffer *Source) bool {
	for id := range v.runs {
		if run, _ := v.Run(id); run.Ended || run.Deleted() {
			continue
		}
		for _, name := range v.Series(id, "") {
			var own, others uint32
			for _, h := range v.Holders(name) {
				if h.Source == buffer {
					own = h.All().End()
				} else if h.Role == cluster.Buffer {
					others = max(others, h.All().End())
				}
			}
			if own > others && len(v.Takers(name.Stream)) > 0 {
				return true
			}
		}
	}
	return false
}
