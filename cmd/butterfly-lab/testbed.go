package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/lab/scenario"
	"github.com/halcyon-daq/butterfly/lab/testbed"
)

func init() {
	cmd := &cobra.Command{
		Use:   "testbed",
		Short: "Play a scenario on many machines",
		Long: `Run "survey" on every host. Prepare a plan, and copy it to every host with both programs.
Run "plain" and then "play" on every host. Gather the records, and give them to "drill judge".
docs/testbed.md has the steps.`,
	}
	cmd.AddCommand(testbedSurveyCommand(), testbedPrepareCommand(), testbedPlainCommand(), testbedPlayCommand())
	root.AddCommand(cmd)
}

const (
	hostsUsage = "a `FILE` of the hosts' names or addresses"
	startUsage = "when to begin, in RFC 3339 or Unix seconds; give every host the same `TIME`"
)

func testbedSurveyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "survey --hosts FILE --host NAME --start TIME --out DIR",
		Short: "Take this host's part in measuring every host's network, disk and stolen time",
		Args:  cobra.NoArgs,
	}
	var survey testbed.Survey
	hosts := cmd.Flags().String("hosts", "", hostsUsage)
	host := cmd.Flags().String("host", "", "this host's `NAME` in that file")
	start := cmd.Flags().String("start", "", startUsage)
	cmd.Flags().StringVar(&survey.Out, "out", "", "the `DIR` for this host's records")
	cmd.Flags().StringVar(&survey.Data, "data", "/var/tmp", "a `DIR` on the disk that the nodes will use")
	cmd.Flags().IntVar(&survey.Port, "port", 7000, "the `PORT` to listen on")
	cmd.Flags().DurationVar(&survey.Turn, "turn", 3*time.Second, "how long each of the seven measurements takes")
	for _, flag := range []string{"hosts", "host", "start", "out"} {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		begins, startErr := parseStart(*start)
		listed, hostsErr := testbed.LoadHosts(*hosts)
		if err := cmp.Or(startErr, hostsErr); err != nil {
			return cli.UsageError(err)
		}
		survey.Hosts, survey.Start = listed, time.UnixMicro(int64(begins))
		capacity, err := survey.Measure(cmd.Context(), *host)
		if err != nil {
			return err
		}
		return cli.Print(cmd.OutOrStdout(), false, nil, capacity.Print)
	}
	return cmd
}

func testbedPrepareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prepare SCENARIO LAYOUT --hosts FILE --out PLAN",
		Short: "Make the cluster file, the keys and each host's part, and print the network's timetable",
		Args:  cobra.ExactArgs(2),
	}
	hostsFile := cmd.Flags().String("hosts", "", hostsUsage)
	surveyDir := cmd.Flags().String(
		"survey",
		"",
		"a `DIR` with the survey's records; without it the layout's groups take the hosts in order",
	)
	dir := cmd.Flags().String("out", "", "the directory for the `PLAN`")
	firstPort := cmd.Flags().Int("first-port", 7000, "the lowest `PORT` to listen on; allow three for each host")
	cobra.CheckErr(cmp.Or(cmd.MarkFlagRequired("hosts"), cmd.MarkFlagRequired("out")))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, scenarioErr := scenario.Load(args[0])
		layout, layoutErr := testbed.LoadLayout(args[1])
		hosts, hostsErr := testbed.LoadHosts(*hostsFile)
		var survey map[string]testbed.Capacity
		var surveyErr error
		if *surveyDir != "" {
			survey, surveyErr = testbed.LoadSurvey(*surveyDir)
		}
		if err := cmp.Or(scenarioErr, layoutErr, hostsErr, surveyErr); err != nil {
			return cli.UsageError(err)
		}
		plan, err := testbed.Prepare(*dir, s, layout, hosts, survey, *firstPort)
		if err != nil {
			return err
		}
		return cli.Print(cmd.OutOrStdout(), false, nil, plan.Print)
	}
	return cmd
}

func testbedPlainCommand() *cobra.Command {
	var turn time.Duration
	cmd := hostCommand(&cobra.Command{
		Use:   "plain PLAN --host NAME --start TIME --out DIR",
		Short: "Take this host's part in measuring each site's link with plain TCP",
	}, func(ctx context.Context, plan *testbed.Plan, o testbed.Options) error {
		return plan.Plain(ctx, o, turn)
	})
	cmd.Flags().DurationVar(&turn, "turn", 12*time.Second, "how long each of the two sites is sent to")
	return cmd
}

func testbedPlayCommand() *cobra.Command {
	var data string
	var keepData bool
	cmd := hostCommand(&cobra.Command{
		Use:   "play PLAN --host NAME --start TIME --out DIR",
		Short: "Run this host's nodes, play its share, and clean up",
		Long: `Start this host's nodes at once, and play its share of the scenario from TIME. When the
observers have finished, or on SIGTERM, stop the nodes and remove their data.`,
	}, func(ctx context.Context, plan *testbed.Plan, o testbed.Options) (err error) {
		o.Data, o.KeepData = data, keepData
		if o.Lab, o.Binary, err = binaries(); err != nil {
			return err
		}
		return plan.Play(ctx, o)
	})
	cmd.Flags().StringVar(&data, "data", "/var/tmp", "a `DIR` on the disk for the nodes' data")
	// This keeps the evidence of a failure; there is no gain to measure. It is off because the data can fill the disk. Turn it on to trace a drill
	// that fails. No journal entry is about it.
	cmd.Flags().BoolVar(&keepData, "keep-data", false, "leave the nodes' data and whole logs there, until the next play")
	return cmd
}

// hostCommand gives its flags to a command that every host runs.
func hostCommand(cmd *cobra.Command, run func(context.Context, *testbed.Plan, testbed.Options) error) *cobra.Command {
	host := cmd.Flags().String("host", "", "this host's `NAME` in the plan")
	start := cmd.Flags().String("start", "", startUsage)
	out := cmd.Flags().String("out", "", "the `DIR` for this host's records")
	cobra.CheckErr(cmp.Or(cmd.MarkFlagRequired("host"), cmd.MarkFlagRequired("start"), cmd.MarkFlagRequired("out")))
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		plan, err := testbed.Load(args[0])
		if err != nil {
			return cli.UsageError(fmt.Errorf("reading the plan: %w", err))
		}
		o := testbed.Options{Out: *out, Progress: cmd.ErrOrStderr()}
		var hostErr, startErr error
		o.Host, hostErr = plan.Host(*host)
		o.Start, startErr = parseStart(*start)
		if err := cmp.Or(hostErr, startErr); err != nil {
			return cli.UsageError(err)
		}
		return run(cmd.Context(), plan, o)
	}
	return cmd
}
