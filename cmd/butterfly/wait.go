package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cli"
	"github.com/halcyon-daq/butterfly/internal/clock"
)

const waitPoll = 500 * time.Millisecond

func init() {
	cmd := &cobra.Command{
		Use:   "wait RUN",
		Short: "Wait until a pass is complete",
		Long: `Wait until a pass is complete: the run has ended, every frame has a result or a
loss record, and every output or its replacement can be read. Then exit 0, even if
some of those results are failures. If the pass is cancelled or in doubt, or has a
suspect failure or an incomplete result that has not been redone, exit 3.`,
		Args: cobra.ExactArgs(1),
	}
	name := cmd.Flags().String("pass", client.Prompt, "the pass")
	timeout := cmd.Flags().Duration("timeout", 0, "give up, with exit code 3, after this long (default never)")
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, run uint64, _ []string) error {
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		pass, err := s.waitFor(ctx, run, *name)
		if errors.Is(ctx.Err(), context.DeadlineExceeded) && err != nil {
			return cli.Exit(exitUnfinished, fmt.Errorf("pass %s is not complete after %s: %s", *name, *timeout, cmp.Or(pass.Incomplete, "no keeper has given an answer that could be confirmed")))
		}
		if err == nil {
			err = s.client.Whole(ctx, pass)
		}
		if err != nil {
			return err
		}
		return s.print(pass, func(w io.Writer) {
			fmt.Fprintf(w, "Pass %s of run %d is complete: %d results, %d of them failures; %d frames lost.\n",
				pass.Name, run, pass.Done, pass.Failed, pass.Lost)
			if pass.Recovered > 0 {
				fmt.Fprintf(w, "%d suspect failures were recovered. `butterfly results` names their replacements.\n",
					pass.Recovered)
			}
			if pass.OutputsLost > 0 {
				fmt.Fprintf(w, "%d outputs were destroyed. `butterfly results` names the replacement of each whose frame survives.\n", pass.OutputsLost)
			}
		})
	}))
}

// waitFor returns the last that it heard of the pass, even with an error.
func (s *session) waitFor(ctx context.Context, run uint64, name string) (last client.Pass, _ error) {
	progress := cli.NewBar(s.notes, "results", 0, cli.Counting())
	defer func() { progress.Close() }()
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
		case passNote(pass) != "" && pass.State != last.State:
			progress.Close()
			fmt.Fprintln(s.notes, passNote(pass))
			progress = cli.NewBar(s.notes, "results", 0, cli.Counting())
		}
		last = pass
		progress.SetTotal(int64(pass.Due), false)
		progress.SetCurrent(int64(pass.Done))
		if !clock.Sleep(ctx, waitPoll) {
			return last, ctx.Err()
		}
	}
}
