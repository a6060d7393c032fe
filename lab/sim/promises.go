package sim

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// These checks hold at every moment, under faults. Those in calm.go hold once they are over.

// checkCatalog looks at what a keeper has just answered about a stream.
func (w *world) checkCatalog(k *process, s *stream, entry client.StreamCatalog, asOf time.Time) {
	said := shown{
		known:     entry.Known,
		saved:     frame.Span(0, entry.Known).Minus(framesIn(entry.Unsaved, nil)),
		lost:      framesIn(entry.Unsaved, func(g client.Gap) bool { return g.State == client.Lost }),
		throttled: framesIn(entry.Unsaved, func(g client.Gap) bool { return g.Reason == string(inventory.Throttled) }),
		missing:   framesIn(entry.Missing, nil),
		done:      k.shown[s.index].done,
	}
	if both := said.saved.Intersect(framesIn(entry.Missing, func(g client.Gap) bool { return g.Reason == client.Lost })); !both.Empty() {
		w.broken(3, "%s lists %s of %s as both lost and saved", k.Name, both, s.name)
	}
	w.checkSaved(k, s, said)
	w.checkHeld(k, s, framesIn(entry.Unsaved, func(g client.Gap) bool { return g.State == client.Held }))
	w.checkGaps(k, s, said, asOf)
	k.shown[s.index] = said
}

// checkRecords looks for a false record that a saved frame was destroyed. No catalog
// shows it while it sees a copy, but a keeper that cannot see one would withdraw the frame.
func (w *world) checkRecords() {
	for _, m := range slices.Concat(w.stores[:]...) {
		records := m.disks.records()
		for _, s := range w.streams {
			if condemned := records.Entry(s.raw()).Record.Lost("destroyed_saved").Minus(s.doomed); !condemned.Empty() {
				w.broken(3, "%s has a record that %s of %s were saved and then destroyed", m.Name, condemned, s.name)
			}
		}
	}
}

// checkKeepersAgree is for Setup.AgreeAt.
func (w *world) checkKeepersAgree() {
	first := w.keepers[0][0].life.shown[0].saved
	for _, m := range w.keepers[0] {
		if saved := m.life.shown[0].saved; saved.Empty() || !saved.Equal(first) {
			w.broken(1, "one keeper calls %s saved, and %s calls %s so", first, m.Name, saved)
		}
	}
}

// checkAcknowledged is promise 2 as the detector is told that a frame is durable:
// it has been on the buffer's disk or, if it was relayed, on two stores.
func (w *world) checkAcknowledged(s *stream, key frame.Key) {
	if at := w.copies(key, 0); !s.promised.Has(key.N) && at[0]+at[1] < 2 && !s.doomed.Has(key.N) {
		w.broken(2, "%s is acknowledged before it is durable", key)
	}
	s.promised = s.promised.With(key.N)
}

