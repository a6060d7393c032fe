// Package deletion takes the steps of a run's deletion in the ledger, and purges the run when its grace is over.
package deletion

import (
	"context"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// A Purger follows the deletions in the ledger.
type Purger struct {
	*node.Node
	watch *watch.Watcher
	db    *resultdb.DB

	// CheckArchives repeats the check that a run passed when it was deleted.
	CheckArchives func(ctx context.Context, run uint64) error

	mu sync.Mutex
	// unnoted is the runs that were seen unsettled, and whose twins NoteTwins has yet to note.
	unnoted  map[uint64]bool
	graces   map[uint64]grace
	checking map[uint64]bool // the runs whose check is under way
}

// New makes a keeper's Purger.
func New(watcher *watch.Watcher, db *resultdb.DB) *Purger {
	return &Purger{
		Node: watcher.Node, watch: watcher, db: db,
		graces: map[uint64]grace{}, checking: map[uint64]bool{}, unnoted: map[uint64]bool{},
	}
}

// GraceLeft is how much longer this keeper will wait before it purges a run that is in its grace.
// Late frames keep it waiting beyond that.
func (p *Purger) GraceLeft(run uint64, d inventory.Deletion) time.Duration {
	return max(p.Grace(d, p.db.Guardians())-p.waited(run, d), watch.ChoreEvery)
}

// waited is how much of a deletion's grace has passed. Each step of it begins a new one.
func (p *Purger) waited(run uint64, d inventory.Deletion) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if g := p.graces[run]; g.step == d.Step {
		return g.waited
	}
	return 0
}
