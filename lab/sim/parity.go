package sim

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// parities is the truth about every parity that has been on a disk.
type parities struct {
	groups  map[frame.Sum]*group // by their IDs, and by their parities' sums
	byFrame map[frame.Key][]*group
}

type group struct {
	parity.Group
	sums []frame.Sum
}

// rebuildReads is the bytes that would be read to rebuild each row in turn. The parity takes the lost row's place.
func (g *group) rebuildReads() (bytes int64) {
	for i := range g.Rows {
		for j := range g.Rows {
			bytes += min(parity.Group{Rows: g.Rows[i : i+1]}.Length(), parity.Group{Rows: g.Rows[j : j+1]}.Length())
		}
	}
	return bytes
}

// paritiesChanged is volume.changed for a series of parities.
func (v *volume) paritiesChanged(s frame.Series, now frame.Holding) {
	numbers := v.holdings[s].Good().Union(now.Good())
	v.holdings[s] = now
	for n := range numbers.All() {
		key := s.At(n)
		old := v.copies[key]
		v.copies[key] = value(v.opened.Select(s, frame.SetOf(n)))
		for _, c := range v.copies[key] {
			if v.world.parities.groups[c.Sum] == nil {
				v.learnParity(c)
			}
		}
		for _, c := range old {
			if !v.has(key, c.Sum) {
				v.checkParityDrop(c)
				delete(v.rotten, key)
			}
		}
	}
}

func (v *volume) learnParity(c frame.Copy) {
	w, reader := v.world, value(v.opened.Read(c.Key, c.Sum))
	defer reader.Close()
	var head bytes.Buffer
	header := value(parity.ReadHeader(io.TeeReader(reader, &head)))
	g := w.parities.groups[header.ID()]
	if g == nil {
		g = &group{Group: header.Group}
		w.figures.rebuildBytes += g.rebuildReads()
		for _, member := range slices.Concat(g.Rows...) {
			w.parities.byFrame[member.Key] = append(w.parities.byFrame[member.Key], g)
			w.checkRecovered(v.machine, member.Key)
			w.figures.Grouped++
			w.figures.groupedBytes += member.Size
		}
	}
	w.parities.groups[header.ID()], w.parities.groups[c.Sum], g.sums = g, g, append(g.sums, c.Sum)
	w.heads[c.Sum] = head.Bytes()
	w.figures.parityBytes += c.Size - int64(head.Len()) // a header's bytes stand for no more than themselves
	w.figures.ParityShare = float64(w.figures.parityBytes) / float64(w.figures.groupedBytes)
	w.figures.RebuildReads = float64(w.figures.rebuildBytes) / float64(w.figures.groupedBytes)
	w.trace(v.machine, "parity", c.Key, header.Listing(c.Sum).Rows)
}

// checkParityDrop is promise 2 as a parity goes: both sites had all its frames when its store was asked to drop it.
func (v *volume) checkParityDrop(c frame.Copy) {
	w := v.world
	w.trace(v.machine, "erased parity", c.Key)
	if slices.ContainsFunc(v.disks, func(twin *volume) bool { return twin.has(c.Key, c.Sum) && !twin.rotten[c.Key] }) {
		return // its store still has it, on another disk
	}
	for _, member := range slices.Concat(w.parities.groups[c.Sum].Rows...) {
		if !ofDetector(member.Key) || v.rotten[c.Key] {
			continue
		}
		if at := w.copiesAtDrop(v.machine, c.Key, member.Key); min(at[0], at[1]) == 0 {
			w.broken(2, "%s drops the parity of %s, which only one site has", v.Name, member.Key)
		}
	}
}

// rebuildable reports whether some disks have enough of one of a frame's groups.
func (w *world) rebuildable(key frame.Key, d disks) bool {
	return slices.ContainsFunc(w.parities.byFrame[key], func(g *group) bool {
		spare := 0
		for _, sum := range g.sums {
			if slices.ContainsFunc(d, func(v *volume) bool { return v.has(g.Key(), sum) && !v.rotten[g.Key()] }) {
				spare++
			}
		}
		for _, row := range g.Rows {
			if slices.ContainsFunc(row, func(c frame.Copy) bool { return !w.sound(d, c.Key) }) {
				spare--
			}
		}
		return spare >= 0
	})
}

