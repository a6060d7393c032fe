package keeper

import (
	"context"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/link"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// credit is the keeper's part in sharing out its site's link.
type credit struct {
	mu        sync.Mutex
	allocator link.Allocator
	pinging   bool
	// pingFailures chooses which of the other site's keepers is pinged.
	pingFailures int
}

// giveCredit answers a store's report.
func (k *keeper) giveCredit(_ context.Context, from wire.Peer, report link.Report) (link.Grant, error) {
	c := &k.credit
	c.mu.Lock()
	defer c.mu.Unlock()
	grant := c.allocator.Allocate(time.Now(), from.Name, report)
	if c.allocator.WantsPing() && !c.pinging {
		c.pinging = true
		keepers := k.Config.Select(k.Config.OtherSite(k.Self.Location), cluster.Keeper)
		go k.ping(keepers[c.pingFailures%len(keepers)])
	}
	return grant, nil
}

// ping times one call across the link.
func (k *keeper) ping(far *cluster.Node) {
	began := time.Now()
	_, err := protocol.Hello.Call(k.life, k.Client, far, 0)
	took := time.Since(began)
	if err != nil {
		clock.Sleep(k.life, protocol.Redial)
	} else {
		clock.Sleep(k.life, link.ReportEvery-took)
	}
	c := &k.credit
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pinging = false
	if err != nil {
		c.pingFailures++
	} else {
		c.allocator.Pinged(time.Now(), took)
	}
}
