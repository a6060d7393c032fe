package lineage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// This is the one test of whether a result is whole. Every command and client goes by its answer.
//
// A task has a result in its pass, and may have more in that pass's redos. Such passes are a family.
// A result is sound if it was made of all the inputs that its task has by now, if each result that it
// read, as an input or as a file, is sound, and if it is neither distrusted nor a suspect failure. A task is whole if
// one of its results is sound and can be read, and all its other results then point to that one.
//
// It is worked out whenever a result is shown, from records that outlast a purge. The cure is a redo of each
// pass, from the top of the chain down, since a redo reads the replacements of its inputs.

// A wholeness is what a reader has to know of a result before using it.
type wholeness struct {
	// incomplete says that the result is not sound, or that it cannot be read and has no replacement that is.
	incomplete bool
	replacedIn string
	// provisional says that the replacement only stands in for other bytes, which are out of reach and may come back.
	provisional bool
	// next is the tasks to redo next. It is empty if the task is whole.
	next FrameSets
}

// An Inquiry works out the wholeness of some results of a run, and of those that they rest on. It remembers what it
// finds, so it must not be kept for long. It fails if one of them cannot be looked up, and so never calls a result
// whole in doubt.
type Inquiry struct {
	*Judge
	run    uint64
	record func() inventory.RunRecord
	owed   func() task.Owed
	passes []results.Pass
	plans  map[string]task.Plan
	Judged map[frame.Key]soundness

	conflicts func() map[string]frame.Set
	doubted   map[doubtedAlike][]Doubt

	families  map[string][]results.Pass  // by the name of each member
	distrusts map[string]distrust        // by pass
	dueGroups map[frame.Key][]string     // see groupsToRedo
	dueRows   map[frame.Series]frame.Set // the last that rowToRedo found
	elsewhere map[uint64]*Inquiry        // see into
	// lastTask has the results of the task that resultsOf was last asked about.
	lastTask struct {
		key     frame.Key
		results []results.Result
	}

	Files map[FileSource]fileVerdict
	// These are set in an inquiry that is made to judge a file.
	walk     *walk
	premises premises
}

// A soundness has, if the result is not sound, the tasks further up its chain that must be redone before it is.
type soundness struct {
	Sound bool
	above FrameSets
}

func (s soundness) with(o soundness) soundness {
	if s.Sound = s.Sound && o.Sound; len(o.above) > 0 {
		s.above = joinSets(s.above, o.above)
	}
	return s
}

// Inquire begins an inquiry into results of a run.
func (j *Judge) Inquire(run uint64) *Inquiry {
	return &Inquiry{
		Judge: j, run: run, record: sync.OnceValue(func() inventory.RunRecord { return j.watch.RunRecord(run) }),
		owed:      sync.OnceValue(func() task.Owed { return j.OwedTo(run) }),
		conflicts: sync.OnceValue(func() map[string]frame.Set { return j.conflictsIn(run) }),
		passes:    j.db.Passes(run), plans: map[string]task.Plan{}, Judged: map[frame.Key]soundness{},
		Files: map[FileSource]fileVerdict{}, doubted: map[doubtedAlike][]Doubt{},
		families: map[string][]results.Pass{}, distrusts: map[string]distrust{}, dueGroups: map[frame.Key][]string{},
		dueRows: map[frame.Series]frame.Set{}, elsewhere: map[uint64]*Inquiry{},
	}
}

// Forget gives up the memory of what has been Judged.
func (q *Inquiry) Forget() { q.Judged = map[frame.Key]soundness{} }

func (q *Inquiry) wholenessOf(ctx context.Context, r results.Result) (wholeness, error) {
	s, err := q.soundnessOf(ctx, r)
	if err != nil {
		return wholeness{}, err
	}
	standIn := q.replacedIn(r.Key)
	if s.Sound && !r.Failed && standIn == "" {
		return wholeness{}, nil
	}
	others, err := q.othersOf(ctx, r)
	if err != nil {
		return wholeness{}, err
	}
	found, err := q.findReplacement(ctx, r, s, standIn, others)
	if err != nil || found.replacedIn != "" {
		return found.wholeness, err
	}
	s.above = found.above
	switch {
	case r.Failed && s.Sound:
		return wholeness{}, nil
	case !s.Sound && found.soundFailure != "": // given all that it should have, the task fails
		return wholeness{incomplete: true, replacedIn: found.soundFailure}, nil
	case len(s.above) == 0:
		s.above, err = q.redoFor(ctx, r.Key, len(others) > 0)
	}
	return wholeness{incomplete: true, replacedIn: standIn, next: s.above}, err
}

