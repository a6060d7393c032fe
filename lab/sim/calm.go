package sim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// unfinished says what is not yet as calm should leave it, or returns nil.
func (w *world) unfinished() *Violation {
	if len(w.unanswered) > 0 {
		return w.inCalm(5, "the PUT of %s has no answer", w.unanswered[0])
	}
	for _, s := range w.streams {
		for _, check := range []func(*stream) *Violation{w.replicated, w.processed, w.catalogued, w.tidy} {
			if v := check(s); v != nil {
				return v
			}
		}
	}
	for _, m := range slices.Concat(w.keepers[:]...) {
		if v := w.lostOutputsListed(m.life); v != nil {
			return v
		}
	}
	v := cmp.Or(w.mapsAgree(), w.paritiesGone())
	for _, r := range w.runs { // all of them, so that they are finished together
		v = cmp.Or(v, w.runFinished(r))
	}
	if slices.ContainsFunc(w.machines[:w.Buffers], func(m *machine) bool { return m.life.watched }) {
		return cmp.Or(v, w.inCalm(5, "frames are still being refused"))
	}
	return v
}

func (w *world) amiss(promise int, frames frame.Set, name frame.Series, format string, args ...any) *Violation {
	if frames.Empty() {
		return nil
	}
	return &Violation{promise, w.now(), fmt.Sprintf("in calm, %s of %s ", frames, name) + fmt.Sprintf(format, args...)}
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
		if lacks := frames.Minus(m.life.shown[s.index].done); !lacks.Empty() {
			return w.amiss(4, lacks, s.raw(), "have no result at %s", m.Name)
		}
	}
	return nil
}

// catalogued: every keeper's catalog is the truth, and the run has settled.
func (w *world) catalogued(s *stream) *Violation {
	frames, all := w.atBoth(s, ""), frame.Span(0, w.Frames)
	for _, m := range slices.Concat(w.keepers[:]...) {
		if m.life.noCatalog != nil {
			return w.amiss(3, all, s.raw(), "have no catalog at %s: %v", m.Name, m.life.noCatalog)
		}
		said := m.life.shown[s.index]
		if v := cmp.Or(
			w.amiss(3, differ(said.saved, frames), s.raw(), "are wrongly shown as saved, or not shown so, by %s", m.Name),
			w.amiss(3, differ(said.lost, all.Minus(frames)), s.raw(), "have a loss record wrongly, or lack one, at %s", m.Name),
			w.amiss(3, differ(said.missing, all.Minus(frames)), s.raw(), "are wrongly listed as missing, or not listed, by %s", m.Name),
			w.amiss(5, s.refused.Minus(s.forgotten).Minus(frames).Minus(said.throttled), s.raw(), "were refused, and %s does not say so", m.Name),
		); v != nil {
			return v
		}
		if !m.life.settled {
			return w.amiss(3, all, s.raw(), "are not shown as settled by %s", m.Name)
		}
	}
	return nil
}

// lostOutputsListed: a keeper lists every result afresh, and calls an output lost exactly if it is.
// The program never makes the same bytes twice, so a lost output whose frame survives must have a replacement.
func (w *world) lostOutputsListed(k *process) *Violation {
	listed, lost, replaced := map[*stream]frame.Set{}, map[*stream]frame.Set{}, map[*stream]frame.Set{}
	err := k.listResults("", func(s *stream, r client.Result) {
		listed[s] = listed[s].With(r.Frame)
		if r.OutputLost {
			lost[s] = lost[s].With(r.Frame)
		}
		if r.ReplacedIn != "" && w.atBoth(s, r.ReplacedIn).Has(r.Frame) {
			replaced[s] = replaced[s].With(r.Frame)
		}
	})
	var v *Violation
	for _, s := range w.streams {
		v = cmp.Or(v,
			w.amiss(4, s.done.Minus(listed[s]), s.outputs(), "are left out by %s (%v)", k.Name, err),
			w.amiss(4, differ(lost[s], s.done.Minus(w.atBoth(s, frame.Prompt))), s.outputs(), "are wrongly shown as lost, or not shown so, by %s", k.Name),
			w.amiss(4, differ(replaced[s], lost[s].Intersect(w.atBoth(s, ""))), s.outputs(), "lack a replacement at both sites, or need none, says %s", k.Name),
		)
	}
	return v
}

// tidy: the buffer is empty, and no extra copy is left, nor a pending output of a frame that has its result.
func (w *world) tidy(s *stream) *Violation {
	var v *Violation
	if w.Standby {
		v = w.amiss(6, frame.Span(0, w.Frames).Minus(s.copied), s.raw(), "are still with the detector")
	}
	for _, m := range s.takers {
		kept := m.disks.marked(s.raw(), frame.Pinned, frame.Unpinned)
		v = cmp.Or(v, w.amiss(6, kept, s.raw(), "are still in the buffer %s", m.Name))
	}
	for _, m := range slices.Concat(w.stores[:]...) {
		v = cmp.Or(v,
			w.amiss(1, m.disks.marked(s.raw(), frame.Extra), s.raw(), "are still extra at %s", m.Name),
			w.amiss(1, m.disks.marked(s.outputs(), frame.Extra), s.outputs(), "are still extra at %s", m.Name),
			w.amiss(4, m.disks.marked(s.outputs(), frame.Pending).Intersect(s.done), s.outputs(), "are still pending at %s", m.Name),
			w.amiss(1, m.disks.twice(s.raw()), s.raw(), "are on two disks of %s", m.Name),
		)
	}
	return v
}
