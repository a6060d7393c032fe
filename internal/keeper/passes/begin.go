package passes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// GetPass answers with a pass's definition and progress.
func (m *Manager) GetPass(w http.ResponseWriter, r *http.Request, t request.Target) error {
	pass, err := m.describe(r, t)
	if err != nil {
		return err
	}
	// Scripts act on this verdict, so a restore must not take it back. A change is answered without that wait.
	if pass.Complete && r.Method == http.MethodGet {
		if err := m.db.AwaitPassBackup(r.Context(), t.Run, t.Pass); err != nil {
			pass.State, pass.Complete, pass.Incomplete = client.Running, false, "its last results are in no backup"
			w.Header().Set(client.BehindHeader, fmt.Sprintf("%s: %.300v", m.Self.Name, err))
		}
	}
	return wire.WriteJSON(w, http.StatusOK, pass)
}

func (m *Manager) describe(r *http.Request, t request.Target) (client.Pass, error) {
	pass, err := m.progress.Pass(r.Context(), t)
	if err != nil {
		return pass, err
	}
	begun, _ := m.db.Pass(t.Run, t.Pass)
	if err := m.lineage.FindOverturned(r.Context(), t.Run, t.Pass); err != nil {
		return pass, wire.Errorf(http.StatusServiceUnavailable, "cannot count the pass's failures: %v", err)
	}
	if pass.Abridged || len(lineage.RedosOf(t.Pass, m.db.Passes(t.Run))) > 0 {
		now := m.progress.Count(begun)
		pass.PassSpec, pass.Abridged = now.PassSpec, false
		if now.Done == pass.Done && now.Suspect == pass.Suspect {
			pass.Failed = now.Failed
		}
	}
	pass.Only = begun.Only // too long for a list of passes
	inquiry := m.lineage.Inquire(t.Run)
	files, err := inquiry.SoundnessOfFiles(r.Context(), begun)
	if err != nil {
		return pass, wire.Errorf(http.StatusServiceUnavailable,
			"cannot tell whether the pass's files are incomplete: %v", err)
	}
	pass.FileIncomplete, pass.UnknownFiles = !files.Sound, inquiry.UnknownFiles()
	doubts, err := m.doubts(r, t)
	if err != nil {
		return pass, err
	}
	if len(doubts) > 0 {
		pass.Doubt = doubts[0].String()
	}
	pass.BuildUnverified = len(m.Config.Now().Programs[pass.Program].Build) == 0
	return pass, nil
}

// BeginPass begins the pass that a request defines, unless it has begun already.
func (m *Manager) BeginPass(w http.ResponseWriter, r *http.Request, t request.Target) error {
	wanted, err := m.readPass(w, r, t)
	if err != nil {
		return err
	}
	if err := cmp.Or(m.mayBegin(r, t, wanted.PassSpec), m.mayReadInputs(r, wanted)); err != nil {
		return err
	}
	// The run's first frame may have had its 201 only a moment ago.
	if err := watch.Await(r.Context(), func() error { return m.watch.CheckHeardOf(t.Run) }); err != nil {
		return err
	}
	if err := m.checkNameIsFree(r, t); err != nil {
		return err
	}
	if err := m.checkPassLimit(wire.Bearer(r), wanted); err != nil {
		return err
	}
	if err := m.noteRedone(r, &wanted); err != nil {
		return err
	}
	if wanted.Redoes == "" {
		if err := m.fixFiles(r, &wanted); err != nil {
			return err
		}
	} else if err := m.takeReplacements(r, &wanted); err != nil {
		return err
	}
	if err := m.checkAgainstRun(wanted); err != nil {
		return err
	}
	wanted.Omits = m.db.PlanOf(wanted).Unchosen(m.lineage.OwedTo(t.Run)(""))
	begun, fresh, err := m.beginFor(r.Context(), wire.Bearer(r), wanted)
	if err != nil {
		return err
	}
	if !tasks.SameSpec(begun, wanted) {
		return wire.Errorf(http.StatusConflict, "pass %s over run %d began with other keys: choose a new name", t.Pass,
			t.Run)
	}
	pass := m.progress.Count(begun)
	pass = m.progress.WithWorkers(pass)
	if fresh {
		return wire.WriteJSON(w, http.StatusCreated, pass)
	}
	return wire.WriteJSON(w, http.StatusOK, pass)
}

