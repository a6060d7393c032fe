package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/audit"
	"github.com/halcyon-daq/butterfly/internal/cli"
)

func init() {
	cmd := &cobra.Command{
		Use:   "export RUN FILE",
		Short: "Write a run's manifest as Parquet, or as a list for Rucio",
		Long: `Write a run's manifest as Parquet: a row for each frame and each result, with its
name, state, size and checksums, and the reason for a loss or a failure.

With --rucio, write instead a JSON line for each file that --site serves, in the
form that Rucio's add_replicas takes.`,
		Args: cobra.ExactArgs(2),
	}
	scope := cmd.Flags().String("rucio", "", "list files for Rucio, in this `scope`")
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, run uint64, args []string) error {
		if *scope == "" {
			return s.export(ctx, s.client, run, args[0], audit.Parquet)
		}
		keepers := s.conn.Sites[s.site]
		if len(keepers) == 0 {
			return cli.UsageError(errors.New("--rucio needs --site: a replica is at one site"))
		}
		return s.export(ctx, s.client.At(s.site), run, args[0], func(w io.Writer) audit.Writer { return audit.Rucio(w, *scope, keepers[0]) })
	}))
}

func (s *session) export(ctx context.Context, c *client.Client, number uint64, path string, format func(io.Writer) audit.Writer) error {
	if err := checkReplaceable(path); err != nil {
		return err
	}
	run, err := c.Run(ctx, number)
	if err != nil {
		return err
	}
	if !run.Settled {
		fmt.Fprintf(s.notes, "Run %d has not settled, so this manifest is not its last.\n", number)
	}
	total := run.Known
	for _, pass := range run.Passes {
		total += pass.Done
	}
	progress := cli.NewBar(s.notes, "exporting", int64(total), cli.Counting())
	frames, results := 0, 0
	err = writeWhole(path, func(file io.Writer) error {
		buffered := bufio.NewWriter(file)
		manifest := format(buffered)
		err := audit.Manifest(ctx, c, run, func(row audit.Row) error {
			progress.Increment()
			if row.Pass == "" {
				frames++
			} else {
				results++
			}
			return manifest.Write(row)
		})
		return errors.Join(err, manifest.Close(), buffered.Flush())
	})
	progress.Close()
	if err != nil {
		return err
	}
	return s.print(map[string]any{"file": path, "frames": frames, "results": results}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s, from %d frames and %d results.\n", path, frames, results)
	})
}

// checkReplaceable lets a manifest take the place of nothing but an empty file or another manifest.
func checkReplaceable(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	head, err := io.ReadAll(io.LimitReader(file, 16))
	if err != nil {
		return err
	}
	if len(head) == 0 || bytes.HasPrefix(head, []byte("PAR1")) || bytes.HasPrefix(head, []byte(`{"adler32":`)) {
		return nil
	}
	return fmt.Errorf("%s is not a manifest, and is left as it is: choose another name", path)
}
