package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use: "check SCENARIO", Short: "Say what is wrong with a scenario, without playing it", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := scenario.Load(args[0]); err != nil {
				return cli.UsageError(err)
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), args[0], "is valid.")
			return err
		},
	})
}
