package passes

import (
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A later pass's owner, or an admin, gets the room of its outputs back by discarding them. The ledger records that, and
// cancels the pass in the same step. Each site then deletes whatever copies it sees, for as long as the run exists, so
// one that was away or comes back with an old disk does too.

// DiscardPass gives a pass's outputs up. Its results stay.
func (m *Manager) DiscardPass(w http.ResponseWriter, r *http.Request, t request.Target) error {
	// A pass that reads this one may have just begun at another keeper.
	if err := m.db.CatchUp(r.Context()); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell which passes run %d has: %v", t.Run, err)
	}
	passes := m.db.Passes(t.Run) // the discard is made only if these are still all
	if err := m.mayDiscard(r, t); err != nil {
		return err
	}
	if _, err := m.progress.Pass(r.Context(), t); err != nil {
		return err
	}
	first := lineage.FirstOf(t.Pass, passes)
	if first == frame.Prompt {
		return wire.Errorf(http.StatusConflict,
			"the outputs of the prompt pass and of its redos go only with their run")
	}
	for _, p := range passes {
		if !slices.ContainsFunc(p.Follows(), func(name string) bool { return lineage.FirstOf(name, passes) == first }) {
			continue
		}
		if p.Name == frame.Prompt { // a late frame gives it a task however complete it is
			return wire.Errorf(http.StatusConflict,
				"the prompt pass reads these outputs as its files, so they go only with their run")
		}
		if reader, err := m.progress.Pass(r.Context(), request.Target{Run: t.Run, Pass: p.Name}); err != nil {
			return err
		} else if !reader.Over() {
			return wire.Errorf(http.StatusConflict, "pass %s still needs these outputs: wait for it, or cancel it",
				p.Name)
		}
	}
	if err := m.commandControl(
		w,
		r,
		t,
		func(c *results.Control) { c.Cancelled, c.Discarded = true, true },
		passes...,
	); err != nil {
		return err
	}
	m.Log.Warn("a pass's outputs were discarded", "run", t.Run, "pass", t.Pass, "by", wire.Bearer(r), "client",
		r.RemoteAddr)
	return m.answerChange(w, r, t)
}

// mayDiscard keeps all but admins to their own passes, and to those on which nobody else's work rests.
func (m *Manager) mayDiscard(r *http.Request, t request.Target) error {
	if m.Server.Allows(r, auth.Admin, r.URL.Path) == nil {
		return nil
	}
	pass, _ := m.db.Pass(t.Run, t.Pass)
	if pass.Owner != wire.Bearer(r) {
		return wire.Errorf(http.StatusForbidden, "%s owns no pass %s in run %d, "+
			"and the token does not allow discarding other passes", wire.Bearer(r), t.Pass, t.Run)
	}
	if user, found := m.othersUseOf(pass); found && !m.db.Control(t.Run, t.Pass).Discarded {
		return wire.Errorf(http.StatusConflict, "pass %s of run %d rests on these outputs, and is not yours: "+
			"have that one discarded first, or ask an admin", user.Name, user.Run)
	}
	return m.mayChange(r, t, pass.Redoes)
}

// othersUseOf finds a pass of another owner, or of none, that has its input or a file from a pass or its redos.
func (m *Manager) othersUseOf(pass results.Pass) (user results.Pass, found bool) {
	passes := m.db.Passes(pass.Run)
	first := lineage.FirstOf(pass.Name, passes)
	uses := func(source frame.Key) bool {
		return source.Run == pass.Run && lineage.FirstOf(source.Pass, passes) == first
	}
	for _, run := range m.db.Runs() {
		for _, p := range m.db.Passes(run) {
			if p.Owner != pass.Owner && slices.ContainsFunc(sourcesOf(p), uses) &&
				!m.db.Control(run, p.Name).Discarded {
				return p, true
			}
		}
	}
	return user, false
}

// sourcesOf lists a pass's files and, as keys with no stream, the passes that it follows.
func sourcesOf(p results.Pass) (sources []frame.Key) {
	for _, path := range p.Files {
		if key, err := frame.ParsePath(path); err == nil {
			sources = append(sources, key)
		}
	}
	for _, name := range p.Follows() {
		sources = append(sources, frame.Key{Run: p.Run, Pass: name})
	}
	return sources
}
