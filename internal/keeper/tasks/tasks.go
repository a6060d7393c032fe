package tasks

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// GroupsOf lists the names under which a pass has its results. The pass "" has the raw streams.
func (b *Board) GroupsOf(run uint64, pass string) []string {
	return b.db.Plan(run, pass).GroupNames(b.watch.StreamsOf(run))
}

// PostTasks works out the ready tasks of the runs that have changed, for the dispatcher. The caller holds the view's
// lock. After a restart that is every run, so once it has taken a tick it leaves all but the urgent ones to its next
// call.
func (b *Board) PostTasks() {
	if !b.db.Loaded() {
		return
	}
	if b.db.Problem() != nil {
		b.ledgerMissed = time.Now()
	}
	changed, began := b.changedRuns, time.Now()
	b.changedRuns = map[uint64]struct{}{}
	for run := range changed {
		if time.Since(began) > watch.Tick && !slices.Contains(*b.urgent.Load(), run) {
			b.changedRuns[run] = struct{}{}
			continue
		}
		groups := b.findTasks(run)
		before := b.mailbox.postGroups(run, groups)
		for outputs := range before {
			if _, still := groups[outputs]; !still {
				b.Dispatcher.Changed(outputs)
			}
		}
		for outputs, group := range groups {
			if (group.TooLarge == nil) != (before[outputs].TooLarge == nil) {
				b.view.TouchRun(run)
			}
			// Which inputs are missing may have changed even if the same tasks are ready.
			if done, _ := b.db.Done(outputs); !group.Ready.Union(before[outputs].Ready).Minus(done).Empty() {
				b.Dispatcher.Changed(outputs)
			}
		}
	}
}

// findTasks works out the state of a run's groups, and posts that of its rolling files.
func (b *Board) findTasks(run uint64) map[frame.Series]task.Group {
	groups := map[frame.Series]task.Group{}
	record, _ := b.view.Run(run)
	if record.Ended {
		b.awaitBuffers(run)
	}
	for _, pass := range b.db.Passes(run) {
		if pass.Rolls() && !record.Deleted() {
			b.postRolling(pass)
		}
		if !pass.Gathers() || record.Deleted() {
			continue
		}
		if plan := b.db.PlanOf(pass); b.SetAside(plan, record) == nil {
			b.findReady(plan.WithStreams(b.view.Streams(run)), groups)
		}
	}
	return groups
}

// TooLarge says why some of a pass's tasks cannot be leased, or is nil. In an open run that shows only once a task has
// its inputs.
func (b *Board) TooLarge(view *catalog.Facts, plan task.Plan, run inventory.RunRecord) error {
	if run.Ended {
		if err := plan.TooLarge(view.Streams(plan.Run), view.Owed(plan.Run)); err != nil {
			return err
		}
	}
	return b.mailbox.tooLarge(plan.Run, plan.Name)
}

// findReady adds the state of each of a pass's groups. The caller holds the view's lock.
func (b *Board) findReady(plan task.Plan, groups map[frame.Series]task.Group) {
	record, _ := b.view.Run(plan.Run)
	streams, owed := b.view.Streams(plan.Run), task.Owed(b.view.Owed(plan.Run))
	if record.Ended && plan.TooLarge(streams, owed) != nil {
		return
	}
	if _, restored := record.Parameters[client.RestoredFrom]; restored && !record.Ended {
		return // its frames come a stream at a time, for as long as the restore takes, so none is overdue
	}
	var due, rest frame.Set // the frames that may be given up on, and those that may if the detector has stopped
	if !b.db.Control(plan.Run, plan.Name).Cancelled {
		due = b.reached(plan)
		rest = restOfSpan(plan, record, due.End(), b.Config.Now().Deadline)
	}
	wait := b.unknownWait()
	for _, group := range plan.GroupNames(streams) {
		outputs := frame.Series{Run: plan.Run, Pass: plan.Name, Stream: group}
		done, _ := b.db.Done(outputs)
		awaited, toCome := due.Minus(plan.Spans(done)), rest.Minus(plan.Spans(done))
		overdue := func(raw frame.Series) frame.Set {
			own := owed(raw.Stream)
			if plan.Name != frame.Prompt {
				return b.overdueForLater(plan.Name, raw, awaited.Intersect(own), wait)
			}
			return b.overdueForPrompt(raw, awaited.Intersect(own), toCome.Intersect(own), wait)
		}
		groups[outputs] = plan.Group(group, owed, func(s frame.Series) task.Supply {
			return b.supply(plan, s, b.absences(&b.view.Facts, plan, s, overdue))
		})
	}
}

// supply adds to a source's absences what this site can read of it. The caller holds the view's lock.
func (b *Board) supply(plan task.Plan, s frame.Series, supply task.Supply) task.Supply {
	own := frame.Span(0, math.MaxUint32)
	for redo, redone := range plan.Instead[s.Stream] {
		b.supplyFrom(&supply, s.InPass(redo), redone)
		_, failedAgain := b.db.Done(s.InPass(redo))
		supply.Missing = supply.Missing.Minus(redone).Union(failedAgain.Intersect(redone))
		own = own.Minus(redone)
	}
	b.supplyFrom(&supply, s, own)
	return supply
}

