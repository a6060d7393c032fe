// Package feed decides which time slice a live reader gets next. It does no I/O and reads no clock.
//
// A slice is the frames that have one number, in all the streams that owe it. A reader asks for one slice at a time,
// and reads its frames from the stores. All that is known of the reader is in its Cursor. So any keeper can answer,
// and nothing is queued for a reader that is slow or gone.
package feed

import (
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A Run is what a site knows of one, at one moment.
type Run struct {
	Number uint64
	// Sequence is its place in the order of runs.
	Sequence uint64
	Ended    bool
	Streams  []Stream
}

// A Stream is one of a Run's.
type Stream struct {
	Name string
	// Owed is its extent. Of those frames, a store that answers has the Readable ones, and none will have the
	// Lost or the Archived ones.
	Owed, Readable, Lost, Archived frame.Set
}

func (s Stream) readable() frame.Set { return s.Readable }

// possible is the frames that can be read, or may yet be.
func (s Stream) possible() frame.Set { return s.Owed.Minus(s.Lost.Minus(s.Readable)).Minus(s.Archived) }

// end is one more than the last frame of which anything is known.
func (s Stream) end() uint32 { return max(s.Readable.End(), s.Lost.End(), s.Archived.End()) }

// HasFrames reports whether any frame can be read.
func (r Run) HasFrames() bool {
	return slices.ContainsFunc(r.Streams, func(s Stream) bool { return !s.Readable.Empty() })
}

// Begun is false while a run is open and has no frame. Runs may be opened long before they are taken.
func (r Run) Begun() bool { return r.Ended || r.HasFrames() }

// A Reader is one request for the next slice.
type Reader struct {
	Cursor
	// Every keeps only the slices whose numbers are its multiples.
	Every uint32
	// Named says that the reader has asked for one run. Once that has ended there is nothing to keep up with.
	Named bool
}

// Join begins to follow a run at its newest slice.
func (r *Reader) Join(run Run, now time.Time) {
	r.Enter(run)
	r.Next, r.Level = r.front(run), now.UnixMilli()
	if run.Ended {
		r.Next = math.MaxUint32
	}
}

// Enter turns to another run, at its first slice. But runs may be taken at once. So the one that the reader has just
// left goes on from where it was, and any other that it may have seen skips to its newest slice, unless it has ended.
func (r *Reader) Enter(run Run) {
	left := r.Left
	r.Left, r.Place, r.GaveUp, r.Waiting = r.Place, Place{Run: run.Number}, 0, 0
	switch {
	case left.Run == run.Number && left.Next > 0:
		r.Place = left
	case run.Sequence == 0 || run.Sequence > r.Sequence:
	case run.Ended:
		r.Next = math.MaxUint32
	default:
		r.skipTo(run, r.front(run))
	}
	r.Sequence = max(r.Sequence, run.Sequence)
}

// Step gives the run's next slice, or nil if it has none yet.
func (r *Reader) Step(run Run, now time.Time) *client.SliceNotice {
	r.Sequence = max(r.Sequence, run.Sequence)
	front := r.front(run)
	behind := now.Sub(time.UnixMilli(r.Level)) > timing.FeedLag
	if behind && r.Waiting == 0 && (!r.Named || !run.Ended) {
		r.skipTo(run, front)
	}
	n, found := r.first(run, Stream.possible)
	if n >= front || !found {
		r.Level, r.Excused = now.UnixMilli(), false
	}
	if !found {
		r.skipTo(run, run.end())
		return r.last(run)
	}
	if r.awaits(run, n) {
		if !r.waitedEnough(run, n, front, now) {
			return nil
		}
		if r.giveUp(run, n, front, now); !run.has(n) {
			return nil
		}
	}
	r.Waiting = 0
	r.skipTo(run, n)
	return r.give(run, n)
}

// last gives the last slice of a named run if it was skipped, since no later one can tell the reader so.
func (r *Reader) last(run Run) *client.SliceNotice {
	if !r.Named || !run.Ended || r.Skipped == 0 {
		return nil
	}
	var n uint32
	for _, s := range run.Streams {
		for _, span := range s.Owed {
			if wanted := (span.To - 1) / r.Every * r.Every; wanted >= span.From {
				n = max(n, wanted)
			}
		}
	}
	r.Skipped--
	return r.give(run, n)
}

// Finished reports whether a run has ended, and has no slice left for the reader.
func (r *Reader) Finished(run Run) bool {
	_, found := r.first(run, Stream.possible)
	return run.Ended && !found
}

// Idle reports whether a run is open, and has no frame for the reader now.
func (r *Reader) Idle(run Run) bool {
	_, found := r.first(run, Stream.readable)
	return !run.Ended && !found
}

// first finds the lowest wanted slice, from Next on, that is in a set of any stream.
func (r *Reader) first(run Run, of func(Stream) frame.Set) (n uint32, found bool) {
	lowest, every := uint64(math.MaxUint32), uint64(r.Every)
	for _, s := range run.Streams {
		for _, span := range of(s).Intersect(frame.Span(r.Next, math.MaxUint32)) {
			if n := (uint64(span.From) + every - 1) / every * every; n < uint64(span.To) {
				lowest = min(lowest, n)
				break
			}
		}
	}
	return uint32(lowest), lowest < math.MaxUint32
}

// front is the newest wanted slice that over half of the active streams have reached. A stray number does not move it.
func (r *Reader) front(run Run) uint32 {
	var ends []uint32
	for _, s := range run.Streams {
		if finished := s.Owed.End() <= s.end() && !run.Ended; !s.Readable.Empty() && !r.silent(s) && !finished {
			ends = append(ends, s.Readable.End())
		}
	}
	if len(ends) == 0 {
		return 0
	}
	slices.Sort(ends)
	return (ends[(len(ends)-1)/2] - 1) / r.Every * r.Every
}

// end is one more than the last slice of which anything is known.
func (r Run) end() (end uint32) {
	for _, s := range r.Streams {
		end = max(end, s.end())
	}
	return end
}

// silent reports whether a stream was given up on, and has sent nothing since. No slice waits for it.
func (r *Reader) silent(s Stream) bool {
	return r.GaveUp > 0 && s.Owed.Has(r.GaveUp-1) && s.end() < r.GaveUp
}

// awaits reports whether a slice has no frame yet, or lacks one that is expected.
func (r *Reader) awaits(run Run, n uint32) bool {
	return !run.has(n) || slices.ContainsFunc(run.Streams, func(s Stream) bool {
		return s.Owed.Has(n) && !s.Readable.Has(n) && !s.Lost.Has(n) && !s.Archived.Has(n) && !r.silent(s)
	})
}

func (r Run) has(n uint32) bool {
	return slices.ContainsFunc(r.Streams, func(s Stream) bool { return s.Readable.Has(n) })
}

// waitedEnough times the wait for a slice, from when the detector is known to have got that far.
func (r *Reader) waitedEnough(run Run, n, front uint32, now time.Time) bool {
	if !run.has(n) && n >= front && (!run.Ended || r.Named) {
		r.Waiting = 0
	} else if r.Waiting == 0 {
		r.Waiting = now.UnixMilli()
	}
	return r.Waiting != 0 && now.Sub(time.UnixMilli(r.Waiting)) >= timing.FeedWait
}

// giveUp ends the wait for a slice, and skips it if it has no frame. The time was not the reader's fault, so it may
// catch up without skipping. That holds only once, or a stream full of gaps would hold it back for ever.
func (r *Reader) giveUp(run Run, n, front uint32, now time.Time) {
	if !r.Excused {
		r.Level, r.Excused = now.UnixMilli(), true
	}
	if r.Waiting = 0; run.has(n) {
		r.GaveUp = n + 1
		return
	}
	next, _ := r.first(run, Stream.readable)
	if n < front {
		next = min(next, front)
	}
	r.skipTo(run, next)
}

// skipTo moves on to a slice, and counts the wanted ones before it.
func (r *Reader) skipTo(run Run, n uint32) {
	if n <= r.Next {
		return
	}
	var owed frame.Set
	for _, s := range run.Streams {
		owed = owed.Union(s.Owed)
	}
	below := func(n uint32) uint64 { return (uint64(n) + uint64(r.Every) - 1) / uint64(r.Every) }
	for _, span := range owed.Intersect(frame.Span(r.Next, n)) {
		r.Skipped += below(span.To) - below(span.From)
	}
	r.Next = n
}

// give describes a slice, and moves past it.
func (r *Reader) give(run Run, n uint32) *client.SliceNotice {
	slice := &client.SliceNotice{
		Run: run.Number, Frame: n, Skipped: r.Skipped, Streams: []string{}, Missing: map[string]string{},
	}
	for _, s := range run.Streams {
		switch {
		case s.Readable.Has(n):
			slice.Streams = append(slice.Streams, s.Name)
		case s.Lost.Has(n):
			slice.Missing[s.Name] = client.Lost
		case s.Archived.Has(n):
			slice.Missing[s.Name] = "archived"
		case s.Owed.Has(n):
			slice.Missing[s.Name] = client.Unknown
		}
	}
	r.Next, r.Skipped = n+1, 0
	return slice
}
