package main

import (
	"context"
	"errors"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/worker"
)

func init() {
	var slots uint16
	cmd := addRole(cluster.Worker, "Run a worker, which processes leased frames", func(ctx context.Context, n *node.Node) error {
		if slots > 0 {
			n.Self.Slots = int(slots)
		}
		if n.Env.JobCredential != "" {
			return runJob(ctx, n)
		}
		return worker.Run(ctx, n)
	})
	cmd.Flags().Uint16Var(&slots, "slots", 0, "process `N` frames at once, as far as the cluster file allows")
}

// stopAhead is how long before its credential expires a job stops, so that it can still hand its leases back.
const stopAhead = 5 * time.Second

func runJob(ctx context.Context, n *node.Node) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	expires := n.Identity.Leaf().NotAfter
	timer := time.AfterFunc(expires.Sub(clock.Now())-stopAhead, func() {
		n.Log.Info("stopping, because this job's credential is about to expire", "expires", expires)
		stop()
	})
	defer timer.Stop()
	if err := worker.Run(ctx, n); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
