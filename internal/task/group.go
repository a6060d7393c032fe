package task

import (
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// A Supply is what a site knows of one series of inputs.
type Supply struct {
	// Here is the inputs that the site can read. Missing is those that will not come: they are lost, or their own task failed.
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
	// TooLarge says why tasks that have their inputs are not Ready, or is nil. Every lease is of a Ready task, so none has too many inputs.
	TooLarge error

	width, end uint32                 // the inputs of each member in a task, and in the run
	missing    []frame.Set            // of each member
	replaced   []map[string]frame.Set // likewise
	joined     []string
}

// Group works out which of a group's tasks are ready.
func (p Plan) Group(group string, length Length, supply func(frame.Series) Supply) Group {
	g := Group{width: p.width, joined: p.joined[group]}
	var all, awaited, here, unknown frame.Set // each in numbers of tasks
	var inputs int64                          // of the largest task, at most
	for _, source := range p.Sources(group) {
		expected, s := p.expected(source, length), supply(source)
		inputs += mostInATask(expected, p.width)
		missing := s.Missing.Union(s.Unknown).Minus(s.Here).Intersect(expected)
		g.end, g.missing = max(g.end, expected.End()), append(g.missing, missing)
		g.replaced = append(g.replaced, s.Replaced)

		all = all.Union(touching(expected, p.width))
		awaited = awaited.Union(touching(expected.Minus(s.Here).Minus(missing), p.width))
		here = here.Union(touching(s.Here, p.width))
		unknown = unknown.Union(touching(s.Unknown, p.width))
	}
	// With no input here, going on without the unknown ones would get no frame its result sooner.
	awaited = awaited.Union(unknown.Minus(here))
	g.Ready = p.Select(group, all.Minus(awaited))
	if places := int64(len(g.missing)) * int64(min(g.width, g.end)); places > wholeRun {
		inputs = places // a Scope could not number them, however few are wanted
	}
	if err := tooLarge(inputs); err != nil && !g.Ready.Empty() {
		g.Ready, g.TooLarge = nil, err
	}
	return g
}

// Scope fixes the inputs of an attempt at a task that is ready.
func (g Group) Scope(task uint32) (scope work.Scope) {
	from := task * g.width
	scope.Length = min(g.width, g.end-from)
	place := func(places frame.Set, member int, inputs frame.Set) frame.Set {
		for _, r := range inputs.Intersect(frame.Span(from, from+scope.Length)) {
			first := uint32(member)*scope.Length + r.From - from
			places = frame.Extend(places, frame.Range{From: first, To: first + r.To - r.From})
		}
		return places
	}
	var without frame.Set
	replaced := map[string]frame.Set{}
	for i, missing := range g.missing {
		without = place(without, i, missing)
		for redo, inputs := range g.replaced[i] {
			replaced[redo] = place(replaced[redo], i, inputs)
		}
	}
	scope.Without, scope.Joined, scope.Instead = without.String(), strings.Join(g.joined, " "), work.FormatReplaced(replaced)
	return scope
}

// Lacks reports whether a task's result was made without an input that exists by now: one that was
// missing, that lay beyond what was then taken for the run's end, or whose stream had yet to join the run.
func (p Plan) Lacks(task frame.Key, scope work.Scope, length Length, exists func(frame.Series) frame.Set) bool {
	if !p.Gathers() || scope.Without == "" && scope.Length == p.width && len(p.joined[task.Stream]) == 0 {
		return false
	}
	from, missing, had := task.N*p.width, scope.Missing(), p.sources(task.Stream, strings.Fields(scope.Joined))
	for _, source := range p.Sources(task.Stream) {
		without := frame.Span(from, from+min(p.width, wholeRun-from))
		if i, given := slices.BinarySearchFunc(had, source, frame.Series.Compare); given {
			without = without.Minus(frame.Span(from, from+scope.Length))
			first := uint32(i) * scope.Length
			for _, r := range missing.Intersect(frame.Span(first, first+scope.Length)) {
				without = without.Union(frame.Span(from+r.From-first, from+r.To-first))
			}
		}
		if without = without.Intersect(p.expected(source, length)); !without.Empty() && !without.Intersect(exists(source)).Empty() {
			return true
		}
	}
	return false
}

// Full reports whether an attempt's inputs reached the end of its task's span.
func (p Plan) Full(scope work.Scope) bool { return scope.Length == p.width }

// FallsShort reports whether a task's result was cut short by an earlier end than that which its run has now.
func (p Plan) FallsShort(task frame.Key, scope work.Scope, length Length) bool {
	if !p.Gathers() || scope.Length == p.width {
		return false
	}
	from := task.N * p.width
	rest := frame.Span(from+scope.Length, from+min(p.width, wholeRun-from))
	return slices.ContainsFunc(p.sources(task.Stream, strings.Fields(scope.Joined)), func(source frame.Series) bool {
		return !p.expected(source, length).Intersect(rest).Empty()
	})
}

// Overruns reports whether a task's result was made with an input that lies beyond the run's end, which has been moved since.
// A missing one counts only below the longest end that the run has had, since the program took it for lost.
func (p Plan) Overruns(task frame.Key, scope work.Scope, length Length, longestEnd uint32) bool {
	end := length(task.Stream)
	if !p.Gathers() || task.N < end/p.span {
		return false
	}
	for in := range p.Inputs(task, scope) {
		if in.Frame >= end && (!in.Missing || in.Frame < longestEnd) {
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
