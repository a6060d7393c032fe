package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

func runExtentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "extent RUN STREAM [--from N] [--to M]",
		Short: "Say where one stream begins or ends in a run",
		Long: `Say where one stream begins or ends in a run. It then owes just the frames from N to M-1,
whatever the run's length. Loss records of other numbers are withdrawn.

A frame that is offered outside the extent widens it. If such frames were misnumbered, add --force:
they are still kept and processed, but the numbers between them and the extent are not owed.

The detector's token can state each end once. Changing one takes another token with the control scope.`,
		Args: cobra.ExactArgs(2),
	}
	from := cmd.Flags().Uint32("from", 0, "the stream's first frame is `N`")
	to := cmd.Flags().Uint32("to", 0, "the stream's last frame is the one before `M`")
	// This undoes what a misnumbered frame did to an extent; there is no gain to measure. It is off because it would
	// hide a real gap. Turn it on when the detector's people confirm the numbers. See journal/extents.md.
	force := cmd.Flags().Bool("force", false, "do not let the frames that have come so far widen the extent")
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, args []string) error {
		asked, stream := client.Extent{Force: *force}, args[0]
		if cmd.Flags().Changed("from") {
			asked.From = from
		}
		if cmd.Flags().Changed("to") {
			asked.To = to
		}
		if asked.From == nil && asked.To == nil {
			return cli.UsageError(errors.New("give --from, --to or both"))
		}
		now, err := s.client.CorrectExtent(ctx, run, stream, asked)
		if err != nil {
			return err
		}
		if asked.From != nil && *now.From != *from || asked.To != nil && *now.To != *to {
			fmt.Fprintln(s.notes,
				"Note: frames outside the extent have widened it. If they were misnumbered, add --force.")
		}
		return s.print(now, func(w io.Writer) {
			if now.To == nil {
				fmt.Fprintf(w, "Stream %s owes run %d its frames from %d on.\n", stream, run, *now.From)
			} else {
				fmt.Fprintf(w, "Stream %s owes run %d %d frames, from %d on.\n",
					stream, run, *now.To-*now.From, *now.From)
			}
		})
	})
}
