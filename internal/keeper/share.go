package keeper

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// A site's keepers share out the streams, to repair and record them. A keeper can do that only for the machines that it
// reaches, so each tells the others what it misses, and no stream is left to one that misses what another reaches.

// theLedger stands for the ledger among the names of the machines that a keeper misses. No node can be called so.
const theLedger = "the ledger"

// misses lists, by keeper, what it cannot reach and another of the site's keepers can. It is empty while they all reach the same.
type misses map[string][]string

// lacks reports whether keeper a misses something that b reaches.
func (m misses) lacks(a, b string) bool {
	return slices.ContainsFunc(m[a], func(name string) bool { return !slices.Contains(m[b], name) })
}

// shares divides the streams into equal shares, and says of each whether it is self's to look after. A keeper gets none if another
// reaches all that it does, and more. Of the rest, each also looks after the share of any that misses something which it reaches.
func (m misses) shares(up []string, self string) (mine []bool) {
	outdone := func(a string) bool {
		return slices.ContainsFunc(up, func(b string) bool { return m.lacks(a, b) && !m.lacks(b, a) })
	}
	for _, owner := range up {
		if !outdone(owner) {
			mine = append(mine, owner == self || m.lacks(owner, self) && !outdone(self))
		}
	}
	return mine
}

// mine reports whether this keeper looks after a series.
func (k *keeper) mine(name frame.Series) bool {
	shares := *k.shares.Load()
	return shares[k.placement.Index(name.Stream)%len(shares)]
}

// mindsRuns reports whether this keeper looks after the runs' own records.
func (k *keeper) mindsRuns() bool { return (*k.shares.Load())[0] }

// shareOut shares the streams out again. The caller is in change.
func (k *keeper) shareOut() {
	var up []string
	for _, n := range *k.keepers.Load() {
		up = append(up, n.Name)
	}
	shares := k.misses.shares(up, k.Self.Name)
	k.shares.Store(&shares)
	k.planner.Keepers(len(shares))
	k.view.ChangeAll()
}

// ownMisses lists all that this keeper cannot reach.
func (k *keeper) ownMisses() (names []string) {
	if k.resultDB.Problem() != nil {
		names = append(names, theLedger)
	}
	k.mailbox.mu.RLock()
	defer k.mailbox.mu.RUnlock()
	for _, s := range k.view.Sources() {
		if !k.mailbox.up[s.Node] {
			names = append(names, s.Name)
		}
	}
	return names
}

// compareMisses takes in what the keepers said in one census. They notice a machine's coming or
// going at different moments, so a difference between them counts only once it has lasted.
func (k *keeper) compareMisses(farms []farm) {
	farms = slices.DeleteFunc(slices.Clone(farms), func(f farm) bool {
		n := k.Config.Node(f.Keeper)
		return n == nil || n.Role != cluster.Keeper || n.Location != k.Self.Location
	})
	now := misses{}
	for _, f := range farms {
		for _, name := range f.Misses {
			if slices.ContainsFunc(farms, func(other farm) bool { return !slices.Contains(other.Misses, name) }) {
				now[f.Keeper] = append(now[f.Keeper], name)
			}
		}
	}
	if len(now) == 0 {
		k.reachedAlike = time.Now()
	} else if time.Since(k.reachedAlike) < timing.PeerSilence {
		return
	}
	if !maps.EqualFunc(now, k.misses, slices.Equal) {
		k.Log.Info("the streams are shared out by what each keeper reaches", "misses", now)
		k.change(func() {
			k.misses = now
			k.shareOut()
		})
	}
}
