package keeper

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/task"
	"github.com/halcyon-daq/butterfly/internal/timing"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

const (
	// maxWorkerName is the length of NODE/JOB at its longest.
	maxWorkerName = 64 + 1 + 64

	// A followed listing is flushed every flushEvery, and gets a blank line every
	// keepAlive, so that its reader can tell a quiet pass from a dead keeper.
	flushEvery = 20 * time.Millisecond
	keepAlive  = time.Second
)

func checkParameters(parameters map[string]string) error {
	if err := cluster.CheckParameters(parameters); err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	return nil
}

// passes lists a run's passes. Every run has the prompt pass, begun or not.
func (k *keeper) passes(run uint64) []results.Pass {
	passes := k.resultDB.Passes(run)
	if !slices.ContainsFunc(passes, func(p results.Pass) bool { return p.Name == frame.Prompt }) {
		passes = append([]results.Pass{{Run: run, Name: frame.Prompt}}, passes...)
	}
	return passes
}

// progress counts a pass's results against the catalog. The caller holds mu.
func (k *keeper) progress(p results.Pass) client.Pass {
	record, _ := k.view.Run(p.Run)
	control, waiting := k.resultDB.Control(p.Run, p.Name), ""
	if _, begun := k.resultDB.Pass(p.Run, p.Name); !begun {
		p, waiting = k.promptOf(p.Run, record), k.whyNotBegun(record)
	}
	pass := client.Pass{
		Run: p.Run, Name: p.Name, ProgramID: control.ProgramID, AcceptFailures: control.AcceptFailures, Discarded: control.Discarded,
		PassSpec: p.PassSpec,
	}
	pass.Only = nil // see getPass

	if err := k.setAside(k.planOf(p), record); err != nil {
		return setAsideAs(pass, control, err)
	}

	plan, redos, cure := k.planOf(p).WithStreams(k.streams(p.Run)), redosOf(p.Name, k.resultDB.Passes(p.Run)), ""
	known := func(stream string) uint32 { return k.view.Summary(frame.Series{Run: p.Run, Stream: stream}).Known }
	length := task.Length(known)
	if !record.Ended {
		length = plan.InWholeSpans(known)
	}
	for _, group := range plan.GroupNames(k.streams(p.Run)) {
		outputs := frame.Series{Run: p.Run, Pass: p.Name, Stream: group}
		selected := plan.Tasks(group, length)
		done, failed := k.resultDB.Done(outputs)
		if record.Ended { // a forced end leaves results beyond it, which are no part of the pass
			done, failed = done.Intersect(selected), failed.Intersect(selected)
		}
		lost, unreadable := selected.Intersect(k.framesLost(outputs)).Minus(done), k.unreplaced(outputs)
		pass.Due += selected.Minus(lost).Union(done).Len()
		pass.Done += done.Len()
		pass.Failed += failed.Len()
		pass.Lost += lost.Len()
		pass.OutputsLost += k.view.Summary(outputs).Lost.Len()
		pass.OutputsUnreadable += unreadable.Len()
		if unreadable.Empty() {
			continue
		}
		for _, redo := range redos {
			if givenUp := k.givenUp(redo, group, unreadable); !givenUp.Empty() {
				cure = redoCommand(p.Run, p.Name, group, plan.Spans(givenUp[:1]))
			}
		}
	}
	if control.Discarded { // nobody is to be alarmed, and nothing is to be made again
		pass.OutputsLost, pass.OutputsUnreadable = 0, 0
	}
	unaccounted := 0
	if p.Gathers() { // its tasks do without frames, so it may have all its results before each frame is accounted for
		for _, raw := range k.rawSeries(p.Run) {
			summary := k.view.Summary(raw)
			lost, _ := plan.Reads(raw.Stream, summary.Lost.Minus(summary.BeyondEnd))
			unknown, _ := plan.Reads(raw.Stream, frame.Span(0, record.Frames).Minus(summary.Lost).Minus(turnedUp(summary)))
			pass.Lost, unaccounted = pass.Lost+lost.Len(), unaccounted+unknown.Len()
		}
	}
	pass.Distrusted = k.anyDistrust(p)
	pass.Stalled = k.conflict(p.Run, p.Name, record)
	pass.Conflict = pass.Stalled != "" && !control.Cancelled
	pass.Stalled = cmp.Or(pass.Stalled, k.conflictAbove(p, record))
	pass.Incomplete = whyIncomplete(pass, control, record, unaccounted)
	switch {
	case pass.Incomplete == "":
		pass.State, pass.Complete = client.Complete, true
	case control.Cancelled:
		pass.State, pass.Stalled = client.Cancelled, ""
	case pass.Stalled != "":
		pass.State = client.Stalled
	case control.Paused:
		pass.State, pass.Waiting = client.Paused, waiting
	case cure != "":
		pass.State, pass.Stalled = client.Stalled, "outputs cannot be read, and their redo failed or was cancelled; to try again: `"+cure+"`"
	case k.tooLarge(plan, record) != nil:
		pass.State, pass.Stalled = client.Stalled, k.tooLarge(plan, record).Error()
	case k.whyNoInput(plan, record) != "":
		pass.State, pass.Stalled = client.Stalled, k.whyNoInput(plan, record)
	default:
		pass.State, pass.Waiting = client.Running, waiting
	}
	return pass
}

