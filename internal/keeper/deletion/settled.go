package deletion

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// twinsMemo names the extents in which all the intakes of each frame have the same bytes.
func twinsMemo(run uint64) string { return fmt.Sprint("twins/", run) }

// unheardMemo names the stores that did not answer when a run settled.
func unheardMemo(run uint64) string { return fmt.Sprint("unheard/", run) }

// NoteTwins notes in the ledger, as each run settles, which of its frames have the same bytes under two origins.
// A purge can then name both, though the stores with one of them are away. It waits for those that were away then.
func (p *Purger) NoteTwins(ctx context.Context) {
	for queue := p.watch.NewQueue(); clock.Tick(ctx, watch.ChoreEvery); {
		var settled []uint64
		for _, run := range queue.Take() {
			unsettled := !p.watch.RunCopy(run).Settled && p.watch.CheckHeardOf(run) == nil
			p.mu.Lock()
			if unsettled {
				p.unnoted[run] = true
			} else if p.unnoted[run] {
				settled = append(settled, run)
				queue.Again(run)
			}
			p.mu.Unlock()
		}
		for _, run := range settled {
			if p.db.Problem() != nil {
				break
			}
			twins, unheard := p.findAlike(ctx, run)
			if len(unheard) > 0 && p.db.SetMemo(ctx, unheardMemo(run), unheard) != nil {
				continue
			}
			if len(twins) > 0 {
				if p.db.SetMemo(ctx, twinsMemo(run), twins) != nil {
					continue
				}
				p.Log.Info("noted the frames that were taken twice", "run", run)
			}
			p.mu.Lock()
			delete(p.unnoted, run)
			p.mu.Unlock()
		}
	}
}

// findAlike compares the copies at the stores that answer, and names the others.
func (p *Purger) findAlike(ctx context.Context, run uint64) (twins []inventory.Extent, unheard []string) {
	ctx, cancel := context.WithTimeout(ctx, Wait)
	defer cancel()
	machines := p.upStores()
	surveys, _ := watch.AskAll(ctx, p.Client, protocol.Survey, machines, run)
	unheard = cluster.Names(p.Config.Select("", cluster.Store))
	for _, survey := range surveys {
		unheard = slices.DeleteFunc(unheard, func(name string) bool { return name == survey.Node.Name })
	}
	byStream := map[string]inventory.Extent{}
	for _, survey := range surveys {
		for _, e := range survey.Value {
			byStream[e.Stream] = byStream[e.Stream].Join(e)
		}
	}
	for _, stream := range slices.Sorted(maps.Keys(byStream)) {
		name := frame.Series{Run: run, Stream: stream}
		copies, silent := p.list(ctx, machines, name, takenTwice(byStream[stream]))
		unheard = append(unheard, cluster.Names(silent)...)
		if found := alike(copies); len(found) > 0 {
			twins = append(twins, inventory.ExtentOf(stream, found))
		}
	}
	slices.Sort(unheard)
	return twins, slices.Compact(unheard)
}

// takenTwice is the frames that are in several of an extent's intakes.
func takenTwice(e inventory.Extent) (twice frame.Set) {
	var once frame.Set
	for _, in := range e.Intakes {
		twice, once = twice.Union(once.Intersect(in.Frames)), once.Union(in.Frames)
	}
	return twice
}

// alike picks, in order, the copies with an origin of the frames that have only one content.
func alike(copies []frame.Copy) []frame.Copy {
	slices.SortFunc(copies, func(a, b frame.Copy) int { return a.Key.Compare(b.Key) })
	doubled := inventory.ExtentOf("", copies).Doubled
	return slices.DeleteFunc(copies, func(c frame.Copy) bool { return c.Origin == 0 || doubled.Has(c.Key.N) })
}

// ofHidden cuts noted twins down to the frames of which a deletion has seen one twin.
func ofHidden(noted, hidden []inventory.Extent) (twins []inventory.Extent) {
	for _, e := range noted {
		e.Frames = nil
		for _, seen := range hidden {
			for _, in := range seen.Intakes {
				same := func(o inventory.Intake) bool { return o.Origin == in.Origin }
				if i := slices.IndexFunc(e.Intakes, same); i >= 0 && seen.Stream == e.Stream {
					e.Frames = e.Frames.Union(e.Intakes[i].Frames.Intersect(in.Frames))
				}
			}
		}
		if !e.Frames.Empty() {
			twins = append(twins, e)
		}
	}
	return twins
}
