package results

import (
	"cmp"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// forkRuns plans to mark every run as Forked if history may have been lost, and to take its queued requests.
// So no keeper ever reads a restored result without the stall that those requests lead to.
func (p *RestorePlan) forkRuns(m *mirror, e Evidence) {
	// Left on disks by an earlier release.
	joining := func(r inventory.RunRecord) bool { return r.Awaits(inventory.Join) }
	if len(p.Doubts) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(e.Runs)), joining) {
		return
	}
	processed := m.processed()
	for _, run := range inventory.Union(slices.Sorted(maps.Keys(m.runs)), slices.Sorted(maps.Keys(e.Runs))) {
		stored := m.runs[run].RunRecord
		if len(p.Doubts) > 0 {
			stored.Deletion.Undelete()
		}
		known := e.Runs[run].Queue(inventory.RunRequest{Kind: inventory.Fork})
		if stored.Restored = processed[run]; stored.Ended {
			stored.Restored = frame.MaxN
		}
		known.Restored = stored.Restored
		if _, heard := e.Runs[run]; (heard || stored.FromLedger()) && !stored.Purged() && !known.Purged() {
			p.ops = append(p.ops, replaceRun(run, stored, stored.TakeUp(known), p.origin, 0)...)
		}
	}
}

// processed is, by run, a number above that of every frame that has gone into a result.
func (m *mirror) processed() map[uint64]uint32 {
	ends := map[uint64]uint32{}
	for id, s := range m.passStates {
		span := uint64(1)
		if given := cmp.Or(s.spec.Span, s.spec.Every); given != nil {
			span = uint64(*given) // 0 is the whole run, which has then ended
		}
		for _, tasks := range s.done {
			ends[id.run] = max(ends[id.run], uint32(min(uint64(tasks.Done.End())*span, frame.MaxN)))
		}
	}
	return ends
}
