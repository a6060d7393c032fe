// Package locate finds, lists and copies what the stores have. It starts from the view, and asks the stores themselves.
package locate

import (
	"context"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A Locator finds the copies of frames, outputs and files.
type Locator struct {
	*node.Node
	// Archived describes the frames of a stream that the site's archive has.
	Archived func(context.Context, frame.Series) ([]frame.Copy, error)
	// Serving is the result whose object is read for an output.
	Serving func(context.Context, results.Result) results.Result

	watch *watch.Watcher
	db    *resultdb.DB

	securing sync.Map // a *securing, by checksum
}

// New makes a keeper's Locator.
func New(watcher *watch.Watcher, db *resultdb.DB) *Locator {
	return &Locator{
		Node: watcher.Node, watch: watcher, db: db,
	}
}

// ServePeers answers the buffers' questions about names that they have forgotten.
func (l *Locator) ServePeers() { protocol.Lookup.Serve(l.Server, l.lookup) }