// A search is what was found among the other results of a task. Its wholeness is set if one is the replacement.
type search struct {
	wholeness
	soundFailure string    // a pass in which the task failed, though all that it was given is sound
	above        FrameSets // see soundness
}

// findReplacement looks for the first of a task's other results that is sound and can be read.
func (q *Inquiry) findReplacement(
	ctx context.Context, r results.Result, s soundness, standIn string, others []results.Result,
) (search, error) {
	var soundFailure string
	var awaited []results.Result // the sound outputs that come first, and are out of reach but not lost
	if s.Sound && !r.Failed && !q.watch.OutputLost(r.Key) {
		awaited = append(awaited, r)
	}
	for _, other := range others {
		switch of, err := q.soundnessOf(ctx, other); {
		case err != nil:
			return search{}, err
		case !of.Sound:
			s.above = joinSets(s.above, of.above)
		case other.Failed:
			soundFailure = other.Key.Pass
		case other.Key.Pass == standIn || q.canRead(other.Key):
			return search{wholeness: wholeness{
				incomplete: !s.Sound, replacedIn: other.Key.Pass,
				provisional: len(awaited) > 0 && !awaited[0].SameButForLog(other),
			}}, nil
		case !q.watch.OutputLost(other.Key):
			awaited = append(awaited, other)
		}
	}
	return search{soundFailure: soundFailure, above: s.above}, nil
}

// redoFor is what to redo for a task's sake. A file spoils all of a pass, which a series without a stream stands for.
func (q *Inquiry) redoFor(ctx context.Context, key frame.Key, redoneBefore bool) (FrameSets, error) {
	first := q.planNow(FirstOf(key.Pass, q.passes)).Pass
	files, err := q.SoundnessOfFiles(ctx, first)
	if ofWholeRun := len(first.Streams)+len(first.Frames)+len(first.Only) == 0; !files.Sound && ofWholeRun &&
		!redoneBefore {
		return FrameSets{{Run: key.Run, Pass: first.Name}: nil}, err
	}
	return FrameSets{key.Series().InPass(first.Name): frame.SetOf(key.N)}, err
}

func (q *Inquiry) soundnessOf(ctx context.Context, r results.Result) (s soundness, err error) {
	if s, known := q.Judged[r.Key]; known {
		return s, nil
	}
	plan := q.planNow(r.Key.Pass)
	given := []results.Pass{q.db.AsGiven(plan.Pass, r.Scope)}
	if s, err = q.soundnessWith(ctx, given, func(name string, file task.Rolling) []frame.Key {
		return file.GivenTo(plan.First(r.Key.N), r.Scope.SkippedOf(name))
	}); err != nil {
		return s, err
	}
	trusted, err := q.trusted(ctx, r)
	if s.Sound = s.Sound && trusted && !q.suspect(r); err != nil || !plan.Gathers() {
		return s, err
	}
	s.Sound = q.hadAllInputs(plan, r) && s.Sound
	if s, err = q.withInputs(ctx, s, plan, r); err != nil {
		return s, err
	}
	q.Judged[r.Key] = s
	return s, nil
}

// withInputs adds to a result's soundness that of the results which it read.
func (q *Inquiry) withInputs(ctx context.Context, s soundness, plan task.Plan, r results.Result) (soundness, error) {
	inputs, err := q.doubtfulInputs(ctx, plan, r)
	if err != nil {
		return s, err
	}
	for _, in := range inputs {
		good, next, err := q.judgeInputOf(ctx, plan, in)
		if err != nil {
			return s, err
		}
		if good && r.Serial == 0 && r.Scope.Instead == "" && !in.Missing {
			if good, err = q.onlySoundReplacements(ctx, in.Read); err != nil {
				return s, err
			}
		}
		s = s.with(soundness{good, next})
	}
	return s, nil
}

