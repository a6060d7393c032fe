// Package task turns a pass's definition into its tasks. It does no I/O and reads no clock.
//
// A task is one group of streams over one span of frames. Its inputs are raw frames, or the outputs
// of another pass. One raw frame is the smallest task, and is what a pass has that says nothing else.
//
// A group's tasks are numbered from 0 without gaps, so that sets of them stay ranges. That number is the
// N of a task's key in the ledger and the stores. Users know a task by its span's first frame instead.
//
// A Plan says which tasks a pass has, and which inputs each has. A Group says which are ready at a site.
package task

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// MaxInputs bounds a task's inputs, all of which are listed in one message to its worker.
const MaxInputs = 1 << 16

// maxPermit bounds the part of a permit that names a task's streams, since a worker shows it with every read.
// Each takes its own name, the input pass's, and up to permitEntry bytes more.
const maxPermit, permitEntry = 40 << 10, 24

// maxMistakes bounds those that are named of a pass's groups.
const maxMistakes = 10

// wholeRun is a span that no run outlasts.
const wholeRun = math.MaxUint32

// A Pass is one processing of a run. It is fixed when it begins.
type Pass struct {
	Run  uint64
	Name string
	client.PassSpec
	// Members is what the patterns in Groups matched when the pass began: each group's streams, in order.
	Members map[string][]string `cbor:",omitempty"`
	// LeftOut is the streams that they did not match then, in order. It spares keepers matching those over and over.
	LeftOut []string `cbor:",omitempty"`
	// Omits is the frames that were not chosen, though they share a task with some that were. They all lay beyond the
	// run's end when the pass began, and no task reads them if that end is moved.
	Omits frame.Set `cbor:",omitempty"`
	// Instead is the inputs that had a replacement when the pass began, by their group and the redo's name.
	// The pass reads those from the redo. See also InsteadOfFile.
	Instead map[string]map[string]frame.Set `cbor:",omitempty"`
	// Owner is the identity that began the pass, or the pass that it redoes. Those that every run gets have none.
	Owner string `cbor:",omitempty"`
	// Retry marks a redo that a keeper began for suspect failures, or for tasks that did without them or without
	// overdue frames.
	Retry bool `cbor:",omitempty"`
	// Optional marks a redo that its owner began for more than the tasks that awaited one.
	Optional bool `cbor:",omitempty"`
}

// Follows names the passes of its run whose outputs the pass reads as it goes on: its input, and its rolling files.
// Its other files were copied as it began.
func (p Pass) Follows() (names []string) {
	if p.Input != "" {
		names = append(names, p.Input)
	}
	for _, file := range p.Newest {
		if file.Rolling {
			names = append(names, file.Pass)
		}
	}
	return names
}

// A Plan is a pass together with those that it reads from.
type Plan struct {
	Pass
	input *Plan  // nil if the inputs are raw frames
	span  uint32 // how many frames a task covers
	width uint32 // and how many inputs that is, of each member
	// joined is the streams that match each group, and have come to the run since the pass began. See WithStreams.
	joined map[string][]string
}

// NewPlan makes a pass's plan. It calls find for the pass that this one reads from, and so on.
func NewPlan(pass Pass, find func(name string) Pass) Plan {
	p, inputSpan := Plan{Pass: pass, span: 1}, uint32(1)
	if pass.Span != nil {
		p.span = *pass.Span
	}
	if p.span == 0 {
		p.span = wholeRun
	}
	if pass.Input != "" {
		p.input = new(NewPlan(find(pass.Input), find))
		inputSpan = p.input.span
	}
	p.span = max(p.span, inputSpan) // an input is never divided
	p.width = (p.span-1)/inputSpan + 1
	if pass.Every != nil {
		p.span = *pass.Every
	}
	return p
}

// InputPlan is the plan of the pass that this one reads from. It must have one.
func (p Plan) InputPlan() Plan { return *p.input }

