package watch

import (
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// news has a lock of its own, since it is read and written for every frame, and must not queue for the view's.
type news struct {
	mu      sync.RWMutex
	up      map[*cluster.Node]bool
	results map[frame.Series]struct{} // those whose results the view has yet to hear of
}

func (m *news) postUp(n *cluster.Node, up bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.up[n] = up
}

func (m *news) postResults(name frame.Series) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.results[name] = struct{}{}
}

func (m *news) takeResults() map[frame.Series]struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	taken := m.results
	m.results = map[frame.Series]struct{}{}
	return taken
}

// UpStores leaves out the stores that are down or draining.
func (w *Watcher) UpStores(stores []*cluster.Node) []*cluster.Node {
	w.news.mu.RLock()
	defer w.news.mu.RUnlock()
	return slices.DeleteFunc(stores, func(n *cluster.Node) bool { return n.Now().Draining || !w.news.up[n] })
}
