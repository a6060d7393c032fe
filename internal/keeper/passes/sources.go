package passes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A file may be given as RUN:PASS, the one output of that pass, or as last:PASS, the same in the run that was opened
// before. The pass records the output's path, so nothing else knows of these short forms.

var errBehind = errors.New("this keeper may be behind")

// ResolveFiles replaces each short form among the files of a run's new pass with a path.
func (m *Manager) ResolveFiles(w http.ResponseWriter, r *http.Request, run uint64, files map[string]string) error {
	if len(files) > maxFiles {
		return wire.Errorf(http.StatusBadRequest, "a pass may have at most %d files", maxFiles)
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		number, pass, short := strings.Cut(files[name], ":")
		if !short {
			continue
		}
		if number+":" == client.NewestPrefix { // newest.go chooses it, from any run
			if err := m.mayReadPath(r, "runs"); err != nil {
				return err
			}
			continue
		}
		output, err := m.resolveFile(r, run, number, pass)
		if errors.Is(err, errBehind) {
			w.Header().Set(client.BehindHeader, fmt.Sprintf("%s: %.300v", m.Self.Name, err))
			if request.HeedsDoubt(r) { // its sender asks the other keepers, and then knows that nothing was begun
				return wire.Errorf(http.StatusFailedDependency, "file %.80s: %v", name, err)
			}
		}
		if err != nil {
			return wire.Errorf(cmp.Or(wire.Status(err), http.StatusServiceUnavailable), "file %.80s: %v", name, err)
		}
		files[name] = output.String()
	}
	return nil
}

func (m *Manager) resolveFile(r *http.Request, own uint64, number, pass string) (none frame.Key, _ error) {
	if err := frame.CheckName(pass); err != nil {
		return none, wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	run, err := m.resolveRun(r, own, number)
	if err != nil {
		return none, err
	}
	if err := m.mayReadPath(r, fmt.Sprintf("runs/%d/passes/%s", run, pass)); err != nil {
		return none, err
	}
	if err := m.checkNotBehind(r.Context(), watch.Confirmed(watch.OnResults, run)); err != nil {
		return none, err
	}
	if m.watch.RunRecord(run).Deleted() {
		return none, wire.Errorf(http.StatusGone, "run %d was deleted", run)
	}
	return m.onlyOutput(r.Context(), request.Target{Run: run, Pass: pass})
}

func (m *Manager) resolveRun(r *http.Request, own uint64, number string) (uint64, error) {
	if number == "last" {
		if err := m.checkNotBehind(r.Context(), watch.AllConfirmed(watch.OnResults)); err != nil {
			return 0, err
		}
		return m.lastRunBefore(own)
	}
	run, err := frame.ParseRun(number)
	if err != nil {
		return 0, wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	return run, nil
}

// checkNotBehind also asks whether the ledger has been read at all, since a run can be opened without it.
func (m *Manager) checkNotBehind(ctx context.Context, need watch.Need) error {
	if err := cmp.Or(m.watch.UpToDate(ctx, watch.Heard(watch.OnResults)), m.watch.UpToDate(ctx, need)); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "%w: %v", errBehind, err)
	}
	return nil
}

// onlyOutput names the output of a complete pass that has one task, or that output's replacement.
// A run must not wait for a dark site, so a provisional replacement will do.
func (m *Manager) onlyOutput(ctx context.Context, pass request.Target) (frame.Key, error) {
	result, err := m.onlyResult(ctx, pass)
	output := frame.Series{Run: pass.Run, Pass: cmp.Or(result.ReplacedIn, pass.Pass), Stream: result.Stream}
	switch {
	case err != nil:
	case result.Suspect:
		err = wire.Errorf(http.StatusFailedDependency, "its failure is suspect, and awaits a redo: %s", result.Error)
	case result.Redo != "":
		err = wire.Errorf(http.StatusFailedDependency, "it is not complete, since its inputs, or those further up its "+
			"chain, have changed: run `%s`, or name %s to use it as it is", result.Redo, output.At(result.Frame))
	case result.ReplacedIn != "":
		n, _ := m.db.Plan(pass.Run, pass.Pass).Task(result.Frame)
		if _, failed := m.db.Done(output); failed.Has(n) {
			err = wire.Errorf(http.StatusConflict, "pass %s of run %d failed in its redo %s", pass.Pass, pass.Run,
				output.Pass)
		}
	case result.Status == client.Failed:
		err = wire.Errorf(http.StatusConflict, "pass %s of run %d failed: %s", pass.Pass, pass.Run, result.Error)
	}
	return output.At(result.Frame), err
}

func (m *Manager) onlyResult(ctx context.Context, t request.Target) (only client.Result, _ error) {
	switch pass, err := m.progress.Pass(ctx, t); {
	case err != nil:
		return only, err
	case !pass.Complete:
		return only, wire.Errorf(http.StatusFailedDependency, "it is not ready: %w", pass.Check())
	case pass.Done != 1:
		return only, wire.Errorf(http.StatusConflict,
			"pass %s of run %d has %d results, not one: give the path of one of its outputs", t.Pass, t.Run, pass.Done)
	}
	end := m.watch.RunRecord(t.Run).Frames // results beyond it are no part of the pass
	err := m.db.List(ctx, t.Run, t.Pass, "", false, func(r results.Result, _ string) (err error) {
		if m.db.PublicKey(r.Key).N < end {
			only, err = m.lineage.PublicResult(ctx, r)
		}
		return err
	})
	if err == nil && only.Status == "" {
		err = fmt.Errorf("the end of run %d has just been changed: ask again", t.Run)
	}
	return only, err
}
