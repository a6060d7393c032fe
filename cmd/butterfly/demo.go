package main

import (
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/command/demo"
	"github.com/halcyon-daq/butterfly/internal/model/preempt"
	"github.com/halcyon-daq/butterfly/program"
)

func init() {
	opt := demo.Options{ProgramArgs: []string{"demo", "program"}}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "See it all in a minute: two runs, a site that dies, a calibration, a signal",
		Long: `Start a cluster on this machine, take two short runs from a simulated detector,
kill one site during the first and start it again, and verify both sites. Then show
the first run's calibration sharpening the second, and a signal that only coincidences
across streams can find. The analysis is examples/pedestals.`,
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
	// This leaves a cluster to try commands on; there is no gain to measure. It is off so that the demo ends by itself. Turn it on to explore. No
	// journal entry is about it.
	cmd.Flags().BoolVar(&opt.Keep, "keep", false, "leave the cluster running afterwards, until Ctrl-C")
	// The example's programs are built in, so that the demo needs no second binary.
	cmd.AddCommand(&cobra.Command{
		Use: "program NAME", Short: "Be one of the demo's processing programs", Hidden: true,
		ValidArgs: slices.Collect(maps.Keys(demo.Programs)), Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		Run: func(_ *cobra.Command, args []string) {
			preempt.Uncatch() // the command line has caught SIGTERM, for its other commands
			program.Serve(demo.Programs[args[0]])
		},
	})
	root.AddCommand(cmd)
}
