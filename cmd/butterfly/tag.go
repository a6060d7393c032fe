package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func runTagCommands() []*cobra.Command {
	return []*cobra.Command{
		tagCommand("tag", "Mark runs, so that --tag finds them", "is tagged", (*client.Client).TagRun),
		tagCommand("untag", "Take your marks off runs", "is not tagged", (*client.Client).UntagRun),
	}
}

func tagCommand(
	name, short, outcome string, change func(*client.Client, context.Context, uint64, string) error,
) *cobra.Command {
	cmd := &cobra.Command{Use: name + " RUNS TAG[,TAG]", Short: short, Long: short + ".", Args: cobra.ExactArgs(2)}
	return onRuns(cmd, func(ctx context.Context, s *session, chosen selection, args []string) error {
		tags := strings.Split(args[0], ",")
		for _, tag := range tags {
			if err := frame.CheckName(tag); err != nil {
				return cli.UsageError(err)
			}
		}
		return chosen.each(ctx, func(run uint64) error {
			for _, tag := range tags {
				if err := change(s.client, ctx, run, tag); err != nil {
					return err
				}
			}
			return s.print(map[string]any{"run": run, name + "ged": tags}, func(w io.Writer) {
				fmt.Fprintf(w, "Run %d %s %s.\n", run, outcome, list(tags))
			})
		})
	})
}

// addDateFlags adds --since and --until, which set a filter's times.
func addDateFlags(cmd *cobra.Command, filter *client.RunFilter) {
	cmd.Flags().Func("since", "only the runs opened from this `time` on: 2027-03-01, 2027-03-01T14:00:00Z, or 7d ago",
		func(text string) (err error) {
			filter.Since, _, err = parseTime(text)
			return err
		})
	cmd.Flags().Func("until", "only the runs opened up to this `time`; a day is one of UTC, and is included",
		func(text string) (err error) {
			_, filter.Until, err = parseTime(text)
			return err
		})
}

// parseTime reads a day, an instant, or how long ago an instant was.
func parseTime(text string) (begins, ends time.Time, _ error) {
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return day, day.AddDate(0, 0, 1), nil
	}
	if at, err := time.Parse(time.RFC3339, text); err == nil {
		return at, at, nil
	}
	ago, err := clock.ParseDuration(text)
	if err != nil || ago < 0 {
		return begins, ends, errors.New("write 2027-03-01, 2027-03-01T14:00:00Z, or how long ago, as in 12h or 7d")
	}
	at := time.Now().Add(-ago)
	return at, at, nil
}