// doubtfulInputs lists the inputs whose results have to be looked up. The result of one frame is sound unless it is
// a failure, a redo or a distrust covers it, or its files are not. They are in the order of frames, which opens each
// pack of results once. Those beyond the run's end are left out.
func (q *Inquiry) doubtfulInputs(
	ctx context.Context, plan task.Plan, r results.Result,
) (inputs []task.Input, _ error) {
	if plan.Input == "" {
		return nil, nil
	}
	given := q.db.AsEverGiven(q.planNow(plan.Input).Pass)
	files, err := q.soundnessWith(ctx, given, func(_ string, file task.Rolling) []frame.Key {
		return file.Over(plan.Spans(frame.SetOf(r.Key.N))[0])
	})
	family := q.family(plan.Input)
	distrusted := len(q.distrustOf(FirstOf(plan.Input, q.passes)).records) > 0
	all := q.planNow(plan.Input).Gathers() || !files.Sound || distrusted
	if err != nil || !all && len(family) <= 1 && r.Scope.Without == "" {
		return nil, err
	}
	end := q.owed()("").End()
	for in := range plan.Inputs(r.Key, r.Scope) {
		redone := func(p results.Pass) bool { return p.Redoes != "" && q.covers(p, in.Key) }
		if in.Frame < end && (all || in.Missing || slices.ContainsFunc(family, redone)) {
			inputs = append(inputs, in)
		}
	}
	slices.SortStableFunc(inputs, func(a, b task.Input) int { return cmp.Compare(a.Frame, b.Frame) })
	return inputs, nil
}

// onlySoundReplacements reports whether all other bytes that could have stood in for an output are sound. It is
// asked for a result that has no Serial, since that may be too old to say which replacement it read.
func (q *Inquiry) onlySoundReplacements(ctx context.Context, output frame.Key) (bool, error) {
	all, err := q.resultsOf(ctx, output)
	own := slices.IndexFunc(all, func(r results.Result) bool { return r.Key == output })
	if own < 0 {
		return true, err
	}
	for _, later := range all[own+1:] {
		if later.Failed || later.Sum == all[own].Sum {
			continue
		}
		if s, err := q.soundnessOf(ctx, later); err != nil || !s.Sound {
			return false, err
		}
	}
	return true, nil
}

// judgeInput reports whether what an attempt was given as an input still stands. It also gives the tasks to redo before
// that input is whole.
func (q *Inquiry) judgeInput(ctx context.Context, in task.Input) (good bool, next FrameSets, _ error) {
	given, found, err := q.lookUp(ctx, in.Read)
	if err != nil {
		return false, nil, err
	}
	if !found && !in.Missing {
		return false, nil, fmt.Errorf("this keeper has no result of its input %s", in.Read)
	}
	if !found || in.Missing && !given.Failed { // its frame was lost, and Lacks knows whether it has turned up
		return true, nil, nil
	}
	s, err := q.soundnessOf(ctx, given)
	if err != nil || s.Sound && !in.Missing {
		return true, nil, err
	}
	w, err := q.wholenessOf(ctx, given)
	_, failed := q.db.Done(in.Read.Series().InPass(cmp.Or(w.replacedIn, in.Read.Pass)))
	return in.Missing && len(w.next) == 0 && failed.Has(in.Read.N), w.next, err
}

// covers reports whether a redo takes up a task.
func (q *Inquiry) covers(redo results.Pass, key frame.Key) bool {
	return !q.planNow(redo.Name).Select(key.Stream, frame.SetOf(key.N)).Empty()
}

// othersOf is resultsOf without the result itself.
func (q *Inquiry) othersOf(ctx context.Context, r results.Result) ([]results.Result, error) {
	all, err := q.resultsOf(ctx, r.Key)
	return slices.DeleteFunc(slices.Clone(all), func(o results.Result) bool { return o.Key == r.Key }), err
}

