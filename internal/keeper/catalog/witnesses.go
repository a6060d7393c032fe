package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A frame is nowhere only if every machine that may have been given it says so. The keeper's map does not settle which
// those are, since a machine may go by an older or a newer one.

// Outdated is a source that goes by a newer map than the view, or nil. While there is one, any frame may be on a
// machine that this keeper cannot ask. Before the first map, nothing says which of two files is the newer.
func (v *View) Outdated() *Source {
	serial := v.config.Origin().Serial
	for _, s := range v.sources {
		if s.Map.Serial > serial || serial == 0 && s.Map.Edited != "" && s.Map.Edited != v.OwnFile {
			return s
		}
	}
	return nil
}

// MayLackMachines reports whether the cluster may have machines that the view does not know. That is so too if all
// have lost their maps, as under a new authority, and a run's record shows that a ledger has one.
func (v *View) MayLackMachines() bool { return v.Outdated() != nil || v.lacksMap() }

func (v *Facts) lacksMap() bool { return v.config.Origin().Serial == 0 && v.HadLedger }

// MayHaveTaken lists the buffers that must deny a frame before it is called lost, or said never to have been sent.
// Outputs have none. They are those that any map has let take the stream, and those that may go by no map at all.
// For a run that is older than the first map, they are all.
func (v *Facts) MayHaveTaken(name frame.Series) (buffers []*Source) {
	if !name.Raw() {
		return nil
	}
	run, _ := v.Run(name.Run)
	takers, beforeMaps := v.config.Origin().EverTook[name.Stream], len(run.Layouts) > 0
	for _, s := range v.sources {
		unbound := beforeMaps || s.Map.Serial == 0 || s.Map.MayStray
		if s.Role == cluster.Buffer && (unbound || slices.Contains(takers, s.Name)) {
			buffers = append(buffers, s)
		}
	}
	return buffers
}

// missedARemoval reports whether a buffer has yet to hear that another has left, for whose frames it cannot speak.
func (v *View) missedARemoval(b *Source) bool { return b.Map.Serial < v.config.Origin().BufferLeft }

func (v *View) isWitness(b *Source) bool { return b.Gauges.Witness.KnowsAll && !v.missedARemoval(b) }

// ConfirmMap takes in the serial that the ledger's map had when its majority was asked. It reports whether the view's
// is as new.
func (v *View) ConfirmMap(asked time.Time, serial int64) bool {
	current := serial <= v.config.Origin().Serial
	if current && asked.After(v.mapConfirmed) {
		v.mapConfirmed = asked
	}
	return current
}

// LacksAStore reports whether only the ledger can confirm the map.
func (v *View) LacksAStore(now time.Time) bool { return answeredBy(now, v.stores()).IsZero() }

// mapCurrentAt is the time up to which the ledger, or else all the stores, have told of no newer map.
func (v *View) mapCurrentAt(now time.Time) time.Time {
	if answered := answeredBy(now, v.stores()); answered.After(v.mapConfirmed) {
		return answered
	}
	if now.Sub(v.mapConfirmed) > timing.LedgerSession {
		return time.Time{} // as for a machine that is silent
	}
	return v.mapConfirmed
}
