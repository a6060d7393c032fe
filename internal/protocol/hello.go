package protocol

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

const (
	// helloHold is how long a Hello stays unanswered while nothing changes. The
	// connection's pings notice a dead peer long before.
	helloHold = 30 * time.Second

	// Redial is the pause before a node that did not answer is asked again.
	Redial = 250 * time.Millisecond
)

// NewBoot names one life of a process, or the part of one that follows a disk's loss. It is never 0, which stands for "down".
func NewBoot() uint64 { return rand.Uint64() | 1 }

// ServeHello tells callers this process's boot, at once if it is news to them.
// Beside the boot, current gives a channel that is closed when it may have changed.
func ServeHello(ctx context.Context, s *wire.Server, current func() (uint64, <-chan struct{})) {
	Hello.Serve(s, func(call context.Context, _ wire.Peer, known uint64) (uint64, error) {
		if boot, changed := current(); known == boot {
			select {
			case <-changed:
			case <-time.After(helloHold):
			case <-call.Done():
			case <-ctx.Done():
			}
		}
		boot, _ := current()
		return boot, ctx.Err()
	})
}

// Follow reports a node's boot whenever it changes, and 0 when the node stops
// answering, until ctx ends.
func Follow(ctx context.Context, c *wire.Client, n *cluster.Node, report func(boot uint64)) {
	follow(ctx, func(known uint64) (uint64, error) { return Hello.Call(ctx, c, n, known) }, report)
}

func follow(ctx context.Context, hello func(known uint64) (uint64, error), report func(boot uint64)) {
	for known := uint64(0); ctx.Err() == nil; {
		boot, err := hello(known)
		if err != nil {
			boot = 0
		}
		report(boot)
		// A node that was answering is asked again at once, since only a connection may have broken.
		if err != nil && known == 0 {
			clock.Sleep(ctx, Redial)
		}
		known = boot
	}
}
