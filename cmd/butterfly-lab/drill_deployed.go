package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/rig"
	"github.com/halcyon-daq/butterfly/lab/drill/witness"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// These commands are a drill's parts, for a cluster that is deployed on many machines.

const firstRunUsage = "the number of the scenario's first run; give every part the same"

func drillDetectCommand() *cobra.Command {
	return witnessCommand(&cobra.Command{
		Use:   "detect SCENARIO --connect FILE --start TIME --out DIR [--share I/N]",
		Short: "Emit a scenario's frames into a deployed cluster",
		Long:  "Emit the frames of every Nth buffer, from the Ith on. Share 0 also opens and ends the runs.",
	}, func() string { return "detect" }, func(ctx context.Context, s *witness.Session, share witness.Share) error {
		return s.Detect(ctx, new(net.Dialer).DialContext, share)
	})
}

func drillObserveCommand() *cobra.Command {
	var site string
	var oneIn int
	cmd := witnessCommand(&cobra.Command{
		Use:   "observe SCENARIO --site SITE --connect FILE --start TIME --out DIR [--share I/N]",
		Short: "Record what a site of a deployed cluster says, and then read everything back",
		Long:  "Run this at the site. Each share plays its part of the query clients, and reads back its part of the streams.",
	}, func() string { return "observe-" + site }, func(ctx context.Context, s *witness.Session, share witness.Share) error {
		return s.Observe(ctx, site, share, oneIn)
	})
	cmd.Flags().StringVar(&site, "site", "", "the `SITE` that this machine is at")
	addAuditFlag(cmd, &oneIn)
	cobra.CheckErr(cmd.MarkFlagRequired("site"))
	return cmd
}

// witnessCommand gives a command its flags, and runs it with a session that records to a file of its own.
func witnessCommand(cmd *cobra.Command, name func() string, run func(context.Context, *witness.Session, witness.Share) error) *cobra.Command {
	flags := cmd.Flags()
	connect := flags.String("connect", "", "the cluster's connection `FILE`; the token is found as by every command, and needs all scopes but admin")
	startText := flags.String("start", "", "the detector's start, in RFC 3339 or Unix seconds; give every part the same `TIME`")
	dir := flags.String("out", "", "the `DIR` for this part's history")
	shareText := flags.String("share", "0/1", "this machine's part of the work, `I/N`, counted from 0")
	firstRun := flags.Uint64("first-run", 1, firstRunUsage)
	for _, required := range []string{"connect", "start", "out"} {
		cobra.CheckErr(cmd.MarkFlagRequired(required))
	}
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, scenarioErr := scenario.Load(args[0])
		conn, connErr := client.Load(*connect)
		tokenErr := conn.PreferUsersToken()
		start, startErr := parseStart(*startText)
		share, shareErr := parseShare(*shareText)
		if err := cmp.Or(scenarioErr, connErr, tokenErr, startErr, shareErr, os.MkdirAll(*dir, 0o755)); err != nil {
			return cli.UsageError(err)
		}
		path := filepath.Join(*dir, fmt.Sprintf("%s-%d.jsonl.gz", name(), share.Index))
		record, err := history.Create(path, history.Start{At: start, FirstRun: *firstRun, Scenario: s.Source})
		if err != nil {
			return err
		}
		session := &witness.Session{Plan: workload.New(s, *firstRun), Start: start, Cluster: conn, Recorder: record}
		return errors.Join(run(cmd.Context(), session, share), record.Close())
	}
	return cmd
}

func parseStart(text string) (history.Time, error) {
	start, err := time.Parse(time.RFC3339, text)
	if unix, notNumber := strconv.ParseInt(text, 10, 64); notNumber == nil {
		start, err = time.Unix(unix, 0), nil
	}
	if late := time.Since(start); err == nil && late > 0 {
		err = fmt.Errorf("the start was %v ago", late.Round(time.Millisecond))
	}
	return history.Time(start.UnixMicro()), err
}

func parseShare(text string) (share witness.Share, err error) {
	if _, err := fmt.Sscanf(text, "%d/%d", &share.Index, &share.Of); err != nil || share.Index < 0 || share.Index >= share.Of {
		return share, fmt.Errorf("share %q is not I/N with I from 0 to N-1", text)
	}
	return share, nil
}

func drillProgramCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "program SCENARIO --log FILE",
		Short: "Be the processing program of a drill",
		Long:  "Name this as the program \"prompt\" in the cluster file, of any kind.",
		Args:  cobra.ExactArgs(1),
	}
	log := cmd.Flags().String("log", os.Getenv(witness.LogVariable),
		"the `FILE` that attempts are counted in; end its name in .jsonl")
	firstRun := cmd.Flags().Uint64("first-run", 1, firstRunUsage)
	if *log == "" {
		cobra.CheckErr(cmd.MarkFlagRequired("log"))
	}
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		slot := witness.Slot{Worker: os.Getenv("BUTTERFLY_WORKER"), BlackHole: rig.BlackHoleFile()}
		s, err := scenario.Load(args[0])
		if err != nil {
			return cli.UsageError(err)
		}
		witness.Program{Plan: workload.New(s, *firstRun), Log: *log}.Serve(slot)
		return nil
	}
	return cmd
}
