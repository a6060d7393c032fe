package sim

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// lossPatience is how long docs/promises.md lets a gap stand before it is a loss.
const lossPatience = 5 * time.Second

// newsWithin is how long after a late frame is taken a keeper may still act on the buffer's earlier word.
const newsWithin = time.Second

// noticeWithin is how long the word of a store that has lost its disk may still be believed.
const noticeWithin = pingLimit + 2*time.Second

// A history is what has truly become of one stream's frames, and what has been said of them.
type history struct {
	taken, refused frame.Set    // what the detector was told
	pinned         frame.Set    // those that were written so
	reached        [2]frame.Set // those that have been durable at each site
	takenAt        []taking
	writers        []*machine // all that have ever had a copy of a frame or an output
	// late says when frames were taken, if so long after they closed that a loss record may have come first.
	late map[uint32]time.Duration
	// doomed and doomedOutputs lost every copy to a fault that no promise covers them against.
	doomed, doomedOutputs frame.Set
	// forgotten is the frames that closed before the buffer last lost anything.
	forgotten frame.Set

	saved, lost frame.Set    // as any catalog has shown them
	savedAt     [2]frame.Set // as each site's has, since the site was last destroyed
	done        frame.Set
	winners     []frame.Sum // by frame, as first shown
}

// A taking is the moment at which a buffer acknowledged a higher frame than ever.
type taking struct {
	at time.Duration
	n  uint32
}

// damage is the last fault that destroyed copies, with the disks as they were before.
type damage struct {
	at     time.Duration
	silent bool // no restart gives it away
	disks  map[*machine]*disk
}

// trueSum is the sum of a raw frame, or of a frame's committed output.
func (w *world) trueSum(key frame.Key) frame.Sum {
	if key.Pass == "" {
		return sumOf(1)
	}
	if winners := w.byName[key.Stream].winners; int(key.N) < len(winners) {
		return winners[key.N]
	}
	return frame.Sum{}
}

// sound reports whether a disk has a key's true bytes, whatever their mark.
func (w *world) sound(d *disk, s *stream, key frame.Key) bool {
	shelf := s.shelf(d, key.Pass)
	if _, ok := shelf.decided(key.N); ok {
		return !shelf.rotten.Has(key.N)
	}
	return shelf.Marked[frame.Pending].Has(key.N) && slices.Contains(d.pending[key], w.trueSum(key))
}

// copies counts a key's sound copies at each location. Those that the last damage
// destroyed are counted too, if it came after the given time.
func (w *world) copies(key frame.Key, since time.Duration) (count [3]int) {
	s := w.byName[key.Stream]
	for _, m := range s.writers {
		if w.sound(m.disk, s, key) || w.damage.at > since && w.damage.disks[m] != nil && w.sound(w.damage.disks[m], s, key) {
			count[m.location]++
		}
	}
	return count
}

func (w *world) exists(key frame.Key) bool {
	s := w.byName[key.Stream]
	return slices.ContainsFunc(s.writers, func(m *machine) bool { return w.sound(m.disk, s, key) })
}

// at is the frames of a series with a sound, decided copy at a site.
func (w *world) at(site int, s *stream, pass string) (frames frame.Set) {
	for _, m := range w.stores[site] {
		shelf := s.shelf(m.disk, pass)
		frames = frames.Union(shelf.Good().Minus(shelf.rotten))
	}
	return frames
}

func (w *world) atBoth(s *stream, pass string) frame.Set {
	return w.at(0, s, pass).Intersect(w.at(1, s, pass))
}

// mended reports whether the last damage is repaired: all that it may have touched is at both sites, or gone.
func (w *world) mended() bool {
	if w.damage.disks == nil {
		return true
	}
	touched := frame.Span(0, w.closedBy(w.damage.at+noticeWithin))
	return w.t > w.damage.at+noticeWithin && !slices.ContainsFunc(w.streams, func(s *stream) bool {
		frames := touched.Intersect(s.taken).Minus(s.doomed)
		return !frames.Minus(w.atBoth(s, "")).Empty() || !frames.Minus(s.doomedOutputs).Minus(w.atBoth(s, frame.Prompt)).Empty()
	})
}

// written hears of every copy that becomes durable or changes its mark.
func (w *world) written(m *machine, c frame.Copy) {
	if w.Trace != nil {
		w.trace(m, c.Mark.String(), c.Key)
	}
	s, n := w.byName[c.Key.Stream], c.Key.N
	if !slices.Contains(s.writers, m) {
		s.writers = append(s.writers, m)
	}
	switch {
	case c.Mark == frame.Released:
		w.checkSurvives(m, c.Key)
	case c.Key.Pass != "":
		if c.Mark != frame.Pending && c.Sum != w.trueSum(c.Key) {
			w.broken(4, "%s keeps an output for %s that is not the winner", m.Name, c.Key)
		}
	case m.location != readout:
		s.reached[m.location] = s.reached[m.location].With(n)
	default:
		w.figures.takenBytes += c.Size
		if n >= s.taken.End() {
			s.takenAt = append(s.takenAt, taking{w.t, n})
		}
		if w.t > closeOf(n)+lossPatience {
			s.late[n] = w.t
		}
		s.doomed = s.doomed.Without(n)
		if s.taken = s.taken.With(n); c.Mark == frame.Pinned {
			s.pinned = s.pinned.With(n)
		}
	}
}

func (w *world) erased(m *machine, c frame.Copy) {
	if w.Trace != nil {
		w.trace(m, "erased "+c.Mark.String(), c.Key)
	}
	w.checkSurvives(m, c.Key)
}
