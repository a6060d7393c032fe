package keeper

import (
	"fmt"
	"hash/crc32"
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

// outdone reports whether another keeper that is up reaches all that this one does, and more.
func (m misses) outdone(up []string, keeper string) bool {
	return slices.ContainsFunc(up, func(other string) bool { return m.lacks(keeper, other) && !m.lacks(other, keeper) })
}

// shares divides the streams into equal shares, and says of each whether it is self's to look after. Self leaves a share
// only to a keeper that it sees up, and that reaches more, or reaches the same and comes earlier in that share's order.
// Neither depends on who sees whom, so keepers that are apart may both look after a share, but never leave it to each other.
func (m misses) shares(all, up []string, self string) (mine []bool) {
	for _, order := range successions(all) {
		relieved := slices.ContainsFunc(order[:slices.Index(order, self)], func(earlier string) bool {
			return slices.Contains(up, earlier) && !m.lacks(earlier, self)
		})
		mine = append(mine, !relieved && !m.outdone(up, self))
	}
	return mine
}

// successions gives each share its order of the site's keepers. Every pair of
// them heads one order, so that the shares of a keeper that is down are spread over all the rest.
func successions(all []string) (orders [][]string) {
	for second := range max(len(all)-1, 1) {
		for first := range all {
			rest := slices.Concat(all[first+1:], all[:first])
			orders = append(orders, slices.Concat(all[first:first+1], rest[second:], rest[:second]))
		}
	}
	return orders
}

// division sums up all in a cluster file that decides which streams are in which of a site's shares. While the file is
// being changed, keepers can differ in that, and one would leave to another what that one does not take for its own.
func division(c *cluster.Config, site string) uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, cluster.Names(c.Select(site, cluster.Keeper)), c.Streams()))
}

// compareDivisions takes in one census, so that no share is left to a keeper that divides the streams in another way.
func (k *keeper) compareDivisions(farms []farm) {
	for _, f := range farms {
		if apart := f.Division != k.division; k.isOfSite(f.Keeper) && apart != k.dividesApart[f.Keeper] {
			k.Log.Info("another keeper's cluster file was compared with this one's", "keeper", f.Keeper, "same_keepers_and_streams", !apart)
			k.change(func() {
				k.dividesApart[f.Keeper] = apart
				k.shareOut()
			})
		}
	}
}

// isOfSite reports whether a name is that of one of this site's keepers.
func (k *keeper) isOfSite(name string) bool {
	n := k.Config.Node(name)
	return n != nil && n.Role == cluster.Keeper && n.Location == k.Self.Location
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
	up := cluster.Names(*k.keepers.Load())
	alike := slices.DeleteFunc(slices.Clone(up), func(name string) bool { return k.dividesApart[name] })
	shares := k.misses.shares(cluster.Names(k.Config.Select(k.Self.Location, cluster.Keeper)), alike, k.Self.Name)
	k.shares.Store(&shares)
	k.planner.Keepers(len(slices.DeleteFunc(slices.Clone(up), func(name string) bool { return k.misses.outdone(up, name) })))
	k.missed.Store(new(k.misses[k.Self.Name]))
	k.view.ChangeAll()
}

// MissedStores counts the site's stores that this keeper cannot reach, though another can.
// One that reaches none counts them all, since it may be apart from the other keepers too.
func (s site) MissedStores() int {
	stores := s.Config.Select(s.Self.Location, cluster.Store)
	s.mailbox.mu.RLock()
	defer s.mailbox.mu.RUnlock()
	if !slices.ContainsFunc(stores, func(n *cluster.Node) bool { return s.mailbox.up[n] }) {
		return len(stores)
	}
	return len(slices.DeleteFunc(stores, func(n *cluster.Node) bool { return !slices.Contains(*s.missed.Load(), n.Name) }))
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
	farms = slices.DeleteFunc(slices.Clone(farms), func(f farm) bool { return !k.isOfSite(f.Keeper) })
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
