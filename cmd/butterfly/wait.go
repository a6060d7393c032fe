package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const waitPoll = 500 * time.Millisecond

func init() {
	cmd := &cobra.Command{
		Use:   "wait RUNS",
		Short: "Wait until a pass is complete",
		Long: `Wait until a pass is complete: the run has ended, every frame has a result or a
loss record, and every output or its replacement can be read. Then exit 0, even if
some of those results are failures. If the pass is cancelled or in doubt, or has a
suspect failure or an incomplete result that has not been redone, exit 3. Also exit 3
once all that is left is frames that only a silent buffer could account for.
If a run has no prompt pass, wait until each of its frames is saved or lost.`,
		Args: cobra.ExactArgs(1),
	}
	name := cmd.Flags().String("pass", client.Prompt, "the pass")
	timeout := cmd.Flags().Duration("timeout", 0, "give up, with exit code 3, after this long (default never)")
	root.AddCommand(onRuns(cmd, func(ctx context.Context, s *session, chosen selection, _ []string) error {
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		return chosen.each(ctx, func(run uint64) error {
			pass, err := s.waitFor(ctx, run, *name, chosen...)
			if errors.Is(ctx.Err(), context.DeadlineExceeded) && err != nil {
				why := cmp.Or(pass.Incomplete, "no keeper has given an answer that could be confirmed")
				err = cli.Exit(exitUnfinished, fmt.Errorf("pass %s is not complete after %s: %s", *name, *timeout, why))
			}
			if err == nil {
				err = s.client.Whole(ctx, pass)
			}
			if err != nil {
				return err
			}
			return s.printComplete(pass)
		})
	}))
}

func (s *session) printComplete(pass client.Pass) error {
	return s.print(pass, func(w io.Writer) {
		if pass.Void() {
			fmt.Fprintf(w, "Run %d has settled, with %d frames lost. It has no prompt pass.\n", pass.Run, pass.Lost)
			return
		}
		fmt.Fprintf(w, "Pass %s of run %d is complete: %d results, %d of them failures; %d frames lost.\n",
			pass.Name, pass.Run, pass.Done, pass.Failed, pass.Lost)
		if pass.Recovered > 0 {
			fmt.Fprintf(w, "%d suspect failures were recovered. `butterfly results` names their replacements.\n",
				pass.Recovered)
		}
		if pass.OutputsLost > 0 {
			fmt.Fprintf(w, "%d outputs were destroyed. "+
				"`butterfly results` names the replacement of each whose frame survives.\n", pass.OutputsLost)
		}
	})
}

// waitFor returns the last that it heard of the pass, even with an error. Its bar counts all the runs' results.
func (s *session) waitFor(ctx context.Context, run uint64, name string, all ...uint64) (last client.Pass, _ error) {
	others, recount := client.Pass{}, rate.Sometimes{Interval: 4 * waitPoll}
	progress := cli.NewBar(s.notes, "results", 0, cli.Counting())
	defer func() { progress.Close() }()
	var strandedSince time.Time
	for {
		pass, err := s.client.Pass(ctx, run, name)
		switch {
		case errors.Is(err, client.ErrBehind): // the ledger or the link may come back
			if pass = last; pass.Incomplete != err.Error() {
				fmt.Fprintf(s.notes, "Still waiting: %v.\n", err)
			}
			pass.Incomplete = err.Error()
		case err != nil:
			return last, err
		case pass.Over():
			return pass, pass.Check()
		case !pass.Stranded() || !last.Stranded():
			strandedSince = time.Now()
		case time.Since(strandedSince) > timing.PeerSilence: // by when a buffer that had just started has been heard
			return pass, pass.Check()
		}
		if err == nil && passNote(pass) != "" && pass.State != last.State {
			progress.Close()
			fmt.Fprintln(s.notes, passNote(pass))
			progress = cli.NewBar(s.notes, "results", 0, cli.Counting())
		}
		last = pass
		if len(all) > 1 && cli.IsTerminal(s.notes) {
			recount.Do(func() { others = s.countOthers(ctx, all, run, name) })
		}
		progress.SetTotal(int64(pass.Due+others.Due), false)
		progress.SetCurrent(int64(pass.Done + others.Done))
		if !clock.Sleep(ctx, waitPoll) {
			return last, ctx.Err()
		}
	}
}

// countOthers adds up a pass's results in all of some runs but one. It is only for show, so it never fails.
func (s *session) countOthers(ctx context.Context, all selection, but uint64, name string) (sum client.Pass) {
	hurried := *s.client
	hurried.Patience = 0
	runs, _ := hurried.FindRuns(ctx, client.RunFilter{From: all[0], Before: all[len(all)-1] + 1})
	for _, r := range runs {
		i := slices.IndexFunc(r.Passes, func(p client.Pass) bool { return p.Name == name })
		if _, chosen := slices.BinarySearch(all, r.Run); chosen && r.Run != but && i >= 0 {
			sum.Due, sum.Done = sum.Due+r.Passes[i].Due, sum.Done+r.Passes[i].Done
		}
	}
	return sum
}
