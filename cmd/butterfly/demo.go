package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/examples/pedestals"
	"github.com/halcyon-daq/butterfly/internal/cli"
	"github.com/halcyon-daq/butterfly/internal/demo"
	"github.com/halcyon-daq/butterfly/program"
)

func init() {
	opt := demo.Options{ProgramArgs: []string{"demo", "reconstruct"}}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "See it all in a minute: two runs, a site that dies, a calibration",
		Long: `Start a cluster on this machine, take two short runs from a simulated detector,
kill one site during the first and start it again, verify both sites, and show the
first run's calibration sharpening the second. The analysis is examples/pedestals.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if opt.Binary, err = os.Executable(); err != nil {
				return err
			}
			opt.Out = cmd.OutOrStdout()
			opt.Terminal = cli.IsTerminal(opt.Out) && os.Getenv("TERM") != "dumb"
			return demo.Run(cmd.Context(), opt)
		},
	}
	cmd.Flags().BoolVar(&opt.Keep, "keep", false, "leave the cluster running afterwards, until Ctrl-C")
	// The example's program is built in, so that the demo needs no second binary.
	cmd.AddCommand(&cobra.Command{
		Use: "reconstruct", Short: "Be the demo's processing program", Hidden: true, Args: cobra.NoArgs,
		Run: func(*cobra.Command, []string) { program.Serve(pedestals.Reconstruct) },
	})
	root.AddCommand(cmd)
}
