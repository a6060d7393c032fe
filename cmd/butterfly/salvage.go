package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "salvage DISK OUT",
		Short: "Copy the frames out of a data directory that is not in use",
		Long: `Copy the frames out of a stopped buffer's or store's data directory, or out of a set-aside-N in it.
It needs no cluster, checks every frame, and writes nothing to DISK. It lists the files that it writes, as
OUT/RUN/STREAM/FRAME. Other bytes under the same name go to OUT/RUN/STREAM.CHECKSUM/FRAME.
A frame's attributes go beside it, to .FRAME.attributes.
It exits 1 if a frame on DISK may be left out, or the disk's log names one that is gone, and says which.

"butterfly send RUN STREAM --follow OUT/RUN/STREAM --pattern '{frame}'" sends them to a cluster.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !disk.Exists(args[0]) {
				return cli.UsageError(fmt.Errorf("%s is not a buffer's or a store's data directory", args[0]))
			}
			if entries, _ := os.ReadDir(args[1]); len(entries) > 0 {
				return cli.UsageError(fmt.Errorf("%s is not empty: give each disk a directory of its own", args[1]))
			}
			log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
			from, err := disk.OpenToRead(args[0], disk.Options{Log: log, Claim: lockUnused})
			if err != nil {
				return err
			}
			defer from.Close()
			return salvage(from, args[1], cmd.OutOrStdout())
		},
	})
}

// lockUnused takes the lock that a running node holds on its directory.
func lockUnused(root *os.Root) (io.Closer, error) {
	dir, err := root.Open(".")
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("stop the node that uses it: %w", err), dir.Close())
	}
	return dir, nil
}

// salvage goes on past frames that it cannot read, and names them at the end.
func salvage(from *disk.Disk, out string, list io.Writer) (failures error) {
	failures = from.Unaccounted()
	holdings := from.Holdings()
	for _, series := range slices.SortedFunc(maps.Keys(holdings), frame.Series.Compare) {
		if !series.Raw() {
			continue
		}
		copies, err := from.Select(series, holdings[series].Good())
		failures = errors.Join(failures, err)
		for _, c := range slices.DeleteFunc(copies, func(c frame.Copy) bool { return c.Mark == frame.Released }) {
			if path, err := salvageCopy(from, c, out); err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", c.Key, err))
			} else {
				fmt.Fprintln(list, path)
			}
		}
	}
	return failures
}

func salvageCopy(from *disk.Disk, c frame.Copy, out string) (path string, _ error) {
	dir, name := filepath.Join(out, fmt.Sprint(c.Key.Run), c.Key.Stream), fmt.Sprintf("%06d", c.Key.N)
	if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
		dir += "." + c.Sum.String()
	}
	path = filepath.Join(dir, name)
	reader, err := from.Read(c.Key, c.Sum)
	if err != nil {
		return path, err
	}
	defer reader.Close()
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return path, err
	}
	if c.Attributes != "" {
		if err := renameio.WriteFile(filepath.Join(dir, "."+name+".attributes"), []byte(c.Attributes), 0o666,
			renameio.WithTempDir(dir)); err != nil {
			return path, err
		}
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir), renameio.WithPermissions(0o666))
	if err != nil {
		return path, err
	}
	defer file.Cleanup() //nolint:errcheck // it removes only a file that is not whole
	if _, err := io.Copy(file, reader); err != nil {
		return path, err
	}
	return path, file.CloseAtomicallyReplace()
}
