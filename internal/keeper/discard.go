package keeper

import (
	"context"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// An admin gets the room of a later pass's outputs back by discarding them. The ledger records that, and cancels the pass in the same step.
// Each site then deletes whatever copies it sees, for as long as the run exists, so one that was away or comes back with an old disk does too.

// discardPass gives a pass's outputs up. Its results stay.
func (k *keeper) discardPass(w http.ResponseWriter, r *http.Request, t target) error {
	if err := k.resultDB.CatchUp(r.Context()); err != nil { // a pass that reads this one may have just begun at another keeper
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell which passes run %d has: %v", t.Run, err)
	}
	if _, err := k.pass(r.Context(), t); err != nil {
		return err
	}
	passes := k.resultDB.Passes(t.Run)
	first := firstOf(t.Pass, passes)
	if first == frame.Prompt {
		return wire.Errorf(http.StatusConflict, "the outputs of the prompt pass and of its redos go only with their run")
	}
	for _, p := range passes {
		if p.Input == "" || firstOf(p.Input, passes) != first {
			continue
		}
		if reader, err := k.pass(r.Context(), target{Run: t.Run, Pass: p.Name}); err != nil {
			return err
		} else if !reader.Over() {
			return wire.Errorf(http.StatusConflict, "pass %s still needs these outputs: wait for it, or cancel it", p.Name)
		}
	}
	if err := k.commandControl(w, r, t, func(c *results.Control) { c.Cancelled, c.Discarded = true, true }); err != nil {
		return err
	}
	k.Log.Warn("a pass's outputs were discarded", "run", t.Run, "pass", t.Pass, "by", wire.Bearer(r), "client", r.RemoteAddr)
	return k.getPass(w, r, t)
}

// discarded reports whether a series is outputs that were given up.
func (k *keeper) discarded(s frame.Series) bool {
	return s.Discardable() && k.resultDB.Control(s.Run, s.Pass).Discarded
}

// deleteDiscarded has the site's stores delete the outputs that were given up.
func (k *keeper) deleteDiscarded(ctx context.Context) {
	for clock.Sleep(ctx, choreEvery) {
		if k.ready() != nil {
			continue
		}
		for run, passes := range k.resultDB.Discarded() {
			for _, pass := range passes {
				k.deleteOutputs(ctx, run, pass)
			}
		}
	}
}

func (k *keeper) deleteOutputs(ctx context.Context, run uint64, pass string) {
	copies := map[*cluster.Node][]protocol.Selection{}
	k.mu.Lock()
	for _, name := range k.view.Series(run, pass) {
		for _, h := range k.view.Holders(name) {
			frames := h.Good().Union(h.Marked[frame.Pending]).Lowest(protocol.MaxSelection) // the next turn has the rest
			if h.Up && h.Location == k.Self.Location && !frames.Empty() && name.Discardable() && k.mine(name) {
				copies[h.Node] = append(copies[h.Node], protocol.Selection{Series: name, Frames: frames})
			}
		}
	}
	k.mu.Unlock()
	for store, selections := range copies {
		for _, selection := range selections {
			if _, err := protocol.Discard.Call(ctx, k.Client, store, selection); err != nil {
				k.Log.Warn("cannot yet delete discarded outputs", "outputs", selection.Series.String(), "error", err)
				break
			}
		}
	}
}