// resultsOf lists the results that a task has in its family. They are in the order in which the ledger took them, so
// that neither a further redo nor a wrong clock changes a replacement. The caller must not change the list.
func (q *Inquiry) resultsOf(ctx context.Context, key frame.Key) (all []results.Result, _ error) {
	family := q.family(key.Pass)
	if len(family) == 0 {
		return nil, nil
	}
	if key = key.InPass(family[0].Name); key == q.lastTask.key {
		return q.lastTask.results, nil
	}
	for _, p := range family {
		if r, found, err := q.lookUp(ctx, key.InPass(p.Name)); err != nil {
			return nil, err
		} else if found {
			all = append(all, r)
		}
	}
	slices.SortStableFunc(all, func(a, b results.Result) int {
		return cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(a.Committed, b.Committed))
	})
	q.lastTask.key, q.lastTask.results = key, all
	return all, nil
}

// family is familyOf, among the passes of the inquiry's run.
func (q *Inquiry) family(pass string) []results.Pass {
	if _, known := q.families[pass]; !known {
		family := familyOf(pass, q.passes)
		for _, p := range family {
			q.families[p.Name] = family
		}
	}
	return q.families[pass]
}

func (q *Inquiry) lookUp(ctx context.Context, key frame.Key) (_ results.Result, found bool, _ error) {
	r, found, err := q.db.Lookup(ctx, key)
	if !found {
		q.relyOnSet(withResult, key.Series(), nil, frame.SetOf(key.N))
	}
	return r, found, cmp.Or(err, ctx.Err())
}

// planNow is a pass's plan, with the streams that its run has now.
func (q *Inquiry) planNow(pass string) task.Plan {
	plan, known := q.plans[pass]
	if !known {
		q.relyOn(question{Topic: aboutFamily, Pass: FirstOf(pass, q.passes)})
		if plan = q.db.Plan(q.run, pass); plan.Members != nil {
			plan = plan.WithStreams(q.watch.StreamsOf(q.run))
		}
		q.plans[pass] = plan
	}
	return plan
}

// canRead reports whether an output can serve as a replacement. A purge takes that from none.
func (q *Inquiry) canRead(output frame.Key) bool {
	return q.purged() || q.is(readable, output)
}

func (q *Inquiry) purged() bool { return q.record().Purged() }

// FirstOf names the pass that a redo goes back to, or else the pass itself.
func FirstOf(pass string, passes []results.Pass) string {
	if i := slices.IndexFunc(passes, func(p results.Pass) bool { return p.Name == pass }); i >= 0 &&
		passes[i].Redoes != "" {
		return FirstOf(passes[i].Redoes, passes)
	}
	return pass
}

// familyOf picks the passes that go back to the same first pass as the given one.
func familyOf(pass string, passes []results.Pass) (family []results.Pass) {
	redos := map[string][]string{}
	for _, p := range passes {
		if p.Redoes != "" {
			redos[p.Redoes] = append(redos[p.Redoes], p.Name)
		}
	}
	related := map[string]bool{}
	for names := []string{FirstOf(pass, passes)}; len(names) > 0; names = append(names[1:], redos[names[0]]...) {
		related[names[0]] = true
	}
	for _, p := range passes {
		if related[p.Name] {
			family = append(family, p)
		}
	}
	return family
}

// joinSets leaves both unchanged.
func joinSets(a, b FrameSets) FrameSets {
	joined := FrameSets{}
	maps.Copy(joined, a)
	for s, frames := range b {
		joined[s] = joined[s].Union(frames)
	}
	return joined
}

// TurnedUp is the raw frames for want of which a result is incomplete.
func TurnedUp(raw *catalog.Summary) frame.Set { return raw.Here.Union(raw.There).Union(raw.Saved) }

// existing is the frames or outputs of a series that a task could be given by now, or as soon as they have been
// processed.
func (j *Judge) existing(s frame.Series) frame.Set {
	view := j.watch.Snapshot(s.Run)
	frames := TurnedUp(view.Summary(s.InPass("")))
	record, _ := view.Run(s.Run)
	for _, removed := range record.Deletion.Removed { // a result that lacked them does not become whole by their purge
		if removed.Stream == s.Stream {
			frames = frames.Union(removed.Frames)
		}
	}
	if s.Raw() {
		return frames
	}
	done, failed := j.db.Done(s)
	plan := j.db.Plan(s.Run, s.Pass)
	if toCome, group := plan.Reads(s.Stream, frames); group == s.Stream {
		done = done.Union(plan.TasksOf(toCome))
	}
	return done.Minus(failed).Minus(j.LostForGood(view, s))
}

