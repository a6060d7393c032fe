package sim

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Promise 4 excuses a late result only for the lack of a majority, of workers or of a reachable copy.

// A lack is the frames of a stream that waited for a result at some moment, and that no site had the means to process.
type lack struct {
	at     time.Duration
	frames frame.Set
}

// noteLacks looks at the machines as they truly are, and at nothing that a node says.
func (w *world) noteLacks() {
	if w.now() > w.calmAt && !w.ledger.lost {
		return
	}
	workers := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !w.canCommit(m) })
	reaches := func(m *machine) bool {
		return m.running() && slices.ContainsFunc(workers, func(worker *machine) bool { return w.connected(worker, m) })
	}
	stores := slices.DeleteFunc(slices.Concat(w.stores[:]...), func(m *machine) bool { return !reaches(m) })
	for _, s := range w.streams {
		// A frame that has just closed, and is on its way to its buffer, lacks nothing.
		waiting := frame.Span(0, w.closedBy(w.now()-period)).Union(s.taken).Minus(s.listed)
		for _, store := range stores {
			waiting = store.unreadable(s.raw(), waiting)
			// Workers read only from stores, so a buffer's copy is within reach if a store can take it.
			for _, buffer := range s.takers {
				if !store.unwell() && buffer.running() && w.connected(buffer, store) {
					waiting = buffer.unreadable(s.raw(), waiting)
				}
			}
		}
		if !waiting.Empty() {
			s.lacks = append(s.lacks, lack{w.now(), waiting})
		}
	}
}

// canCommit reports whether a machine is an honest worker that runs, and reaches a keeper of its site that has a majority.
func (w *world) canCommit(m *machine) bool {
	if m.Role != cluster.Worker || m == w.liar || !m.running() || w.ledger.outages > 0 || w.ledger.lost || w.ledger.old {
		return false
	}
	return slices.ContainsFunc(w.keepers[m.location], func(k *machine) bool { return k.running() && k.reachesMajority() && w.connected(m, k) })
}

// unreadable is those of some frames of which the machine has no sound copy on a disk that answers.
func (m *machine) unreadable(name frame.Series, frames frame.Set) frame.Set {
	for _, v := range m.disks {
		if m.failed[v.slot]+m.hung[v.slot] > 0 {
			continue
		}
		for n := range frames.Intersect(disks{v}.marked(name, frame.Primary, frame.Extra, frame.Pinned, frame.Unpinned)).All() {
			if !v.rotten[name.At(n)] {
				frames = frames.Without(n)
			}
		}
	}
	return frames
}

// lacked is for how long no site had the means to process a frame. Each spell counts until its end can have been noticed.
func (s *stream) lacked(n uint32, now time.Duration) (total time.Duration) {
	var counted time.Duration
	for _, l := range s.lacks {
		if to := min(l.at+noticeWithin, now); l.frames.Has(n) {
			total, counted = total+to-max(l.at, counted), to
		}
	}
	return total
}