// Resolve matches the pass's groups against a run's streams, and says what is wrong with its keys, if anything.
func (p *Plan) Resolve(streams []string) error {
	if err := CheckBytes(p.PassSpec); err != nil {
		return err
	}
	what := "stream"
	if p.input != nil {
		what, streams = "group of pass "+p.Input, p.input.GroupNames(streams)
		if asked := p.Span; asked != nil && *asked != 0 && p.input.span != wholeRun && max(*asked, p.input.span)%min(*asked, p.input.span) != 0 {
			return fmt.Errorf("a span of %d frames would divide the tasks of pass %s, whose span is %d: choose a multiple of that", *asked, p.Input, p.input.span)
		}
	}
	if len(p.Groups) == 0 {
		return p.checkSize(streams[:min(len(streams), 1)])
	}
	var mistakes []error
	p.Members = map[string][]string{}
	groupOf := map[string]string{}
	for _, group := range slices.Sorted(maps.Keys(p.Groups)) {
		if err := frame.CheckName(group); err != nil {
			return fmt.Errorf("group: %w", err)
		}
		members, err := match(p.Groups[group], streams, what)
		if err != nil {
			mistakes = append(mistakes, fmt.Errorf("group %s: %w", group, err))
		}
		if i := slices.IndexFunc(members, func(m string) bool { return groupOf[m] != "" }); i >= 0 {
			mistakes = append(mistakes, fmt.Errorf("the groups %s and %s overlap: both have %s", groupOf[members[i]], group, members[i]))
		}
		for _, member := range members {
			groupOf[member] = group
		}
		p.Members[group] = members
		if err := p.checkSize(members); err != nil {
			mistakes = append(mistakes, err)
		}
	}
	p.LeftOut = slices.DeleteFunc(slices.Sorted(slices.Values(streams)), func(stream string) bool { return groupOf[stream] != "" })
	return errors.Join(mistakes[:min(len(mistakes), maxMistakes)]...)
}

// WithStreams is the plan for a run that has these streams by now. Each that came after the pass began joins the group that it matches.
func (p Plan) WithStreams(streams []string) Plan {
	if p.input != nil {
		p.input = new(p.input.WithStreams(streams))
	}
	if p.Members == nil {
		return p
	}
	if p.input != nil {
		streams = p.input.GroupNames(streams)
	}
	placed := make(map[string]bool, len(streams))
	for _, members := range p.Members {
		for _, member := range members {
			placed[member] = true
		}
	}
	p.joined = map[string][]string{}
	for _, stream := range streams {
		if placed[stream] {
			continue
		}
		if group := p.joins(stream); group != "" {
			p.joined[group] = append(p.joined[group], stream)
		}
	}
	return p
}

// match picks the streams that some patterns match. A pattern that matches none is most likely mistyped.
func match(patterns, streams []string, what string) (matched []string, err error) {
	if len(patterns) == 0 {
		return nil, fmt.Errorf("it names no %s", what)
	}
	taken := make([]bool, len(streams))
	for _, pattern := range patterns {
		found, wild := false, IsWild(pattern)
		for i, stream := range streams {
			if pattern == stream || wild && frame.Matches(pattern, stream) {
				if found = true; !taken[i] {
					taken[i], matched = true, append(matched, stream)
				}
			}
		}
		if !found && err == nil {
			err = fmt.Errorf("%.80q matches no %s; there are %.200s", pattern, what, fmt.Sprint(streams[:min(len(streams), 100)]))
		}
	}
	slices.Sort(matched)
	return matched, err
}

// checkSize refuses tasks with too many inputs. Those of a whole run can be counted only later, by TooLarge and by Group.
func (p Plan) checkSize(members []string) error {
	if len(strings.Join(members, p.Input))+permitEntry*len(members) > maxPermit {
		return fmt.Errorf("%d streams are too many for one group: use smaller groups, and join their outputs in a further pass", len(members))
	}
	if p.span == wholeRun {
		return nil
	}
	return tooLarge(int64(len(members)) * p.mostInputs(Endless("")))
}

func tooLarge(inputs int64) error {
	if inputs > MaxInputs {
		return fmt.Errorf("a task would have %d inputs, and may have %d: use a shorter span or smaller groups, and join their outputs in a further pass", inputs, MaxInputs)
	}
	return nil
}

// TooLarge says why the pass cannot process a run that has ended, or is nil.
func (p Plan) TooLarge(streams []string, owed Owed) error {
	members := 1
	for group, m := range p.Members {
		members = max(members, len(m)+len(p.joined[group]))
	}
	if int64(members)*p.mostInputs(owed("")) <= MaxInputs { // which spares nearly every pass the exact count
		return nil
	}
	var most int64
	for _, group := range p.GroupNames(streams) {
		var inputs int64
		for _, source := range p.Sources(group) {
			inputs += mostInATask(p.expected(source, owed), p.width)
		}
		most = max(most, inputs)
	}
	return tooLarge(most)
}

