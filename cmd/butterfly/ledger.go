package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/cli"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/ledger"
)

func init() {
	cmd := addRole(cluster.Ledger, "Run a member of the ledger, where the sites agree on results; or export or restore the ledger", ledger.Run)
	cmd.AddCommand(connected(&cobra.Command{
		Use:   "export FILE",
		Short: "Write a backup of the ledger",
		Long: `Write a backup of the ledger: every pass, and the results that the stores' packs do
not hold yet. It needs the admin token, and holds nothing up.

It is taken from a keeper's memory, so it also works when the ledger is out of
reach or lost. The file is then written all the same, and the exit code is 3.`,
		Args: cobra.ExactArgs(1),
	}, exportLedger))
	cmd.AddCommand(
		restoring("import FILE", "Restore a lost ledger from an export, the keepers and the stores", 1),
		restoring("recover", "Restore a lost ledger from the keepers and the stores, with no export", 0),
	)
}

func exportLedger(ctx context.Context, s *session, args []string) error {
	path := args[0]
	file, err := s.client.ExportLedger(ctx)
	if err != nil {
		return err
	}
	export, err := results.ParseExport(file)
	if err != nil {
		return err
	}
	if err := mayReplace(path, export); err != nil {
		return cli.UsageError(err)
	}
	if err := renameio.WriteFile(path, file, 0o600); err != nil {
		return err
	}
	err = s.print(map[string]any{"file": path, "revision": export.Revision, "passes": len(export.Passes), "results": export.Results()}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s: %d passes with %d results, at revision %d.\n", path, len(export.Passes), export.Results(), export.Revision)
	})
	switch {
	case err != nil:
		return err
	case export.Unread > 0:
		return cli.Exit(exitUnfinished, fmt.Errorf("%d results are left out, because %s could not read their packs", export.Unread, export.Keeper))
	case export.Problem != "":
		return cli.Exit(exitUnfinished, fmt.Errorf("the file may be out of date, because %s cannot use the ledger: %s", export.Keeper, export.Problem))
	}
	return nil
}

// mayReplace lets an export take the place of nothing but an earlier one of the same ledger.
// A job that exports every hour must not destroy the backup of a ledger that has just been lost.
func mayReplace(path string, export *results.Export) error {
	file, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && len(file) == 0 {
		return nil
	}
	if err != nil {
		return err
	}
	old, err := results.ParseExport(file)
	switch {
	case err != nil:
		return fmt.Errorf("%s is left as it is: %w", path, err)
	case old.Ledger != export.Ledger || old.Revision > export.Revision || old.Unread < export.Unread:
		return fmt.Errorf("%s is left as it is: it is of another ledger, or holds more than this export; choose another name", path)
	}
	return nil
}

func restoring(use, short string, files int) *cobra.Command {
	cmd := &cobra.Command{
		Use:   use,
		Short: short,
		Long: short + `.
The ledger's members must be running, and empty. It needs the admin token.

It takes back the packs in the stores, what each running keeper remembers, and a
result for each output that the stores hold. So restart no keeper before it. It
refuses a ledger that is in use, and has no effect unless it finishes.
docs/operations.md has the whole procedure.`,
		Args: cobra.ExactArgs(files),
	}
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "go on without keepers, stores or packs that are gone for good; frames that only they knew of get a second result")
	return connected(cmd, func(ctx context.Context, s *session, args []string) (err error) {
		var file []byte
		if len(args) > 0 {
			if file, err = os.ReadFile(args[0]); err == nil {
				_, err = results.ParseExport(file)
			}
			if err != nil {
				return cli.UsageError(fmt.Errorf("%s: %w", args[0], err))
			}
		}
		r, err := s.client.RestoreLedger(ctx, file, *acceptLoss)
		if err != nil {
			return err
		}
		return s.print(r, func(w io.Writer) {
			fmt.Fprintf(w, "Restored %d passes. Of their results, %d came from packs, %d from keepers or the export, and %d from outputs alone.\n",
				r.Passes, r.FromPacks, r.FromExports, r.FromOutputs)
			if r.Lost > 0 {
				fmt.Fprintf(w, "%d results are lost, and their frames will be processed again.\n", r.Lost)
			}
			if len(r.Paused) > 0 {
				fmt.Fprintf(w, "These passes are paused, since nothing recorded whether they were running: %s.\n", strings.Join(r.Paused, ", "))
			}
			if len(r.Cancelled) > 0 {
				fmt.Fprintf(w, "These are cancelled, since nothing recorded their program; their results can be read: %s.\n", strings.Join(r.Cancelled, ", "))
			}
		})
	})
}
