package keeper

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

// An output can be computed again, so nobody waits long for one that cannot be read. A keeper begins
// a redo: an ordinary pass over just those frames, with the program, build and parameters of the first.
// If the redo's output has the committed checksum, it is copied to the committed name. Otherwise it is
// the replacement, to which the result points. No result changes, so a needless redo costs only work.

// frameSets has some frames of each of several series.
type frameSets map[frame.Series]frame.Set

// replacements says, for a series of outputs and the name of a redo, for which frames that redo made other bytes.
// It is read without a lock, and so is replaced instead of changed.
type replacements map[frame.Series]map[string]frame.Set

// unreadable is the committed outputs that no store can serve now. It leaves out those whose frames
// are lost or beyond the run's end, which are not processed again. The caller holds mu.
func (k *keeper) unreadable(outputs frame.Series) frame.Set {
	done, failed := k.resultDB.Done(outputs)
	unreadable := k.view.Unreadable(outputs, done.Minus(failed))
	if unreadable.Empty() {
		return nil
	}
	record, _ := k.view.Run(outputs.Run)
	return unreadable.Minus(k.framesLost(outputs)).Intersect(k.plan(outputs.Run, outputs.Pass).Tasks(outputs.Stream, lengthOf(record)))
}

// unreplaced is the unreadable outputs that have no replacement to read either. The caller holds mu.
func (k *keeper) unreplaced(outputs frame.Series) frame.Set {
	frames := k.unreadable(outputs)
	for redo, replaced := range (*k.replacements.Load())[outputs] {
		frames = frames.Minus(replaced.Minus(k.unreplaced(outputs.InPass(redo))))
	}
	return frames
}

// replacedIn names the pass in which an unreadable output's replacement can be read, or is empty.
func (k *keeper) replacedIn(key frame.Key) string {
	redos := (*k.replacements.Load())[key.Series()]
	for _, redo := range slices.Sorted(maps.Keys(redos)) {
		if !redos[redo].Has(key.N) {
			continue
		}
		k.mu.Lock()
		replaced := k.unreadable(key.Series()).Minus(k.unreplaced(key.Series().InPass(redo))).Has(key.N)
		k.mu.Unlock()
		if replaced {
			return cmp.Or(k.replacedIn(key.InPass(redo)), redo) // the replacement may have been replaced in turn
		}
	}
	return ""
}

// redoOf is a pass that does all that another does again.
func redoOf(first results.Pass, name string) results.Pass {
	first.Name, first.Redoes, first.Distrusts = name, first.Name, ""
	return first
}

// redosOf picks the redos of one pass.
func redosOf(pass string, passes []results.Pass) []results.Pass {
	return slices.DeleteFunc(slices.Clone(passes), func(p results.Pass) bool { return p.Redoes != pass })
}

// givenUp is those of some frames that a redo took up and will give no output for: the program failed
// on them, or somebody cancelled it. Only a person begins another. The caller holds mu.
func (k *keeper) givenUp(redo results.Pass, stream string, frames frame.Set) frame.Set {
	outputs := frame.Series{Run: redo.Run, Pass: redo.Name, Stream: stream}
	done, failed := k.resultDB.Done(outputs)
	if k.resultDB.Control(redo.Run, redo.Name).Cancelled {
		return k.planOf(redo).Select(stream, frames).Minus(done.Minus(failed).Minus(k.unreadable(outputs)))
	}
	return frames.Intersect(failed)
}

// redoOutputs has outputs made again: at once if they have a loss record, and within store_grace if they
// only stay unreadable. A site that was destroyed may be silent for weeks, and silence records no loss.
func (k *keeper) redoOutputs(ctx context.Context) {
	watched, since := frameSets{}, time.Now() // the outputs that have been unreadable at every look since then
	for clock.Sleep(ctx, choreEvery) {
		unreadable, waitedOut := frameSets{}, time.Since(since) > k.Config.StoreGrace/2
		for pass := range k.passesWithUnreadableOutputs {
			passes, due := k.resultDB.Passes(pass.Run), frameSets{}
			for _, stream := range k.groupsOf(pass.Run, pass.Name) {
				outputs := frame.Series{Run: pass.Run, Pass: pass.Name, Stream: stream}
				k.mu.Lock()
				frames, lost := k.unreplaced(outputs), k.view.Summary(outputs).Lost
				unreadable[outputs], due[outputs] = frames.Minus(k.leftToOtherSite(pass, outputs, frames)), frames.Intersect(lost)
				k.mu.Unlock()
				if waitedOut {
					due[outputs] = due[outputs].Union(unreadable[outputs].Intersect(watched[outputs]))
				}
				for _, redo := range redosOf(pass.Name, passes) {
					due[outputs] = due[outputs].Minus(k.planOf(redo).Select(stream, frames))
					k.useRedone(ctx, outputs, frames, redo.Name)
				}
			}
			k.beginRedo(ctx, pass, due, passes)
		}
		for outputs, frames := range watched {
			watched[outputs] = frames.Intersect(unreadable[outputs])
		}
		if waitedOut {
			watched, since = unreadable, time.Now()
		}
	}
}

