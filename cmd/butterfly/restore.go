package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/bundle"
	"github.com/halcyon-daq/butterfly/internal/cli"
)

// restoreWait is how long a restored frame may wait for room that the detector can spare.
const restoreWait = 10 * time.Minute

func runRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore NEW_RUN BUNDLE...",
		Short: "Bring a run back from its bundles, under a new number",
		Long: `Bring a run back from its bundles, under a new number. Each frame is checked against its
bundle's index, and sent as the detector would send it. The run then gets a prompt pass with the
parameters that it had and restored_from=OLD_RUN, and can be reprocessed like any other.

The frames go through the readout's buffers, so this refuses while another run is being taken,
and gives way to one that starts meanwhile. After an interruption, run the same command again.`,
		Args: cobra.MinimumNArgs(2),
	}
	program := cmd.Flags().String("program", "", "another program for the prompt pass, which then gets none of the old files, groups or span")
	// This restores a run in instalments; the gain was not measured. It is off so that a bundle which was forgotten is an error. Turn it on when
	// the bundles do not fit the disk at once, or only some are wanted. journal/archive.md is about restores, but not about this switch.
	partial := cmd.Flags().Bool("partial", false, "take only some of the run's bundles, and leave the new run open for more")
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, files []string) error {
		old, err := checkBundles(files, *partial)
		if err != nil {
			return cli.UsageError(err)
		}
		if err := s.openRestored(ctx, run, old, *program); err != nil {
			return err
		}
		for _, file := range files {
			if err := withBundle(file, func(r *bundle.Reader) error { return s.sendBundle(ctx, run, r) }); err != nil {
				return err
			}
		}
		if *partial {
			fmt.Fprintf(s.notes, "After the last bundles: butterfly run end %d --frames %d --force\n", run, old.Frames)
			return s.printRunState(run, "open")
		}
		// Forced, since the last frames may be lost ones, and others may lie beyond the end.
		if err := s.client.EndRunWith(ctx, run, client.RunEnd{Frames: old.Frames, Force: true}); err != nil {
			return err
		}
		return s.printRunState(run, "restored")
	})
}

