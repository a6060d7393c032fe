package task

import (
	"fmt"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A prompt pass's file may follow another pass of its own run, such as a calibration of each minute. The frames of one
// span then read the output of the last span before it that was taken. The ledger says which were, once and for all, so
// every attempt at either site gets the same file. Only an output that can no longer be read is withdrawn. An attempt's
// Scope says which of those it has skipped, so each result goes on naming the file that it was made with.

// A Validity says which of a pass's outputs serve the later frames of their run.
type Validity struct {
	_ struct{} `cbor:",toarray"`
	// Decided is how many of its tasks have been taken or passed over. They are decided in order.
	Decided uint32
	// Taken is the set of those that were taken, as text.
	Taken string
}

func (v Validity) taken() frame.Set {
	taken, _ := frame.ParseSet(v.Taken) // a keeper wrote it
	return taken
}

// With decides the tasks from one up to another, and takes some, unless the first has been decided.
func (v Validity) With(tasks frame.Range, take frame.Set) Validity {
	if v.Decided != tasks.From {
		return v
	}
	if v.Decided = tasks.To; !take.Empty() {
		v.Taken = v.taken().Union(take).String()
	}
	return v
}

// PlanIn is the plan of one of a chain's passes. Its name is empty if the chain has no such pass.
func PlanIn(chain []Pass, name string) Plan {
	find := func(name string) (none Pass) {
		if i := slices.IndexFunc(chain, func(p Pass) bool { return p.Name == name }); i >= 0 {
			return chain[i]
		}
		return none
	}
	return NewPlan(find(name), find)
}

// OnlyOutputs is the series of a pass that has one group, whichever streams its run has.
func (p Plan) OnlyOutputs() (outputs frame.Series, ok bool) {
	if groups := p.GroupNames(nil); len(groups) == 1 {
		return frame.Series{Run: p.Run, Pass: p.Name, Stream: groups[0]}, true
	}
	return outputs, false
}

// Calibrates reports whether a calibration waits for one of a run's later passes. It waits for itself, for the passes
// that it reads, and for their redos. A calibration is one of the cluster file's passes, from whose like this run's
// prompt pass has a file, or the next is to have one.
func Calibrates(passes []Pass, next client.PassSpec, name string) bool {
	first := PlanIn(passes, name)
	if name == frame.Prompt || first.Owner != "" {
		return false
	}
	for first.Redoes != "" {
		first = PlanIn(passes, first.Redoes)
	}
	return slices.ContainsFunc(passes, func(p Pass) bool {
		if p.Owner != "" || p.Redoes != "" || p.Name == frame.Prompt {
			return false
		}
		named := takesFileOf(next, p.Name) || takesFileOf(PlanIn(passes, frame.Prompt).PassSpec, p.Name)
		return named && PlanIn(passes, p.Name).restsOn(first.Name)
	})
}

// takesFileOf reports whether one of a pass's files is an output of a pass with that name, in any run.
func takesFileOf(spec client.PassSpec, pass string) bool {
	for _, file := range spec.Newest {
		if file.Pass == pass {
			return true
		}
	}
	for _, path := range spec.Files {
		if key, _ := frame.ParsePath(path); key.Pass == pass {
			return true
		}
	}
	return false
}

// restsOn reports whether a pass is this one, or is further up its chain.
func (p Plan) restsOn(pass string) bool {
	return p.Name == pass || p.input != nil && p.input.restsOn(pass)
}

// OverWholeRun reports whether each group has only one task.
func (p Plan) OverWholeRun() bool { return p.span == wholeRun }

// CheckNewest refuses a chain whose prompt pass follows a pass that the chain lacks, or that has several groups.
func CheckNewest(chain []Pass) error {
	newest := PlanIn(chain, frame.Prompt).Newest
	for _, name := range slices.Sorted(maps.Keys(newest)) {
		pass := newest[name].Pass
		if _, ok := PlanIn(chain, pass).OnlyOutputs(); !ok || pass == frame.Prompt {
			return fmt.Errorf("file %.80s: %.80q must be another of the cluster file's passes, with one group",
				name, pass)
		}
	}
	return nil
}

// InsteadOfFile is the key in a redo's Instead under which a rolling file has its replacements. No group has that name.
func InsteadOfFile(name string) string { return "file:" + name }

// PassOver stands for a redo's name there, for outputs that a failure has replaced. The reader takes the one before.
const PassOver = "failed:"

// A Rolling is a file that follows a pass, as one reader of it finds it now.
type Rolling struct {
	Source        Plan
	Outputs       frame.Series
	Decided       uint32
	taken         frame.Set // but for the withdrawn
	withdrawn     frame.Set
	everWithdrawn frame.Set
	instead       map[string]frame.Set
}

// NewRolling is the named file of a pass, which follows source.
func NewRolling(reader Pass, name string, source Plan, v Validity) Rolling {
	outputs, _ := source.OnlyOutputs()
	instead := maps.Clone(reader.Instead[InsteadOfFile(name)])
	taken := v.taken().Minus(instead[PassOver])
	delete(instead, PassOver)
	return Rolling{source, outputs, v.Decided, taken, nil, nil, instead}
}

// Without is the file after some outputs have been withdrawn. A reader that has an output's replacement keeps that.
func (r Rolling) Without(withdrawn frame.Set) Rolling {
	for _, redone := range r.instead {
		withdrawn = withdrawn.Minus(redone)
	}
	r.taken, r.withdrawn = r.taken.Union(r.withdrawn).Minus(withdrawn), withdrawn
	return r
}

// After is Without, and also knows of the outputs that were withdrawn for a while.
func (r Rolling) After(ever, now frame.Set) Rolling {
	r.everWithdrawn = ever
	return r.Without(now)
}

// Withdrawn is the frames of the source's tasks whose outputs were ever withdrawn.
func (r Rolling) Withdrawn() frame.Set { return r.Source.Spans(r.everWithdrawn) }

// Skipped is the withdrawn outputs that a task which begins at a frame would otherwise read.
func (r Rolling) Skipped(n uint32) frame.Set {
	output, _ := r.At(n)
	return r.withdrawn.Intersect(frame.Span(output.N, n/r.Source.span))
}

// GivenTo has the output, if there is one, that was read by an attempt which began at a frame and skipped some.
func (r Rolling) GivenTo(n uint32, skipped frame.Set) []frame.Key {
	if output, ok := r.Without(skipped).At(n); ok {
		return []frame.Key{output}
	}
	return nil
}

// At is the output that a task which begins at a frame reads. If there is none, it reads the pass's first file.
func (r Rolling) At(n uint32) (output frame.Key, ok bool) {
	if before := r.taken.Intersect(frame.Span(0, n/r.Source.span)); !before.Empty() {
		return r.output(before.End() - 1), true
	}
	return output, false
}

// Over lists the outputs that some frames read, or may have read before a withdrawal.
func (r Rolling) Over(frames frame.Range) (outputs []frame.Key) {
	first, _ := r.Without(r.everWithdrawn.Union(r.withdrawn)).At(frames.From)
	for n := range r.taken.Union(r.withdrawn).Intersect(frame.Span(first.N, (frames.To-1)/r.Source.span)).All() {
		outputs = append(outputs, r.output(n))
	}
	return outputs
}

// Carries reports whether one of some outputs has gone into the file of some frames. If the source reads the pass that
// it serves, each output that was taken goes into all later ones.
func (r Rolling) Carries(outputs frame.Set, frames frame.Range) bool {
	outputs = outputs.Intersect(r.taken.Union(r.withdrawn))
	if outputs.Empty() {
		return false
	}
	if r.Source.restsOn(frame.Prompt) {
		outputs = frame.Span(outputs[0].From, wholeRun)
	}
	return slices.ContainsFunc(r.Over(frames), func(read frame.Key) bool { return outputs.Has(read.N) })
}

func (r Rolling) output(task uint32) frame.Key {
	for redo, redone := range r.instead {
		if redone.Has(task) {
			return r.Outputs.InPass(redo).At(task)
		}
	}
	return r.Outputs.At(task)
}

// PassedOver is the frames of the source's tasks that were not taken.
func (r Rolling) PassedOver() frame.Set {
	return r.Source.Spans(frame.Span(0, r.Decided).Minus(r.taken).Minus(r.withdrawn))
}

// Lacking is the frames whose output is decided, and is not among those that can be read.
func (r Rolling) Lacking(readable func(frame.Series) frame.Set) frame.Set {
	own, lacking, spans := r.taken, frame.Set(nil), frame.Set(nil)
	for redo, redone := range r.instead {
		own = own.Minus(redone)
		lacking = lacking.Union(r.taken.Intersect(redone).Minus(readable(r.Outputs.InPass(redo))))
	}
	for _, tasks := range lacking.Union(own.Minus(readable(r.Outputs))) {
		next := r.taken.Minus(frame.Span(0, tasks.To)).With(r.Decided)[0].From
		spans = spans.Union(frame.Span(tasks.From+1, next+1))
	}
	return r.Source.Spans(spans)
}

// Served is the frames whose file is decided, and can be read.
func (r Rolling) Served(readable func(frame.Series) frame.Set) frame.Set {
	return r.Source.Spans(frame.Span(0, r.Decided+1)).Minus(r.Lacking(readable))
}

// Beginning is the tasks whose first frames are among some frames.
func (p Plan) Beginning(frames frame.Set) (tasks frame.Set) {
	next := func(n uint32) uint32 { return uint32((uint64(n) + uint64(p.span) - 1) / uint64(p.span)) }
	for _, r := range frames {
		if from, to := next(r.From), next(r.To); from < to {
			tasks = frame.Extend(tasks, frame.Range{From: from, To: to})
		}
	}
	return tasks
}
