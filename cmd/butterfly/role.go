package main

import (
	"context"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/buffer"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/node/wakeups"
	"github.com/halcyon-daq/butterfly/internal/store"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// The ledger and the worker have flags or subcommands of their own, and so have their own files.
func init() {
	addRole(cluster.Buffer, "Run a readout node, which takes frames from the detector", runBuffer)
	addRole(cluster.Store, "Run a storage machine of a site", runStore)
	addRole(cluster.Keeper, "Run a site's public interface, catalog, repair and leases", withFewWakeups(keeper.Run))
}

// withFewWakeups is for the roles that move no frames.
func withFewWakeups(run func(context.Context, *node.Node) error) func(context.Context, *node.Node) error {
	return func(ctx context.Context, n *node.Node) error {
		var saving sync.WaitGroup
		defer saving.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		saving.Go(func() { wakeups.Run(ctx) })
		return run(ctx, n)
	}
}

func runBuffer(ctx context.Context, n *node.Node) error {
	wakeups.SetSlack()
	return buffer.Run(ctx, n)
}

// runStore makes sure of a store's location before the store claims its disks for it.
func runStore(ctx context.Context, n *node.Node) error {
	wakeups.SetSlack()
	// Until the store listens, no keeper can hand it a map.
	waiting, placed := context.WithCancel(ctx)
	defer placed()
	go n.Gossip.Seek(waiting, n.Env.Network)
	run := func(ctx context.Context) error { placed(); return store.Run(ctx, n) }
	locator := store.Locator{
		Config: n.Config.Now, Self: n.Self, Used: n.Used, Log: n.Log,
		Measure: wire.RoundTrip, OnSubnet: wire.OnSubnet,
	}
	return locator.Run(ctx, run)
}

// addRole adds the command that runs a node of one role.
func addRole(role cluster.Role, short string, run func(context.Context, *node.Node) error) *cobra.Command {
	var path, name, credential string
	cmd := &cobra.Command{
		Use:   string(role) + " --cluster FILE --node NAME",
		Short: short,
		Long:  short + ".\nIt logs JSON to standard error, and stops on SIGINT or SIGTERM.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := cluster.Load(path)
			if err != nil {
				return cli.UsageError(err)
			}
			if self := config.Node(name); self == nil || self.Role != role {
				return cli.UsageError(fmt.Errorf("%s has no %s named %q", path, role, name))
			}
			env := node.System
			env.JobCredential = credential
			return node.Run(cmd.Context(), env, config, name, run)
		},
	}
	cmd.Flags().StringVar(&path, "cluster", "", "the cluster `FILE`")
	cmd.Flags().StringVar(&name, "node", "", "this node's `NAME` in it")
	if role == cluster.Worker {
		cmd.Flags().StringVar(&credential, "credential", "", "run as the batch job whose credential is in this `FILE`, without the node's secrets")
	}
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	cobra.CheckErr(cmd.MarkFlagRequired("node"))
	root.AddCommand(cmd)
	return cmd
}