// leftToOtherSite is those of a redo's unreadable outputs that the other site has made while the sites are apart: no store has been heard
// to have them. It would take up a further redo just as it did this one, and so on without end. If its stores fail, its own keeper sees that.
// The caller holds mu.
func (k *keeper) leftToOtherSite(pass client.Pass, outputs frame.Series, unreadable frame.Set) frame.Set {
	if pass.Redoes == "" || !k.apart() {
		return nil
	}
	for _, h := range k.view.Holders(outputs) {
		unreadable = unreadable.Minus(h.Good()).Minus(h.Marked[frame.Pending]).Minus(h.Offline)
	}
	return unreadable
}

func (k *keeper) passesWithUnreadableOutputs(yield func(client.Pass) bool) {
	if k.ready() != nil {
		return
	}
	for _, run := range k.summaries() {
		for _, pass := range run.Passes {
			if pass.OutputsUnreadable > 0 && !yield(pass) {
				return
			}
		}
	}
}

// beginRedo begins a redo of some outputs, unless their pass is paused or cancelled. Every keeper tries. All that know
// the same passes choose the same name, and the ledger gives a name once, so no two of these redos share a frame.
func (k *keeper) beginRedo(ctx context.Context, of client.Pass, due frameSets, known []results.Pass) {
	plan := k.plan(of.Run, of.Name)
	redo := redoOf(plan.Pass, "")
	redo.Streams, redo.Frames, redo.Only = nil, nil, map[string]frame.Set{}
	for outputs, frames := range due {
		if !frames.Empty() {
			redo.Only[outputs.Stream] = plan.Spans(frames[:min(len(frames), client.MaxRanges/len(due))]) // the next redo has the rest
		}
	}
	if len(redo.Only) == 0 || k.resultDB.Control(of.Run, of.Name).Halted() != nil || k.resultDB.Problem() != nil {
		return
	}
	for n := 1; redo.Name == "" || slices.ContainsFunc(known, func(p results.Pass) bool { return p.Name == redo.Name }); n++ {
		redo.Name = fmt.Sprintf("%.48s-redo-%d", of.Name, n)
	}
	_, _, err := k.begin(ctx, redo)
	k.Log.Warn("beginning a redo of outputs that cannot be read", "run", of.Run, "pass", redo.Name, "error", err)
}

// useRedone restores or replaces those of some unreadable outputs that a redo has made again.
func (k *keeper) useRedone(ctx context.Context, outputs frame.Series, frames frame.Set, redo string) {
	all := *k.replacements.Load()
	replaced := all[outputs][redo]
	done, failed := k.resultDB.Done(outputs.InPass(redo))
	for n := range frames.Intersect(done).Minus(failed).Minus(replaced).All() {
		if same, err := k.restoreIfSame(ctx, outputs.At(n), redo); err != nil {
			k.Log.Warn("cannot yet restore an output", "output", outputs.At(n).String(), "error", err)
		} else if !same {
			replaced = replaced.With(n)
		}
	}
	if !replaced.Equal(all[outputs][redo]) {
		next := maps.Clone(all)
		next[outputs] = map[string]frame.Set{}
		maps.Copy(next[outputs], all[outputs])
		next[outputs][redo] = replaced
		k.replacements.Store(&next)
		k.mailbox.postResults(outputs)
	}
}

// restoreIfSame copies a redo's output to the name of the committed one, if their checksums are the same.
// The copy is pending, like a worker's, so it too is kept only on the ledger's word.
func (k *keeper) restoreIfSame(ctx context.Context, key frame.Key, redo string) (same bool, _ error) {
	committed, _, err := k.resultDB.Lookup(ctx, key)
	if err != nil {
		return false, err
	}
	redone, _, err := k.resultDB.Lookup(ctx, key.InPass(redo))
	if err != nil || redone.Sum != committed.Sum {
		return false, err
	}
	holders := k.holders(redone.Key, k.Self.Location)
	if len(holders) == 0 || !k.mine(key.Series()) {
		return true, nil
	}
	_, err = k.copyAs(ctx, found{Copy: frame.Copy{Key: redone.Key, Sum: redone.Sum}, store: holders[0]}, key, frame.Pending, promptly, protocol.Put)
	return true, err
}
