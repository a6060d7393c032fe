package keeper

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/task"
	"github.com/halcyon-daq/butterfly/internal/timing"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// Package task decides what the tasks of a pass with groups, a span or an input are, and which are ready.
// This file tells it what the catalog and the ledger say of their inputs. A pass that has none of those
// keys needs nothing here: a frame that the site can read is a task that is ready.

// plan is a pass's plan. One that has not begun is taken to have a task for each frame.
func (k *keeper) plan(run uint64, pass string) task.Plan {
	p, _ := k.resultDB.Pass(run, pass)
	p.Run, p.Name = run, pass
	return k.planOf(p)
}

func (k *keeper) planOf(p results.Pass) task.Plan {
	return task.NewPlan(p, func(name string) results.Pass {
		input, _ := k.resultDB.Pass(p.Run, name)
		return input
	})
}

// lengthOf is how many frames a run's streams are to have.
func lengthOf(run inventory.RunRecord) task.Length {
	if !run.Ended {
		return task.Endless
	}
	return func(string) uint32 { return run.Frames }
}

// groupsOf lists the names under which a pass has its results. The pass "" has the raw streams.
func (k *keeper) groupsOf(run uint64, pass string) []string {
	return k.plan(run, pass).GroupNames(k.streamsOf(run))
}

// postTasks works out the ready tasks of the runs that have changed, for the dispatcher. The caller holds mu.
// After a restart that is every run, so once it has taken a tick it leaves all but the urgent ones to its next call.
func (k *keeper) postTasks() {
	if !k.resultDB.Loaded() {
		return
	}
	if k.resultDB.Problem() != nil {
		k.ledgerMissed = time.Now()
	}
	changed, began := k.changedRuns, time.Now()
	k.changedRuns = map[uint64]struct{}{}
	for run := range changed {
		if time.Since(began) > tick && !slices.Contains(*k.urgent.Load(), run) {
			k.changedRuns[run] = struct{}{}
			continue
		}
		groups := map[frame.Series]task.Group{}
		record, _ := k.view.Run(run)
		for _, pass := range k.resultDB.Passes(run) {
			if !pass.Gathers() || record.Deleted() {
				continue
			}
			if plan := k.planOf(pass); k.setAside(plan, record) == nil {
				k.findReady(plan.WithStreams(k.streams(run)), groups)
			}
		}
		before := k.mailbox.postGroups(run, groups)
		for outputs := range before {
			if _, still := groups[outputs]; !still {
				k.dispatcher.Changed(outputs)
			}
		}
		for outputs, group := range groups {
			if (group.TooLarge == nil) != (before[outputs].TooLarge == nil) {
				k.outdateSummary(run)
			}
			// Which inputs are missing may have changed even if the same tasks are ready.
			if done, _ := k.resultDB.Done(outputs); !group.Ready.Union(before[outputs].Ready).Minus(done).Empty() {
				k.dispatcher.Changed(outputs)
			}
		}
	}
}

// tooLarge says why some of a pass's tasks cannot be leased, or is nil. In an open run that shows only once a task has its inputs.
func (k *keeper) tooLarge(plan task.Plan, run inventory.RunRecord) error {
	if run.Ended && plan.TooLarge(run.Frames) != nil {
		return plan.TooLarge(run.Frames)
	}
	return k.mailbox.tooLarge(plan.Run, plan.Name)
}

// findReady adds the state of each of a pass's groups. The caller holds mu.
func (k *keeper) findReady(plan task.Plan, groups map[frame.Series]task.Group) {
	record, _ := k.view.Run(plan.Run)
	if record.Ended && plan.TooLarge(record.Frames) != nil {
		return
	}
	if _, restored := record.Parameters[client.RestoredFrom]; restored && !record.Ended {
		return // its frames come a stream at a time, for as long as the restore takes, so none is overdue
	}
	var due, rest frame.Set // the frames that may be given up on, and those that may if the detector has stopped
	if plan.Name == frame.Prompt && !k.resultDB.Control(plan.Run, plan.Name).Cancelled {
		due = k.reached(plan)
		rest = restOfSpan(plan, record, due.End(), k.Config.Deadline)
	}
	wait := k.unknownWait()
	// A keeper that was cut off may find the ledger again before it hears of the frames that came meanwhile.
	behind := time.Since(k.ledgerMissed) < timing.PeerSilence
	for _, group := range plan.GroupNames(k.streams(plan.Run)) {
		outputs := frame.Series{Run: plan.Run, Pass: plan.Name, Stream: group}
		done, _ := k.resultDB.Done(outputs)
		awaited, toCome := due.Minus(plan.Spans(done)), rest.Minus(plan.Spans(done))
		groups[outputs] = plan.Group(group, lengthOf(record), func(s frame.Series) task.Supply {
			_, failed := k.resultDB.Done(s)
			supply, own := task.Supply{Missing: k.lostForGood(s).Union(failed)}, frame.Span(0, math.MaxUint32)
			for redo, redone := range plan.Instead[s.Stream] {
				k.supplyFrom(&supply, s.InPass(redo), redone)
				supply.Missing, own = supply.Missing.Minus(redone), own.Minus(redone)
			}
			k.supplyFrom(&supply, s, own)
			if plan.Name == frame.Prompt { // no other pass has a deadline
				if overdue := k.overdue(s, awaited.Minus(supply.Missing), toCome, wait); !behind {
					supply.Unknown = overdue
				}
			}
			return supply
		})
	}
}

