package passes

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A route's scope covers what its path names. These are the checks of what a request reaches beyond that.

// mayBegin is mayChange for a new pass. A distrust spoils the worker's results in others' passes too.
func (m *Manager) mayBegin(r *http.Request, t request.Target, spec client.PassSpec) error {
	if spec.Distrusts != "" {
		if err := m.Server.Allows(r, auth.Admin, r.URL.Path); err != nil {
			return err
		}
	}
	return m.mayChange(r, t, spec.Redoes)
}

// mayChange refuses a redo of one of data taking's passes, or a change to such a redo, to those who do not control
// runs. A redo's results stand in for those of the pass that it goes back to, whatever it is called.
// Any other pass needs the process scope, even under a name that is kept for those redos.
func (m *Manager) mayChange(r *http.Request, t request.Target, redoes string) error {
	first := lineage.FirstOf(cmp.Or(redoes, t.Pass), m.db.Passes(t.Run))
	if _, listed := m.Config.Now().Passes[first]; !listed && first != frame.Prompt && m.Config.Now().TakesData(t.Pass) {
		if err := m.Server.Allows(r, auth.Process, r.URL.Path); err != nil {
			return err
		}
	}
	if first != t.Pass && m.Config.Now().TakesData(first) {
		return m.Server.Allows(r, auth.Control, r.URL.Path)
	}
	return m.checkOwner(r, t.Run, first)
}

// checkOwner keeps a pass and its redos to whoever began it, and to admins. One with no owner is data taking's
// for as long as the cluster file names it. Otherwise it is for admins alone.
func (m *Manager) checkOwner(r *http.Request, run uint64, name string) error {
	pass, begun := m.db.Pass(run, name)
	if begun && pass.Owner == "" {
		if _, listed := m.Config.Now().Passes[name]; listed || name == frame.Prompt {
			return m.Server.Allows(r, auth.Control, r.URL.Path)
		}
		return m.Server.Allows(r, auth.Admin, r.URL.Path)
	}
	if !begun || pass.Owner == wire.Bearer(r) || m.Server.Allows(r, auth.Admin, r.URL.Path) == nil {
		return nil
	}
	return wire.Errorf(http.StatusForbidden,
		"pass %s of run %d belongs to %s: ask them or an admin, or begin a pass of your own", name, run, pass.Owner)
}

// mayRead refuses files that the request's token could not fetch, since a program can copy them to its outputs.
func (m *Manager) mayRead(r *http.Request, spec client.PassSpec) error {
	for _, name := range slices.Sorted(maps.Keys(spec.Files)) {
		key, err := frame.ParsePath(spec.Files[name])
		if err != nil {
			return wire.Errorf(http.StatusBadRequest, "file %.80s: %w", name, err)
		}
		if err := m.mayReadPath(r, key.String()); err != nil {
			return wire.Errorf(wire.Status(err), "file %.80s: %v", name, err)
		}
	}
	return nil
}

// mayReadInputs is mayRead for the frames or outputs that somebody's own pass is to process.
func (m *Manager) mayReadInputs(r *http.Request, p results.Pass) error {
	if p.Owner == "" {
		return nil
	}
	paths := []string{fmt.Sprintf("runs/%d/streams", p.Run)}
	if p.Input != "" {
		paths[0] = fmt.Sprintf("runs/%d/passes/%s/streams", p.Run, p.Input)
	}
	if len(p.Groups) == 0 && len(p.Streams) > 0 {
		for _, stream := range p.Streams {
			paths = append(paths, paths[0]+"/"+stream)
		}
		paths = paths[1:]
	}
	for _, path := range paths {
		if err := m.mayReadPath(r, path); err != nil {
			return wire.Errorf(wire.Status(err), "the pass would read %s: %v", path, err)
		}
	}
	return nil
}

// answerChange answers with a pass that has been changed. A token that may not read it learns only its state.
func (m *Manager) answerChange(w http.ResponseWriter, r *http.Request, t request.Target) error {
	if m.mayReadPath(r, fmt.Sprintf("runs/%d/passes/%s", t.Run, t.Pass)) == nil {
		return m.GetPass(w, r, t)
	}
	pass, err := m.progress.Pass(r.Context(), t)
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, client.Pass{
		Run: t.Run, Name: t.Pass, State: pass.State, Complete: pass.Complete, Due: pass.Due, Done: pass.Done,
		Failed: pass.Failed, Suspect: pass.Suspect, Discarded: pass.Discarded,
	})
}

// mayReadPath lets the detector's token through: it can read no output either, and must give each run its calibration.
func (m *Manager) mayReadPath(r *http.Request, path string) error {
	if wire.Bearer(r) == auth.TokenPrefix+auth.DetectorToken {
		return nil
	}
	return m.Server.Allows(r, auth.Read, "/v1/"+path)
}

// checkNameIsFree keeps the names of the cluster file's passes for them, until the run's prompt pass has begun.
// A pass that took one earlier would silently stand in for the cluster file's.
func (m *Manager) checkNameIsFree(r *http.Request, t request.Target) error {
	begun := func(pass string) bool { _, is := m.db.Pass(t.Run, pass); return is }
	_, listed := m.Config.Now().Passes[t.Pass]
	if !listed || t.Pass == frame.Prompt || begun(t.Pass) || begun(frame.Prompt) {
		return nil
	}
	if err := m.db.CatchUp(r.Context()); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether the prompt pass of run %d has begun: %v",
			t.Run, err)
	}
	if !begun(frame.Prompt) {
		return wire.Errorf(http.StatusConflict,
			"pass %s is the cluster file's, and begins with the prompt pass of run %d: open the run, or "+
				"choose another name", t.Pass, t.Run)
	}
	return nil
}