// nextRedo is the next command for one group of the tasks that are to be redone next, or is empty.
func (q *Inquiry) nextRedo(ctx context.Context, next FrameSets) (string, error) {
	if len(next) == 0 {
		return "", nil
	}
	s := slices.MinFunc(slices.Collect(maps.Keys(next)), func(a, b frame.Series) int {
		return cmp.Or(cmp.Compare(a.Run, b.Run), cmp.Compare(a.Pass, b.Pass), cmp.Compare(a.Stream, b.Stream))
	})
	if step := q.into(s.Run).stepBefore(s, next[s]); step != "" {
		return step, nil
	}
	plan := q.db.Plan(s.Run, s.Pass)
	lost, err := q.IncurableFiles(ctx, plan.Pass)
	redoes := s.Pass
	for _, name := range lost {
		redoes += " --file " + name + "=SOUND-FILE"
	}
	if s.Stream == "" {
		return fmt.Sprintf("butterfly reprocess %d NEW-PASS --redoes %s", s.Run, redoes), err
	}
	groups, tasks := []string{s.Stream}, next[s]
	if err == nil {
		var row frame.Set
		if row, err = q.into(s.Run).rowToRedo(ctx, s.At(tasks[0].From)); err != nil {
			return "", err
		}
		tasks = tasks.Union(row)
		groups, err = q.into(s.Run).groupsToRedo(ctx, s.At(tasks[0].From))
	}
	var firsts frame.Set
	for _, r := range tasks {
		firsts = append(firsts, frame.Range{From: plan.First(r.From), To: plan.First(r.To-1) + 1})
	}
	return RedoCommand(s.Run, redoes, strings.Join(groups, ","), firsts), err
}

// RedoneInputs finds the Instead of a pass that is about to begin.
func (j *Judge) RedoneInputs(ctx context.Context, p results.Pass) (map[string]map[string]frame.Set, error) {
	if p.Input == "" && (p.Redoes == "" || !p.Rolls()) {
		return nil, nil
	}
	if err := j.db.CatchUp(ctx); err != nil { // the input's redo may have just ended at another keeper
		return nil, err
	}
	q, plan := j.Inquire(p.Run), j.db.PlanOf(p)
	if p.Input != "" {
		return q.redone(ctx, plan, p.Input)
	}
	instead, rolling := map[string]map[string]frame.Set{}, j.db.Rolling(p)
	for _, name := range slices.Sorted(maps.Keys(rolling)) {
		redone, err := q.redone(ctx, plan, rolling[name].Source.Name)
		if err != nil {
			return nil, err
		}
		instead[task.InsteadOfFile(name)] = redone[rolling[name].Outputs.Stream]
	}
	return instead, nil
}

// redone lists the tasks of a pass that have been replaced, by their group and the redo's name. Sound outputs
// that only cannot be read are among them if the reader is a redo. Otherwise each attempt gets whichever it can read.
func (q *Inquiry) redone(ctx context.Context, reader task.Plan, pass string) (map[string]map[string]frame.Set, error) {
	instead, unreadable := map[string]map[string]frame.Set{}, reader.Redoes != ""
	for _, redo := range familyOf(pass, q.passes) {
		if redo.Name == pass {
			continue
		}
		err := q.db.List(ctx, q.run, redo.Name, "", false, func(r results.Result, _ string) error {
			input, found, err := q.lookUp(ctx, r.Key.InPass(pass))
			if !found || r.Failed && input.Failed {
				return err
			}
			w, err := q.asReadBy(reader, input.Key).wholenessOf(ctx, input)
			if group := r.Key.Stream; w.replacedIn == redo.Name && (unreadable || w.incomplete || input.Failed) {
				if instead[group] == nil {
					instead[group] = map[string]frame.Set{}
				}
				from := redo.Name
				if r.Failed && pass != reader.Input { // a task can do without an input, but not without its file
					from = task.PassOver
				}
				instead[group][from] = instead[group][from].With(r.Key.N)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return instead, nil
}
