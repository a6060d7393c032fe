// Package lineage works out whether a result is whole, from all that it was made of, and which result replaces it.
package lineage

import (
	"sync"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// A Judge answers for the wholeness of results.
type Judge struct {
	*node.Node
	watch   *watch.Watcher
	db      *resultdb.DB
	locator *locate.Locator

	replacements atomic.Pointer[replacements]
	overturned   sync.Map // from a frame.Series to its overturning

	mu           sync.Mutex
	fileVerdicts map[FileSource]fileVerdict
	memories     map[uint64]*runMemory
	unproven     map[string]FileSource // by proofName
	changedRuns  *watch.Queue
}

// New makes a keeper's Judge.
func New(watcher *watch.Watcher, db *resultdb.DB, locator *locate.Locator) *Judge {
	j := &Judge{
		Node: watcher.Node, watch: watcher, db: db,
		locator:      locator,
		fileVerdicts: map[FileSource]fileVerdict{},
		memories:     map[uint64]*runMemory{}, unproven: map[string]FileSource{}, changedRuns: watcher.NewQueue(),
	}
	j.replacements.Store(&replacements{})
	return j
}

// Replacements says, by the name of a redo, for which of some outputs that redo made other bytes.
func (j *Judge) Replacements(outputs frame.Series) map[string]frame.Set {
	return (*j.replacements.Load())[outputs]
}