// setAsideAs is the progress of a pass that the keeper does no work on. Its results are not counted, and its long keys are left out.
func setAsideAs(pass client.Pass, control results.Control, why error) client.Pass {
	pass.Frames, pass.Groups, pass.Files = nil, nil, nil
	pass.State, pass.Incomplete = client.Cancelled, "it was cancelled"
	if !control.Cancelled {
		pass.State, pass.Stalled = client.Stalled, why.Error()+"; cancel it, and begin another"
		pass.Incomplete = pass.Stalled
	}
	return pass
}

// conflictAbove says which pass further up a chain has a conflict, or is empty.
func (k *keeper) conflictAbove(p results.Pass, run inventory.RunRecord) string {
	for p.Input != "" {
		if why := k.conflict(p.Run, p.Input, run); why != "" {
			return fmt.Sprintf("it depends on pass %s, whose results are in doubt: %s", p.Input, why)
		}
		p, _ = k.resultDB.Pass(p.Run, p.Input)
	}
	return ""
}

// whyNoInput says which pass further up a chain will get no more results, or is empty.
func (k *keeper) whyNoInput(p task.Plan, run inventory.RunRecord) string {
	if p.Input == "" {
		return ""
	}
	switch input := p.InputPlan(); {
	case k.resultDB.Control(p.Run, p.Input).Cancelled:
		return fmt.Sprintf("it depends on pass %s, which was cancelled, so only tasks that have their inputs will get a result", p.Input)
	case k.tooLarge(input, run) != nil:
		return fmt.Sprintf("it depends on pass %s, in which %v", p.Input, k.tooLarge(input, run))
	default:
		return k.whyNoInput(input, run)
	}
}

// whyIncomplete says why a pass is not whole, or is empty. Nothing else decides that:
// the commands, the client and the dashboard all go by the State that follows from it.
// The unaccounted frames are those of its tasks that have neither turned up nor been lost. A result that lacks one is not yet marked.
func whyIncomplete(pass client.Pass, control results.Control, run inventory.RunRecord, unaccounted int) string {
	switch {
	case control.Discarded:
		return "its outputs were discarded"
	case control.Cancelled:
		return fmt.Sprintf("it was cancelled, with %d of %d results", pass.Done, pass.Due)
	case pass.Stalled != "": // by a conflict, even if it has all its results, since they may all be wrong
		return pass.Stalled
	case !run.Ended:
		return fmt.Sprintf("its run has not ended; it has %d of %d results so far", pass.Done, pass.Due)
	case pass.Done < pass.Due:
		return fmt.Sprintf("it has %d of %d results", pass.Done, pass.Due)
	case unaccounted > 0:
		return fmt.Sprintf("%d frames are neither stored nor recorded as lost, and its results may lack them; `butterfly gaps %d` lists them", unaccounted, pass.Run)
	case pass.OutputsUnreadable > 0:
		return fmt.Sprintf("%d outputs cannot be read, and have not yet been made again", pass.OutputsUnreadable)
	}
	return ""
}

func (k *keeper) whyNotBegun(record inventory.RunRecord) string {
	if record.Opened != 0 {
		return "the ledger has not confirmed its program and parameters"
	}
	return fmt.Sprintf("nobody has opened the run, so it will begin without parameters %s after the first frame, "+
		"unless `butterfly run start` or `butterfly reprocess RUN prompt` begins it sooner", timing.OpenWait(k.Config.Deadline))
}

