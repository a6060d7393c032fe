package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const aboutRuns = `RUNS is a number, or several as in 3-7,12. The numbers that you write must be runs.
Those between them that have no run, or a deleted one, are left out with a note.
With --tag it takes only the runs that have the tag, and RUNS may be left out.`

// A runRange includes both its ends.
type runRange struct{ first, last uint64 }

// A selection is the runs that a command line names, in order.
type selection []uint64

// onRuns is for the commands whose first argument is some runs. Their Args counts that argument in.
func onRuns(cmd *cobra.Command, fn func(context.Context, *session, selection, []string) error) *cobra.Command {
	tags := addTagFlag(cmd)
	cmd.Long = strings.TrimSpace(cmd.Long) + "\n\n" + aboutRuns
	withRuns := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if _, notRuns := parseRuns(strings.Join(args, " ")); len(*tags) > 0 && notRuns != nil {
			if withRuns(cmd, append([]string{""}, args...)) == nil {
				return nil
			}
		}
		return withRuns(cmd, args)
	}
	return connected(cmd, func(ctx context.Context, s *session, args []string) (err error) {
		var ranges []runRange
		if withRuns(cmd, args) == nil {
			if ranges, err = parseRuns(args[0]); err != nil {
				return cli.UsageError(err)
			}
			args = args[1:]
		}
		chosen, err := s.selectRuns(ctx, ranges, *tags)
		if err != nil {
			return err
		}
		return fn(ctx, s, chosen, args)
	})
}

func addTagFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("tag", nil, "only the runs with this `tag`; if it is repeated, with all of them")
}

func parseRuns(text string) (ranges []runRange, _ error) {
	for part := range strings.SplitSeq(text, ",") {
		low, high, isRange := strings.Cut(part, "-")
		if !isRange || low == "" {
			low, high = part, part
		}
		first, err := frame.ParseRun(low)
		if err != nil {
			return nil, err
		}
		last, err := frame.ParseRun(high)
		if err != nil {
			return nil, err
		}
		if last < first {
			return nil, fmt.Errorf("runs %s run backwards", part)
		}
		ranges = append(ranges, runRange{first, last})
	}
	return ranges, nil
}

func (s *session) selectRuns(ctx context.Context, ranges []runRange, tags []string) (selection, error) {
	if len(tags) == 0 && len(ranges) == 1 && ranges[0].first == ranges[0].last {
		return selection{ranges[0].first}, nil
	}
	if len(ranges) > 0 {
		if chosen, err := s.findRuns(ctx, ranges, nil); err != nil || len(tags) == 0 {
			return chosen, err
		}
	}
	return s.findRuns(ctx, ranges, tags)
}

func (s *session) findRuns(ctx context.Context, ranges []runRange, tags []string) (chosen selection, _ error) {
	listed, err := s.client.FindRuns(ctx, filterFor(ranges, tags))
	if err != nil {
		return chosen, err
	}
	for _, r := range slices.Backward(listed) {
		has := func(in runRange) bool { return in.first <= r.Run && r.Run <= in.last }
		switch {
		case len(ranges) > 0 && !slices.ContainsFunc(ranges, has):
		case r.Deleted.IsZero() && !r.Purged:
			chosen = append(chosen, r.Run)
		case len(ranges) == 0 || len(tags) == 0: // or it has been said
			fmt.Fprintf(s.notes, "Note: run %d was deleted.\n", r.Run)
		}
	}
	if len(tags) == 0 {
		return chosen, s.checkNumbers(ranges, chosen)
	}
	if len(chosen) == 0 {
		return chosen, cli.Exit(exitNotFound, fmt.Errorf("no such run is tagged %s", strings.Join(tags, " and ")))
	}
	return chosen, nil
}

func filterFor(ranges []runRange, tags []string) client.RunFilter {
	filter := client.RunFilter{Tags: tags, WithoutPasses: true}
	for i, in := range ranges {
		if i == 0 || in.first < filter.From {
			filter.From = in.first
		}
		filter.Before = max(filter.Before, in.last+1)
	}
	return filter
}

// checkNumbers keeps a mistyped range, or one whose last runs are still to come, from passing for all that was meant.
func (s *session) checkNumbers(ranges []runRange, runs []uint64) error {
	for _, in := range ranges {
		var places [2]int
		for i, run := range []uint64{in.first, in.last} {
			var found bool
			if places[i], found = slices.BinarySearch(runs, run); !found {
				return cli.Exit(exitNotFound, fmt.Errorf("there is no run %d, so nothing was done", run))
			}
		}
		if absent := in.last - in.first - uint64(places[1]-places[0]); absent > 0 {
			fmt.Fprintf(s.notes, "Note: there is no run for %d of the numbers %d-%d.\n", absent, in.first, in.last)
		}
	}
	return nil
}

// each goes on after a run has failed, unless the cause is not that run's own.
func (chosen selection) each(ctx context.Context, do func(run uint64) error) error {
	var errs []error
	for i, run := range chosen {
		err := do(run)
		if err == nil {
			continue
		}
		if len(chosen) == 1 {
			return err
		}
		again := len(errs) > 0 && errors.Unwrap(errs[len(errs)-1]).Error() == err.Error()
		errs = append(errs, fmt.Errorf("run %d: %w", run, err))
		general := again || ctx.Err() != nil || errors.Is(err, client.ErrUnreachable)
		if rest := chosen[i+1:]; general && len(rest) > 0 {
			errs = append(errs, fmt.Errorf("it stopped there, before run %d", rest[0]))
			break
		}
	}
	return errors.Join(errs...)
}
