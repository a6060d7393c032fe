// Package farm counts the workers of all keepers, with their builds, their conduct and the passes that are stalled.
package farm

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A Counter takes the census of workers.
type Counter struct {
	*node.Node
	watch *watch.Watcher
	db    *resultdb.DB
	tasks *tasks.Board

	started  time.Time
	recalled memory
	latest   atomic.Pointer[Farm]
}

// New makes a keeper's Counter.
func New(watcher *watch.Watcher, db *resultdb.DB, board *tasks.Board) *Counter {
	c := &Counter{
		Node: watcher.Node, watch: watcher, db: db,
		tasks: board, started: time.Now(),
	}
	var err error
	if c.recalled, err = recall(c.Self.Dir); err != nil {
		c.Log.Warn("learning the workers' earlier builds from other keepers", "error", err)
	}
	first := c.noFarm()
	first.add(Farm{Builds: c.recalled.Builds})
	c.latest.Store(first)
	census.Serve(c.Server, func(context.Context, wire.Peer, struct{}) (Farm, error) { return c.ownFarm(), nil })
	return c
}

// Latest is the sum of the last census. It must not be changed.
func (c *Counter) Latest() *Farm { return c.latest.Load() }