// readPass reads and checks the definition in a request.
func (m *Manager) readPass(w http.ResponseWriter, r *http.Request, t request.Target) (none results.Pass, _ error) {
	var spec client.PassSpec
	if err := wire.ReadJSON(r, &spec); err != nil {
		return none, err
	}
	// It may have just begun at another keeper.
	if _, begun := m.db.Pass(t.Run, spec.Input); spec.Input != "" && !begun {
		if err := m.db.CatchUp(r.Context()); err != nil {
			return none, wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether run %d has a pass %.80q: %v",
				t.Run,
				spec.Input, err)
		}
	}
	if spec.Newest = nil; t.Pass == frame.Prompt {
		spec = m.Config.Now().Passes[frame.Prompt].Fill(spec)
	}
	if err := m.spellOutStride(r.Context(), t.Run, &spec); err != nil {
		return none, err
	}
	if err := m.ResolveFiles(w, r, t.Run, spec.Files); err != nil {
		return none, err
	}
	pass, err := m.ParsePass(t, spec, m.watch.StreamsOf(t.Run))
	if _, listed := m.Config.Now().Passes[t.Pass]; pass.Redoes == "" && t.Pass != frame.Prompt && !listed {
		pass.Owner = wire.Bearer(r)
	}
	return pass, err
}

// noteRedone has a new pass read the replacements of its inputs, and marks an owner's redo that need not be.
func (m *Manager) noteRedone(r *http.Request, p *results.Pass) (err error) {
	if _, begun := m.db.Pass(p.Run, p.Name); begun {
		return nil
	}
	if p.Instead, err = m.lineage.RedoneInputs(r.Context(), *p); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell which inputs have been redone: %v", err)
	}
	if p.Redoes != "" && p.Owner == wire.Bearer(r) && m.Server.Allows(r, auth.Admin, r.URL.Path) != nil {
		p.Optional = !m.lineage.Inquire(p.Run).OnlyMends(r.Context(), *p)
	}
	return m.lineage.Inquire(p.Run).CheckShortInputs(r.Context(), *p)
}

// takeReplacements has a new redo read the replacements of its files.
func (m *Manager) takeReplacements(r *http.Request, redo *results.Pass) error {
	first, _ := m.db.Pass(redo.Run, redo.Redoes)
	files, err := m.lineage.RedoneFiles(r.Context(), lineage.RedoOf(first, redo.Name))
	incurable, unknown := m.lineage.Inquire(redo.Run).IncurableFiles(r.Context(), first)
	if err = cmp.Or(err, unknown); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell which files have been redone: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(redo.Files)) {
		if path, had := first.Files[name]; had && path == redo.Files[name] {
			continue
		}
		if !slices.Contains(incurable, name) {
			return wire.Errorf(http.StatusBadRequest,
				"a redo takes a file only in place of an incomplete output that cannot be redone, "+
					"which %.80q is not", name)
		}
		files[name] = redo.Files[name]
	}
	if redo.Files = files; maps.Equal(files, first.Files) {
		return nil
	}
	return m.fixFiles(r, redo)
}

// checkPassLimit refuses a new pass beyond a client's limit, or the keepers' budget. Every keeper remembers each pass
// for as long as its run exists.
func (m *Manager) checkPassLimit(identity string, p results.Pass) error {
	if _, known := m.db.Pass(p.Run, p.Name); known || p.Name == frame.Prompt {
		return nil
	}
	if count := len(m.db.PassesWithPrompt(p.Run)); count >= m.Config.Now().Limit(identity).Passes {
		return wire.Errorf(http.StatusConflict, "run %d has %d passes, so %s may begin no more: "+
			"ask an admin to begin this one, or to raise `passes` under `limits` in the cluster file", p.Run, count,
			identity)
	}
	if err := m.checkQuotas(identity, p); err != nil {
		return err
	}
	return m.checkBudget(identity, p)
}

