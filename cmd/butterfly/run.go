package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
)

func init() {
	// Without a RunE, cobra would answer a mistyped subcommand with help and exit code 0.
	cmd := &cobra.Command{
		Use: "run", Short: "Start, end, list and delete runs", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(runStartCommand(), runEndCommand(), runListCommand(), runDeleteCommand())
	root.AddCommand(cmd)
}

func runStartCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "start RUN", Short: "Open a run, and fix its prompt pass's parameters", Args: cobra.ExactArgs(1)}
	period := cmd.Flags().Duration("period", time.Second, "the time between a stream's frames")
	pairs := cmd.Flags().StringArray("param", nil, "a `NAME=VALUE` for the program; may be repeated")
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		parameters, err := parseParameters(*pairs)
		if err != nil {
			return err
		}
		if err := s.client.StartRun(ctx, run, client.RunSpec{Period: period.String(), Parameters: parameters}); err != nil {
			return err
		}
		return s.printRunState(run, "open")
	})
}

func runEndCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "end RUN --frames N", Short: "End a run, saying how many frames each stream should have", Args: cobra.ExactArgs(1)}
	frames := cmd.Flags().Uint32("frames", 0, "expect `N` frames of each stream")
	cobra.CheckErr(cmd.MarkFlagRequired("frames"))
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		if err := s.client.EndRun(ctx, run, *frames); err != nil {
			return err
		}
		return s.printRunState(run, "ended")
	})
}

func runDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete RUN", Short: "Free an ended and processed run at both sites, for good", Args: cobra.ExactArgs(1)}
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		if err := s.client.DeleteRun(ctx, run); err != nil {
			return err
		}
		return s.printRunState(run, "deleted")
	})
}

func (s *session) printRunState(run uint64, state string) error {
	return s.print(map[string]any{"run": run, "state": state}, func(w io.Writer) { fmt.Fprintf(w, "Run %d is %s.\n", run, state) })
}

func runListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List every run", Args: cobra.NoArgs}
	return connected(cmd, func(ctx context.Context, s *session, _ []string) error {
		runs, err := s.client.Runs(ctx)
		if err != nil {
			return err
		}
		return s.print(runs, func(w io.Writer) { printRuns(w, runs) })
	})
}

func printRuns(w io.Writer, runs []client.Run) {
	if len(runs) == 0 {
		fmt.Fprintln(w, "No runs yet.")
		return
	}
	row(w, "RUN", "STATE", "FRAMES", "SAVED", "HELD", "BUFFERED", "LOST", "OWED", "RESULTS")
	for _, r := range runs {
		var owed, results []string
		for _, site := range slices.Sorted(maps.Keys(r.Owed)) {
			if r.Owed[site] > 0 {
				owed = append(owed, fmt.Sprintf("%s %d (%s)", site, r.Owed[site], size(r.OwedBytes[site])))
			}
		}
		for _, p := range r.Passes {
			results = append(results, p.Name+" "+passProgress(p))
		}
		row(w, r.Run, runState(r), r.Known, r.Saved, r.Held, r.Buffered, r.Lost, list(owed), list(results))
	}
}

func runState(r client.Run) string {
	switch {
	case !r.Deleted.IsZero():
		return "deleted"
	case r.Settled:
		return "settled"
	case r.Ended:
		return "ended"
	}
	return "open"
}

func passProgress(p client.Pass) string {
	text := fmt.Sprintf("%d/%d", p.Done, p.Due)
	if p.Failed > 0 {
		text += fmt.Sprintf(" (%d failed)", p.Failed)
	}
	if p.Stalled != "" {
		text += " STALLED"
	}
	return text
}

func list(items []string) string {
	if len(items) == 0 {
		return "-"
	}
	return strings.Join(items, ", ")
}