// mostInputs bounds the inputs that a task has of each member, in a run with some frames.
func (p Plan) mostInputs(frames frame.Set) int64 {
	inputs := frames.Minus(p.Omits)
	if p.input != nil {
		inputs = p.input.TasksOf(p.input.covered(inputs))
	}
	return mostInATask(inputs, p.width)
}

// mostInATask counts those of some inputs that the fullest task has.
func mostInATask(inputs frame.Set, width uint32) int64 {
	var most, count, task uint32
	for _, r := range inputs {
		for from := r.From; from < r.To && most < width; {
			if from/width != task {
				count, task = 0, from/width
			}
			more := min(r.To-from, width-from%width)
			from, count = from+more, count+more
			most = max(most, count)
		}
	}
	return int64(most)
}

// GroupNames lists the pass's groups, in order, given its run's streams.
func (p Plan) GroupNames(streams []string) []string {
	switch {
	case p.Members != nil:
		streams = slices.Sorted(maps.Keys(p.Members))
	case p.input != nil:
		streams = p.input.GroupNames(streams)
	}
	return slices.DeleteFunc(slices.Clone(streams), func(group string) bool {
		if len(p.Only) == 0 { // then Frames leaves out no group, however long it is
			return !p.names(group)
		}
		return p.selected(group, frame.Span(0, wholeRun)).Empty()
	})
}

// GroupOf names the group that reads a stream, or a group of the input pass. It is empty if none does.
func (p Plan) GroupOf(member string) string {
	if p.Void() {
		return ""
	}
	if p.Members == nil {
		return member
	}
	for group, members := range p.Members {
		if _, found := slices.BinarySearch(members, member); found {
			return group
		}
	}
	return p.joins(member)
}

// joins names the group of a stream that is not among the Members. If it matches several groups, it is in the first by name.
func (p Plan) joins(member string) string {
	if _, known := slices.BinarySearch(p.LeftOut, member); known || CheckBytes(p.PassSpec) != nil {
		return ""
	}
	for _, group := range slices.Sorted(maps.Keys(p.Groups)) {
		if slices.ContainsFunc(p.Groups[group], func(pattern string) bool { return frame.Matches(pattern, member) }) {
			return group
		}
	}
	return ""
}

// Reads is those of some frames of a raw stream that go into the pass, directly or through others, and the group that they go into.
func (p Plan) Reads(stream string, frames frame.Set) (_ frame.Set, group string) {
	if p.input != nil {
		frames, stream = p.input.Reads(stream, frames)
	}
	if frames = p.sampled(frames.Minus(p.Omits)); frames.Empty() {
		return nil, ""
	}
	if group = p.GroupOf(stream); group == "" {
		return nil, ""
	}
	return frames.Intersect(p.Spans(p.Select(group, touching(frames, p.span)))), group
}

// Reader finds the task that a raw frame goes into, directly or through other passes.
func (p Plan) Reader(raw frame.Key) (task frame.Key, ok bool) {
	if p.Omits.Has(raw.N) || p.Every != nil && raw.N%p.span != 0 {
		return task, false
	}
	input, ok := raw, true
	if p.input != nil {
		input, ok = p.input.Reader(raw)
	}
	task = frame.Key{Run: raw.Run, Pass: p.Name, Stream: p.GroupOf(input.Stream), N: raw.N / p.span}
	return task, ok && task.Stream != "" && !p.Select(task.Stream, frame.SetOf(task.N)).Empty()
}

// Sources lists the series that a group reads.
func (p Plan) Sources(group string) []frame.Series { return p.sources(group, p.joined[group]) }

func (p Plan) sources(group string, joined []string) (sources []frame.Series) {
	members := p.Members[group]
	if p.Members == nil {
		members = []string{group}
	}
	if len(joined) > 0 {
		members = slices.Sorted(slices.Values(slices.Concat(members, joined)))
	}
	for _, member := range members {
		sources = append(sources, frame.Series{Run: p.Run, Pass: p.Input, Stream: member})
	}
	return sources
}

// First is the first frame of a task's span.
func (p Plan) First(task uint32) uint32 { return task * p.span }

// Task is the number of the task whose span has a frame, and whether that frame is its first.
func (p Plan) Task(frame uint32) (n uint32, first bool) { return frame / p.span, frame%p.span == 0 }

// Spans is all the frames in some tasks' spans.
func (p Plan) Spans(tasks frame.Set) frame.Set {
	if p.span == 1 {
		return tasks
	}
	scale := func(n uint32) uint32 { return uint32(min(uint64(n)*uint64(p.span), wholeRun)) }
	var frames frame.Set
	for _, r := range tasks {
		if from, to := scale(r.From), scale(r.To); from < to {
			frames = append(frames, frame.Range{From: from, To: to})
		}
	}
	return frames
}