// supplyFrom adds to a supply those of some frames or committed outputs that this site can read,
// or whose replacements it can. It returns the ones that it can read themselves. The caller holds mu.
func (k *keeper) supplyFrom(supply *task.Supply, s frame.Series, wanted frame.Set) (here frame.Set) {
	here = k.view.Summary(s).Here.Intersect(wanted)
	if !s.Raw() {
		done, failed := k.resultDB.Done(s)
		here = here.Intersect(done).Minus(failed)
	}
	supply.Here = supply.Here.Union(here)
	redos := (*k.replacements.Load())[s]
	for _, redo := range slices.Sorted(maps.Keys(redos)) {
		replaced := k.supplyFrom(supply, s.InPass(redo), redos[redo].Intersect(wanted).Intersect(k.unreadable(s)).Minus(supply.Here))
		if supply.Replaced == nil {
			supply.Replaced = map[string]frame.Set{}
		}
		supply.Replaced[redo] = supply.Replaced[redo].Union(replaced)
	}
	return here
}

// lostForGood is the raw frames that are lost, or the outputs that nobody has and nobody can make. The caller holds mu.
func (k *keeper) lostForGood(s frame.Series) frame.Set {
	if s.Raw() {
		return k.view.Summary(s).Lost
	}
	lost := k.framesLost(s)
	done, _ := k.resultDB.Done(s)
	return lost.Minus(done).Union(lost.Intersect(k.view.Summary(s).Lost))
}

// framesLost is the tasks that are one frame, and whose frame is lost. Any other task runs whatever it lacks. The caller holds mu.
func (k *keeper) framesLost(outputs frame.Series) frame.Set {
	if p, _ := k.resultDB.Pass(outputs.Run, outputs.Pass); p.Gathers() {
		return nil
	}
	return k.view.Summary(outputs.InPass("")).Lost
}

// reached is the frame numbers that a run's end calls for. In an open run it is those that any stream has had, and the rest
// of their tasks' spans below the highest, which every stream may have skipped. It leaves out numbers that may be strays,
// since the other streams have yet to close those frames. The caller holds mu.
func (k *keeper) reached(plan task.Plan) frame.Set {
	if record, _ := k.view.Run(plan.Run); record.Ended {
		return frame.Span(0, record.Frames)
	}
	var numbers frame.Set
	for _, s := range k.view.Series(plan.Run, "") {
		numbers = numbers.Union(k.view.Record(s).Offered().Intersect(frame.Span(0, k.view.Summary(s).InStep)))
	}
	return plan.Spans(plan.TasksOf(numbers)).Intersect(frame.Span(0, numbers.End()))
}

// restOfSpan is the frames that an open run's last task still lacks, if the detector has sent so many. It is empty for a span
// that takes over half the deadline, such as a whole run: that task could not be on time, and so had better be whole.
func restOfSpan(plan task.Plan, run inventory.RunRecord, sent uint32, deadline time.Duration) frame.Set {
	if run.Ended || sent == 0 {
		return nil
	}
	span := plan.Spans(plan.TasksOf(frame.SetOf(sent - 1)))
	if time.Duration(span.Len()) > deadline/2/cmp.Or(run.Period, time.Second) {
		return nil
	}
	return span.Minus(frame.Span(0, sent))
}

// apart reports whether the sites seem to be cut apart: the other is in the ledger, and none of its stores answers. The caller holds mu.
func (k *keeper) apart() bool {
	heard := slices.ContainsFunc(k.view.Sources(), func(s *catalog.Source) bool {
		return s.Up && s.Role == cluster.Store && s.Location != k.Self.Location
	})
	return !heard && k.resultDB.OtherSiteLive()
}

// unknownWait is how long a prompt task now waits for a frame. If the sites are apart, the other
// may well have the frame, so it gets most of the deadline to take the task up. The caller holds mu.
func (k *keeper) unknownWait() time.Duration {
	if k.apart() {
		return timing.ApartWait(k.Config.Deadline)
	}
	return timing.UnknownWait(k.Config.Deadline)
}

// overdue is the frames that no answering machine has had, for as long as a prompt task may wait. Those that are awaited should have closed.
// Those to come have not, so their wait begins again whenever the detector gets one frame further. The caller holds mu.
func (k *keeper) overdue(raw frame.Series, awaited, toCome frame.Set, wait time.Duration) frame.Set {
	overdue := k.waitFor(raw, k.view.Unreadable(raw, awaited), wait)
	var next frame.Set
	if !toCome.Empty() {
		next = frame.SetOf(toCome[0].From)
	}
	if stopped := !k.waitFor(raw.InPass(frame.Prompt), next, wait).Empty(); stopped {
		overdue = overdue.Union(k.view.Unreadable(raw, toCome))
	}
	return overdue
}

