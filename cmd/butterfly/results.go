package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

func init() {
	cmd := &cobra.Command{
		Use:   "results RUN",
		Short: "List a pass's committed results, each once",
		Long: `List a pass's committed results, each once, in the order of their commits.

Every result has a cursor (see --json). Given as --after, at either site, it
resumes the listing behind that result, unless the run's end has been corrected
so that other results come before it. A cursor of another run or pass is refused.`,
		Args: cobra.ExactArgs(1),
	}
	pass := cmd.Flags().String("pass", client.Prompt, "the pass")
	// This shows results as they come; there is no gain to measure. It is off because the command then waits for the pass. Turn it on to feed a
	// program during a run. See journal/bugs/bug-209-incomplete-outputs-pass-for-whole.md for its exit status.
	follow := cmd.Flags().BoolP("follow", "f", false, "go on until the pass is complete; exit 3 if it is cancelled, or a result is incomplete")
	after := cmd.Flags().String("after", "", "resume behind the result with this `cursor`")
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		results, cursor := s.client.Results, *after
		if *follow {
			results = s.client.Follow
			go s.noteIfToCome(ctx, run)
		}
		// Fixed widths, since rows are printed as they come.
		const format = "%-10s %7v  %-6s  %-10s %7s  %s\n"
		if !s.json {
			fmt.Fprintf(s.out, format, "STREAM", "FRAME", "STATUS", "SITE", "WORK", "OUTPUT")
		}
		for r, err := range results(ctx, run, *pass, cursor) {
			if err == nil {
				err = s.print(r, func(w io.Writer) {
					fmt.Fprintf(w, format, r.Stream, r.Frame, r.Status, r.Site, fmt.Sprintf("%.1fs", r.WorkSeconds), outcome(r))
				})
			}
			if err != nil && cursor != "" && mayResume(err) {
				return fmt.Errorf("%w; resume with --after %s", err, cursor)
			}
			if err != nil {
				return err
			}
			cursor = r.Cursor
		}
		// A listing cannot say that its run does not exist, that it ended early, or that it is not to be trusted.
		state, err := s.client.Pass(ctx, run, *pass)
		if err != nil {
			return err
		}
		if note := passNote(state); note != "" {
			fmt.Fprintln(s.notes, note)
		}
		return nil
	}))
}

// noteIfToCome tells a follower why nothing is listed. It may have started ahead of the detector, or mistyped a number.
func (s *session) noteIfToCome(ctx context.Context, run uint64) {
	hurried := *s.client
	hurried.Patience = 0
	if _, err := hurried.RunWithoutPasses(ctx, run); client.StatusOf(err) == http.StatusNotFound {
		fmt.Fprintf(s.notes, "Note: there is no run %d yet, so this waits for it to begin.\n", run)
	}
}

// mayResume reports whether the same cursor may do better another time. It will not if it was refused, or its run was deleted.
func mayResume(err error) bool {
	status := client.StatusOf(err)
	return !errors.Is(err, client.ErrIncomplete) && status != http.StatusBadRequest && status != http.StatusGone
}

func outcome(r client.Result) string {
	switch {
	case r.Suspect && r.Redo != "":
		return "suspect: " + firstLine(r.Error)
	case r.Redo != "":
		return "incomplete, since its inputs have changed: " + r.Redo
	case r.Status == client.Failed && r.ReplacedIn == "":
		return firstLine(r.Error)
	case r.Provisional:
		return "out of reach; pass " + r.ReplacedIn + " has other bytes"
	case r.ReplacedIn != "":
		return "replaced in pass " + r.ReplacedIn
	case r.OutputLost:
		return "destroyed"
	case r.Missing > 0:
		return fmt.Sprintf("%s, without %d inputs", cli.Size(r.Size), r.Missing)
	}
	return cli.Size(r.Size)
}
