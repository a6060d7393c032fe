package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func init() {
	var path string
	var renew bool
	cmd := &cobra.Command{
		Use:   "init --cluster FILE [--renew [NODE | token:NAME]...]",
		Short: "Make a cluster's certificates and tokens",
		Long: `Check a cluster file, and make whatever is missing from its secrets directory.
It lists the files that it wrote. Run it again after adding or moving a node.

Give each machine the cluster file and nodes/NAME for its own nodes.
Give each client connect.json, ca.pem and one of tokens/.
Keep authority.pem, which can make any certificate, to yourself.`,
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, names []string) error {
			if len(names) > 0 && !renew {
				return cli.UsageError(fmt.Errorf("to reissue %s, give --renew", names[0]))
			}
			config, err := cluster.Load(path)
			if err != nil {
				return cli.UsageError(err)
			}
			warnOfPrograms(cmd.ErrOrStderr(), config)
			written, err := auth.Init(config, renew, names...)
			for _, file := range written {
				fmt.Fprintln(cmd.OutOrStdout(), file)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&path, "cluster", "", "the cluster `FILE`")
	// This replaces credentials without a new authority; there is no gain to measure. It is off so that a second init changes nothing. Turn it on
	// before a certificate expires, or when a key is to be revoked. See journal/operators-mistakes.md and journal/revocation.md.
	cmd.Flags().BoolVar(&renew, "renew", false, "reissue the named certificates and tokens, or every node's certificate; the old ones work until they are revoked")
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	root.AddCommand(cmd)
}

func warnOfPrograms(out io.Writer, config *cluster.Config) {
	if err := config.CheckCommands(nil); err != nil {
		fmt.Fprintln(out, "warning:", err)
	}
}