// waitFor returns those of some frames that it has been given, under this name, at every call for so long. The caller holds mu.
func (k *keeper) waitFor(name frame.Series, frames frame.Set, wait time.Duration) (overdue frame.Set) {
	k.unknown[name], overdue = k.unknown[name].Look(time.Now(), frames, wait)
	if len(k.unknown[name]) == 0 {
		delete(k.unknown, name)
	} else {
		k.changedRuns[name.Run] = struct{}{} // time alone will change it
	}
	return overdue
}

// Inputs says where a worker finds each input of an attempt, or why it has to do without.
func (s site) Inputs(ctx context.Context, plan task.Plan, lease work.Lease) (inputs []protocol.Input) {
	var from source
	var doubled []int
	for in := range plan.Inputs(lease.Key, lease.Scope) {
		key := in.Read
		if from.Series != key.Series() {
			from = s.source(key.Series())
		}
		input := protocol.Input{Stream: key.Stream, N: in.Frame}
		if in.Missing {
			input.Missing = from.whyMissing(key.N)
		} else {
			input.Key, input.Holders = key, from.holders(key.N)
		}
		if from.conflicts.Has(key.N) {
			doubled = append(doubled, len(inputs))
		}
		inputs = append(inputs, input)
	}
	addChecksums(ctx, inputs, doubled, s.resultDB.Lookup)
	return inputs
}

// addChecksums gives the inputs that are outputs their committed checksums, for as long as ctx lasts: the results of a long span may lie in thousands of packs.
//
// A store gives out only an output that a ledger has named the winner, so the checksum is mostly just a second guard. But after a restore with a loss,
// a name can have two winners. So the inputs at the doubled places go first, and none of them can be fetched without its checksum.
func addChecksums(ctx context.Context, inputs []protocol.Input, doubled []int, lookUp func(context.Context, frame.Key) (results.Result, bool, error)) {
	add := func(in *protocol.Input) (lacking bool) {
		lacks := func() bool { return in.Key.Pass != "" && in.Sum == frame.Sum{} }
		if lacks() && ctx.Err() == nil {
			result, _, _ := lookUp(ctx, in.Key)
			in.Sum = result.Sum
		}
		return lacks()
	}
	for _, i := range doubled {
		if add(&inputs[i]) {
			inputs[i].Holders = nil
		}
	}
	for i := range inputs {
		add(&inputs[i])
	}
}

// A source is what the keeper knew of a series of inputs, so that thousands of them need not each take its lock.
type source struct {
	frame.Series
	stores                  []catalog.Holder // this site's that are up
	lost, failed, conflicts frame.Set
}

func (k *keeper) source(name frame.Series) source {
	s := source{Series: name}
	_, s.failed = k.resultDB.Done(name)
	k.mu.Lock()
	defer k.mu.Unlock()
	summary := k.view.Summary(name)
	s.lost, s.conflicts = summary.Lost, summary.Conflicts
	s.stores = slices.DeleteFunc(slices.Clone(k.view.Holders(name)), func(h catalog.Holder) bool { return h.Location != k.Self.Location || !h.Up })
	return s
}

func (s source) holders(n uint32) (names []string) {
	for _, h := range s.stores {
		if h.Marked[frame.Primary].Has(n) || h.Marked[frame.Extra].Has(n) {
			names = append(names, h.Name)
		}
	}
	return names
}

func (s source) whyMissing(n uint32) string {
	switch {
	case s.failed.Has(n):
		return client.Failed
	case s.Raw() && !s.lost.Has(n):
		return client.Unknown
	}
	return client.Lost
}

// redoCommand is what a person types to have one task processed again.
func redoCommand(run uint64, pass, group string, frames frame.Set) string {
	return fmt.Sprintf("butterfly reprocess %d NEW-PASS --redoes %s --streams %s --frames %s", run, pass, group, frames)
}

// promptResults is the frames of a raw series whose prompt task has a result, and those of them whose task failed.
func (k *keeper) promptResults(raw frame.Series) (done, failed frame.Set) {
	plan := k.plan(raw.Run, frame.Prompt)
	done, failed = k.resultDB.Done(frame.Series{Run: raw.Run, Pass: frame.Prompt, Stream: plan.GroupOf(raw.Stream)})
	return plan.Spans(done), plan.Spans(failed)
}

// unprocessed is those of some raw frames that the prompt pass has yet to give a result for.
func (k *keeper) unprocessed(raw frame.Series, frames frame.Set) frame.Set {
	if k.plan(raw.Run, frame.Prompt).GroupOf(raw.Stream) == "" || k.resultDB.Control(raw.Run, frame.Prompt).Cancelled {
		return nil
	}
	done, _ := k.promptResults(raw)
	return frames.Minus(done)
}
