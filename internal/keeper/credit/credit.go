// Package credit shares out a site's link among its stores.
package credit

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// server is the keeper's part in sharing out its site's link.
type server struct {
	*node.Node
	life context.Context

	mu        sync.Mutex
	allocator link.Allocator
	sending   map[string]time.Time // when bytes last came from each source
	pinging   bool
	// pingFailures chooses which of the other site's keepers is pinged.
	pingFailures int
}

// Serve has a keeper answer its stores' requests for credit, until life ends.
func Serve(life context.Context, n *node.Node, sources func() []*catalog.Source) {
	s := &server{Node: n, life: life, sending: map[string]time.Time{}}
	go s.followCap(sources)
	protocol.Credit.Serve(n.Server, s.giveCredit)
	protocol.Time.Serve(n.Server, func(context.Context, wire.Peer, protocol.Done) (int64, error) {
		return time.Now().UnixMicro(), nil
	})
	promauto.With(n.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "butterfly_keeper_link_window_bytes", Help: "How much may be on its way over the site's link.",
	}, func() float64 {
		s.mu.Lock()
		defer s.mu.Unlock()
		return float64(s.allocator.Window())
	})
}

// giveCredit answers a store's report.
func (s *server) giveCredit(_ context.Context, from wire.Peer, report link.Report) (link.Grant, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for source := range report.Arrived {
		s.sending[source] = now
	}
	grant := s.allocator.Allocate(now, from.Name, report)
	if s.allocator.WantsPing() && !s.pinging {
		s.pinging = true
		keepers := s.Config.Select(s.Config.OtherSite(s.Self.Location), cluster.Keeper)
		go s.ping(keepers[s.pingFailures%len(keepers)])
	}
	return grant, nil
}

// ping times one call across the link.
func (s *server) ping(far *cluster.Node) {
	began := time.Now()
	answered, err := protocol.Time.Call(s.life, s.Client, far, protocol.Done{})
	took, back := time.Since(began), time.Since(time.UnixMicro(answered))
	if err != nil {
		clock.Sleep(s.life, protocol.Redial)
	} else {
		clock.Sleep(s.life, link.ReportEvery-took)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pinging = false
	if err != nil {
		s.pingFailures++
	} else {
		s.allocator.Pinged(time.Now(), far.Name, took, back)
	}
}
