package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cli"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

func init() {
	cmd := &cobra.Command{
		Use:   "get RUN STREAM FRAMES",
		Short: "Fetch frames, or a pass's outputs for them",
		Long: `Fetch frames, or with --pass that pass's outputs for them. FRAMES is like 7 or 0-4,9.

They go to standard output one after another, or with --dir each to its own file,
which appears only once its checksum has been checked.`,
		Args: cobra.ExactArgs(3),
	}
	pass := cmd.Flags().String("pass", "", "fetch this pass's outputs")
	dir := cmd.Flags().String("dir", "", "write files named RUN.STREAM.FRAME[.PASS] here")
	local := cmd.Flags().Bool("local", false, "read --site's own copy or fail")
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, run uint64, args []string) error {
		frames, err := frame.ParseSet(args[1])
		if err != nil {
			return cli.UsageError(err)
		}
		if *local && s.site == "" || s.json && *dir == "" {
			return cli.UsageError(errors.New("--local needs --site, and --json needs --dir"))
		}
		g := getter{session: s, dir: *dir, local: *local}
		for n := range frames.All() {
			name := client.Name{Run: run, Pass: *pass, Stream: args[0], Frame: n}
			if err := g.get(ctx, name); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return nil
	}))
}

type getter struct {
	*session
	dir   string
	local bool
}

type fetched struct {
	File     string `json:"file"`
	Size     int64  `json:"size"`
	Checksum string `json:"checksum"`
}

// get fetches one frame or output. With --dir it names the file as soon as that is whole.
func (g *getter) get(ctx context.Context, name client.Name) (err error) {
	var r *client.Reader
	if g.local {
		r, err = g.client.OpenAt(ctx, g.site, name)
	} else {
		r, err = g.client.Open(ctx, name)
	}
	if err != nil {
		return err
	}
	defer r.Close()
	if g.dir == "" {
		_, err = io.Copy(g.out, r)
		return err
	}

	path := filepath.Join(g.dir, fmt.Sprintf("%d.%s.%06d", name.Run, name.Stream, name.Frame))
	if name.Pass != "" {
		path += "." + name.Pass
	}
	if err := writeWhole(path, func(w io.Writer) error { _, err := io.Copy(w, r); return err }); err != nil {
		return err
	}
	return g.print(fetched{path, r.Size, r.Checksum}, func(w io.Writer) { cli.Row(w, r.Checksum, path) })
}

// writeWhole makes a file that appears under its name only once `write` has succeeded and the bytes are synced.
func writeWhole(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	partial, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666))
	if err != nil {
		return err
	}
	defer partial.Cleanup() //nolint:errcheck // there is nothing left to remove after a success
	if err := write(partial); err != nil {
		return err
	}
	return partial.CloseAtomicallyReplace()
}
