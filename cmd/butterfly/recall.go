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
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

// recallPatience is for how long every site may be failing before the command gives up.
const recallPatience = time.Minute

func runRecallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recall RUN",
		Short: "Bring a run's evicted frames back from the archives, and wait until they can be read",
		Long: `Bring a run's evicted frames back from the archives, under their own names, and wait until
they can be read. It exits 3 if neither site can do so. The sites go on trying even then.`,
		Args: cobra.ExactArgs(1),
	}
	streams := cmd.Flags().StringSlice("streams", nil, "only these streams; * matches as in a shell (default all)")
	timeout := cmd.Flags().Duration("timeout", 0, "stop waiting, with exit code 3, after this long (default never)")
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		if _, err := s.client.Recall(ctx, run, *streams...); err != nil {
			return err
		}
		if err := s.awaitRecall(ctx, run, *streams, *timeout); err != nil {
			return err
		}
		return s.print(map[string]any{"run": run, "state": "recalled"}, func(w io.Writer) {
			fmt.Fprintf(w, "Run %d is recalled, and its frames can be read.\n", run)
		})
	})
}

func (s *session) awaitRecall(ctx context.Context, run uint64, streams []string, timeout time.Duration) error {
	for began, hopeful, said := time.Now(), time.Now(), ""; ; {
		r := s.recallAtBothSites(ctx, run, streams)
		if problems := strings.Join(r.problems, "\n"); problems != said && problems != "" {
			said = problems
			fmt.Fprintln(s.notes, said)
		}
		if r.working {
			hopeful = time.Now()
		}
		late := timeout > 0 && time.Since(began) > timeout
		switch {
		case r.answered && r.unreadable == 0 && (!r.working || late):
			return nil
		case late, time.Since(hopeful) > recallPatience:
			return cli.Exit(exitUnfinished, errors.New("the frames are not back yet"))
		case !clock.Sleep(ctx, waitPoll):
			return ctx.Err()
		}
	}
}

type recallState struct {
	answered, working bool // at either site
	unreadable        int
	problems          []string
}

func (s *session) recallAtBothSites(ctx context.Context, run uint64, streams []string) (r recallState) {
	for _, site := range s.client.Sites() {
		at := s.client.At(site)
		at.Patience = 0
		progress, err := at.RecallProgress(ctx, run, streams...)
		if err != nil {
			r.problems = append(r.problems, site+" does not say how far it has come.")
			continue
		}
		r.answered, r.unreadable = true, max(r.unreadable, progress.Unreadable)
		if progress.Missing > 0 && progress.Problem != "" {
			r.problems = append(r.problems, site+" is stuck "+progress.Problem)
		} else if progress.Missing > 0 && progress.Waiting != "" {
			r.problems = append(r.problems, site+" is still "+progress.Waiting)
		}
		r.working = r.working || progress.Missing > 0 && progress.Problem == ""
	}
	return r
}

// archiveState is what `run list` adds to a run's state. It says "archived" or "evicted" only of every saved frame.
func archiveState(r client.Run) (text string) {
	if r.Purged { // nothing says any longer how many frames it had
		return ""
	}
	all := r.Saved + r.BeyondEnd
	whole := func(frames map[string]int) []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(frames)), func(site string) bool {
			return frames[site] == 0 || frames[site] < all || !r.Settled
		})
	}
	state, sites := "evicted", whole(r.Evicted)
	if len(sites) == 0 {
		state, sites = "archived", whole(r.Archived)
	}
	if len(sites) > 0 {
		text = ", " + state
	}
	if len(sites) == 1 {
		text += " at " + sites[0]
	}
	for _, site := range slices.Sorted(maps.Keys(r.Archived)) {
		of := max(all, r.Known-r.Lost+r.BeyondEnd)
		if n := r.Archived[site]; n > 0 && !slices.Contains(whole(r.Archived), site) {
			text += fmt.Sprintf(", %d of %d frames in %s's archive", n, of, site)
		}
		if n := r.Evicted[site]; n > 0 && !slices.Contains(whole(r.Evicted), site) {
			text += fmt.Sprintf(", %d of %d frames evicted at %s", n, of, site)
		}
	}
	if r.Pinned {
		text += ", pinned"
	}
	if r.Vanished > 0 {
		text += fmt.Sprintf(", %d frames IN NO STORE OR ARCHIVE", r.Vanished)
	}
	return text
}