// storeDisks lists those of all stores, with those that the last damage destroyed if it came after the given time.
func (w *world) storeDisks(since time.Duration) (all disks) {
	for _, m := range slices.Concat(w.stores[:]...) {
		if all = append(all, m.disks...); w.damage.at > since {
			all = append(all, w.damage.disks[m]...)
		}
	}
	return all
}

// outlastsAny reports whether a frame or an output could be had from some disks, after the loss of so many stores.
func (w *world) outlastsAny(key frame.Key, d disks, losses int) bool {
	if losses == 0 {
		return w.sound(d, key) || w.rebuildable(key, d)
	}
	return !slices.ContainsFunc(slices.Concat(w.stores[:]...), func(m *machine) bool {
		rest := slices.DeleteFunc(slices.Clone(d), func(v *volume) bool { return v.machine == m })
		return !w.outlastsAny(key, rest, losses-1)
	})
}

// heldByParity reports whether a frame has as many parities as the cluster file asks for, each on a store of its own.
func (w *world) heldByParity(key frame.Key, since time.Duration) bool {
	losses := 1
	if w.Hold == cluster.HoldByTwoParities {
		losses = 2
	}
	return w.parities.byFrame[key] != nil && w.outlastsAny(key, w.storeDisks(since), losses)
}

// checkHeld is promise 2 as a keeper first calls frames held: they outlast any one store.
func (w *world) checkHeld(k *process, s *stream, held frame.Set) {
	for n := range held.Minus(s.held).All() {
		key := s.raw().At(n)
		if w.parities.byFrame[key] != nil && !w.outlastsAny(key, w.storeDisks(0), 1) {
			w.broken(2, "%s shows %s as held, and the loss of one store would destroy it", k.Name, key)
		}
	}
	s.held = s.held.Union(held)
}

// heldAgain reports whether a further store may be destroyed although the other site is still away. That is so once
// all that the last damage may have touched would outlast any one store of that site.
func (w *world) heldAgain(hit []*machine) bool {
	if w.Hold == "" || len(hit) > 1 || hit[0].Role != cluster.Store || w.now() < w.damage.at+2*noticeWithin {
		return false
	}
	d := w.storeDisks(w.now())
	for _, buffer := range w.machines[:w.Buffers] {
		d = append(d, buffer.disks...)
	}
	safe := func(key frame.Key) bool {
		return w.copies(key, w.now())[1-hit[0].location] > 0 || w.outlastsAny(key, d, 1)
	}
	for _, s := range w.streams {
		for n := range frame.Span(0, w.closedBy(w.damage.at+noticeWithin)).Intersect(s.taken).Minus(s.doomed).All() {
			hasOutput := s.done.Minus(s.doomedOutputs).Has(n)
			if !safe(s.raw().At(n)) || hasOutput && !safe(s.outputs().At(n)) {
				return false
			}
		}
	}
	return true
}

// measureHolding has the figures by which parities are compared with copies.
func (w *world) measureHolding() {
	if !w.Stops || w.Hold == "" {
		return
	}
	f := &w.figures
	f.Ranges = 0
	for _, v := range w.storeDisks(w.now()) {
		for name, h := range v.holdings {
			if v.location == 0 && name.Raw() {
				f.Ranges += len(h.Marked[frame.Primary]) + len(h.Marked[frame.Extra])
			}
		}
	}
	if since := w.now() - w.damage.at; f.Damages > 0 && since-f.Exposed < 2*period && !w.heldAgain(w.stores[0][:1]) {
		f.Exposed = since
	}
}

// paritiesGone: in calm, only a parity of a frame that was destroyed is left.
func (w *world) paritiesGone() *Violation {
	doomed := func(c frame.Copy) bool { return w.byName[c.Key.Stream].doomed.Has(c.Key.N) }
	for _, v := range w.storeDisks(w.now()) {
		for sum, g := range w.parities.groups {
			if v.has(g.Key(), sum) && !slices.ContainsFunc(slices.Concat(g.Rows...), doomed) {
				return w.inCalm(1, "%s still has the parity %s", v.Name, g.Key())
			}
		}
	}
	return nil
}

// countRuns counts the bytes in long runs of one value. Frames are nearly all filler, so that is what parities are.
func countRuns(data []byte) (count int) {
	const long = 6
	for len(data) > 0 {
		run := 1
		for run < len(data) && data[run] == data[0] {
			run++
		}
		if run >= long && !slices.Contains([]byte{filler, 0, '0', 'A'}, data[0]) { // the last three are zeros
			count += run
		}
		data = data[run:]
	}
	return count
}