// withWorkers adds to a pass's progress what keepers have said of their workers, and whether its files can be read.
func (k *keeper) withWorkers(pass client.Pass) client.Pass {
	if !pass.Over() {
		pass.Builds = k.programBuilds(pass.Program)
	}
	if pass.State != client.Running {
		return pass
	}
	if why := cmp.Or(k.whyNoFile(pass.PassSpec), k.stalled(pass.Run, pass.Name)); why != "" {
		pass.State, pass.Stalled = client.Stalled, why
	}
	return pass
}

// pass is a pass's progress. One that this keeper does not know may have just begun at another.
func (k *keeper) pass(ctx context.Context, t target) (client.Pass, error) {
	if _, begun := k.resultDB.Pass(t.Run, t.Pass); !begun && t.Pass != frame.Prompt {
		if err := k.resultDB.CatchUp(ctx); err != nil {
			return client.Pass{}, wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether run %d has a pass %s: %v", t.Run, t.Pass, err)
		}
	}
	run, err := k.summary(t.Run)
	if err != nil {
		return client.Pass{}, err
	}
	i := slices.IndexFunc(run.Passes, func(p client.Pass) bool { return p.Name == t.Pass })
	if i < 0 {
		return client.Pass{}, wire.Errorf(http.StatusNotFound, "run %d has no pass %s", t.Run, t.Pass)
	}
	return run.Passes[i], nil
}

func (k *keeper) getPass(w http.ResponseWriter, r *http.Request, t target) error {
	pass, err := k.pass(r.Context(), t)
	if err != nil {
		return err
	}
	begun, _ := k.resultDB.Pass(t.Run, t.Pass)
	pass.Only = begun.Only // too long for a list of passes
	files, err := k.inquiry(t.Run).soundnessOfFiles(r.Context(), begun)
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether the pass's files are incomplete: %v", err)
	}
	pass.FileIncomplete = !files.sound
	return wire.WriteJSON(w, http.StatusOK, pass)
}

func (k *keeper) beginPass(w http.ResponseWriter, r *http.Request, t target) error {
	var spec client.PassSpec
	if err := wire.ReadJSON(r, &spec); err != nil {
		return err
	}
	if _, begun := k.resultDB.Pass(t.Run, spec.Input); spec.Input != "" && !begun { // it may have just begun at another keeper
		if err := k.resultDB.CatchUp(r.Context()); err != nil {
			return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether run %d has a pass %.80q: %v", t.Run, spec.Input, err)
		}
	}
	if t.Pass == frame.Prompt {
		spec = k.Config.Passes[frame.Prompt].Fill(spec)
	}
	wanted, err := k.parsePass(t, spec)
	if err != nil {
		return err
	}
	if err := k.mayChange(r, t, wanted.Redoes); err != nil {
		return err
	}
	// The run's first frame may have had its 201 only a moment ago.
	if err := await(r.Context(), func() error { return k.checkHeardOf(t.Run) }); err != nil {
		return err
	}
	if err := k.checkNameIsFree(r, t); err != nil {
		return err
	}
	if err := k.checkPassLimit(wire.Bearer(r), wanted); err != nil {
		return err
	}
	if wanted.Redoes == "" {
		if err := k.fixFiles(r, &wanted); err != nil {
			return err
		}
	} else if err := k.takeReplacements(r, &wanted); err != nil {
		return err
	}
	if err := k.checkAgainstRun(wanted); err != nil {
		return err
	}
	begun, fresh, err := k.beginFor(r.Context(), wire.Bearer(r), wanted)
	if err != nil {
		return err
	}
	if !sameSpec(begun, wanted) {
		return wire.Errorf(http.StatusConflict, "pass %s over run %d began with other keys: choose a new name", t.Pass, t.Run)
	}
	k.mu.Lock()
	pass := k.progress(begun)
	k.mu.Unlock()
	pass = k.withWorkers(pass)
	if fresh {
		return wire.WriteJSON(w, http.StatusCreated, pass)
	}
	return wire.WriteJSON(w, http.StatusOK, pass)
}

