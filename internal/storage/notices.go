package storage

import (
	"context"
	"maps"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// notices counts how often each buffer has said that it is about to stand in. It needs no disk, since keepers rely
// only on a process that has run throughout.
type notices struct {
	mu     sync.Mutex
	counts map[string]uint64 // replaced instead of changed
}

func (n *notices) all() map[string]uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.counts
}

func (n *notices) serve(s *wire.Server) {
	protocol.Notice.Serve(s, func(_ context.Context, from wire.Peer, _ protocol.Done) (protocol.Done, error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		counts := map[string]uint64{}
		maps.Copy(counts, n.counts)
		counts[from.Name]++
		n.counts = counts
		return protocol.Done{}, nil
	})
}
