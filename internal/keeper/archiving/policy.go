package archiving

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// crowded is the share of the stores beyond which even frames that are in use are evicted, unless evict_above is
// higher. Nothing is recalled beyond it. So no pass and no recall can make the detector lose a frame.
const crowded = 0.8

// pressed is the share beyond which an eviction goes by a reading from tape of any age.
const pressed = 0.9

// brim is the share beyond which even frames that the other site lacks are evicted. The stores keep the rest for frames
// alone, and the eviction must finish within that.
const brim = 1 - cluster.FrameReserve

// A site is all that the choice of work rests on.
type site struct {
	hasArchive     bool
	evictAbove     float64
	used, capacity int64
	reserved       int64     // for backups, beyond the capacity
	lapsedBefore   time.Time // a recall that was heeded earlier no longer counts
	// anySilent says that a buffer or a store is, and otherHeard that none of the other site's is expected back.
	anySilent, otherHeard bool
	runs                  []run // the oldest first
}

type run struct {
	id, sequence              uint64
	ended, settled, receiving bool
	begun                     bool // its prompt pass, which its bundles describe
	streams                   []stream
	unproven                  []stream     // those that the tape is to give back, also of a run that is deleted
	passes                    []copiedPass // whose outputs are to be copied
	// stalled is those of the passes that await its frames which cannot go on. waits says that some are evicted.
	stalled []string
	waits   bool
	// noRoom says that the evicted ones among the streams are wanted back, and do not fit.
	noRoom bool
	// urgent says that the stores are pressed, and wantsRoom that they are fuller than evict_above.
	urgent, wantsRoom bool
	// heldUp says that its eviction is failing, or that the archive keeps it waiting.
	heldUp bool
}

type stream struct {
	name      frame.Series
	archived  inventory.Archived
	frameSize int64
	// stored is those of the saved frames that the site's answering stores have.
	saved, stored, conflicts frame.Set
	// absent frames should be in the stores, and must come from the archive. Silent stores have some of them.
	absent, silent frame.Set
	// doubts are names under which the archive may have other bytes than the stores.
	doubts frame.Set
	moved  bool // the archive has another address or identity by now
	// described is what the record's Described would be, if the stream were copied now.
	described uint32

	// These are the reasons to keep it in the stores.
	pinned, buffered bool
	awaitsTape       bool // the archive's tape has yet to give its bundles back
	deleted          bool // its purge frees the room
	grouped          bool // a parity needs its frames to rebuild others
	recalled         int64
	heeded           time.Time // when this keeper first saw that recall, or saw it served
	unread, awaited  bool      // by a pass, and by one that is not paused
	readers          []string  // the passes that await it
	owed             frame.Set // to the other site, which has them neither in its stores nor in its archive
	// returns says that it is evicted, and is to come back.
	returns bool
}

func (st stream) bytes(frames frame.Set) int64 { return int64(frames.Len()) * st.frameSize }
func (st stream) uncopied() frame.Set          { return st.stored.Minus(st.archived.Has()) }

// alone reports whether evicting the stream would leave a frame with no copy but that in the site's archive.
func (st stream) alone() bool {
	return !st.owed.Intersect(st.stored).Minus(st.archived.Dropped()).Empty()
}

// outdated reports whether the archive lacks a part of the run's description, or of its losses.
func (st stream) outdated() bool { return st.described != st.archived.Described }

// strays is the copies that have turned up in an evicted stream.
func (st stream) strays() frame.Set {
	if !st.archived.Evicted {
		return nil
	}
	return st.stored.Minus(st.conflicts)
}

// unmatched is the stored frames that are to count as the archived ones again, once their bytes are known to be those.
func (st stream) unmatched() frame.Set {
	if st.returns {
		return st.stored.Intersect(st.archived.Dropped()).Minus(st.doubts)
	}
	return st.stored.Intersect(st.archived.Returning).Minus(st.archived.Lacks).Minus(st.doubts)
}

// atRest reports whether the stream is evicted or empty, and nothing about it can become due until its run changes.
func (st stream) atRest() bool {
	if st.moved || st.outdated() {
		return false
	}
	return st.saved.Union(st.archived.Frames).Empty() ||
		st.archived.Evicted && st.stored.Union(st.owed).Union(st.doubts).Union(st.archived.Lacks).Empty() &&
			!st.pinned && !st.awaited && st.recalled == st.archived.Spent
}

// evictable reports whether all that the stores have of a stream has been copied, and nothing forbids its eviction.
func (st stream) evictable() bool {
	return !st.stays() && !st.awaitsTape && !st.archived.Evicted && !st.stored.Empty() && st.uncopied().Empty()
}