// takeReplacements has a new redo read the replacements of its inputs and files.
func (k *keeper) takeReplacements(r *http.Request, redo *results.Pass) (err error) {
	if redo.Instead, err = k.redoneInputs(r.Context(), *redo); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell which inputs have been redone: %v", err)
	}
	files, err := k.redoneFiles(r.Context(), *redo)
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell which files have been redone: %v", err)
	}
	// A deletion takes no account of a pass that was cancelled with no result, so its redo's mark would be a new one.
	for _, name := range slices.Sorted(maps.Keys(files)) {
		_, begun := k.resultDB.Pass(redo.Run, redo.Name)
		if !begun && k.resultDB.Control(redo.Run, redo.Redoes).Cancelled && k.resultDB.Count(redo.Run, redo.Redoes) == 0 {
			if err := k.checkMarkCanLast(r.Context(), redo.Run, fileSource{files[name], redo.FileChecksums[name]}); err != nil {
				return err
			}
		}
	}
	if maps.Equal(files, redo.Files) {
		return nil
	}
	redo.Files = files
	return k.fixFiles(r, redo)
}

// checkPassLimit refuses a new pass beyond a client's limit, or the keepers' budget. Every keeper remembers each pass for as long as its run exists.
func (k *keeper) checkPassLimit(identity string, p results.Pass) error {
	if _, known := k.resultDB.Pass(p.Run, p.Name); known || p.Name == frame.Prompt {
		return nil
	}
	if count := len(k.passes(p.Run)); count >= k.Config.Limit(identity).Passes {
		return wire.Errorf(http.StatusConflict, "run %d has %d passes, so %s may begin no more: "+
			"ask an admin to begin this one, or to raise `passes` under `limits` in the cluster file", p.Run, count, identity)
	}
	return k.checkBudget(identity, p)
}

// beginFor is begin, within a client's limit. New passes take turns, so that each sees the others.
func (k *keeper) beginFor(ctx context.Context, identity string, p results.Pass) (begun results.Pass, fresh bool, err error) {
	if _, known := k.resultDB.Pass(p.Run, p.Name); !known && p.Name != frame.Prompt {
		select {
		case k.beginning <- struct{}{}:
			defer func() { <-k.beginning }()
		case <-ctx.Done():
			return p, false, ctx.Err()
		}
		if err := k.checkPassLimit(identity, p); err != nil {
			return p, false, err
		}
	}
	if begun, fresh, err = k.begin(ctx, p); errors.Is(err, task.ErrTooCostly) {
		err = refusal(err)
	} else if err != nil {
		err = wire.Errorf(http.StatusServiceUnavailable, "the ledger could not begin the pass: %v", err)
	}
	return begun, fresh, err
}

// begin is resultDB.Begin. It first ties a redo to the build of the pass that it redoes, and begins the cluster file's passes with a prompt pass.
func (k *keeper) begin(ctx context.Context, p results.Pass) (_ results.Pass, fresh bool, _ error) {
	if _, begun := k.resultDB.Pass(p.Run, p.Name); p.Redoes != "" && !begun {
		build := k.resultDB.Control(p.Run, p.Redoes).ProgramID
		if err := k.changeControl(ctx, target{Run: p.Run, Pass: p.Name}, func(c *results.Control) { c.ProgramID = cmp.Or(c.ProgramID, build) }); err != nil {
			return p, false, err
		}
	}
	if p.Name == frame.Prompt {
		chain, _ := k.Config.Chain(p.Run, p.PassSpec, k.streamsOf(p.Run)) // parsePass has checked it, unless the run is a restored one
		return k.resultDB.Begin(ctx, p, chain[1:]...)
	}
	return k.resultDB.Begin(ctx, p)
}

func sameSpec(a, b results.Pass) bool {
	return a.Program == b.Program && maps.Equal(a.Parameters, b.Parameters) && otherKeys(a.PassSpec) == otherKeys(b.PassSpec)
}

// checkAgainstRun refuses a pass that cannot be what was meant, given its run.
func (k *keeper) checkAgainstRun(p results.Pass) error {
	record := k.runRecord(p.Run)
	if opened := k.promptOf(p.Run, record); p.Name == frame.Prompt && record.Opened != 0 && !sameSpec(p, opened) {
		return wire.Errorf(http.StatusConflict, "run %d was opened with %s for its prompt pass: choose a new name", p.Run, describe(opened))
	}
	_, begun := k.resultDB.Pass(p.Run, p.Name)
	if !begun && record.Ended && !p.Frames.Empty() && p.Frames[0].From >= record.Frames {
		return wire.Errorf(http.StatusBadRequest, "run %d has %d frames a stream, and so none of %.80s", p.Run, record.Frames, p.Frames)
	}
	return nil
}