// beginFor is begin, within a client's limit. New passes take turns, so that each sees the others.
func (m *Manager) beginFor(
	ctx context.Context, identity string, p results.Pass,
) (begun results.Pass, fresh bool, err error) {
	if _, known := m.db.Pass(p.Run, p.Name); !known && p.Name != frame.Prompt {
		select {
		case m.beginning <- struct{}{}:
			defer func() { <-m.beginning }()
		case <-ctx.Done():
			return p, false, ctx.Err()
		}
		if err := m.checkPassLimit(identity, p); err != nil {
			return p, false, err
		}
	}
	if begun, fresh, err = m.begin(ctx, p); errors.Is(err, task.ErrTooCostly) {
		err = Refusal(err)
	} else if err != nil {
		err = wire.Errorf(http.StatusServiceUnavailable, "the ledger could not begin the pass: %v", err)
	}
	return begun, fresh, err
}

// begin is resultDB.Begin. It first ties a redo to the build of the pass that it redoes, and begins the cluster file's
// passes with a prompt pass.
func (m *Manager) begin(ctx context.Context, p results.Pass) (_ results.Pass, fresh bool, _ error) {
	if err := m.tieToBuild(ctx, p); err != nil {
		return p, false, err
	}
	if p.Name == frame.Prompt {
		if err := m.chooseNewest(ctx, &p, false); err != nil {
			return p, false, err
		}
		return m.beginChain(ctx, p, m.watch.StreamsOf(p.Run))
	}
	return m.db.Begin(ctx, p)
}

// tieToBuild gives a redo that has not begun the build of the pass that it redoes.
func (m *Manager) tieToBuild(ctx context.Context, p results.Pass) error {
	if _, begun := m.db.Pass(p.Run, p.Name); p.Redoes == "" || begun {
		return nil
	}
	build := m.db.Control(p.Run, p.Redoes).ProgramID
	tie := func(c *results.Control) { c.ProgramID = cmp.Or(c.ProgramID, build) }
	return m.changeControl(ctx, request.Target{Run: p.Run, Pass: p.Name}, tie)
}

// beginUnasked begins a redo for a pass's sake, unless that has been paused or cancelled by the time the ledger hears.
func (m *Manager) beginUnasked(ctx context.Context, redo results.Pass, of string) (results.Pass, bool, error) {
	if err := m.tieToBuild(ctx, redo); err != nil {
		return redo, false, err
	}
	return m.db.BeginUnlessHalted(ctx, redo, of)
}

// beginChain begins a prompt pass over some streams, and the cluster file's passes with it.
func (m *Manager) beginChain(
	ctx context.Context, prompt results.Pass, streams []string,
) (_ results.Pass, fresh bool, _ error) {
	// ParsePass has checked it, unless the run is a restored one.
	chain, _ := m.Config.Now().Chain(prompt.Run, prompt.PassSpec, streams)
	prompt.Members, prompt.LeftOut = chain[0].Members, chain[0].LeftOut
	return m.db.Begin(ctx, prompt, chain[1:]...)
}

// BeginPrompt begins the prompt pass of a run that is being opened. If the ledger
// does not answer, the pass begins later, from the run's record. So does one whose files have yet to be chosen.
func (m *Manager) BeginPrompt(ctx context.Context, wanted results.Pass, streams []string) (confirmed bool, _ error) {
	if _, begun := m.db.Pass(wanted.Run, wanted.Name); !begun && len(wanted.Newest) > 0 {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.OpenConfirm)
	defer cancel()
	for {
		begun, _, err := m.beginChain(ctx, wanted, streams)
		switch {
		case err == nil && !tasks.SameSpec(begun, wanted):
			return false, wire.Errorf(
				http.StatusConflict,
				"the prompt pass of run %d has already begun, with %s: "+
					"process the run again under another name, with `butterfly reprocess`",
				wanted.Run,
				tasks.Describe(begun),
			)
		case err == nil:
			return true, nil
		case errors.Is(err, results.ErrForgotten):
			return false, wire.Errorf(http.StatusGone, "run %d was deleted", wanted.Run)
		case errors.Is(err, task.ErrTooCostly): // the ledger would never take it, so the run's record must not either
			return false, Refusal(err)
		case !clock.Sleep(ctx, watch.Tick):
			m.Log.Warn("opening a run without the ledger", "run", wanted.Run, "error", err)
			return false, nil
		}
	}
}