func (st stream) stays() bool { return st.pinned || st.grouped || st.moved || st.deleted }

// recallOf is the number of a stream's last recall, or 0 if that no longer counts.
func (s site) recallOf(st stream) int64 {
	if st.heeded.Before(s.lapsedBefore) || st.recalled == st.archived.Spent {
		return 0
	}
	return st.recalled
}

// claim ranks a run's right to the room: a pass's is the best, and a later recall's is better than an earlier one's.
func (s site) claim(r run) (best int64) {
	for _, st := range r.streams {
		if best = max(best, s.recallOf(st)); st.unread && !st.archived.Evicted || st.pinned {
			return math.MaxInt64
		}
	}
	return best
}

func (s site) asked(st stream) bool { return st.pinned || s.recallOf(st) > 0 }

func (s site) inUse(st stream) bool {
	return s.asked(st) || st.unread || st.buffered || !st.owed.Union(st.archived.Lacks).Empty()
}

func (s site) room() int64 { return int64(max(s.evictAbove, crowded)*float64(s.capacity)) - s.used }

// excess is the bytes by which the stores are over the brim.
func (s site) excess() int64 {
	return s.used - int64(max(s.evictAbove, brim)*float64(s.capacity+s.reserved))
}

// pick lists the runs that have such streams, each with only those.
func (s site) pick(such func(run, stream) bool) (picked []run) {
	for _, r := range s.runs {
		part := r
		part.streams = nil
		for _, st := range r.streams {
			if such(r, st) {
				part.streams = append(part.streams, st)
			}
		}
		if len(part.streams) > 0 {
			picked = append(picked, part)
		}
	}
	return picked
}

// total adds up the bytes of some frames of each stream.
func total(runs []run, frames func(stream) frame.Set) (bytes int64) {
	for _, r := range runs {
		for _, st := range r.streams {
			bytes += st.bytes(frames(st))
		}
	}
	return bytes
}

func stored(st stream) frame.Set  { return st.stored }
func dropped(st stream) frame.Set { return st.archived.Dropped() }

// evictable is the bytes that the site could drop.
func (s site) evictable() int64 {
	return total(s.pick(func(_ run, st stream) bool { return st.evictable() }), stored)
}

// ripe waits for a stream to be whole, unless a silent machine or a lack of room may keep it from becoming so.
func (s site) ripe(r run, whole bool) bool {
	return (whole || s.anySilent && !r.receiving) && (r.begun || s.used > s.capacity/2) || s.room() < 0
}

// toCopy picks the streams of which the archive lacks frames, or what its bundles should say.
func (s site) toCopy() []run {
	return s.pick(func(r run, st stream) bool {
		whole := r.settled && st.saved.Minus(st.archived.Has()).Minus(st.stored).Empty()
		news := s.ripe(r, whole) && !st.archived.Evicted && !st.uncopied().Empty() ||
			whole && r.begun && st.outdated() && st.strays().Union(st.archived.Lacks).Empty()
		return s.hasArchive && r.ended && !st.moved && news
	})
}

// toEvict begins with copies that have turned up in evicted streams. Streams that are in use come last.
func (s site) toEvict() []run {
	if !s.hasArchive {
		return nil
	}
	due := s.pick(func(r run, st stream) bool {
		mayGo := !st.stays() && (!st.awaitsTape || !st.uncopied().Empty()) && !st.alone() &&
			(!s.inUse(st) || s.room() < 0)
		return r.ended && !st.strays().Empty() && st.archived.Lacks.Empty() && mayGo
	})
	urgent := float64(s.used) > pressed*float64(s.capacity)
	if !urgent { // whatever keeps those in the stores would most likely keep the next run's frames there too
		s.used -= total(due, stream.strays)
	}
	next := s.nextBack()
	coming := total(s.runs, s.toRetrieve) + total([]run{next}, dropped)
	if float64(s.used+coming) > s.evictAbove*float64(s.capacity) {
		due = append(due, s.pick(func(r run, st stream) bool { return r.ended && st.evictable() && !s.inUse(st) })...)
	}
	due = slices.Concat(due, s.lastResort(next, coming), s.lastOfAll())
	for i := range due {
		due[i].urgent = urgent
	}
	return due
}

// lastOfAll is the streams that are in one location: only as many as keep new frames from being refused. No room is
// expected of a run that is held up, so the next stands in for it.
func (s site) lastOfAll() []run {
	excess, heldUp := s.excess(), map[uint64]int64{}
	return s.pick(func(r run, st stream) bool {
		if !r.ended || !st.evictable() || !st.alone() || heldUp[r.id] >= excess {
			return false
		}
		if r.heldUp {
			heldUp[r.id] += st.bytes(st.stored)
		} else {
			excess -= st.bytes(st.stored)
		}
		return true
	})
}