func (k *keeper) parsePass(t target, spec client.PassSpec) (results.Pass, error) {
	if err := checkKeys(&spec); err != nil {
		return results.Pass{}, err
	}
	p := results.Pass{Run: t.Run, Name: t.Pass, PassSpec: spec}
	p.Program = cmp.Or(spec.Program, frame.Prompt)
	if t.Pass == frame.Prompt && len(spec.Streams)+len(spec.Frames)+len(spec.Only) > 0 {
		return p, wire.Errorf(http.StatusBadRequest, "the prompt pass covers the whole run: give a pass over a part of it another name")
	}
	if spec.Distrusts != "" && (spec.Redoes == "" || len(spec.Distrusts) > maxWorkerName) {
		return p, wire.Errorf(http.StatusBadRequest, "only a redo can distrust a worker, whose name has at most %d bytes", maxWorkerName)
	}
	if spec.Redoes != "" {
		first, begun := k.resultDB.Pass(t.Run, spec.Redoes)
		if !begun || t.Pass == frame.Prompt || spec.Program != "" || len(spec.Parameters)+len(spec.Files) > 0 || spec.Gathers() {
			return p, wire.Errorf(http.StatusBadRequest, "a redo names a pass of its run that has begun, and gives no program, parameters, files, groups, span or input of its own")
		}
		if err := k.setAside(k.planOf(first), k.runRecord(t.Run)); err != nil {
			return p, refusal(err)
		}
		p = redoOf(first, t.Pass)
		p.Streams, p.Frames, p.Only, p.Distrusts = spec.Streams, spec.Frames, spec.Only, spec.Distrusts
	} else if err := k.resolve(&p); err != nil {
		return p, refusal(err)
	}
	if err := k.planOf(p).CheckCost(k.streamCount(k.runRecord(t.Run))); err != nil {
		return p, refusal(err)
	}
	// A cluster with no prompt program can still take runs.
	bare := t.Pass == frame.Prompt && spec.Program == ""
	marks := spec.Distrusts != "" // which it must do even if its program has been retired
	if _, known := k.Config.Programs[p.Program]; !known && !bare && !marks {
		return p, wire.Errorf(http.StatusBadRequest, "%.80q is not one of the cluster's programs: %v", p.Program, slices.Sorted(maps.Keys(k.Config.Programs)))
	}
	whole := p
	whole.Streams, whole.Frames, whole.Only = nil, nil, nil
	streams := k.planOf(whole).GroupNames(k.streamsOf(t.Run))
	for _, stream := range slices.Concat(p.Streams, slices.Collect(maps.Keys(spec.Only))) {
		if !slices.Contains(streams, stream) {
			return p, wire.Errorf(http.StatusBadRequest, "run %d has no stream %.80q, or the pass has no such group", t.Run, stream)
		}
	}
	return p, nil
}

// checkKeys checks what can be checked of a definition by itself, and puts its lists in order.
func checkKeys(spec *client.PassSpec) (err error) {
	if err := task.CheckBytes(*spec); err != nil {
		return refusal(err)
	}
	spec.Streams = slices.Compact(slices.Sorted(slices.Values(spec.Streams)))
	if spec.Frames, err = parseRanges(spec.Frames); err != nil {
		return err
	}
	count := 0
	for stream, ranges := range spec.Only {
		if count += len(ranges); len(ranges) == 0 || count > client.MaxRanges {
			return wire.Errorf(http.StatusBadRequest, "only: each stream needs a range, and all together may have %d", client.MaxRanges)
		}
		if spec.Only[stream], err = parseRanges(ranges); err != nil {
			return err
		}
	}
	return checkParameters(spec.Parameters)
}

