package task

import (
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A Supply is what a site knows of one series of inputs.
type Supply struct {
	// Here is the inputs that the site can read. Missing is those that will not come: they are lost, or their own task
	// failed.
	Here, Missing frame.Set
	// Unknown is those that may yet turn up, but have been waited for long enough.
	Unknown frame.Set
	// Replaced is the part of Here that is to be read from a redo, by the redo's name.
	Replaced map[string]frame.Set
}

// A Group is the state of one group's tasks at one site, at one moment. It is never changed.
type Group struct {
	// Ready is the tasks whose every input is here or is missing. It includes those that have a result.
	Ready frame.Set
	// TooLarge says why tasks that have their inputs are not Ready, or is nil. Every lease is of a Ready task, so none
	// has too many inputs.
	TooLarge error

	width            uint32                 // the inputs of each member in a task
	expected         frame.Set              // of any member
	missing, outside []frame.Set            // of each member
	replaced         []map[string]frame.Set // likewise
	joined           []string
}

// Group works out which of a group's tasks are ready.
func (p Plan) Group(group string, owed Owed, supply func(frame.Series) Supply) Group {
	g := Group{width: p.width, joined: p.joined[group]}
	var all, awaited, here, unknown frame.Set // each in numbers of tasks
	var inputs int64                          // of the largest task, at most
	for _, source := range p.Sources(group) {
		expected, s := p.expected(source, owed), p.supplied(supply(source))
		inputs += mostInATask(expected, p.width)
		missing := s.Missing.Union(s.Unknown).Minus(s.Here).Intersect(expected)
		g.expected, g.missing = g.expected.Union(expected), append(g.missing, missing)
		g.outside = append(g.outside, p.expected(source, Endless).Minus(expected))
		g.replaced = append(g.replaced, s.Replaced)

		all = all.Union(touching(expected, p.width))
		awaited = awaited.Union(touching(expected.Minus(s.Here).Minus(missing), p.width))
		awaited = awaited.Union(p.tasksWithout(missing))
		here = here.Union(touching(s.Here, p.width))
		unknown = unknown.Union(touching(s.Unknown, p.width))
	}
	// With no input here, going on without the unknown ones would get no frame its result sooner.
	awaited = awaited.Union(unknown.Minus(here))
	g.Ready = p.Select(group, all.Minus(awaited))
	if g.Ready.Empty() {
		return g
	}
	if places := int64(len(g.missing)) * int64(min(g.width, g.expected.End()-g.expected[0].From)); places > wholeRun {
		inputs = places // a Scope could not number them, however few are wanted
	}
	if err := tooLarge(inputs); err != nil {
		g.Ready, g.TooLarge = nil, err
	}
	return g
}

// Stranded is the tasks of a group that have an unknown input, and no other that could be read. They are never Ready.
func (p Plan) Stranded(group string, owed Owed, supply func(frame.Series) Supply) frame.Set {
	var unknown, others frame.Set
	for _, source := range p.Sources(group) {
		expected, s := p.expected(source, owed), p.supplied(supply(source))
		unknown = unknown.Union(touching(expected.Intersect(s.Unknown), p.width))
		others = others.Union(touching(expected.Minus(s.Unknown).Minus(s.Missing), p.width))
	}
	return p.Select(group, unknown.Minus(others))
}

// Scope fixes the inputs of an attempt at a task that is ready.
func (g Group) Scope(task uint32) (scope work.Scope) {
	from := task * g.width
	if expected := g.expected.Intersect(spanOf(task, g.width)); !expected.Empty() {
		scope.First = expected[0].From - from
		from = expected[0].From
		scope.Length = expected.End() - from
	}
	place := func(places frame.Set, member int, inputs frame.Set) frame.Set {
		for _, r := range inputs.Intersect(frame.Span(from, from+scope.Length)) {
			first := uint32(member)*scope.Length + r.From - from
			places = frame.Extend(places, frame.Range{From: first, To: first + r.To - r.From})
		}
		return places
	}
	var without, outside frame.Set
	replaced := map[string]frame.Set{}
	for i, missing := range g.missing {
		without, outside = place(without, i, missing), place(outside, i, g.outside[i])
		for redo, inputs := range g.replaced[i] {
			replaced[redo] = place(replaced[redo], i, inputs)
		}
	}
	scope.Outside = outside.String()
	scope.Without, scope.Joined = without.String(), strings.Join(g.joined, " ")
	scope.Instead = work.FormatReplaced(replaced)
	return scope
}

// spanOf is the numbers of a task's inputs, given how many it may have of each member.
func spanOf(task, width uint32) frame.Set {
	from := task * width
	return frame.Span(from, from+min(width, wholeRun-from))
}

// given is the numbers that an attempt covered of one member, without those at some places.
func (p Plan) given(task frame.Key, scope work.Scope, member int, but frame.Set) frame.Set {
	from, first := task.N*p.width+scope.First, uint32(member)*scope.Length
	var left frame.Set
	for _, r := range but.Intersect(frame.Span(first, first+scope.Length)) {
		left = append(left, frame.Range{From: from + r.From - first, To: from + r.To - first})
	}
	return frame.Span(from, from+scope.Length).Minus(left)
}

// Lacks reports whether a task's result was made without an input that exists by now: one that was missing, that lay
// outside what was then taken for its stream's extent, or whose stream had yet to join the run.
func (p Plan) Lacks(task frame.Key, scope work.Scope, owed Owed, exists func(frame.Series) frame.Set) bool {
	if !p.Gathers() || scope.Without == "" && p.Full(scope) && len(p.joined[task.Stream]) == 0 {
		return false
	}
	absent, had := scope.Missing().Union(scope.NotOwed()), p.sources(task.Stream, strings.Fields(scope.Joined))
	for _, source := range p.Sources(task.Stream) {
		without := spanOf(task.N, p.width)
		if i, given := slices.BinarySearchFunc(had, source, frame.Series.Compare); given {
			without = without.Minus(p.given(task, scope, i, absent))
		}
		without = without.Intersect(p.expected(source, owed))
		if !without.Empty() && !without.Intersect(p.inputsAmong(exists(source))).Empty() {
			return true
		}
	}
	return false
}

// Full reports whether an attempt covered all of its task's span, in every stream.
func (p Plan) Full(scope work.Scope) bool { return scope.Length == p.width && scope.Outside == "" }

// FallsShort reports whether a task's result was cut short by an end or an extent that has been widened since.
func (p Plan) FallsShort(task frame.Key, scope work.Scope, owed Owed) bool {
	if !p.Gathers() || p.Full(scope) {
		return false
	}
	outside := scope.NotOwed()
	for i, source := range p.sources(task.Stream, strings.Fields(scope.Joined)) {
		inputs := p.expected(source, owed).Intersect(spanOf(task.N, p.width))
		if !inputs.Minus(p.given(task, scope, i, outside)).Empty() {
			return true
		}
	}
	return false
}

// Overruns reports whether a task's result was made with an input that lies beyond the run's end, which has been moved
// since.
// A missing one counts only below the longest end that the run has had, since the program took it for lost.
func (p Plan) Overruns(task frame.Key, scope work.Scope, owed Owed, end, longestEnd uint32) bool {
	if !p.Gathers() || task.N < end/p.span {
		return false
	}
	expected := map[string]frame.Set{}
	for _, source := range p.Sources(task.Stream) {
		expected[source.Stream] = p.expected(source, owed)
	}
	isExpected := func(in Input) bool {
		return !expected[in.Key.Stream].Intersect(p.inputsAmong(frame.SetOf(in.Key.N))).Empty()
	}
	for in := range p.Inputs(task, scope) {
		if in.Frame >= end && !isExpected(in) && (!in.Missing || in.Frame < longestEnd) {
			return true
		}
	}
	return false
}

// A Wait is for how long each of a stream's unknown frames has been so, oldest first. The zero value has none.
type Wait []waiting

type waiting struct {
	frames frame.Set
	since  time.Time
}

// Look takes the frames that are unknown now. It returns those that have been so at every look for the
// given time. A frame that turns up for a moment begins its wait again.
func (w Wait) Look(now time.Time, unknown frame.Set, limit time.Duration) (next Wait, overdue frame.Set) {
	for _, b := range w {
		b.frames = b.frames.Intersect(unknown)
		unknown = unknown.Minus(b.frames)
		switch {
		case b.frames.Empty():
		case now.Sub(b.since) >= limit:
			overdue = overdue.Union(b.frames)
			next = Wait{{overdue, b.since}}
		default:
			next = append(next, b)
		}
	}
	if !unknown.Empty() {
		next = append(next, waiting{unknown, now})
	}
	return next, overdue
}
