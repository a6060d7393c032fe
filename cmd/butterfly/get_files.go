package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

// filesSuffix makes of an output's path that of the directory with its task's files.
const filesSuffix = ".files"

// getFiles fetches all the files of a task. They replace the directory beside its output's path,
// which may have another attempt's.
func (g *getter) getFiles(ctx context.Context, task client.Name, output string) error {
	from := g.client
	if g.local {
		from = from.At(g.site)
		from.Patience = 0
	}
	files, err := from.OutputFiles(ctx, task)
	if len(files) == 0 { // a list that is in doubt will do, since a task's files never change
		return err
	}
	dir, partial := output+filesSuffix, partialBeside(output)
	defer os.RemoveAll(partial)
	for _, file := range files {
		r, err := from.OpenFile(ctx, task, file.Name) // it refuses a name that would lead elsewhere
		if err == nil {
			err = errors.Join(copyWhole(filepath.Join(partial, file.Name), r), r.Close())
		}
		if err != nil {
			return fmt.Errorf("file %s: %w", file.Name, err)
		}
	}
	if err = os.RemoveAll(dir); err == nil {
		err = os.Rename(partial, dir)
	}
	for i := 0; i < len(files) && err == nil; i++ {
		err = g.report(fetched{filepath.Join(dir, files[i].Name), files[i].Size, files[i].Checksum, nil})
	}
	return err
}

// getFile fetches the file that --file names. With --dir, a task that has none is only counted.
func (g *getter) getFile(ctx context.Context, task client.Name, output string) error {
	path := filepath.Join(output+filesSuffix, g.file)
	r, err := g.client.OpenFile(ctx, task, g.file)
	if client.StatusOf(err) == http.StatusNotFound && g.dir != "" {
		files, err := g.client.OutputFiles(ctx, task)
		if err == nil && !slices.ContainsFunc(files, func(f client.OutputFile) bool { return f.Name == g.file }) {
			g.withoutFile.Add(1)
			return os.RemoveAll(path) // another attempt's
		}
	}
	if err != nil {
		return fmt.Errorf("file %s: %w", g.file, err)
	}
	defer r.Close()
	g.withFile.Add(1)
	return g.save(r, path)
}

// checkFile tells of the tasks that lack the file. It fails if all do, or if they were asked for by number.
func (g *getter) checkFile(byNumber bool) error {
	switch lacking := g.withoutFile.Load(); {
	case lacking > 0 && (byNumber || g.withFile.Load() == 0):
		return cli.Exit(exitNotFound, fmt.Errorf("%d tasks have no file %s", lacking, g.file))
	case lacking > 0:
		fmt.Fprintf(g.notes, "Note: %d tasks have no file %s.\n", lacking, g.file)
	}
	return nil
}

// partialBeside does not build on the path's own name, which may be as long as a name can be.
func partialBeside(path string) string {
	return filepath.Join(filepath.Dir(path), ".butterfly-"+rand.Text())
}

func copyWhole(path string, r *client.Reader) error {
	return writeWhole(path, func(w io.Writer) error { return copyAhead(w, r, r.Size) })
}

// writeWhole makes a file that appears under its name only once `write` has succeeded and the bytes are synced.
func writeWhole(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	partial, err := os.OpenFile(partialBeside(path), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name()) // there is nothing left to remove after a success
	if err = write(syncedLater{partial}); err == nil {
		err = partial.Sync()
	}
	if err = errors.Join(err, partial.Close()); err != nil {
		return err
	}
	return os.Rename(partial.Name(), path)
}
