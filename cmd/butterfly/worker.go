package main

import (
	"context"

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
		return worker.Run(ctx, n)
	})
	cmd.Flags().Uint16Var(&slots, "slots", 0, "process `N` frames at once, whatever the cluster file says")
}
