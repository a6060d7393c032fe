package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func init() {
	cmd := &cobra.Command{
		Use:   "redo WORKER[/JOB] [RUN...]",
		Short: "Process again the frames whose results a worker made",
		Long: `Process again the frames whose results a worker made, as after "butterfly revoke".
A worker's results include its jobs'. With no RUN it reads the results of every run.

A committed result never changes. For each pass in which the worker has results,
this begins a new one over just those frames, with the same program, build and parameters.
From then on the worker's results, and all that were made of them, count as incomplete,
unless the new pass gives the same bytes. "butterfly verify" names what is left to redo.
Results beyond a run's end are included, and are redone if that end is corrected.
The marks also cover deleted and purged runs, and whatever a revoked certificate has made
that is committed later. "butterfly wait" says how to redo those. It needs the admin token.
Revoke the worker first, or it may be given them again.
"butterfly results --json" names the worker of each result.`,
		Args: cobra.MinimumNArgs(1),
	}
	root.AddCommand(connected(cmd, func(ctx context.Context, s *session, args []string) error {
		runs, err := distrust(ctx, s, args[0], args[1:])
		if err != nil {
			return err
		}
		r := redoer{session: s, worker: args[0]}
		var left []error
		for _, run := range runs {
			if !run.Deleted.IsZero() && !run.Purged {
				fmt.Fprintf(s.notes, "Note: run %d is deleted, so its results are marked, but not redone.\n", run.Run)
			}
			for _, pass := range run.Passes {
				err := r.redo(ctx, pass)
				if err == nil {
					continue
				}
				left = append(left, fmt.Errorf("run %d, pass %s: %w", run.Run, pass.Name, err))
				if !slices.Contains(refusalsOfOnePass, client.StatusOf(err)) {
					return errors.Join(left...)
				}
			}
		}
		if r.found == 0 && len(left) == 0 {
			fmt.Fprintf(s.notes, "No result that can be redone was made by %s.\n", r.worker)
		}
		return errors.Join(left...)
	}))
}

// refusalsOfOnePass do not keep the other passes from being redone.
var refusalsOfOnePass = []int{http.StatusBadRequest, http.StatusConflict, http.StatusGone}

// distrust marks a worker's results in the named runs, or else in all, and describes those runs.
func distrust(ctx context.Context, s *session, worker string, names []string) (runs []client.Run, err error) {
	if len(names) == 0 {
		if runs, err = s.client.Runs(ctx); err != nil {
			return nil, err
		}
		return runs, s.client.Distrust(ctx, client.Distrust{Worker: worker})
	}
	for _, name := range names {
		number, err := frame.ParseRun(name)
		if err != nil {
			return nil, cli.UsageError(err)
		}
		run, err := s.client.Run(ctx, number)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	for _, run := range runs { // only once every name has been found right, since a distrust is for good
		if err := s.client.Distrust(ctx, client.Distrust{Worker: worker, Run: &run.Run}); err != nil {
			return nil, err
		}
	}
	return runs, nil
}

type redoer struct {
	*session
	worker string
	found  int
}

func (r *redoer) redo(ctx context.Context, pass client.Pass) error {
	made, count := map[string][]uint32{}, 0
	for result, err := range r.client.ResultsWithThoseBeyondEnd(ctx, pass.Run, pass.Name) {
		if err != nil {
			return err
		}
		if !strings.HasPrefix(result.Worker+"/", r.worker+"/") {
			continue
		}
		made[result.Stream] = append(made[result.Stream], result.Frame)
		count++
	}
	r.found += count
	if count == 0 {
		return nil
	}

	spec := client.PassSpec{Redoes: pass.Name, Distrusts: r.worker, Only: rangesOf(made, client.MaxRanges)}
	name := redoName(pass.Name, spec)
	if err := r.client.BeginPass(ctx, pass.Run, name, spec); err != nil {
		return err
	}
	return r.print(map[string]any{"run": pass.Run, "of": pass.Name, "pass": name, "results": count}, func(w io.Writer) {
		fmt.Fprintf(w, "Run %d: pass %s redoes %d results of pass %s. To wait for it: butterfly wait %[1]d --pass %[2]s\n", pass.Run, name, count, pass.Name)
	})
}

// redoName follows from what is to be done, so that the command can be repeated.
func redoName(of string, spec client.PassSpec) string {
	sum := sha256.Sum256(assert.Must(json.Marshal([]any{of, spec})))
	return fmt.Sprintf("%.48s-redo-%x", of, sum[:4])
}

// rangesOf turns each stream's frames into ranges. If that takes more than limit, it
// bridges the smallest gaps, which costs some needless work and leaves nothing out.
func rangesOf(frames map[string][]uint32, limit int) map[string]frame.Set {
	for list := range maps.Values(frames) {
		slices.Sort(list)
	}
	for gap := uint32(0); ; gap = 2*gap + 1 {
		ranges, count := map[string]frame.Set{}, 0
		for stream, list := range frames {
			for _, n := range list {
				from := n
				if end := ranges[stream].End(); end > 0 && n-end <= gap {
					from = end
				}
				ranges[stream] = frame.Extend(ranges[stream], frame.Range{From: from, To: n + 1})
			}
			count += len(ranges[stream])
		}
		if count <= max(limit, len(frames)) {
			return ranges
		}
	}
}
