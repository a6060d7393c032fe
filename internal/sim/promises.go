package sim

import (
	"slices"
	"sort"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// These checks hold at every moment, under faults. Those in calm.go hold once they are over.

// checkCatalog looks at what a keeper would answer now.
func (w *world) checkCatalog(k *keeper) {
	asOf := k.view.Heard()
	for _, s := range w.streams {
		said := k.view.Summary(s.raw())
		if !said.Saved.Equal(k.shown[s.index]) {
			w.checkSaved(k, s, said)
		}
		w.checkGaps(k, s, said, asOf)
		// A copy hides such a record, and a keeper that cannot see the copy would withdraw the frame.
		if condemned := k.view.Record(s.raw()).Lost("destroyed_saved").Minus(s.doomed); !condemned.Empty() {
			w.broken(3, "%s has recorded that %s of %s were saved and then destroyed", k.Name, condemned, s.name)
		}
	}
}

// checkSaved is promise 1: a frame counts as saved only when it is durable in two locations.
func (w *world) checkSaved(k *keeper, s *stream, said *catalog.Summary) {
	for n := range said.Saved.Minus(s.saved).All() {
		first, second := s.reached[0].Has(n), s.reached[1].Has(n)
		switch {
		case s.refused.Has(n):
			w.broken(5, "%s shows %s as saved, and it was refused", k.Name, s.raw().At(n))
		case !(first && second || s.pinned.Has(n) && (first || second)):
			w.broken(1, "%s shows %s as saved, and it was never in two locations", k.Name, s.raw().At(n))
		case !w.exists(s.raw().At(n)):
			w.broken(2, "%s shows %s as saved, and every copy is gone", k.Name, s.raw().At(n))
		}
	}
	if withdrawn := k.shown[s.index].Minus(said.Saved); !withdrawn.Empty() {
		w.broken(1, "%s no longer shows %s of %s as saved", k.Name, withdrawn, s.name)
	}
	s.savedAt[k.location] = s.savedAt[k.location].Union(said.Saved)
	s.saved, k.shown[s.index] = s.saved.Union(said.Saved), said.Saved
}

// checkRelease is promise 2 as a buffer lets go: both sites have the frame, or it is
// unpinned and on two machines of one. The buffer is excused a loss that it cannot yet have noticed.
func (w *world) checkRelease(buffer *process, key frame.Key) {
	since := w.t - noticeWithin
	if buffer.woke > since || w.damage.silent {
		since = 0
	}
	at := w.copies(key, since)
	if pinned := w.byName[key.Stream].pinned.Has(key.N); min(at[0], at[1]) == 0 && (pinned || max(at[0], at[1]) < 2) {
		w.broken(2, "%s lets go of %s (pinned: %t), with %d and %d copies at the sites", buffer.Name, key, pinned, at[0], at[1])
	}
}

// checkDrop is promise 2 as a store drops an extra copy: both sites had one when it was asked to.
func (w *world) checkDrop(store *machine, key frame.Key, asked time.Duration) {
	if w.damage.silent {
		asked = 0
	}
	if at := w.copies(key, asked); min(at[0], at[1]) == 0 {
		w.broken(2, "%s drops %s, leaving %d and %d copies at the sites", store.Name, key, at[0], at[1])
	}
}

// checkSurvives is promise 2 as a copy goes: no node deletes the last of a frame, or of a committed output.
func (w *world) checkSurvives(m *machine, key frame.Key) {
	s := w.byName[key.Stream]
	expected := !s.doomed.Has(key.N)
	if key.Pass != "" {
		expected = s.done.Has(key.N) && !s.doomedOutputs.Has(key.N)
	}
	switch {
	case !expected || w.exists(key):
	case m.location == readout && !s.saved.Has(key.N) && !s.pinned.Has(key.N) && w.wasHeld(key):
		// Its site has just been destroyed, which the buffer cannot yet have noticed. checkRelease has timed that.
		s.doomed = s.doomed.With(key.N)
	default:
		w.broken(2, "%s has deleted the last copy of %s", m.Name, key)
	}
}

// wasHeld reports whether the last damage took a frame from two machines of one site.
func (w *world) wasHeld(key frame.Key) bool {
	at := w.copies(key, 0)
	return max(at[0], at[1]) >= 2
}

// checkDamage is promise 2 as disks fail. The loss of a location may take what is not
// saved, and that of a buffer what no site has yet. The loss of one store takes nothing.
func (w *world) checkDamage(hit []*machine) {
	oneStore := len(hit) == 1 && hit[0].Role == cluster.Store
	for _, s := range w.streams {
		if site := hit[0].location; site != readout && len(hit) > 1 && !w.relearns {
			s.savedAt[site] = nil
		}
		if slices.Contains(hit, s.buffer) {
			s.forgotten = frame.Span(0, w.closedBy(w.t))
		}
		for n := range s.taken.Minus(s.doomed).All() {
			if key := s.raw().At(n); !w.exists(key) {
				if s.doomed = s.doomed.With(n); s.saved.Has(n) || oneStore {
					w.broken(2, "%s is lost with %s (saved: %t)", key, hit[0].Name, s.saved.Has(n))
				}
			}
		}
		for n := range s.done.Minus(s.doomedOutputs).All() {
			if key := s.outputs().At(n); !w.exists(key) {
				if s.doomedOutputs = s.doomedOutputs.With(n); len(hit) == 1 {
					w.broken(4, "the output %s is lost with one machine, %s", key, hit[0].Name)
				}
			}
		}
	}
}

// checkGaps is promise 3: the catalog reaches as far as its as_of says, and lists as lost only what is.
func (w *world) checkGaps(k *keeper, s *stream, said *catalog.Summary, asOf time.Time) {
	known := said.Known
	if w.bug == hideGap {
		known = said.Saved.Prefix()
	}
	if i := sort.Search(len(s.takenAt), func(i int) bool { return !epoch.Add(s.takenAt[i].at).Before(asOf) }); i > 0 {
		if n := s.takenAt[i-1].n; n >= known && !s.forgotten.Has(n) {
			w.broken(3, "%s knows %d frames of %s as of %s, when frame %d had been taken", k.Name, known, s.name, asOf.Sub(epoch), n)
		}
	}
	if both := said.Lost.Intersect(said.Saved); !both.Empty() {
		w.broken(3, "%s lists %s of %s as both lost and saved", k.Name, both, s.name)
	}
	if said.Lost.Equal(s.lost) {
		return
	}
	someGone := slices.ContainsFunc(k.view.Sources(), func(s *catalog.Source) bool { return s.Gone })
	for n := range said.Lost.Minus(s.lost).All() {
		if at, ok := s.late[n]; ok && w.t < at+newsWithin {
			continue
		}
		if key := s.raw().At(n); w.exists(key) && !s.doomed.Has(n) && !(someGone && s.forgotten.Has(n)) {
			w.broken(3, "%s lists %s as lost, and there are copies %v", k.Name, key, w.copies(key, w.t))
		}
	}
	s.lost = s.lost.Union(said.Lost)
}

// checkResult is promise 4: a frame has one result, on time, whose output was on two machines.
func (w *world) checkResult(keeper *machine, r results.Result) {
	s, n := w.byName[r.Key.Stream], r.Key.N
	if s == nil {
		return // the lookup failed, and has said so
	}
	if s.done.Has(n) {
		if s.winners[n] != r.Sum {
			w.broken(4, "%s shows a second result for %s, from attempt %s", keeper.Name, r.Key, r.Attempt)
		}
		return
	}
	w.trace(keeper, "result", r.Key)
	s.winners = append(s.winners, make([]frame.Sum, max(0, int(n)+1-len(s.winners)))...)
	s.done, s.winners[n] = s.done.With(n), r.Sum
	w.waits = append(w.waits, w.t-closeOf(n)-r.Work)

	if at := w.copies(r.Key, 0); at[0]+at[1] < 2 {
		w.broken(4, "%s is committed with its output on %d machines", r.Key, at[0]+at[1])
	} else if !w.exists(r.Key) {
		s.doomedOutputs = s.doomedOutputs.With(n)
	}
	if w.t > closeOf(n)+w.Deadline && !w.excused(n) {
		w.broken(4, "the result of %s comes %s after its close", r.Key, w.t-closeOf(n))
	}
}

// excused reports whether faults may have kept a frame from a majority, workers or its copies.
// It does not look closely: but for one sag, cut or preemption, any within the deadline will do.
func (w *world) excused(n uint32) bool {
	slight := func(f Fault) bool {
		return f.Kind == Preempt && f.Index != nil || (f.Kind == Sag || f.Kind == Cut) && f.Location != cluster.Readout
	}
	count := 0
	for _, f := range w.Faults {
		if f.At < w.t && f.At+f.For > closeOf(n)-w.Deadline {
			if count++; !slight(f) {
				return true
			}
		}
	}
	return count > 1 && w.t < w.calmAt+w.Deadline
}

// refused is promise 5: a frame is refused only once its loss record is durable.
func (w *world) refused(buffer *machine, key frame.Key) {
	w.trace(buffer, "refused", key)
	s := w.byName[key.Stream]
	s.refused = s.refused.With(key.N)
	w.figures.LastRefusal = w.t
	if w.figures.Refused++; w.figures.Refused == 1 {
		w.figures.FirstRefusal = w.t
	}
	if !buffer.shelf(key.Series()).record.Lost(catalog.Throttled).Has(key.N) {
		w.broken(5, "%s is refused without a loss record", key)
	}
}

const (
	// ableFor is how long the sites must have been able to take all frames before a refusal is
	// needless: long enough to notice that, and to send a full buffer's first frames.
	ableFor = 8 * time.Second
	// ableLink is the multiple of the data rate that is enough, with outputs on the link too.
	ableLink = 1.15
)

// checkRefusalNeeded is promise 6: no frame is refused while the sites could take it.
//
// A full buffer behind a link with little to spare stays nearly full for long, and a few large frames in a
// row overflow it whoever sends. With refusalsByAmount a stream may lose as many frames as close in ableFor, but later.
func (w *world) checkRefusalNeeded(buffer *machine, key frame.Key) {
	able := slices.Min(buffer.ableSince[:])
	earlier := w.byName[key.Stream].refused.Minus(frame.Span(0, w.closedBy(able))).Len()
	if w.refusalsByAmount && int(earlier) < int(ableFor/period) {
		return
	}
	if since := w.t - able; since > ableFor && buffer.full == 0 {
		used, pinned := buffer.life.buffer.custody.Usage()
		w.broken(6, "%s is refused though the sites could take frames for %s; the buffer has %d of %d bytes, %d pinned", key, since, used, buffer.Capacity, pinned)
	}
}

// noteAbility keeps each buffer's ableSince. A site can take frames if two of its stores
// can, since a frame that is at one site alone needs two machines there.
func (w *world) noteAbility() {
	var stores [2]int
	for site := range Sites {
		for _, m := range w.stores[site] {
			if m.running() && m.isolated+m.full+m.slow == 0 {
				stores[site]++
			}
		}
	}
	for _, b := range w.machines[:w.Buffers] {
		var offered [3]float64
		for site := range Sites {
			if stores[site] >= 2 && w.cut[readout][site] == 0 && b.running() && b.isolated+b.full+b.slow == 0 {
				offered[site] = w.capacity(site)
				offered[2] += offered[site]
			}
		}
		for i, capacity := range offered {
			if capacity < ableLink*w.rate || i == 2 && min(offered[0], offered[1]) == 0 {
				b.ableSince[i] = w.t
			}
		}
	}
}