// TasksOf is the tasks whose spans have any of some frames.
func (p Plan) TasksOf(frames frame.Set) frame.Set { return touching(frames, p.span) }

// touching is the spans of a given length that have any of some numbers.
func touching(numbers frame.Set, length uint32) (spans frame.Set) {
	if length == 1 {
		return numbers
	}
	for _, r := range numbers {
		spans = frame.Extend(spans, frame.Range{From: r.From / length, To: (r.To-1)/length + 1})
	}
	return spans
}

// Select returns those of a group's tasks that a pass over a part of its run is to process.
// A task is never divided, so one frame of its span is enough to select it.
func (p Plan) Select(group string, tasks frame.Set) frame.Set {
	return touching(p.selected(group, p.Spans(tasks)), p.span)
}

func (p Plan) selected(group string, frames frame.Set) frame.Set {
	if len(p.Only) > 0 {
		frames = frames.Intersect(p.Only[group])
	}
	switch {
	case !p.names(group):
		return nil
	case p.Frames.Empty():
		return frames
	}
	return frames.Intersect(p.Frames)
}

// names reports whether a pass's Streams let a group in.
func (p Plan) names(group string) bool {
	_, found := slices.BinarySearch(p.Streams, group) // a keeper sorts them before it records a pass
	return !p.Void() && (found || len(p.Streams) == 0)
}

// Owed gives the frames that a stream owes its run, and for "" those that any stream does.
type Owed func(stream string) frame.Set

// Endless is what is Owed to a run that has not ended, and has no extents.
func Endless(string) frame.Set { return frame.Span(0, wholeRun) }

// Below leaves out the frames from some end on.
func (o Owed) Below(end uint32) Owed {
	return func(stream string) frame.Set { return o(stream).Intersect(frame.Span(0, end)) }
}

// Tasks is all the tasks that a group has. A span of which none of its streams owes a frame is no task.
func (p Plan) Tasks(group string, owed Owed) frame.Set {
	var inputs frame.Set
	for _, source := range p.Sources(group) {
		inputs = inputs.Union(p.expected(source, owed))
	}
	return p.Select(group, touching(inputs, p.width))
}

// InWholeSpans is the frames that an open run's streams have reached, without those of a last span that is not full.
func (p Plan) InWholeSpans(owed Owed, known func(stream string) uint32) Owed {
	whole := p.span
	if p.Every != nil {
		whole = 1
	}
	return func(stream string) frame.Set {
		return owed(stream).Intersect(frame.Span(0, known(stream)/whole*whole))
	}
}

// expected is the inputs that a source should have.
func (p Plan) expected(source frame.Series, owed Owed) frame.Set {
	if p.input != nil {
		return p.input.Tasks(source.Stream, owed).Minus(p.input.Beginning(p.Omits))
	}
	return p.inputsAmong(owed(source.Stream).Minus(p.Omits))
}

// An Input is a raw frame or an output that a task reads.
type Input struct {
	Key frame.Key
	// Frame is the number by which users know it.
	Frame uint32
	// Read is Key, or else the replacement that the attempt was given because Key could not be read.
	Read frame.Key
	// Missing says that the attempt had to do without it.
	Missing bool
}

// Inputs yields what an attempt at a task is given, ordered by stream and frame.
func (p Plan) Inputs(task frame.Key, scope work.Scope) iter.Seq[Input] {
	if !p.Gathers() {
		scope.Length = 1
	}
	return func(yield func(Input) bool) {
		from, missing, replaced := task.N*p.width+scope.First, scope.Missing(), scope.Replaced()
		outside := scope.NotOwed()
		for i, source := range p.sources(task.Stream, strings.Fields(scope.Joined)) {
			for n := range p.expected(source, Endless).Intersect(p.given(task, scope, i, outside)).All() {
				place := uint32(i)*scope.Length + n - from
				in := Input{Key: source.At(p.sourceNumber(n)), Frame: p.sourceNumber(n), Missing: missing.Has(place)}
				if p.input != nil {
					in.Frame = p.input.First(n)
				}
				for redo, redone := range p.Instead[source.Stream] {
					if redone.Has(n) {
						in.Key.Pass = redo
					}
				}
				in.Read = in.Key
				for redo, places := range replaced {
					if places.Has(place) {
						in.Read.Pass = redo
					}
				}
				if !yield(in) {
					return
				}
			}
		}
	}
}
