package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A buffer takes frames whether or not it hears a keeper, and so before it can know that its disk is from before a wipe.
// Those frames are today's, and must not stay with what is set aside. So until a keeper vouches for the disk, and when it
// is set aside, a note on it lists the frames that came earlier. All others are then carried over to the emptied disk.
const earlierNote = "earlier-frames"

type seriesFrames struct {
	_      struct{} `cbor:",toarray"`
	Series frame.Series
	Frames frame.Set
}

// A heritage is a buffer's frames that are surely of its disk's incarnation, as the value of earlierNote.
type heritage struct {
	known atomic.Bool // earlier has been set

	mu      sync.Mutex
	earlier []byte // those that it had when it started, or when a keeper last vouched for it
	next    []byte // those that it had a moment ago, which the next keeper to vouch will cover
	vouched bool   // since the start
}

// listFrames is the frames whose bytes are on the disk now.
func (h *Host) listFrames() []byte {
	list := []seriesFrames{}
	for s, holding := range h.Disk.Holdings() {
		if frames := holding.Good(); !frames.Empty() {
			list = append(list, seriesFrames{Series: s, Frames: frames})
		}
	}
	slices.SortFunc(list, func(a, b seriesFrames) int { return a.Series.Compare(b.Series) })
	return assert.Must(cbor.Marshal(list))
}

// Create begins a buffer's new frame. A disk may have entered service only a moment ago, so it first sees to it that the earlier frames are listed.
func (h *Host) Create(key frame.Key, size int64) (*disk.ArrayWriter, error) {
	w, err := h.Disk.Create(key, size)
	if err == nil && !h.heritage.known.Load() {
		_ = h.keepHeritage(false) // a failure is tried again, and is reported as the disk's
	}
	return w, err
}

// keepHeritage brings a buffer's earlierNote up to date. vouched says that a keeper has vouched for the disk since the last call.
func (h *Host) keepHeritage(vouched bool) error {
	if h.role != cluster.Buffer || h.Disk.Problem() != nil {
		return nil
	}
	h.heritage.mu.Lock()
	defer h.heritage.mu.Unlock()
	var noted []byte
	for _, v := range h.Disk.Volumes() {
		if note := v.Note(earlierNote); note != nil {
			noted = note
		}
	}
	e, now := &h.heritage, h.listFrames()
	switch {
	case e.earlier == nil && noted != nil: // no keeper vouched for it in its last life either
		e.earlier = noted
	case e.earlier == nil:
		e.earlier = now
	case vouched:
		e.earlier, e.vouched = e.next, true
	}
	e.next = now
	e.known.Store(true)
	switch {
	case e.vouched && noted != nil:
		return h.Disk.PutNotes(map[string][]byte{earlierNote: nil})
	case !e.vouched && noted == nil && h.Incarnation() != inventory.NoIncarnation:
		return h.Disk.PutNotes(map[string][]byte{earlierNote: e.earlier})
	}
	return nil
}

func (h *Host) noteHeritage() error {
	h.heritage.mu.Lock()
	defer h.heritage.mu.Unlock()
	if h.heritage.earlier == nil {
		return nil
	}
	return h.Disk.PutNotes(map[string][]byte{earlierNote: h.heritage.earlier})
}

// CarryOver moves today's frames out of what a buffer's disk has set aside, and hands on each as soon as it is durable.
// After an error or a crash, it goes on where it stopped.
func (h *Host) CarryOver(ctx context.Context, carried func(frame.Copy)) (failures error) {
	for _, v := range h.Disk.Volumes() {
		paths, err := v.Asides()
		failures = errors.Join(failures, err)
		for _, path := range paths {
			if err := h.carryFrom(ctx, path, carried); err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", path, err))
			}
		}
	}
	return failures
}

func (h *Host) carryFrom(ctx context.Context, path string, carried func(frame.Copy)) error {
	aside, err := h.openDisk(path, disk.Options{Log: h.log})
	if err != nil {
		return err
	}
	defer aside.Close()
	note := aside.Notes()[earlierNote]
	if note == nil {
		return nil
	}
	var earlier []seriesFrames
	if err := cbor.Unmarshal(note, &earlier); err != nil {
		return err
	}
	todays := map[frame.Series]frame.Set{}
	for s, holding := range aside.Holdings() {
		todays[s] = holding.Good()
	}
	for _, e := range earlier {
		todays[e.Series] = todays[e.Series].Minus(e.Frames)
	}
	var failures error
	for s, frames := range todays {
		copies, err := aside.Select(s, frames)
		failures = errors.Join(failures, err)
		for _, c := range copies {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if c.Mark != frame.Released {
				failures = errors.Join(failures, h.carry(aside, c, carried))
			}
		}
	}
	if failures != nil {
		return failures
	}
	return aside.PutNotes(map[string][]byte{earlierNote: nil})
}

// carry deletes a frame from aside only once the disk has it. The two share their room, so it cannot leave that for later.
func (h *Host) carry(aside *disk.Disk, c frame.Copy, carried func(frame.Copy)) error {
	if _, err := h.Find(c.Key, c.Sum); err == nil { // it was sent again, or carried just before a crash
		return aside.Delete(c)
	}
	r, err := aside.Read(c.Key, c.Sum)
	if err != nil {
		return err
	}
	defer r.Close()
	w, err := h.Disk.Create(c.Key, c.Size)
	if err != nil {
		return err
	}
	defer w.Abort()
	if _, err := w.ReadFrom(r); err != nil {
		return err
	}
	kept, err := w.Commit(c)
	if err != nil {
		return err
	}
	carried(kept)
	return aside.Delete(c)
}