// withBundle opens a bundle. The digest in its file's name is what vouches for its index.
func withBundle(path string, use func(*bundle.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	r, err := bundle.NewReader(file)
	switch {
	case err != nil:
	case r.Index.Pass != nil:
		err = fmt.Errorf("it has outputs of pass %s, and no raw frames: unpack it with tar", r.Index.Pass.Name)
	case r.Name != filepath.Base(path):
		err = fmt.Errorf("its index is that of %s: it is damaged, or was renamed", r.Name)
	default:
		err = use(r)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// checkBundles returns the run that all the bundles are of, as the newest describe it. Unless they may be a part, they
// must be all of it.
func checkBundles(files []string, partial bool) (bundle.Run, error) {
	var all bundle.Collection
	seen := contents{}
	for _, file := range files {
		if err := withBundle(file, func(r *bundle.Reader) error {
			if !all.Add(r.Index) {
				return fmt.Errorf("it and %s are of different runs", files[0])
			}
			return seen.add(r)
		}); err != nil {
			return all.Run, err
		}
	}
	for _, stream := range all.Run.Streams {
		if absent := all.Lacks(stream); !absent.Empty() && !partial {
			return all.Run, fmt.Errorf("the bundles with frames %s of %s are missing, of those in which the run "+
				"has its last length of %d frames: give them too, or give --partial", absent, stream, all.Run.Frames)
		}
	}
	return all.Run, nil
}

// contents has the checksum of each frame that is to be restored, and the bundle that has it.
type contents map[client.Name]struct{ checksum, bundle string }

// add refuses a bundle that has other bytes for a frame than an earlier one, and does not mark them as a conflict.
func (c contents) add(r *bundle.Reader) error {
	for _, m := range r.Index.Members {
		if m.Conflict {
			continue
		}
		name := client.Name{Stream: r.Index.Stream, Frame: m.Frame}
		other, known := c[name]
		if known && other.checksum != m.Checksum {
			return fmt.Errorf("it and %s have different bytes as frame %d, and neither says which came first: "+
				"leave out the one that the archive got later", other.bundle, m.Frame)
		}
		other.checksum, other.bundle = m.Checksum, r.Name
		c[name] = other
	}
	return nil
}

// streamsToRestore lists the streams that the old run began with, and that the cluster still has.
func streamsToRestore(old bundle.Run, cluster []string) (streams []string) {
	for _, stream := range old.Streams {
		if _, joined := old.Joined[stream]; !joined && slices.Contains(cluster, stream) {
			streams = append(streams, stream)
		}
	}
	return streams
}

// openRestored opens the new run. Its parameter restored_from makes the cluster refuse a run that was opened for anything else.
func (s *session) openRestored(ctx context.Context, run uint64, old bundle.Run, program string) error {
	runs, err := s.client.RunsWithoutPasses(ctx)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(runs, func(r client.Run) bool { return r.Run != run && r.Live && !r.Ended }); i >= 0 {
		return &client.Error{Status: http.StatusConflict, Detail: fmt.Sprintf("run %d is being taken, and restored frames would take its room in the buffers", runs[i].Run)}
	}
	if slices.ContainsFunc(runs, func(r client.Run) bool { return r.Run == run && r.Opened.IsZero() }) {
		return &client.Error{Status: http.StatusConflict, Detail: fmt.Sprintf("run %d is in use: choose a new number", run)}
	}
	spec := client.RunSpec{Period: cmp.Or(old.Period, "1s"), Program: cmp.Or(program, old.Program), Parameters: map[string]string{}}
	if spec.Exact = program == "" && old.DescribesPrompt(); spec.Exact && spec.Program == client.Prompt {
		spec.Program = "" // which is the same, but that a cluster with no such program takes it
	}
	spec.Streams = streamsToRestore(old, s.client.Streams())
	maps.Copy(spec.Parameters, old.Parameters)
	spec.Parameters[client.RestoredFrom] = fmt.Sprint(old.Number)
	if len(old.OtherKeys) > 0 && program == "" {
		var keys client.PassSpec
		if err := json.Unmarshal(old.OtherKeys, &keys); err != nil {
			return err
		}
		spec.Groups, spec.Span, spec.Files, spec.FileSources = keys.Groups, keys.Span, keys.Files, map[string]string{}
		for name, checksum := range keys.FileChecksums { // their old paths may have gone with a run
			if file := "files/" + checksum; spec.Files[name] != file {
				spec.Files[name], spec.FileSources[name] = file, spec.Files[name]
			}
		}
	}
	if slices.ContainsFunc(runs, func(r client.Run) bool { return r.Run == run && r.Ended && r.Frames == old.Frames }) {
		// An ended run cannot be opened, and this very restore may have ended it.
		prompt, err := s.client.Pass(ctx, run, client.Prompt)
		if err != nil || maps.Equal(prompt.Parameters, spec.Parameters) && prompt.Program == cmp.Or(spec.Program, client.Prompt) {
			return err
		}
	}
	if err := s.client.StartRun(ctx, run, spec); err != nil || len(spec.FileSources) == 0 {
		return err
	}
	prompt, unknown := s.client.Pass(ctx, run, client.Prompt) // the run is open, so a failure must not stop the restore
	for _, name := range slices.Sorted(maps.Keys(spec.FileSources)) {
		if source := spec.FileSources[name]; unknown == nil && prompt.Files[name] != source {
			fmt.Fprintf(s.notes, "Note: the file %s was %s, whose result is gone, so the cluster cannot tell whether it was incomplete.\n", name, source)
		}
	}
	return nil
}

func (s *session) sendBundle(ctx context.Context, run uint64, r *bundle.Reader) error {
	var data bytes.Buffer
	return r.Each(&data, func(m bundle.Member) error {
		defer data.Reset()
		if m.Conflict {
			fmt.Fprintf(s.notes, "Note: %s is not restored. It has other bytes that were sent under its frame's name.\n", m.File)
			return nil
		}
		return s.client.SendSpare(ctx, client.Name{Run: run, Stream: r.Index.Stream, Frame: m.Frame}, data.Bytes(), restoreWait)
	})
}
