package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func init() {
	cmd := &cobra.Command{
		Use:   "slices [RUN]",
		Short: "Print a line for each time slice as it becomes whole",
		Long: `Print a line for each time slice as it becomes whole. A slice is the frames that
have one number, in all streams.

With no RUN, follow whichever run is being taken, from its newest slice on. With
a RUN, begin at its first slice, and stop after its last. If the output is not
read quickly enough, slices are skipped, and the next line says how many.`,
		Args: cobra.MaximumNArgs(1),
	}
	var feed client.Feed
	cmd.Flags().Uint32Var(&feed.Every, "every", 1, "only the slices whose numbers are multiples of `N`")
	cmd.Flags().StringSliceVar(&feed.Streams, "streams", nil, "only these `streams`; * matches as in a shell")
	dir := cmd.Flags().String("dir", "", "write each slice's frames to `DIR`/RUN/FRAME/STREAM before its line")
	root.AddCommand(connected(cmd, func(ctx context.Context, s *session, args []string) error {
		if feed.Every == 0 {
			return cli.UsageError(errors.New("--every must be at least 1"))
		}
		if len(args) > 0 {
			run, err := frame.ParseRun(args[0])
			if err != nil {
				return cli.UsageError(err)
			}
			feed.Run = &run
			go s.noteIfToCome(ctx, run)
		}
		if *dir != "" {
			return s.saveSlices(ctx, feed, *dir)
		}
		return s.printSlices(ctx, feed)
	}))
}

func (s *session) printSlice(notice client.SliceNotice) error {
	return s.print(notice, func(w io.Writer) { fmt.Fprintln(w, describeSlice(notice)) })
}

func (s *session) printSlices(ctx context.Context, feed client.Feed) error {
	for notice, err := range s.client.SliceNotices(ctx, feed) {
		if err == nil {
			err = s.printSlice(notice)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) saveSlices(ctx context.Context, feed client.Feed, dir string) error {
	for slice, err := range s.client.Slices(ctx, feed) {
		if err == nil {
			err = s.saveSlice(slice, filepath.Join(dir, fmt.Sprint(slice.Run), fmt.Sprint(slice.Frame)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) saveSlice(slice client.Slice, dir string) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	for stream, data := range slice.Frames { // the client has checked these names
		if err := os.WriteFile(filepath.Join(dir, stream), data, 0o666); err != nil {
			return err
		}
	}
	return s.printSlice(slice.SliceNotice)
}

func describeSlice(n client.SliceNotice) string {
	text := fmt.Sprintf("run %d, slice %d: %d streams", n.Run, n.Frame, len(n.Streams))
	for _, stream := range slices.Sorted(maps.Keys(n.Missing)) {
		text += fmt.Sprintf(", %s is %s", stream, n.Missing[stream])
	}
	if n.Skipped > 0 {
		text += fmt.Sprintf("; %d slices before it were skipped", n.Skipped)
	}
	return text
}
