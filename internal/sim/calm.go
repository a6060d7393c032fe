package sim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
)

// unfinished says what is not yet as calm should leave it, or returns nil.
func (w *world) unfinished() *Violation {
	for _, s := range w.streams {
		for _, check := range []func(*stream) *Violation{w.replicated, w.processed, w.catalogued, w.tidy} {
			if v := check(s); v != nil {
				return v
			}
		}
	}
	return nil
}

func (w *world) amiss(promise int, frames frame.Set, name frame.Series, format string, args ...any) *Violation {
	if frames.Empty() {
		return nil
	}
	return &Violation{promise, w.t, fmt.Sprintf("in calm, %s of %s ", frames, name) + fmt.Sprintf(format, args...)}
}

func differ(a, b frame.Set) frame.Set { return a.Minus(b).Union(b.Minus(a)) }

// replicated: both sites have the same, and that is all that should have survived.
func (w *world) replicated(s *stream) *Violation {
	expected := []frame.Set{s.taken.Minus(s.doomed), s.done.Minus(s.doomedOutputs)}
	for i, name := range []frame.Series{s.raw(), s.outputs()} {
		should := expected[i].Union(w.at(0, s, name.Pass)).Union(w.at(1, s, name.Pass))
		if v := w.amiss(1, should.Minus(w.atBoth(s, name.Pass)), name, "are not at both sites"); v != nil {
			return v
		}
	}
	return nil
}

// processed: every keeper has a result for every frame that survives.
func (w *world) processed(s *stream) *Violation {
	frames := w.atBoth(s, "")
	for _, m := range slices.Concat(w.keepers[:]...) {
		k := m.life.keeper
		if lacks := frames.Minus(k.Committed(s.outputs())); !lacks.Empty() {
			tries, why := k.desk.table.Story(s.outputs().At(lacks[0].From))
			return w.amiss(4, lacks, s.raw(), "have no result at %s: %s %v", m.Name, why, tries)
		}
	}
	return nil
}

// catalogued: every keeper's catalog is the truth, and the run has settled.
func (w *world) catalogued(s *stream) *Violation {
	frames, all := w.atBoth(s, ""), frame.Span(0, w.Frames)
	for _, m := range slices.Concat(w.keepers[:]...) {
		view := m.life.keeper.view
		if !view.Vouches(run) {
			return w.amiss(3, all, s.raw(), "have no catalog at %s, which still refuses the run", m.Name)
		}
		said, missing := view.Summary(s.raw()), frame.Set(nil)
		for _, gap := range view.Stream(s.raw()).Missing {
			missing = missing.Union(frame.Span(gap.From, gap.To))
		}
		if v := cmp.Or(
			w.amiss(3, differ(said.Saved, frames), s.raw(), "are wrongly shown as saved, or not shown so, by %s", m.Name),
			w.amiss(3, differ(said.Lost, all.Minus(frames)), s.raw(), "have a loss record wrongly, or lack one, at %s", m.Name),
			w.amiss(3, differ(missing, all.Minus(frames)), s.raw(), "are wrongly listed as missing, or not listed, by %s", m.Name),
			w.amiss(5, s.refused.Minus(s.forgotten).Minus(view.Record(s.raw()).Lost(catalog.Throttled)), s.raw(), "were refused, and %s does not say so", m.Name),
			w.amiss(4, differ(view.Summary(s.outputs()).Lost, s.done.Minus(w.atBoth(s, frame.Prompt))), s.outputs(), "are wrongly shown as lost, or not shown so, by %s", m.Name),
		); v != nil {
			return v
		}
	}
	return nil
}

// tidy: the buffer is empty, and no extra copy is left, nor a pending output of a frame that has its result.
func (w *world) tidy(s *stream) *Violation {
	v := w.amiss(6, s.shelf(s.buffer.disk, "").Good(), s.raw(), "are still in the buffer")
	for _, m := range slices.Concat(w.stores[:]...) {
		raw, outputs := s.shelf(m.disk, ""), s.shelf(m.disk, frame.Prompt)
		v = cmp.Or(v,
			w.amiss(1, raw.Marked[frame.Extra], s.raw(), "are still extra at %s", m.Name),
			w.amiss(1, outputs.Marked[frame.Extra], s.outputs(), "are still extra at %s", m.Name),
			w.amiss(4, outputs.Marked[frame.Pending].Intersect(s.done), s.outputs(), "are still pending at %s", m.Name),
		)
	}
	return v
}
