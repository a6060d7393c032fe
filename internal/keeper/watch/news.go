package watch

import (
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// news has a lock of its own, since it is read and written for every frame, and must not queue for the view's.
type news struct {
	mu       sync.RWMutex
	up       map[*cluster.Node]bool
	machines map[*cluster.Node]string
	results  map[frame.Series]struct{} // those whose results the view has yet to hear of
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

func (m *news) postMachine(n *cluster.Node, machine string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.machines[n] = machine
}

// Machines names the hosts of those of some stores that have said theirs.
func (w *Watcher) Machines(stores []*cluster.Node) (machines []string) {
	w.news.mu.RLock()
	defer w.news.mu.RUnlock()
	for _, n := range stores {
		if machine, said := w.news.machines[n]; said {
			machines = append(machines, machine)
		}
	}
	return machines
}
