package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func init() {
	var path, name string
	var lifetime time.Duration
	cmd := &cobra.Command{
		Use:   "credential --cluster FILE --node WORKER JOB",
		Short: "Print a short-lived credential for one batch job",
		Long: `Print a short-lived credential for one batch job, signed with a worker node's key.

Run this where jobs are submitted, and keep the node's secrets there. The job runs
"butterfly worker --credential FILE", and needs only the cluster file besides.
Its results name it as WORKER/JOB, and so does "butterfly revoke".`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			credential, err := issueJob(path, name, args[0], lifetime)
			if err != nil {
				return cli.UsageError(err)
			}
			_, err = cmd.OutOrStdout().Write(credential)
			return err
		},
	}
	cmd.Flags().StringVar(&path, "cluster", "", "the cluster `FILE`")
	cmd.Flags().StringVar(&name, "node", "", "the `WORKER` in it that the job runs as")
	cmd.Flags().DurationVar(&lifetime, "lifetime", 36*time.Hour, "how long it lasts, the wait in the queue included")
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	cobra.CheckErr(cmd.MarkFlagRequired("node"))
	root.AddCommand(cmd)
}

func issueJob(path, name, job string, lifetime time.Duration) ([]byte, error) {
	config, err := cluster.Load(path)
	if err != nil {
		return nil, err
	}
	self := config.Node(name)
	if self == nil || self.Role != cluster.Worker || self.Addr != "" {
		return nil, fmt.Errorf("%s has no worker named %q that is without an addr", path, name)
	}
	identity, err := auth.LoadIdentity(config, self)
	if err != nil {
		return nil, err
	}
	return identity.IssueJob(job, lifetime)
}
