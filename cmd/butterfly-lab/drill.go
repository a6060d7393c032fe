package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/base/bytesize"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/lab/drill"
	"github.com/halcyon-daq/butterfly/lab/drill/judge"
	"github.com/halcyon-daq/butterfly/lab/drill/report"
	"github.com/halcyon-daq/butterfly/lab/scenario"
	"github.com/halcyon-daq/butterfly/lab/testbed"
)

// exitUnplayable is for a drill that reached no verdict.
const exitUnplayable = 2

func init() {
	options := drill.Options{}
	cmd := &cobra.Command{
		Use:   "drill SCENARIO --out DIR",
		Short: "Rehearse a failure on real processes, and judge every promise",
		Long: `Start a cluster on this machine, play a scenario's load and faults, and judge
what the clients saw. DIR gets history.jsonl, report.json, report.html and logs/.
It needs Linux and root. The subcommands drill a deployed cluster: see docs/drills.md.

Exit codes:
  0  every promise and expectation held
  1  one did not
  2  the scenario could not be played as written`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Load(args[0])
			if err == nil {
				options.Lab, options.Binary, err = binaries()
			}
			if err == nil {
				options.Progress = cmd.ErrOrStderr()
				err = drill.Play(cmd.Context(), s, options)
			}
			if err != nil {
				return cli.Exit(exitUnplayable, err)
			}
			return judgeAndReport(cmd, []string{filepath.Join(options.Dir, drill.HistoryFile)}, judge.Options{}, options.Dir)
		},
	}
	cmd.Flags().StringVar(&options.Dir, "out", "", "the `DIR` for the history, the reports and the logs")
	// This keeps the evidence of a failure; there is no gain to measure. It is off because the data can fill the disk. Turn it on to trace a drill
	// that fails. No journal entry is about it.
	cmd.Flags().BoolVar(&options.KeepData, "keep-data", false, "leave the nodes' data in DIR/cluster")
	addAuditFlag(cmd, &options.AuditOneIn)
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	cmd.AddCommand(drillJudgeCommand(), drillRandomCommand(), drillDetectCommand(), drillObserveCommand(), drillProgramCommand())
	root.AddCommand(cmd)
}

func addAuditFlag(cmd *cobra.Command, oneIn *int) {
	cmd.Flags().IntVar(oneIn, "audit-one-in", 1, "read back only one in `N` of the frames and outputs that a site lists, for runs of millions")
}

func judgeAndReport(cmd *cobra.Command, histories []string, options judge.Options, dir string) error {
	verdict, err := judge.Files(histories, options)
	if err == nil {
		report.Summarize(cmd.OutOrStdout(), verdict)
		err = report.Write(dir, verdict)
	}
	switch {
	case err != nil:
		return cli.Exit(exitUnplayable, err)
	case !verdict.Passed:
		return fmt.Errorf("%s failed; see %s", verdict.Scenario, filepath.Join(dir, "report.html"))
	}
	return nil
}

func drillJudgeCommand() *cobra.Command {
	var faults, goodput string
	var options judge.Options
	cmd := &cobra.Command{
		Use:   "judge DIR",
		Short: "Judge the histories in a directory, and write the reports there",
		Long: `Judge every *.jsonl and *.jsonl.gz in DIR and its subdirectories as one history.
If a testbed's records are there, take the goodput from them, and sum up the hosts' load.
The exit codes are drill's.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if faults != "" {
				if options.Faults, err = scenario.Load(faults); err != nil {
					return cli.Exit(exitUnplayable, err)
				}
			}
			records, err := testbed.ReadRecords(args[0])
			if err != nil {
				return cli.Exit(exitUnplayable, err)
			}
			if options.Goodput = records.Goodput(); goodput != "" {
				size, err := bytesize.Parse(strings.TrimSuffix(goodput, "/s"))
				if err != nil {
					return cli.UsageError(err)
				}
				options.Goodput = float64(size)
			}
			histories, err := drill.Histories(args[0])
			if err == nil && len(histories) == 0 {
				err = errors.New(args[0] + " has no history")
			}
			if err != nil {
				return cli.Exit(exitUnplayable, err)
			}
			verdict := judgeAndReport(cmd, histories, options, args[0])
			return cmp.Or(verdict, cli.Print(cmd.OutOrStdout(), false, nil, records.Print))
		},
	}
	cmd.Flags().StringVar(&faults, "faults", "", "a scenario `FILE` with the outside faults as they really happened, and what to expect of them")
	cmd.Flags().StringVar(&goodput, "goodput", "", "the `RATE` that plain TCP gets through a site's link, such as 1789MB/s; link use is a share of it")
	cmd.Flags().DurationVar(&options.Slack, "slack", 3*time.Second, "how far from its declared times an outside fault may have been")
	return cmd
}

func drillRandomCommand() *cobra.Command {
	var seed int64
	cmd := &cobra.Command{
		Use:   "random --seed N",
		Short: "Print a short random scenario that stays within the promises",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { fmt.Fprint(cmd.OutOrStdout(), scenario.Random(seed)) },
	}
	cmd.Flags().Int64Var(&seed, "seed", 1, "the same seed gives the same scenario")
	return cmd
}
