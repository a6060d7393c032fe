package watch

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A site's keepers share out the streams, to repair and record them. A keeper can do that only for the machines that it
// reaches, so each tells the others what it misses, and no stream is left to one that misses what another reaches.

// theLedger stands for the ledger among the names of the machines that a keeper misses. No node can be called so.
const theLedger = "the ledger"

// misses lists, by keeper, what it cannot reach and another of the site's keepers can. It is empty while they all reach
// the same.
type misses map[string][]string

// lacks reports whether keeper a misses something that b reaches.
func (m misses) lacks(a, b string) bool {
	return slices.ContainsFunc(m[a], func(name string) bool { return !slices.Contains(m[b], name) })
}

// outdone reports whether another keeper that is up reaches all that this one does, and more.
func (m misses) outdone(up []string, keeper string) bool {
	return slices.ContainsFunc(up, func(other string) bool { return m.lacks(keeper, other) && !m.lacks(other, keeper) })
}

// shares divides the streams into equal shares, and says of each whether it is self's to look after. Self leaves a
// share only to a keeper that it sees up, and that reaches more, or reaches the same and comes earlier in that share's
// order. Neither depends on who sees whom, so keepers that are apart may both look after a share, but never leave it to
// each other.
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

// division sums up all in a map that decides which streams are in which of a site's shares. While a new map is
// on its way, keepers can differ in that, and one would leave to another what that one does not take for its own.
func division(c *cluster.Config, site string) uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, cluster.Names(c.Select(site, cluster.Keeper)), c.Streams()))
}

// compareDivisions takes in one census, so that no share is left to a keeper that divides the streams in another way.
func (w *Watcher) compareDivisions(reaches []Reach) {
	for _, f := range reaches {
		if apart := f.Division != w.division.Load(); w.isOfSite(f.Keeper) && apart != w.dividesApart[f.Keeper] {
			w.Log.Info("another keeper's map was compared with this one's", "keeper", f.Keeper,
				"same_keepers_and_streams", !apart)
			w.change(func() {
				w.dividesApart[f.Keeper] = apart
				w.shareOut()
			})
		}
	}
}

// isOfSite reports whether a name is that of one of this site's keepers.
func (w *Watcher) isOfSite(name string) bool {
	n := w.Config.Node(name)
	return n != nil && n.Role == cluster.Keeper && n.Location == w.Self.Location
}

// Mine reports whether this keeper looks after a series.
func (w *Watcher) Mine(name frame.Series) bool {
	shares := *w.shares.Load()
	return shares[w.Placement().Index(name.Stream)%len(shares)]
}

// MindsRuns reports whether this keeper looks after the runs' own records.
func (w *Watcher) MindsRuns() bool { return (*w.shares.Load())[0] }

// shareOut shares the streams out again. The caller is in change.
func (w *Watcher) shareOut() {
	up := cluster.Names(*w.keepers.Load())
	alike := slices.DeleteFunc(slices.Clone(up), func(name string) bool { return w.dividesApart[name] })
	shares := w.misses.shares(cluster.Names(w.config.Select(w.Self.Location, cluster.Keeper)), alike, w.Self.Name)
	w.shares.Store(&shares)
	w.listeners.SharedOut(len(slices.DeleteFunc(slices.Clone(up), func(name string) bool {
		return w.misses.outdone(up, name)
	})))
	w.missed.Store(new(w.misses[w.Self.Name]))
	w.view.ChangeAll()
}

// ownMisses lists all that this keeper cannot reach.
func (w *Watcher) ownMisses() (names []string) {
	if w.db.Problem() != nil {
		names = append(names, theLedger)
	}
	w.news.mu.RLock()
	defer w.news.mu.RUnlock()
	for _, s := range w.view.Sources() {
		if !w.news.up[s.Node] {
			names = append(names, s.Name)
		}
	}
	return names
}

// compareMisses takes in what the keepers said in one census. They notice a machine's coming or
// going at different moments, so a difference between them counts only once it has lasted.
func (w *Watcher) compareMisses(reaches []Reach) {
	reaches = slices.DeleteFunc(slices.Clone(reaches), func(f Reach) bool { return !w.isOfSite(f.Keeper) })
	now := misses{}
	for _, f := range reaches {
		for _, name := range f.Misses {
			if slices.ContainsFunc(reaches, func(other Reach) bool { return !slices.Contains(other.Misses, name) }) {
				now[f.Keeper] = append(now[f.Keeper], name)
			}
		}
	}
	if len(now) == 0 {
		w.reachedAlike = time.Now()
	} else if time.Since(w.reachedAlike) < timing.PeerSilence {
		return
	}
	if !maps.EqualFunc(now, w.misses, slices.Equal) {
		w.Log.Info("the streams are shared out by what each keeper reaches", "misses", now)
		w.change(func() {
			w.misses = now
			w.shareOut()
		})
	}
}

// peerIs notes whether another of the site's keepers is up, and shares the streams out again if that has changed.
func (w *Watcher) peerIs(peer *cluster.Node, up bool) {
	w.change(func() {
		if w.peers[peer] != up {
			w.peers[peer] = up
			if !up {
				w.peerLost = time.Now()
			}
			w.listKeepers()
		}
	})
}

// listKeepers notes which of the site's keepers are up, and shares the streams out. The caller is in Change.
func (w *Watcher) listKeepers() {
	keepers := slices.DeleteFunc(w.config.Select(w.Self.Location, cluster.Keeper), func(n *cluster.Node) bool {
		return !w.peers[n]
	})
	w.keepers.Store(&keepers)
	w.shareOut()
}

// A Reach is what a keeper tells the others, so that they can share out the streams.
type Reach struct {
	// Keeper says whose answer this is, and Misses what it cannot reach.
	Keeper string
	Misses []string
	// Division is that keeper's; see division.
	Division uint32
}

// OwnReach is this keeper's Reach.
func (w *Watcher) OwnReach() Reach {
	return Reach{Keeper: w.Self.Name, Misses: w.ownMisses(), Division: w.division.Load()}
}

// CompareReaches takes in the answers of one census. Only one goroutine may call it.
// A keeper that is up and has not answered is taken to reach nothing, so that no stream is left to it.
func (w *Watcher) CompareReaches(answered []Reach) {
	w.compareDivisions(answered)
	reaches := slices.Clone(answered)
	for _, keeper := range w.Keepers() {
		if !slices.ContainsFunc(answered, func(r Reach) bool { return r.Keeper == keeper.Name }) {
			everything := append(cluster.Names(NodesOf(w.view.Sources())), theLedger)
			reaches = append(reaches, Reach{Keeper: keeper.Name, Misses: everything})
		}
	}
	w.compareMisses(reaches)
}
