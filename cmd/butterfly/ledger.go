package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/ledger"
)

func init() {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Restore a lost ledger from the backups that keepers put in the stores",
		Long: `Restore a lost ledger from the backups that keepers put in the stores.
The ledger's members must be running, and empty. It needs the admin token.

It refuses a ledger that is in use, and has no effect unless it finishes. It also
refuses, and says why, if a result may have been shown that the stores lack.
docs/operations.md has the whole procedure.`,
		Args: cobra.NoArgs,
	}
	// This brings results back when a recovery is refused; there is no gain to measure. It is off because frames can get a second result. Turn it
	// on only when what the refusal names is gone for good. See journal/ledger-backups.md.
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "go on without keepers, stores or backups that are gone for good; frames that only they knew of get a second result")
	role := addRole(cluster.Ledger,
		"Run a member of the ledger, where the sites agree on results; or restore a lost ledger",
		withFewWakeups(ledger.Run))
	role.AddCommand(connected(cmd, func(ctx context.Context, s *session, _ []string) error {
		r, err := s.client.RestoreLedger(ctx, *acceptLoss)
		if err != nil {
			return err
		}
		return s.print(r, func(w io.Writer) {
			fmt.Fprintf(w, "Restored %d passes with %d results.\n", r.Passes, r.Results)
			for _, doubt := range r.Doubts {
				fmt.Fprintf(w, "Some results may be missing, or their frames may get a second one, because %s.\n", doubt)
			}
			if len(r.Doubts) > 0 {
				fmt.Fprintln(w, "Any deletion that was in its grace is withdrawn.")
			}
		})
	}))
}
