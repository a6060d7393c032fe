package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

func init() {
	// Without a RunE, cobra would answer a mistyped subcommand with help and exit code 0.
	cmd := &cobra.Command{
		Use: "run", Short: "Start, end, tag, list and delete runs", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(runStartCommand(), runEndCommand(), runExtentCommand(), runListCommand(),
		runDeleteCommand(), runRestoreCommand(),
		runChangeCommand("reopen", "Withdraw the end of a run that was ended by mistake", "open", (*client.Client).ReopenRun),
		runChangeCommand("undelete", "Bring back a deleted run and its results, while its grace lasts", "kept", (*client.Client).UndeleteRun))
	cmd.AddCommand(runRecallCommand(),
		runChangeCommand("pin", "Keep a run's frames in the stores", "pinned", (*client.Client).PinRun),
		runChangeCommand("unpin", "Let a pinned run's frames be evicted", "unpinned", (*client.Client).UnpinRun))
	cmd.AddCommand(runTagCommands()...)
	root.AddCommand(cmd)
}

func runStartCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "start RUN", Short: "Open a run, and fix its prompt pass's program and parameters", Args: cobra.ExactArgs(1)}
	period := cmd.Flags().Duration("period", time.Second, "the time between a stream's frames")
	program := cmd.Flags().String("program", "", "one of the cluster file's programs (default prompt)")
	pairs := cmd.Flags().StringArray("param", nil, "a `NAME=VALUE` for the program; may be repeated")
	streams := cmd.Flags().StringSlice("streams", nil, "the run's streams; * matches as in a shell (default all)")
	tasks, files := addTaskFlags(cmd), addFileFlag(cmd)
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		parameters, err := parseParameters(*pairs)
		if err != nil {
			return err
		}
		spec := client.RunSpec{Period: period.String(), Streams: *streams, Program: *program, Parameters: parameters}
		if spec.Groups, spec.Span, err = tasks(); err != nil {
			return err
		}
		if spec.Files, err = parsePairs("file", *files); err != nil {
			return err
		}
		opened, err := s.client.RequestStart(ctx, run, spec)
		if err != nil {
			return err
		}
		if opened.Queued {
			fmt.Fprintf(s.notes, "Warning: the ledger has not confirmed the prompt pass's program and parameters. If the pass turns out\n"+
				"to have begun otherwise, it will stall. Check later, with: butterfly pass show %d prompt\n", run)
		}
		noteCalibration(s.notes, opened)
		return s.printRunState(run, "open")
	})
}

func runEndCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "end RUN --frames N",
		Short: "End a run, saying how many frames each stream should have",
		Long: `End a run, saying how many frames each stream should have. A frame below N that never
arrives is recorded as lost. A stream that has an end of its own keeps that: see "run extent".

N must be the length of the longest stream that the site has seen. Use --force if it is right all
the same: when the last frames of every stream were lost, say, or the site cannot hear the readout.

To correct a wrong length, end the run again. Losses beyond the new end are withdrawn.`,
		Args: cobra.ExactArgs(1),
	}
	end := client.RunEnd{Check: true}
	cmd.Flags().Uint32Var(&end.Frames, "frames", 0, "expect `N` frames of each stream")
	// This ends a run whose last frames never came; there is no gain to measure. It is off because a mistyped length calls frames lost, or leaves
	// them out. Turn it on when you know the length from the detector. See journal/run-life.md.
	cmd.Flags().BoolVar(&end.Force, "force", false, "take N even if it differs from what was seen")
	cobra.CheckErr(cmd.MarkFlagRequired("frames"))
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		ended, err := s.client.RequestEnd(ctx, run, end)
		if err != nil {
			return err
		}
		if ended.Queued {
			fmt.Fprintln(s.notes, "Warning: the end is queued until the ledger can be reached, and the other site\n"+
				"may not know of it. If the run is given another length meanwhile, `butterfly status` raises an alarm.")
		}
		return s.printRunState(run, "ended")
	})
}

func runDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete RUN",
		Short: "Delete an ended and processed run at both sites",
		Long: `Delete an ended and processed run at both sites. It is hidden at once, and can be undeleted
for the cluster's delete_grace. Then its frames and outputs are removed for good.
Its number cannot be opened again.

Keepers first check that the run is safe in every archive that the cluster file names, also under retention.
They check again before they remove it. That waits until each tape has given the run back, and
while any frame is unknown; "butterfly run list" says why.

This needs the ledger's majority. Frames that the deletion did not see are kept, and raise an alarm.
To delete those too, delete the run again with --force.`,
		Args: cobra.ExactArgs(1),
	}
	var options client.DeleteOptions
	// This frees the room of a run that will never finish; there is no gain to measure. It is off because such a run's frames may be neither saved
	// nor processed. Turn it on for a run that was abandoned. See journal/run-life.md.
	cmd.Flags().BoolVar(
		&options.Force,
		"force",
		false,
		"delete a run that is unfinished, unless it is receiving frames; with --now, wait for no silent machine",
	)
	// This frees the room at once, and not after delete_grace, which is a day by default. It is off because nothing can then be undeleted. Turn it
	// on when the stores are full and the deletion is certain. See journal/deletion.md.
	cmd.Flags().BoolVar(&options.Now, "now", false, "remove a run that was deleted before, without waiting for its grace to end")
	// This deletes without the archive's check, whose time at full size was not measured. It is off because the last copies may go. Turn it on for
	// a run that nobody will want, such as a test. journal/archive.md is about the check, but not about this switch.
	cmd.Flags().BoolVar(&options.SkipArchiveCheck, "skip-archive-check", false, "delete frames that the archive may not have; this goes on record")
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		deleted, err := s.client.DeleteRun(ctx, run, options)
		if err != nil {
			return err
		}
		return s.print(map[string]any{"run": run, "state": "deleted", "grace_s": deleted.GraceSeconds, "archive": deleted.Archive}, func(w io.Writer) {
			if deleted.Archive != "" {
				fmt.Fprintf(w, "Archive: %s.\n", deleted.Archive)
			}
			if deleted.GraceSeconds == 0 {
				fmt.Fprintf(w, "Run %d is deleted for good.\n", run)
				return
			}
			if deleted.Late > 0 {
				fmt.Fprintf(w, "Run %d is deleted, but has late frames, so its room is not freed. "+
					"Undelete it, or delete them too with --force.\n", run)
				return
			}
			grace := max(time.Duration(deleted.GraceSeconds), 1) * time.Second
			if grace > time.Hour {
				grace = grace.Round(time.Minute)
			}
			if deleted.PurgeWaits != "" {
				fmt.Fprintf(w, "Run %d is deleted. Its grace ends in about %s, and until it is purged `butterfly run "+
					"undelete %[1]d` brings it back.\nIt cannot be purged yet: %[3]s.\n",
					run, grace, deleted.PurgeWaits)
				return
			}
			fmt.Fprintf(w, "Run %d is deleted. Its room is freed in about %s, and until then `butterfly run undelete %[1]d` brings it back.\n", run, grace)
		})
	})
}

// runChangeCommand makes a change that needs nothing but the run's number, and leaves the run in the given state.
func runChangeCommand(name, short, state string, change func(*client.Client, context.Context, uint64) error) *cobra.Command {
	cmd := &cobra.Command{Use: name + " RUN", Short: short, Args: cobra.ExactArgs(1)}
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		if err := change(s.client, ctx, run); err != nil {
			return err
		}
		return s.printRunState(run, state)
	})
}

func (s *session) printRunState(run uint64, state string) error {
	return s.print(map[string]any{"run": run, "state": state}, func(w io.Writer) { fmt.Fprintf(w, "Run %d is %s.\n", run, state) })
}

func runListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List every run, or those of some tags or dates", Args: cobra.NoArgs}
	var filter client.RunFilter
	tags := addTagFlag(cmd)
	addDateFlags(cmd, &filter)
	return connected(cmd, func(ctx context.Context, s *session, _ []string) error {
		filter.Tags = *tags
		hurried := *s.client
		hurried.Patience = min(hurried.Patience, timing.LedgerSession) // the list is most wanted when something is away
		runs, err := hurried.FindRuns(ctx, filter)
		if errors.Is(err, client.ErrBehind) || errors.Is(err, client.ErrUnreachable) {
			filter.WithoutPasses = true
			if runs, err = s.client.FindRuns(ctx, filter); len(runs) > 0 {
				fmt.Fprintln(s.notes, "Note: the passes are left out, since no keeper that answered can reach the ledger.")
			}
		}
		if err != nil && len(runs) == 0 {
			return err
		}
		return s.printAnswer(runs, err, func(w io.Writer) {
			if len(runs) == 0 && slices.ContainsFunc([]string{"tag", "since", "until"}, cmd.Flags().Changed) {
				fmt.Fprintln(w, "No such runs.")
			} else {
				printRuns(w, runs)
			}
		})
	})
}

// passesInLine keeps a run with many passes from widening the whole table.
const passesInLine = 3

func openedAt(r client.Run) string {
	if r.Opened.IsZero() {
		return "-"
	}
	return r.Opened.UTC().Format(time.RFC3339)
}

func printRuns(w io.Writer, runs []client.Run) {
	if len(runs) == 0 {
		fmt.Fprintln(w, "No runs yet.")
		return
	}
	cli.Row(w, "RUN", "STATE", "FRAMES", "SAVED", "HELD", "BUFFERED", "LOST", "OWED", "RESULTS", "LATE", "OPENED",
		"TAGS")
	for _, r := range runs {
		var owed, results []string
		for _, site := range slices.Sorted(maps.Keys(r.Owed)) {
			if r.Owed[site] > 0 {
				owed = append(owed, fmt.Sprintf("%s %d (%s)", site, r.Owed[site], cli.Size(r.OwedBytes[site])))
			}
		}
		for _, p := range r.Passes {
			if progress := p.Name + " " + passProgress(p); p.Name == client.Prompt {
				results = slices.Insert(results, 0, progress)
			} else {
				results = append(results, progress)
			}
		}
		first := min(len(results), passesInLine)
		cli.Row(w, r.Run, runState(r), r.Known, r.Saved, r.Held, r.Buffered, r.Lost, list(owed),
			list(results[:first]), r.LateResults, openedAt(r), list(r.Tags))
		for more := range slices.Chunk(results[first:], passesInLine) {
			fmt.Fprintf(w, "\t\t\t\t\t\t\t\t%s\t\t\t\n", list(more))
		}
	}
	for _, r := range runs {
		if r.PurgeWaits != "" {
			fmt.Fprintf(w, "Run %d cannot be purged yet: %s.\n", r.Run, r.PurgeWaits)
		}
		if r.Archive != "" {
			fmt.Fprintf(w, "Archive of run %d: %s.\n", r.Run, r.Archive)
		}
	}
}

func runState(r client.Run) string {
	switch {
	case r.Late > 0:
		return fmt.Sprintf("deleted, with %d late frames", r.Late)
	case r.Purged:
		return "deleted for good"
	case !r.Deleted.IsZero():
		return "deleted"
	case r.Settled:
		return "settled" + archiveState(r)
	case r.Ended:
		return "ended" + archiveState(r)
	case r.Opened.IsZero():
		return "never opened"
	}
	return "open"
}

func passProgress(p client.Pass) string {
	text := fmt.Sprintf("%d/%d", p.Done, p.Due)
	if p.Failed > 0 {
		text += fmt.Sprintf(" (%d failed)", p.Failed)
	}
	if p.Suspect > 0 {
		text += fmt.Sprintf(" (%d SUSPECT)", p.Suspect)
	}
	switch {
	case p.State == client.Stalled, p.State == client.Paused:
		text += " " + strings.ToUpper(p.State)
	case p.State == client.Cancelled:
		text += " cancelled"
	case p.Waiting != "":
		text += " not begun"
	}
	return text
}

func list(items []string) string {
	if len(items) == 0 {
		return "-"
	}
	return strings.Join(items, ", ")
}
