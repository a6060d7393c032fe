// Package pacing decides how a sender shares a stream among its buffers. It times the sender's own frames, from when
// one is offered until a second machine has it. That covers a buffer's network in both directions, its disk and its
// processors. The Python and C++ senders have the same rule. See journal/senders-share-a-stream.md.
package pacing

import (
	"container/list"
	"slices"
	"sync"
	"time"
)

const (
	// Late is how long a frame may take to reach a second machine. A buffer with no late frame keeps up.
	Late = 2 * time.Second
	// standbyHandicap is how many times sooner a standby must be expected to finish a frame than the stream's own
	// buffer. So a delay that all buffers share, such as the sites', moves few frames.
	standbyHandicap = 2
	// retrialAfter is how long an idle buffer is judged by a late frame, in multiples of that frame's time.
	// Then one frame measures it again.
	retrialAfter = 5
)

// A Table has what one stream's sender has measured of its buffers. Its zero value is ready, and safe for concurrent
// use.
type Table struct {
	mu      sync.Mutex
	buffers map[string]*buffer // by address
}

type buffer struct {
	open    list.List // of *Trip, oldest first
	offered int64     // bytes, in all
	last    *Trip     // the newest that has been completed
	uploads int       // the open trips that have not been acknowledged
	// perByte is the seconds that each byte of its last upload took.
	perByte float64
}

// A Trip is one frame's way through one buffer to a second machine.
type Trip struct {
	table  *Table
	buffer *buffer
	place  *list.Element // in buffer.open, until it ends
	began  time.Time
	// seen is when the frame was last known to be in the buffer alone. It is zero during the upload.
	// A sender that is slow to ask thus blames no buffer.
	seen   time.Time
	offset int64 // buffer.offered before this frame
	load   int64 // see loadWith
	size   int
}

// Begin starts to time a frame. The caller must end the trip.
func (t *Table) Begin(address string, size int, now time.Time) *Trip {
	t.mu.Lock()
	defer t.mu.Unlock()
	b := t.at(address)
	trip := &Trip{table: t, buffer: b, began: now, offset: b.offered, load: b.loadWith(size), size: size}
	b.uploads++
	trip.place, b.offered = b.open.PushBack(trip), b.offered+int64(size)+1
	return trip
}

// See notes that the frame was in its buffer alone at some time, and reports whether it is late.
// The first call is for the acknowledgement.
func (t *Trip) See(at time.Time) (late bool) {
	t.table.mu.Lock()
	defer t.table.mu.Unlock()
	if t.place == nil {
		return false
	}
	if t.seen.IsZero() {
		t.buffer.uploads--
		t.buffer.perByte = at.Sub(t.began).Seconds() / float64(t.size+1)
	}
	if at.After(t.seen) {
		t.seen = at
	}
	return t.took(at) >= Late
}

// End stops timing the frame, and may be repeated. An upload that failed measures nothing.
func (t *Trip) End() {
	t.table.mu.Lock()
	defer t.table.mu.Unlock()
	if t.place == nil {
		return
	}
	b := t.buffer
	b.open.Remove(t.place)
	if t.place = nil; t.seen.IsZero() {
		b.uploads--
	} else if b.last == nil || t.offset > b.last.offset {
		b.last = t
	}
}

// Rank orders a stream's buffers for a frame: those that keep up as they are given, with the stream's own first,
// and then the late ones by how soon they would finish it.
//
// A sender has few connections, so a buffer that reads slowly makes frames late in the sender's queue. For a frame that
// has been queued so long, those with the fewest uploads come first. Each then gets frames as fast as it reads them.
func (t *Table) Rank(addresses []string, size int, queued time.Duration, now time.Time) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	rank := func(address string) []float64 {
		b, handicap := t.at(address), float64(standbyHandicap)
		if address == addresses[0] {
			handicap = 1
		}
		if queued < Late {
			return []float64{handicap * b.expect(size, now)}
		}
		return []float64{handicap * b.expect(size, now), float64(b.uploads), handicap * b.perByte}
	}
	order := slices.Clone(addresses)
	slices.SortStableFunc(order, func(a, b string) int { return slices.Compare(rank(a), rank(b)) })
	return order
}

// IsQuick reports whether a buffer should be offered a frame that is late at another.
// Its last frame must have been on time, however long ago, and its queue must not have grown since.
// If it has finished none, none may be on its way.
func (t *Table) IsQuick(address string, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	b := t.at(address)
	if b.last == nil {
		return b.open.Len() == 0
	}
	return b.last.took(now) < Late && b.expect(0, now) == 0 && b.loadWith(0) <= b.last.load
}

// SlowUploads counts a buffer's uploads, unless it keeps up.
func (t *Table) SlowUploads(address string, now time.Time) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if b := t.at(address); b.expect(0, now) > 0 {
		return b.uploads
	}
	return 0
}

// at is for a caller that holds mu.
func (t *Table) at(address string) *buffer {
	if t.buffers == nil {
		t.buffers = map[string]*buffer{}
	}
	if t.buffers[address] == nil {
		t.buffers[address] = new(buffer)
	}
	return t.buffers[address]
}

func (t *Trip) took(now time.Time) time.Duration {
	if t.seen.IsZero() {
		return now.Sub(t.began)
	}
	return t.seen.Sub(t.began)
}

func (b *buffer) oldest() *Trip {
	if b.open.Len() == 0 {
		return nil
	}
	return b.open.Front().Value.(*Trip)
}

// loadWith is the bytes that the buffer must move to finish a new frame. An empty frame counts as one byte.
func (b *buffer) loadWith(size int) int64 {
	if oldest := b.oldest(); oldest != nil {
		return b.offered - oldest.offset + int64(size) + 1
	}
	return int64(size) + 1
}

// expect gives the seconds that a new frame would take at the speed of the buffer's late frames, or 0 if it has none.
func (b *buffer) expect(size int, now time.Time) (seconds float64) {
	oldest, last := b.oldest(), b.last
	if oldest == nil && last != nil && now.Sub(last.seen) >= retrialAfter*last.took(now) {
		return 0
	}
	for _, t := range []*Trip{oldest, last} {
		if t != nil && t.took(now) >= Late {
			seconds = max(seconds, t.took(now).Seconds()*float64(b.loadWith(size))/float64(t.load))
		}
	}
	return seconds
}