// resolve checks a pass's groups, span and input against its run, and fixes each group's streams.
func (k *keeper) resolve(p *results.Pass) error {
	streams, record := k.streamsOf(p.Run), k.runRecord(p.Run)
	switch _, begun := k.resultDB.Pass(p.Run, p.Input); {
	case p.Input == "":
	case p.Name == frame.Prompt:
		return errors.New("the prompt pass reads the raw frames, and takes no input")
	case p.Input == p.Name:
		return fmt.Errorf("the inputs form a circle: %s reads %[1]s", p.Name)
	case !begun: // so no longer circle can form
		return fmt.Errorf("the input %.80q is not a pass of run %d that has begun", p.Input, p.Run)
	}
	plan := k.planOf(*p)
	if p.Input != "" || p.Name == frame.Prompt { // what it builds on may be an earlier build's
		if err := k.setAside(k.plan(p.Run, cmp.Or(p.Input, p.Name)), record); err != nil {
			return err
		}
	}
	err := plan.Resolve(streams)
	p.Members, p.LeftOut = plan.Members, plan.LeftOut
	switch {
	case err == nil && p.Name == frame.Prompt && p.Parameters[client.RestoredFrom] != "":
		// A restored run's prompt pass may be older than the cluster file. The run gets only those of the file's passes that fit it.
	case err == nil && p.Name == frame.Prompt:
		_, err = k.Config.Chain(p.Run, p.PassSpec, streams)
	case err == nil && record.Ended:
		err = plan.TooLarge(record.Frames)
	}
	return err
}

// parseRanges makes a set of ranges that may overlap, and be in any order.
func parseRanges(ranges []client.Range) (frame.Set, error) {
	for _, r := range ranges {
		if r.From >= r.To {
			return nil, wire.Errorf(http.StatusBadRequest, "the range from %d to %d has no frame", r.From, r.To)
		}
	}
	slices.SortFunc(ranges, func(a, b frame.Range) int { return cmp.Compare(a.From, b.From) })
	return frame.Join(ranges), nil
}