// supplyFrom adds to a supply those of some frames or committed outputs that this site can read,
// or whose replacements it can. It returns the ones that it can read themselves. The caller holds the view's lock.
func (b *Board) supplyFrom(supply *task.Supply, s frame.Series, wanted frame.Set) (here frame.Set) {
	here = b.view.Summary(s).Here.Intersect(wanted)
	if !s.Raw() {
		done, failed := b.db.Done(s)
		here = here.Intersect(done).Minus(failed)
	}
	supply.Here = supply.Here.Union(here)
	redos := b.lineage.Replacements(s)
	for _, redo := range slices.Sorted(maps.Keys(redos)) {
		replaced := b.supplyFrom(
			supply,
			s.InPass(redo),
			redos[redo].Intersect(wanted).Intersect(b.lineage.Unreadable(&b.view.Facts, s)).Minus(supply.Here),
		)
		if supply.Replaced == nil {
			supply.Replaced = map[string]frame.Set{}
		}
		supply.Replaced[redo] = supply.Replaced[redo].Union(replaced)
	}
	return here
}

// reached is the frame numbers that a run's end calls for. In an open run it is those that any stream has had, and the
// rest of their tasks' spans below the highest, which every stream may have skipped. It leaves out numbers that may be
// strays, since the other streams have yet to close those frames. The caller holds the view's lock.
func (b *Board) reached(plan task.Plan) frame.Set {
	if record, _ := b.view.Run(plan.Run); record.Ended {
		return b.view.Owed(plan.Run)("")
	}
	var numbers frame.Set
	for _, s := range b.view.Series(plan.Run, "") {
		numbers = numbers.Union(b.view.Offered(s).Intersect(frame.Span(0, b.view.InStep(s))))
	}
	return plan.Spans(plan.TasksOf(numbers)).Intersect(frame.Span(0, numbers.End()))
}

// restOfSpan is the frames that an open run's last task still lacks, if the detector has sent so many. It is empty for
// a span that takes over half the deadline, such as a whole run: that task could not be on time, and so had better be
// whole.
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

// unknownWait is how long a task now waits for a frame. If the sites are apart, the other
// may well have the frame, so it gets most of the deadline to take the task up. The caller holds the view's lock.
func (b *Board) unknownWait() time.Duration {
	if b.watch.Apart() {
		return timing.ApartWait(b.Config.Now().Deadline)
	}
	return timing.UnknownWait(b.Config.Now().Deadline)
}

// overdueForPrompt is the frames that no answering machine has had, for as long as a prompt task may wait. Those that
// are awaited should have closed. Those to come have not, so their wait begins again whenever the detector gets one
// frame further. The caller holds the view's lock.
func (b *Board) overdueForPrompt(raw frame.Series, awaited, toCome frame.Set, wait time.Duration) frame.Set {
	overdue := b.waitFor(raw, b.view.Unreadable(raw, awaited.Minus(b.view.Summary(raw).Lost)), wait)
	var next frame.Set
	if !toCome.Empty() {
		next = frame.SetOf(toCome[0].From)
	}
	if stopped := !b.waitFor(raw.InPass(frame.Prompt), next, wait).Empty(); stopped {
		overdue = overdue.Union(b.view.Unreadable(raw, toCome))
	}
	return b.giveUpOn(raw, overdue)
}

// waitFor returns those of some frames that it has been given, under this name, at every call for so long. The caller
// holds the view's lock.
func (b *Board) waitFor(name frame.Series, frames frame.Set, wait time.Duration) (overdue frame.Set) {
	b.unknown[name], overdue = b.unknown[name].Look(time.Now(), frames, wait)
	if len(b.unknown[name]) == 0 {
		delete(b.unknown, name)
	} else {
		b.changedRuns[name.Run] = struct{}{} // time alone will change it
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
	addChecksums(ctx, inputs, doubled, s.db.Lookup)
	return inputs
}

// addChecksums gives the inputs that are outputs their committed checksums, for as long as ctx lasts: the results of a
// long span may lie in thousands of packs.
//
// A store gives out only an output that a ledger has named the winner, so the checksum is mostly just a second guard.
// But after a restore with a loss, a name can have two winners. So the inputs at the doubled places go first, and none
// of them can be fetched without its checksum.
func addChecksums(
	ctx context.Context, inputs []protocol.Input, doubled []int,
	lookUp func(context.Context, frame.Key) (results.Result, bool, error),
) {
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

func (b *Board) source(name frame.Series) source {
	s := source{Series: name}
	_, s.failed = b.db.Done(name)
	view := b.watch.Snapshot(name.Run)
	summary := view.Summary(name)
	s.lost, s.conflicts = summary.Lost.Union(b.lineage.LostForGood(view, name)), summary.Conflicts
	s.stores = slices.DeleteFunc(view.Holders(name), func(h catalog.Holder) bool {
		return h.Location != b.Self.Location || !h.Up
	})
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
	case !s.lost.Has(n):
		return client.Unknown
	}
	return client.Lost
}

// PromptResults is the frames of a raw series whose prompt task has a result, and those of them whose task failed.
func (b *Board) PromptResults(raw frame.Series) (done, failed frame.Set) {
	plan := b.db.Plan(raw.Run, frame.Prompt)
	done, failed = b.db.Done(frame.Series{Run: raw.Run, Pass: frame.Prompt, Stream: plan.GroupOf(raw.Stream)})
	return plan.Spans(done), plan.Spans(failed)
}

// Unprocessed is those of some raw frames that the prompt pass has yet to give a result for.
func (b *Board) Unprocessed(raw frame.Series, frames frame.Set) frame.Set {
	if b.db.Plan(raw.Run, frame.Prompt).GroupOf(raw.Stream) == "" || b.db.Control(raw.Run, frame.Prompt).Cancelled {
		return nil
	}
	done, _ := b.PromptResults(raw)
	return frames.Minus(done)
}
