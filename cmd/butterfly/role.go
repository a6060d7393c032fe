package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/cli"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/node"
)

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
			return node.RunIn(cmd.Context(), env, config, name, run)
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
