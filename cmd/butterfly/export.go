package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/audit"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

func init() {
	cmd := &cobra.Command{
		Use:   "export RUN FILE",
		Short: "Write a run's manifest as Parquet or CSV",
		Long: `Write a run's manifest as Parquet: a row for each frame and each result, with its
name, state, size and checksums, and the reason for a loss or a failure. A result's row
also has what made it: the program and its build, the parameters, the files and the inputs.

If FILE ends in .csv, it is written as CSV. Any extension but that and .parquet is refused.
If a result is in doubt or awaits a redo, it writes the manifest all the same, and exits 3.`,
		Args: cobra.ExactArgs(2),
	}
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, run uint64, args []string) error {
		return s.export(ctx, run, args[0])
	}))
}

func (s *session) export(ctx context.Context, number uint64, path string) error {
	if err := checkReplaceable(path); err != nil {
		return err
	}
	extension := strings.ToLower(filepath.Ext(path))
	if extension != ".csv" && extension != ".parquet" && extension != "" {
		return cli.UsageError(fmt.Errorf("a manifest is not written as %s: end its name in .parquet or .csv", extension))
	}
	run, err := s.client.Run(ctx, number)
	if err != nil {
		return err
	}
	if run.BeyondEnd > 0 {
		fmt.Fprintf(s.notes, "Note: this leaves out run %d's %d frames that were sent beyond its end. `butterfly gaps %[1]d` lists them.\n", run.Run, run.BeyondEnd)
	}
	if !run.Settled {
		fmt.Fprintf(s.notes, "Run %d has not settled, so this manifest is not its last.\n", number)
	}
	total := run.Known
	for _, pass := range run.Passes {
		if total += pass.Done; !pass.Complete {
			fmt.Fprintf(s.notes, "Note: pass %s is not complete: %s.\n", pass.Name, pass.Incomplete)
		}
	}
	progress := cli.NewBar(s.notes, "exporting", int64(total), cli.Counting())
	frames, results, awaiting, doubted := 0, 0, 0, map[string]bool{}
	err = writeWhole(path, func(file io.Writer) error {
		var manifest audit.Writer
		if extension == ".csv" {
			manifest = audit.CSV(file)
		} else {
			manifest = audit.Parquet(file)
		}
		err := audit.Manifest(ctx, s.client, run, func(row audit.Row) error {
			progress.Increment()
			if row.Pass == "" {
				frames++
			} else {
				results++
			}
			if row.Redo != "" {
				awaiting++
			}
			if row.Pass != "" && (row.Reason == audit.Conflict || row.Reason == audit.Doubt) {
				doubted[row.Pass] = true
			}
			_, err := manifest.Write([]audit.Row{row})
			return err
		})
		return errors.Join(err, manifest.Close())
	})
	progress.Close()
	if err != nil {
		return err
	}
	err = s.print(map[string]any{"file": path, "frames": frames, "results": results}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s, from %d frames and %d results.\n", path, frames, results)
	})
	if err == nil && awaiting > 0 {
		return fmt.Errorf("run %d is %w: %d results await a redo, and the manifest's column `redo` has the commands", number, client.ErrIncomplete, awaiting)
	}
	return cmp.Or(err, s.checkDoubts(ctx, number, doubted))
}

// checkDoubts fails if any of some passes has a doubt that nobody has accepted.
func (s *session) checkDoubts(ctx context.Context, run uint64, passes map[string]bool) error {
	for _, name := range slices.Sorted(maps.Keys(passes)) {
		pass, err := s.client.Pass(ctx, run, name)
		if err = cmp.Or(err, pass.CheckDoubt()); err != nil {
			return err
		}
	}
	return nil
}

// checkReplaceable lets a manifest take the place of nothing but an empty file or another manifest.
func checkReplaceable(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if info.Size() == 0 || audit.IsManifest(file, info.Size()) {
			return nil
		}
	}
	return fmt.Errorf("%s is not a manifest, and is left as it is: choose another name", path)
}
