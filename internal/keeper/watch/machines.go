package watch

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// AnyHolder is one answering machine that has a frame, at this site if possible, or none.
func (w *Watcher) AnyHolder(key frame.Key) (one []*cluster.Node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, h := range w.view.Holders(key.Series()) {
		if h.Up && (one == nil || h.Location == w.Self.Location) && h.Good().Has(key.N) {
			one = []*cluster.Node{h.Node}
		}
	}
	return one
}

// UpSources lists the buffers and stores that answer.
func (w *Watcher) UpSources() []*catalog.Source {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.view.Sources()), func(s *catalog.Source) bool { return !s.Up })
}

// MissedStores counts the site's stores that this keeper cannot reach, though another can.
// One that reaches none counts them all, since it may be apart from the other keepers too.
func (w *Watcher) MissedStores() int {
	stores := w.Config.Select(w.Self.Location, cluster.Store)
	w.news.mu.RLock()
	defer w.news.mu.RUnlock()
	if !slices.ContainsFunc(stores, func(n *cluster.Node) bool { return w.news.up[n] }) {
		return len(stores)
	}
	return len(slices.DeleteFunc(stores, func(n *cluster.Node) bool {
		return !slices.Contains(*w.missed.Load(), n.Name)
	}))
}

// Holders is a site's stores that are up and have a copy of the key, whatever its mark.
func (w *Watcher) Holders(key frame.Key, site string) []*cluster.Node {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.view.Evicted(key.Series(), site).Has(key.N) {
		return nil
	}
	var stores []*cluster.Node
	for _, h := range w.view.Holders(key.Series()) {
		if h.Location == site && h.Up && h.Has(key.N) {
			stores = append(stores, h.Node)
		}
	}
	return stores
}

// Homes is a site's stores that are up, the best place for the key first.
func (w *Watcher) Homes(key frame.Key, site string) []*cluster.Node {
	return w.UpStores(w.Placement().Homes(site, key))
}

// Apart reports whether the sites seem to be cut apart: the other is in the ledger, and none of its stores answers.
func (w *Watcher) Apart() bool {
	there := w.Config.Select(w.Config.OtherSite(w.Self.Location), cluster.Store)
	w.news.mu.RLock()
	heard := slices.ContainsFunc(there, func(n *cluster.Node) bool { return w.news.up[n] })
	w.news.mu.RUnlock()
	return !heard && w.db.OtherSiteLive()
}
