package lineage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// An output can be computed again, so nobody waits long for one that cannot be read. A keeper begins
// a redo: an ordinary pass over just those frames, with the program, build and parameters of the first.
// If the redo's output has the committed checksum, it is copied to the committed name. Otherwise it is
// the replacement, to which the result points. No result changes, so a needless redo costs only work.

// FrameSets has some frames of each of several series.
type FrameSets map[frame.Series]frame.Set

// replacements says, for a series of outputs and the name of a redo, for which frames that redo made other bytes.
// It is read without a lock, and so is replaced instead of changed.
type replacements map[frame.Series]map[string]frame.Set

// Unreadable is the committed outputs that no store can serve now. It leaves out those whose frames
// are lost or beyond the run's end, which are not processed again.
func (j *Judge) Unreadable(view *catalog.Facts, outputs frame.Series) frame.Set {
	done, failed := j.db.Done(outputs)
	unreadable := view.Unreadable(outputs, done.Minus(failed))
	if unreadable.Empty() {
		return nil
	}
	return unreadable.Minus(j.FramesLost(view, outputs)).
		Intersect(j.db.Plan(outputs.Run, outputs.Pass).Tasks(outputs.Stream, view.Owed(outputs.Run)))
}

// Unreplaced is the unreadable outputs that have no replacement to read either.
func (j *Judge) Unreplaced(view *catalog.Facts, outputs frame.Series) frame.Set {
	frames := j.Unreadable(view, outputs)
	for redo, replaced := range (*j.replacements.Load())[outputs] {
		frames = frames.Minus(replaced.Minus(j.Unreplaced(view, outputs.InPass(redo))))
	}
	return frames
}

// replacedIn names the pass in which an unreadable output's replacement can be read, or is empty.
func (j *Judge) replacedIn(key frame.Key) string {
	redos := (*j.replacements.Load())[key.Series()]
	for _, redo := range slices.Sorted(maps.Keys(redos)) {
		if !redos[redo].Has(key.N) {
			continue
		}
		view := j.watch.Snapshot(key.Run)
		replaced := j.Unreadable(view, key.Series()).Minus(j.Unreplaced(view, key.Series().InPass(redo))).Has(key.N)
		if replaced {
			return cmp.Or(j.replacedIn(key.InPass(redo)), redo) // the replacement may have been replaced in turn
		}
	}
	return ""
}

// Serving is the result whose object is read for another's output and files. That is the same one, unless it cannot be
// read and a redo has made it again with only another log. Such an object cannot be copied to the committed name.
func (j *Judge) Serving(ctx context.Context, r results.Result) results.Result {
	if redo := j.replacedIn(r.Key); redo != "" && !j.db.IsDiscarded(r.Key.Series()) {
		if again, found, _ := j.db.Lookup(ctx, r.Key.InPass(redo)); found && again.SameButForLog(r) &&
			!j.Inquire(r.Key.Run).distrusted(again) {
			return again
		}
	}
	return r
}

// RedoOf is a pass that does all that another does again.
func RedoOf(first results.Pass, name string) results.Pass {
	first.Name, first.Redoes, first.Distrusts, first.Retry, first.Optional = name, first.Name, "", false, false
	return first
}

// RedosOf picks the redos of one pass.
func RedosOf(pass string, passes []results.Pass) []results.Pass {
	return slices.DeleteFunc(slices.Clone(passes), func(p results.Pass) bool { return p.Redoes != pass })
}

// GivenUp is those of some frames that a redo took up and will give no output for: the program failed
// on them, or somebody cancelled it. Only a person begins another.
func (j *Judge) GivenUp(view *catalog.Facts, redo results.Pass, stream string, frames frame.Set) frame.Set {
	outputs := frame.Series{Run: redo.Run, Pass: redo.Name, Stream: stream}
	done, failed := j.db.Done(outputs)
	if j.db.Control(redo.Run, redo.Name).Cancelled {
		return j.db.PlanOf(redo).Select(stream, frames).Minus(done.Minus(failed).Minus(j.Unreadable(view, outputs)))
	}
	return frames.Intersect(failed)
}

// UseRedone restores or replaces those of some unreadable outputs that a redo has made again.
func (j *Judge) UseRedone(ctx context.Context, outputs frame.Series, frames frame.Set, redo string) {
	all := *j.replacements.Load()
	replaced := all[outputs][redo]
	done, failed := j.db.Done(outputs.InPass(redo))
	for n := range frames.Intersect(done).Minus(failed).Minus(replaced).All() {
		if same, err := j.restoreIfSame(ctx, outputs.At(n), redo); err != nil {
			j.Log.Warn("cannot yet restore an output", "output", outputs.At(n).String(), "error", err)
		} else if !same {
			replaced = replaced.With(n)
		}
	}
	if !replaced.Equal(all[outputs][redo]) {
		next := maps.Clone(all)
		next[outputs] = map[string]frame.Set{}
		maps.Copy(next[outputs], all[outputs])
		next[outputs][redo] = replaced
		j.replacements.Store(&next)
		j.watch.ResultsChanged(outputs)
	}
}

// restoreIfSame copies a redo's output to the name of the committed one, if their checksums are the same.
// The copy is pending, like a worker's, so it too is kept only on the ledger's word.
func (j *Judge) restoreIfSame(ctx context.Context, key frame.Key, redo string) (same bool, _ error) {
	committed, _, err := j.db.Lookup(ctx, key)
	if err != nil {
		return false, err
	}
	redone, _, err := j.db.Lookup(ctx, key.InPass(redo))
	if err != nil || redone.Sum != committed.Sum {
		return false, err
	}
	holders := j.watch.Holders(redone.Key, j.Self.Location)
	if len(holders) == 0 || !j.watch.Mine(key.Series()) {
		return true, nil
	}
	_, err = j.locator.CopyAs(ctx, locate.Copy{
		Copy: frame.Copy{Key: redone.Key, Sum: redone.Sum}, Store: holders[0],
	}, key, frame.Pending, watch.Promptly, protocol.Put)
	return true, err
}

// OwedTo is what a run's streams owe it.
func (j *Judge) OwedTo(run uint64) task.Owed {
	return j.watch.Snapshot(run).Owed(run)
}

// endOf is the end of those of a run's streams that have none of their own.
func endOf(run inventory.RunRecord) uint32 { return run.Extent("", nil).To }

// LostForGood is the raw frames that are lost, or the outputs that nobody has and nobody can make.
func (j *Judge) LostForGood(view *catalog.Facts, s frame.Series) frame.Set {
	if s.Raw() {
		return view.Summary(s).Lost
	}
	lost := j.FramesLost(view, s)
	done, _ := j.db.Done(s)
	return lost.Minus(done).Union(lost.Intersect(view.Summary(s).Lost))
}

// FramesLost is the tasks that are one frame, and whose frame is lost. Any other task runs whatever it lacks.
func (j *Judge) FramesLost(view *catalog.Facts, outputs frame.Series) frame.Set {
	p, _ := j.db.Pass(outputs.Run, outputs.Pass)
	if p.ListsInputs() {
		return nil
	}
	return j.db.PlanOf(p).TasksLost(view.Summary(outputs.InPass("")).Lost)
}

// RedoCommand is what a person types to have one task processed again.
func RedoCommand(run uint64, pass, group string, frames frame.Set) string {
	return fmt.Sprintf("butterfly reprocess %d NEW-PASS --redoes %s --streams %s --frames %s", run, pass, group, frames)
}
