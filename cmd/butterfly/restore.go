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
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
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
	// This is off because a frame that came late is in a bundle of its own, which may have been forgotten. Turn it on
	// once you have given every bundle that the archive has of the run. See journal/a-copy-goes-on-proof.md.
	acceptLost := cmd.Flags().Bool(
		"accept-lost",
		false,
		"say that these are all the bundles, so that the frames which they list as lost are so",
	)
	return onRun(cmd, func(ctx context.Context, s *session, run uint64, files []string) error {
		old, err := checkBundles(files, *partial)
		if err != nil {
			return cli.UsageError(err)
		}
		if err := old.checkFits(s.client.Streams()); err != nil {
			return err
		}
		runs, err := s.client.RunsWithoutPasses(ctx)
		if err != nil {
			return err
		}
		if err := old.checkWith(runs, *acceptLost); err != nil && !*partial {
			return cli.UsageError(err)
		}
		if err := s.openRestored(ctx, run, runs, old, *program); err != nil {
			return err
		}
		for _, file := range files {
			send := func(r *bundle.Reader) error { return s.sendBundle(ctx, run, old, r) }
			if err := withBundle(file, send); err != nil {
				return err
			}
		}
		if err := s.restoreExtents(ctx, run, old); err != nil {
			return err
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

// restoreExtents gives the new run's streams the extents of the old. It follows the frames, so that those which had
// been excused as misnumbered can be so again.
func (s *session) restoreExtents(ctx context.Context, run uint64, old restorable) error {
	for _, stream := range stillIn(s.client.Streams(), slices.Sorted(maps.Keys(old.extents))) {
		e := old.extents[stream]
		asked := client.Extent{From: e.From, To: &e.To}
		now, err := s.client.CorrectExtent(ctx, run, stream, asked)
		if asked.Force = err == nil && (*now.To != e.To || e.From != nil && *now.From != *e.From); asked.Force {
			_, err = s.client.CorrectExtent(ctx, run, stream, asked)
		}
		if err != nil {
			return err
		}
	}
	return nil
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

// stillIn picks those of some streams that the cluster has.
func stillIn(cluster, streams []string) (kept []string) {
	for _, stream := range streams {
		if slices.Contains(cluster, stream) {
			kept = append(kept, stream)
		}
	}
	return kept
}

// openRestored opens the new run. Its parameter restored_from makes the cluster refuse a run that was opened for anything else.
func (s *session) openRestored(
	ctx context.Context, run uint64, runs []client.Run, old restorable, program string,
) error {
	if i := slices.IndexFunc(runs, func(r client.Run) bool { return r.Run != run && r.Live && !r.Ended }); i >= 0 {
		return &client.Error{Status: http.StatusConflict, Detail: fmt.Sprintf("run %d is being taken, and restored frames would take its room in the buffers", runs[i].Run)}
	}
	if slices.ContainsFunc(runs, func(r client.Run) bool { return r.Run == run && r.Opened.IsZero() }) {
		return &client.Error{Status: http.StatusConflict, Detail: fmt.Sprintf("run %d is in use: choose a new number", run)}
	}
	spec, err := old.spec(program, s.client.Streams())
	if err != nil {
		return err
	}
	if slices.ContainsFunc(runs, func(r client.Run) bool { return r.Run == run && r.Ended && r.Frames == old.Frames }) {
		// An ended run cannot be opened, and this very restore may have ended it.
		prompt, err := s.client.Pass(ctx, run, client.Prompt)
		if err != nil || openedWith(prompt, spec) {
			return err
		}
	}
	if err := s.client.StartRun(ctx, run, spec); err != nil || len(spec.FileSources) == 0 {
		return err
	}
	s.noteGoneSources(ctx, run, spec)
	return nil
}

func openedWith(prompt client.Pass, spec client.RunSpec) bool {
	return maps.Equal(prompt.Parameters, spec.Parameters) &&
		(prompt.Void() || prompt.Program == cmp.Or(spec.Program, client.Prompt))
}

// spec opens a run like the old one, in a cluster with some streams.
func (old restorable) spec(program string, streams []string) (client.RunSpec, error) {
	spec := client.RunSpec{
		Period: cmp.Or(old.Period, "1s"), Program: cmp.Or(program, old.Program), Parameters: map[string]string{},
	}
	if spec.Exact = program == "" && old.DescribesPrompt(); spec.Exact && spec.Program == client.Prompt {
		spec.Program = "" // which is the same, but that a cluster with no such program takes it
	}
	spec.Streams = stillIn(streams, old.Streams)
	maps.Copy(spec.Parameters, old.Parameters)
	spec.Parameters[client.RestoredFrom] = fmt.Sprint(old.Number)
	if len(old.OtherKeys) > 0 && program == "" {
		var keys client.PassSpec
		if err := json.Unmarshal(old.OtherKeys, &keys); err != nil {
			return spec, err
		}
		spec.Groups, spec.Span, spec.Files, spec.FileSources = keys.Groups, keys.Span, keys.Files, map[string]string{}
		for name, checksum := range keys.FileChecksums { // their old paths may have gone with a run
			if file := "files/" + checksum; spec.Files[name] != file {
				spec.Files[name], spec.FileSources[name] = file, spec.Files[name]
			}
		}
	}
	return spec, nil
}

func (s *session) noteGoneSources(ctx context.Context, run uint64, spec client.RunSpec) {
	prompt, unknown := s.client.Pass(ctx, run, client.Prompt) // the run is open, so a failure must not stop the restore
	for _, name := range slices.Sorted(maps.Keys(spec.FileSources)) {
		if source := spec.FileSources[name]; unknown == nil && prompt.Files[name] != source {
			fmt.Fprintf(s.notes, "Note: the file %s was %s, whose result is gone, so the cluster "+
				"cannot tell whether it was incomplete.\n", name, source)
		}
	}
}

func (s *session) sendBundle(ctx context.Context, run uint64, old restorable, r *bundle.Reader) error {
	var data bytes.Buffer
	return r.Each(&data, func(m bundle.Member) error {
		defer data.Reset()
		if old.later[content{r.Index.Stream, m.Frame, m.Content()}] {
			fmt.Fprintf(s.notes, "Note: %s is not restored. It has other bytes that were sent under its frame's name.\n", m.File)
			return nil
		}
		return s.client.SendFrame(ctx, client.Outgoing{
			Name: client.Name{Run: run, Stream: r.Index.Stream, Frame: m.Frame}, Data: data.Bytes(),
			Attributes: string(m.Attributes), Wait: restoreWait, Spare: true,
		})
	})
}