// lastResort is the streams in use that must go: any for the detector's sake, and earlier recalls for a later one's.
func (s site) lastResort(next run, coming int64) []run {
	if s.room() >= coming {
		return nil
	}
	due := s.pick(func(r run, st stream) bool { return r.ended && st.evictable() && s.inUse(st) && !st.alone() })
	slices.SortStableFunc(due, func(a, b run) int { return cmp.Compare(s.claim(a), s.claim(b)) })
	return slices.DeleteFunc(due, func(r run) bool { return s.room() >= 0 && s.claim(r) >= s.claim(next) })
}

// nextBack is the evicted run for which room is made first, if any is wanted.
func (s site) nextBack() run {
	wanted := s.pick(func(_ run, st stream) bool { return st.archived.Evicted && s.wantedBack(st) })
	slices.SortStableFunc(wanted, func(a, b run) int { return cmp.Compare(s.claim(b), s.claim(a)) })
	if i := slices.IndexFunc(wanted, s.withinShare); i >= 0 {
		return wanted[i]
	}
	return run{}
}

// wantedBack says why an evicted stream must return. What is owed to the other site is in one location only.
// A stream that the archive has lost a part of is made whole in the stores, and copied again.
func (s site) wantedBack(st stream) bool {
	return s.asked(st) || st.awaited || !st.archived.Lacks.Empty() ||
		s.otherHeard && !st.owed.Intersect(st.archived.Has()).Empty()
}

// withinShare keeps what passes have yet to read to a third of the stores, or one run. A pass over a year's runs would
// otherwise fill them, and new frames would evict what had only just been recalled.
// Nor is room made for a run that cannot fit.
func (s site) withinShare(r run) bool {
	spare := total(s.pick(func(_ run, st stream) bool { return st.evictable() && !st.alone() }), stored)
	if total([]run{r}, dropped) > s.room()+spare {
		return false
	}
	ahead := s.pick(func(other run, st stream) bool { return st.awaited && other.holdsUp(r, st) })
	unread := total(ahead, func(st stream) frame.Set {
		return st.stored.Union(st.absent)
	})
	return slices.ContainsFunc(r.streams, func(st stream) bool { return s.asked(st) || !st.owed.Empty() }) ||
		unread == 0 || unread+total([]run{r}, dropped) <= s.capacity/3
}

// holdsUp reports whether an awaited stream takes from the share that a waiting run would use. It does not if its own
// run waits too. Nor does one that only stalled passes await, but for other runs of those passes.
func (r run) holdsUp(waiting run, st stream) bool {
	if r.waits {
		return false
	}
	return len(r.stalled) == 0 || slices.ContainsFunc(st.readers, func(pass string) bool {
		return !slices.Contains(r.stalled, pass) ||
			slices.ContainsFunc(waiting.streams, func(w stream) bool { return slices.Equal(w.readers, []string{pass}) })
	})
}

// toRetrieve is the frames of a stream that are to come from the archive now.
func (s site) toRetrieve(st stream) frame.Set {
	if s.asked(st) {
		return st.absent
	}
	return st.absent.Minus(st.silent)
}

// toRecall leaves in each stream's absent only what is to be retrieved.
func (s site) toRecall() []run {
	due := s.pick(func(_ run, st stream) bool {
		return st.archived.Evicted && s.wantedBack(st) ||
			!s.toRetrieve(st).Union(st.doubts).Union(st.unmatched()).Empty()
	})
	slices.SortStableFunc(due, func(a, b run) int { return cmp.Compare(s.claim(b), s.claim(a)) })
	room := s.room() - total(s.runs, s.toRetrieve)
	for i, r := range due {
		needs := total(due[i:i+1], dropped)
		due[i].noRoom = needs > 0 && (needs > room || !s.withinShare(r))
		if s.withinShare(r) { // so that no lesser claim takes the room that is being made for it
			room -= needs
		}
		for j, st := range r.streams {
			r.streams[j].absent = s.toRetrieve(st)
			r.streams[j].returns = st.archived.Evicted && s.wantedBack(st)
		}
	}
	return due
}

// toAudit picks what is to be looked for again in the archive. The newest runs come first: they wait to be evicted.
func (s site) toAudit() []run {
	due := s.pick(func(_ run, st stream) bool {
		return s.hasArchive && (st.moved || !st.archived.Lacks.Minus(st.stored).Empty())
	})
	slices.Reverse(due)
	return due
}
