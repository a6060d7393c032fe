// Package membership founds the cluster (create.go), and puts its maps in order in the ledger.
//
// A new map comes from `butterfly cluster apply` (apply.go), or from the file with which a keeper has started
// (ownfile.go). Either must pass the same check (check.go).
package membership

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// ledgerWait bounds the wait for the ledger to take a map.
const ledgerWait = 10 * time.Second

// A Manager is one keeper's part in changing the cluster's map.
type Manager struct {
	*node.Node
	watch  *watch.Watcher
	db     *resultdb.DB
	digest string // of the keeper's own file

	// refusal is nil until the keeper's own file has been compared with the map. It then says why the file's changes
	// are not made, or is empty.
	refusal atomic.Pointer[string]

	mu   sync.Mutex
	last stored
}

// A stored map is one that was read from the ledger.
type stored struct {
	*clustermap.Map
	value []byte
}

// New makes a keeper's Manager, and adds its routes to the keeper's server.
func New(watcher *watch.Watcher, db *resultdb.DB) *Manager {
	m := &Manager{
		Node: watcher.Node, watch: watcher, db: db,
		digest: watcher.Maps.OwnDigest(), last: stored{Map: &clustermap.Map{}},
	}
	m.Server.Public("GET /v1/cluster", auth.Admin, m.show)
	m.Server.Public("POST /v1/cluster", auth.Admin, m.apply)
	m.Server.Public("POST /v1/cluster/create", auth.Admin, m.create)
	return m
}

// Run keeps the keeper's map and the ledger's the same, and offers the keeper's own file, until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	for _, warning := range m.Config.Now().ShapeWarnings() {
		m.Log.Warn(warning)
	}
	var seen sighting
	for pause := watch.Tick; clock.Tick(ctx, pause); {
		if !m.db.Loaded() || m.db.Problem() != nil {
			continue
		}
		step, cancel := context.WithTimeout(ctx, ledgerWait)
		current, err := m.reconcile(step)
		if err == nil && seen.abandoned(current.Map, time.Now()) {
			current, err = m.commit(step, current, current.Closing(nil, clock.Now()))
		}
		if err == nil && m.offerOwnFile(step, current) == nil {
			pause = watch.ChoreEvery // what has failed is tried again
		}
		cancel()
	}
}

// reconcile returns the ledger's map, once it is the keeper's too. A restored ledger may be the one that is behind.
func (m *Manager) reconcile(ctx context.Context) (stored, error) {
	current, err := m.read()
	if err != nil {
		return current, err
	}
	m.Maps.SeenInLedger(current.Map)
	switch held, _ := m.Maps.Current(); {
	case held.Serial <= current.Serial:
		return current, m.Maps.Take(current.Map)
	case current.Epoch == 0 || held.Founded == current.Founded || m.inUse(held):
		return m.commit(ctx, current, held)
	case m.inUse(current.Map): // the keeper's directory is another cluster's, whose map this one must outrank
		return m.commit(ctx, current, current.Closing(current.Closed, time.UnixMicro(held.Serial+1)))
	}
	return stored{}, errors.New("this keeper's map and the ledger's are from different foundings of the cluster")
}

// inUse reports whether buffers or stores in two locations go by a map.
func (m *Manager) inUse(by *clustermap.Map) bool {
	locations := map[string]bool{}
	for _, s := range m.watch.Sources() {
		if s.Map.Serial == by.Serial {
			locations[s.Location] = true
		}
	}
	return len(locations) > 1
}

func (m *Manager) read() (stored, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if value := m.db.ClusterMap(); !bytes.Equal(value, m.last.value) {
		read := stored{&clustermap.Map{}, value}
		if err := json.Unmarshal(value, read.Map); err != nil && len(value) > 0 {
			return read, fmt.Errorf("%w: the ledger's cannot be read: %w", clustermap.ErrUnusable, err)
		}
		m.last = read
	}
	return m.last, nil
}

// commit has the ledger replace one map by another. The keeper then takes that up, and so hands it to every node.
func (m *Manager) commit(
	ctx context.Context, old stored, next *clustermap.Map, premises ...func() error,
) (stored, error) {
	value := assert.Must(json.Marshal(next))
	if err := m.db.SwapClusterMap(ctx, old.value, value, premises...); err != nil {
		return stored{}, err
	}
	return stored{next, value}, m.Maps.Take(next)
}