func (k *keeper) outputLost(key frame.Key) bool {
	if k.discarded(key.Series()) {
		return true
	}
	if !slices.Contains(*k.outputLosses.Load(), key.Run) {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.view.Summary(key.Series()).Lost.Has(key.N)
}

func (k *keeper) publicResult(ctx context.Context, r results.Result) (client.Result, error) {
	return k.inquiry(r.Key.Run).public(ctx, r)
}

func (q *inquiry) public(ctx context.Context, r results.Result) (client.Result, error) {
	plan := q.planNow(r.Key.Pass)
	result := client.Result{
		Stream: r.Key.Stream, Frame: plan.First(r.Key.N), Missing: r.Scope.Missing().Len(), Status: client.Failed, Attempt: r.Attempt, Site: r.Site, Worker: r.Worker, ProgramID: r.ProgramID, Error: r.Error,
		Closed: milliTime(r.Closed), Committed: milliTime(r.Committed), WorkSeconds: r.Work.Seconds(),
	}
	if !r.Failed {
		result.Error, result.Stderr = "", r.Error
		result.Status, result.OutputLost = client.OK, q.outputLost(r.Key)
		result.Size, result.Checksum, result.Adler32 = r.Size, r.Sum.String(), frame.FormatAdler(r.Adler)
	}
	w, err := q.wholenessOf(ctx, r)
	if err != nil {
		return result, wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether the result of %s is incomplete: %v", r.Key, err)
	}
	result.Incomplete, result.Redo, result.ReplacedIn, result.Provisional = w.incomplete, q.nextRedo(w.next), w.replacedIn, w.provisional
	return result, nil
}

// listResults writes a line for each result, but for those beyond the run's end. With follow, it goes on until the pass is over.
func (k *keeper) listResults(w http.ResponseWriter, r *http.Request, t target) error {
	if _, err := k.pass(r.Context(), t); err != nil && t.Pass != frame.Prompt {
		return err
	}
	after, err := parseCursor(listingID(k.Config.Name, t.Run, t.Pass), r.URL.Query().Get("after"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "after: %w", err)
	}
	w.Header().Set("Content-Type", "application/jsonl")
	l := &listing{keeper: k, target: t, w: w, cursor: after, inputs: r.URL.Query().Get("inputs") == "true", beyondEnd: r.URL.Query().Get("beyond_end") == "true"}
	if err := l.list(r.Context(), false); err != nil || r.URL.Query().Get("follow") != "true" {
		return err
	}

	ctx, stop := context.WithCancel(r.Context())
	var flushing sync.WaitGroup
	flushing.Go(func() {
		defer stop()
		l.flushUntilOver(ctx)
	})
	err = l.list(ctx, true)
	stop()
	flushing.Wait()
	if !l.over {
		return errors.Join(err, r.Context().Err()) // an orderly end would say that the pass is over
	}
	return l.list(r.Context(), false)
}

// A listing is results on their way to one reader.
type listing struct {
	*keeper
	target target
	cursor cursor
	inputs bool // each result is to list them
	over   bool
	end    uint32 // the run's, when it was last looked up
	// beyondEnd has the run listed as if it had no end. That lets `butterfly redo` find the results which a corrected end would bring back.
	// It is off because they are no part of the pass. Turn it on to audit a worker. See journal/bug-879-redo-passes-over-hidden-results.md.
	beyondEnd bool

	writing sync.Mutex
	w       http.ResponseWriter
	unsent  bool
}

func (l *listing) list(ctx context.Context, follow bool) error {
	if err := l.checkEnd(); err != nil {
		return err
	}
	// A follower is mostly idle, and reads results that are in memory anyway.
	var page int64
	if !follow {
		page = pageMemory
	}
	if err := wire.Reserve(ctx, page); err != nil {
		return err
	}
	lines, inquiry := json.NewEncoder(l.w), l.inquiry(l.target.Run)
	filesAsked := time.Now()
	err := l.resultDB.List(ctx, l.target.Run, l.target.Pass, l.cursor.position, follow, func(r results.Result, position string) error {
		first := l.plan(r.Key.Run, r.Key.Pass).First(r.Key.N)
		if first >= l.end { // which may have been corrected since
			if err := l.checkEnd(); err != nil {
				return err
			}
		}
		next := l.cursor
		if !next.pass(position, first, l.end) {
			l.cursor = next
			return nil
		}
		if follow || len(inquiry.judged) > task.MaxInputs { // a follower must not go by old news, nor a long listing remember all
			files := inquiry.files
			if inquiry = l.inquiry(l.target.Run); time.Since(filesAsked) < keepAlive { // a file of this run would be judged anew for every result
				inquiry.files = files
			} else {
				filesAsked = time.Now()
			}
		}
		if err := l.reserveForResult(ctx, r, l.inputs, page+int64(len(inquiry.judged))*entryMemory); err != nil {
			return err
		}
		if follow {
			defer func() { inquiry.judged = nil; _ = wire.Reserve(ctx, 0) }() // giving back cannot fail
		}
		result, err := inquiry.public(ctx, r)
		if err != nil {
			return err
		}
		if l.inputs {
			result.Inputs, _ = l.inputsOf(ctx, r)
		}
		result.Cursor, l.cursor = next.String(), next
		l.writing.Lock()
		defer l.writing.Unlock()
		l.unsent = true
		return lines.Encode(result)
	})
	switch {
	case errors.Is(err, results.ErrCursor):
		return wire.Errorf(http.StatusBadRequest, "after: %w", err)
	case wire.Status(err) == http.StatusConflict, wire.Status(err) == http.StatusTooManyRequests:
		return err
	case err != nil:
		return wire.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	return l.checkEnd()
}

// checkEnd looks up the run's end, and fails if the reader has been given other results than that calls for. It takes the keeper's lock.
func (l *listing) checkEnd() error {
	l.end = noEnd
	if run := l.runRecord(l.target.Run); run.Ended && !l.beyondEnd {
		l.end = run.Frames
	}
	if err := l.cursor.check(l.end); err != nil {
		return wire.Errorf(http.StatusConflict, "%w", err)
	}
	return nil
}

// flushUntilOver flushes a followed listing until its pass is over, its reader has gone, its run is deleted, or the keeper has fallen behind.
func (l *listing) flushUntilOver(ctx context.Context) {
	var checked time.Time
	marked := l.w.Header().Get(client.BehindHeader) != ""
	for ok := true; ok && !l.over; ok = clock.Sleep(ctx, flushEvery) {
		due := time.Since(checked) > keepAlive
		if due {
			pass, _ := l.pass(ctx, l.target)
			// The header has gone, so breaking off is the only way left to refuse. The reader asks again, and is told why.
			if l.runRecord(l.target.Run).Deleted() {
				return
			}
			if !marked && (l.knownBehind(onResults) != nil || pass.Over() && l.confirm(ctx, l.target.Run, onResults) != nil) {
				return
			}
			l.over, checked = pass.Over(), time.Now()
		}
		if l.flush(due) != nil {
			return
		}
	}
}

func (l *listing) flush(evenIfIdle bool) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if !l.unsent {
		if !evenIfIdle {
			return nil
		}
		if _, err := fmt.Fprintln(l.w); err != nil {
			return err
		}
	}
	l.unsent = false
	return http.NewResponseController(l.w).Flush()
}