// checkSaved is promise 1: a frame counts as saved only when it is durable in two locations.
func (w *world) checkSaved(k *process, s *stream, said shown) {
	for n := range said.saved.Minus(s.saved).All() {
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
	if withdrawn := k.shown[s.index].saved.Minus(said.saved); !withdrawn.Empty() {
		w.broken(1, "%s no longer shows %s of %s as saved", k.Name, withdrawn, s.name)
	}
	s.savedAt[k.location] = s.savedAt[k.location].Union(said.saved)
	s.saved = s.saved.Union(said.saved)
}

// checkRelease is promise 2 as a buffer lets go: both sites have the frame, or it is
// unpinned and on two machines of one. The buffer is excused a loss that it cannot yet have noticed.
func (w *world) checkRelease(buffer *machine, key frame.Key) {
	since := w.now() - noticeWithin
	if buffer.hampered > since || w.damage.silent {
		since = 0
	}
	at := w.copies(key, since)
	s := w.byName[key.Stream]
	pinned := s.pinnedNow[buffer].Has(key.N)
	s.pinnedNow[buffer] = s.pinnedNow[buffer].Without(key.N)
	if min(at[0], at[1]) == 0 && (pinned || max(at[0], at[1]) < 2 && !w.heldByParity(key, since)) {
		w.broken(2, "%s lets go of %s (pinned: %t), with %d and %d copies at the sites", buffer.Name, key, pinned, at[0], at[1])
	}
}

// noteDrop keeps the time at which a store was asked to drop copies, until it has. If
// a disk is given up, or the store dies, the deletion may still reach the disk.
func (m *machine) noteDrop(req any) (ended func(error)) {
	var drop protocol.DropRequest
	switch req := req.(type) {
	case protocol.DropRequest:
		drop = req
	case parity.Whereabouts:
		drop.Series, drop.Frames = req.Key.Series(), frame.SetOf(req.Key.N)
	default:
		return func(error) {}
	}
	m.drops[&drop] = m.world.now()
	return func(err error) {
		if err == nil || !m.unwell() {
			delete(m.drops, &drop)
		}
	}
}

// checkDrop is promise 2 as a store drops an extra copy: both sites had one when it was asked to.
func (w *world) checkDrop(store *machine, key frame.Key) {
	if at := w.copiesAtDrop(store, key, key); min(at[0], at[1]) == 0 {
		w.broken(2, "%s drops %s, leaving %d and %d copies at the sites", store.Name, key, at[0], at[1])
	}
}

// copiesAtDrop counts a key's copies as they were when a store was asked to drop its own, or a parity.
func (w *world) copiesAtDrop(store *machine, dropped, key frame.Key) [3]int {
	asked := w.now()
	for drop, at := range store.drops {
		if drop.Series == dropped.Series() && drop.Frames.Has(dropped.N) {
			asked = min(asked, at)
		}
	}
	if w.damage.silent {
		asked = 0
	}
	at := w.copies(key, asked)
	// An old disk can bring back a corrupt copy. Its store lists that until it reads it, as it does after silent damage.
	for m := range w.damage.disks {
		if slices.ContainsFunc(m.disks, func(v *volume) bool { return v.rotten[key] }) {
			at[m.location]++
		}
	}
	return at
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
	return max(at[0], at[1]) >= 2 || w.heldByParity(key, 0)
}

// checkDamage is promise 2 as disks fail. The loss of a location may take what is not
// saved, and that of a buffer what no site has yet. The loss of one store takes nothing that
// was promised: a frame that is still being relayed may be on that store alone, and the detector has had no answer.
func (w *world) checkDamage(hit []*machine) {
	for _, s := range w.streams {
		if site := hit[0].location; site != readout && len(hit) > 1 && !w.Relearns {
			s.savedAt[site] = nil
		}
		w.noteDamagedBuffers(s, hit)
		for n := range s.taken.Minus(s.doomed).All() {
			w.checkFrameSurvives(s, n, hit)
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

func (w *world) checkFrameSurvives(s *stream, n uint32, hit []*machine) {
	switch key := s.raw().At(n); {
	case !w.exists(key):
		w.figures.Destroyed++
		if s.doomed = s.doomed.With(n); s.saved.Has(n) || s.outlasts(hit).Has(n) {
			w.broken(2, "%s is lost with %s (saved: %t)", key, hit[0].Name, s.saved.Has(n))
		}
	case w.copies(key, w.now()) == [3]int{}:
		s.bare = s.bare.With(n)
	}
}

// outlasts is the frames that must survive the loss of some machines even if they are not saved.
func (s *stream) outlasts(hit []*machine) frame.Set {
	switch {
	case len(hit) > 1:
		return nil
	case hit[0].Role == cluster.Store:
		return s.promised
	}
	return s.copied
}

// noteDamagedBuffers notes what a stream's buffers may have forgotten, and which pins have gone with their frames.
func (w *world) noteDamagedBuffers(s *stream, hit []*machine) {
	for _, m := range s.takers {
		if !slices.Contains(hit, m) || m != s.buffer && !w.Standby && w.Changes == nil {
			continue
		}
		s.forgotten = frame.Span(0, w.closedBy(w.now()))
		if w.Standby { // the detector sends them again
			s.pinnedNow[m] = s.pinnedNow[m].Minus(m.unreadable(s.raw(), s.pinnedNow[m]))
		}
	}
}

// checkGaps is promise 3: the catalog reaches as far as its as_of says, and lists as lost only what is.
func (w *world) checkGaps(k *process, s *stream, said shown, asOf time.Time) {
	known := said.known
	if i := sort.Search(len(s.takenAt), func(i int) bool { return !w.began.Add(s.takenAt[i].at).Before(asOf) }); i > 0 {
		if n := s.takenAt[i-1].n; n >= known && !s.forgotten.Has(n) {
			w.broken(3, "%s knows %d frames of %s as of %s, when frame %d had been taken", k.Name, known, s.name, asOf.Sub(w.began), n)
		}
	}
	for n := range said.lost.Minus(s.lost).All() {
		if at, ok := s.late[n]; ok && w.now() < at+newsWithin {
			continue
		}
		if key := s.raw().At(n); w.exists(key) && !s.doomed.Has(n) {
			w.broken(3, "%s lists %s as lost, and there are copies %v", k.Name, key, w.copies(key, w.now()))
		}
	}
	s.lost = s.lost.Union(said.lost)
}

type output struct {
	key frame.Key
	sum frame.Sum
}

// noteOutputs remembers which outputs are on two machines before a fault hits some. Their results may have just been
// committed, and may first be seen after further faults.
func (w *world) noteOutputs(hit []*machine) {
	for _, m := range hit {
		for _, v := range m.disks {
			for key, copies := range v.copies {
				if key.Pass == "" || w.byName[key.Stream] == nil {
					continue
				}
				for _, c := range copies {
					if o := (output{key, c.Sum}); w.storesWith(o) >= 2 {
						w.twiceBeforeDamage[o] = true
					}
				}
			}
		}
	}
}

// storesWith counts those that have an output's bytes. Unlike copies, it need not know yet which output has won.
func (w *world) storesWith(o output) (count int) {
	for _, m := range slices.Concat(w.stores[0], w.stores[1]) {
		if slices.ContainsFunc(m.disks, func(v *volume) bool { return v.has(o.key, o.sum) && !v.rotten[o.key] }) {
			count++
		}
	}
	return count
}

// checkWinner is promise 4 as a keeper lists an output, or a store keeps one: there is only one, and it was on two machines.
func (w *world) checkWinner(m *machine, key frame.Key, sum frame.Sum) {
	s := w.byName[key.Stream]
	if winner, ok := s.sums[key]; ok {
		if sum != winner {
			w.broken(4, "%s has a second result for %s", m.Name, key)
		}
		return
	}
	s.sums[key], s.done = sum, s.done.With(key.N)
	if at := w.copies(key, 0); at[0]+at[1] < 2 && !w.twiceBeforeDamage[output{key, sum}] {
		w.broken(4, "%s is committed with its output on %d machines", key, at[0]+at[1])
	} else if !w.exists(key) {
		s.doomedOutputs = s.doomedOutputs.With(key.N)
	}
}

// checkResult is promise 4 as a keeper lists a result: it is the only one, and on time.
func (w *world) checkResult(keeper *machine, s *stream, r client.Result) {
	key := s.outputs().At(r.Frame)
	sum, err := frame.ParseSum(r.Checksum)
	if err != nil {
		w.broken(4, "%s lists %s as %s (%s), though the program never fails", keeper.Name, key, r.Status, r.Error)
	}
	w.checkWinner(keeper, key, sum)
	if s.listed.Has(key.N) {
		return
	}
	w.trace(keeper, "result", key)
	s.listed = s.listed.With(key.N)
	waited := w.now() - closeOf(key.N)
	w.waits = append(w.waits, waited-w.worked[r.Attempt])
	excused := min(s.lacked(key.N, w.now()), w.faulty(key.N))
	w.figures.WorstUnexcused, w.figures.LongestExcuse = max(w.figures.WorstUnexcused, waited-excused), max(w.figures.LongestExcuse, excused)
	if waited-excused > w.Deadline {
		w.broken(4, "the result of %s comes %s after its close, of which %s are excused", key, waited, excused)
	}
}

// faulty bounds a frame's excuse by the faults since its close, so that a lack which the nodes brought on themselves is none.
// A fault counts for the time that it lasts and takes to be noticed. One sag, cut of a site or preemption excuses nothing,
// and nor do several, once the last has been over for a deadline.
func (w *world) faulty(n uint32) (total time.Duration) {
	slight := func(f Fault) bool {
		return f.Kind == Preempt && f.Index != nil || (f.Kind == Sag || f.Kind == Cut) && f.Location != cluster.Readout
	}
	faults := slices.DeleteFunc(slices.Clone(w.Faults), func(f Fault) bool { return f.At >= w.now() || f.At+f.For <= closeOf(n)-w.Deadline })
	serious := slices.ContainsFunc(faults, func(f Fault) bool { return !slight(f) })
	if !serious && (len(faults) == 1 || w.now() >= w.calmAt+w.Deadline) {
		return 0
	}
	slices.SortFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	counted := closeOf(n)
	for _, f := range faults {
		from, to := max(f.At, counted), min(f.At+f.For+noticeWithin, w.now())
		total, counted = total+max(to-from, 0), max(counted, to)
	}
	return total
}

// refused is promise 5: a frame is refused only once its loss record is durable.
func (w *world) refused(s *stream, key frame.Key) {
	buffer := s.buffer
	w.trace(buffer, "refused", key)
	w.checkRefusalNeeded(buffer, key)
	if w.Rival && buffer.full == 0 {
		w.figures.Ours.count(buffer)
	}
	s.refused = s.refused.With(key.N)
	w.figures.LastRefusal = w.now()
	if w.figures.Refused++; w.figures.Refused == 1 {
		w.figures.FirstRefusal = w.now()
	}
	if !buffer.disks.records().Entry(key.Series()).Record.Lost(inventory.Throttled).Has(key.N) {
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
// row overflow it whoever sends. With Setup.Rival a stream may lose as many frames as close in ableFor, but later.
func (w *world) checkRefusalNeeded(buffer *machine, key frame.Key) {
	able := slices.Min(buffer.ableSince[:])
	earlier := w.byName[key.Stream].refused.Minus(frame.Span(0, w.closedBy(able))).Len()
	if w.Rival && int(earlier) < int(ableFor/period) {
		return
	}
	if since := w.now() - able; since > ableFor && buffer.full == 0 {
		if w.figures.LateRefusal = max(w.figures.LateRefusal, since); since > w.SlowDrain {
			w.broken(6, "%s is refused though the sites could take frames for %s; the buffer is %.0f%% full", key, since, 100*buffer.fill())
		}
	}
}

// noteAbility keeps each buffer's ableSince. A site can take frames if two of its stores
// can, since a frame that is at one site alone needs two machines there.
func (w *world) noteAbility() {
	for _, m := range w.machines {
		if !m.running() || m.unwell() {
			m.hampered = w.now()
		}
	}
	var stores [2][]*machine
	for site := range Sites {
		for _, m := range w.stores[site] {
			if m.running() && m.isolated == 0 && !m.unwell() {
				stores[site] = append(stores[site], m)
			}
		}
	}
	for _, b := range w.machines[:w.Buffers] {
		var offered [3]float64
		sends := b.running() && b.isolated == 0 && !b.unwell() && b.speed() >= ableLink*b.share()
		for site := range Sites {
			if len(stores[site]) >= 2 && w.cut[readout][site] == 0 && sends {
				offered[site] = min(w.capacity(site), w.holdingRate(site, stores[site], movesAlone))
				offered[2] += min(w.capacity(site), w.holdingRate(site, stores[site], movesTogether))
			}
		}
		for i, capacity := range offered {
			if capacity < ableLink*w.rate || i == 2 && min(offered[0], offered[1]) == 0 {
				b.ableSince[i] = w.now()
			}
		}
	}
}
