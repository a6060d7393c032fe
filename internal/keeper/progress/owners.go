package progress

import (
	"sync"

	"github.com/halcyon-daq/butterfly/client"
)

// outputSizes has the bytes of a run's passes, for as long as the view of the run has one version.
type outputSizes struct {
	version uint64
	byPass  map[string]int64
}

// Owners sums up the passes of the owners that are wanted, by their names. Largest has all, in no order.
func (tr *Tracker) Owners(wanted func(name string) bool) map[string]client.Owner {
	owners := map[string]client.Owner{}
	for _, run := range tr.Summaries() {
		sizes := sync.OnceValue(func() map[string]int64 { return tr.outputBytes(run.Run) })
		for _, p := range run.Passes {
			if p.Owner == "" || !wanted(p.Owner) {
				continue
			}
			o, owned := owners[p.Owner], client.OwnedPass{Run: p.Run, Name: p.Name, State: p.State}
			owned.CPUSeconds, owned.PeakMemory = p.CPUSeconds, p.PeakMemory
			o.CPUSeconds, o.PeakMemory = o.CPUSeconds+p.CPUSeconds, max(o.PeakMemory, p.PeakMemory)
			if !p.Discarded {
				owned.OutputBytes = sizes()[p.Name]
			}
			o.Passes, o.OutputBytes, o.Largest = o.Passes+1, o.OutputBytes+owned.OutputBytes, append(o.Largest, owned)
			if !p.Over() {
				o.Unfinished++
			}
			owners[p.Owner] = o
		}
	}
	return owners
}

// OwnersParts gives how much of all later passes' outputs belongs to each owner, from 0 to 1. While there are none,
// each has all.
func (tr *Tracker) OwnersParts() map[string]float32 {
	config, owned, total := tr.Config.Now(), map[string]int64{}, int64(0)
	for _, run := range tr.db.Runs() {
		sizes := sync.OnceValue(func() map[string]int64 { return tr.outputBytes(run) })
		for _, p := range tr.db.Passes(run) {
			if !config.TakesData(p.Name) {
				owned[p.Owner] += sizes()[p.Name]
				total += sizes()[p.Name]
			}
		}
	}
	parts := map[string]float32{}
	for owner, bytes := range owned {
		parts[owner] = float32(bytes+1) / float32(total+1)
	}
	return parts
}

// outputBytes gives, by pass, the size of one copy of each of a run's outputs that the stores have. It goes by the mean
// size of all copies, so it is exact only while each output has equally many. The map must not be changed.
func (tr *Tracker) outputBytes(run uint64) map[string]int64 {
	view := tr.watch.Snapshot(run)
	_, version := view.Run(run)
	cache := tr.cacheOf(run)
	if known := cache.sizes.Load(); known != nil && known.version == version {
		return known.byPass
	}
	byPass := map[string]int64{}
	for name := range view.AllSeries(run) {
		if name.Discardable() {
			s := view.Summary(name)
			byPass[name.Pass] += s.MeanSize * int64(s.Here.Union(s.There).Len())
		}
	}
	cache.sizes.Store(&outputSizes{version, byPass})
	return byPass
}
