package year

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/catalog"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A standIn is a buffer or a store. It is never done with a Take, so gaps stay as they are.
type standIn struct {
	*cluster.Node
	stop func()

	mu        sync.Mutex
	boot      uint64
	inventory *catalog.Inventory
	news      chan struct{}
}

func newStandIn(n *cluster.Node) *standIn {
	return &standIn{Node: n, boot: protocol.NewBoot(), inventory: catalog.NewInventory(), news: make(chan struct{})}
}

func (s *standIn) change(apply func(*catalog.Inventory)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	apply(s.inventory)
	close(s.news)
	s.news = make(chan struct{})
}

func (s *standIn) restart(b *testing.B, config *cluster.Config) {
	s.stop()
	s.mu.Lock()
	s.boot = protocol.NewBoot()
	s.mu.Unlock()
	s.start(b, config)
}

func (s *standIn) start(b *testing.B, config *cluster.Config) {
	n, err := node.New(config, s.Name, slog.New(slog.DiscardHandler))
	check(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	protocol.Watch.Serve(n.Server, s.watch)
	protocol.Note.Serve(n.Server, func(_ context.Context, _ wire.Peer, records catalog.Records) (protocol.Done, error) {
		s.change(func(inv *catalog.Inventory) { inv.Merge(records) })
		return protocol.Done{}, nil
	})
	protocol.Stat.Serve(n.Server, func(_ context.Context, _ wire.Peer, req protocol.StatRequest) (protocol.Stated, error) {
		return protocol.Stated{Copies: []frame.Copy{{Key: req.Key, Mark: frame.Primary}}}, nil
	})
	protocol.Digest.Serve(n.Server, func(context.Context, wire.Peer, protocol.Selection) (frame.Sum, error) { return frame.Sum{}, nil })
	protocol.Take.Serve(n.Server, func(call context.Context, _ wire.Peer, _ protocol.TakeRequest) (protocol.Taken, error) {
		<-call.Done()
		return protocol.Taken{}, call.Err()
	})
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := n.Serve(ctx, nil); err != nil {
			b.Error(err)
		}
	})
	s.stop = func() { cancel(); serving.Wait() }
	b.Cleanup(s.stop)
}

func (s *standIn) watch(ctx context.Context, _ wire.Peer, req protocol.WatchRequest) (catalog.Update, error) {
	s.mu.Lock()
	if req.Boot != s.boot {
		req.Version = 0
	}
	news, quiet := s.news, req.Version == s.inventory.Version()
	s.mu.Unlock()
	if quiet {
		select {
		case <-news:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	update := s.inventory.Since(req.Version)
	update.Boot = s.boot
	return update, nil
}
