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
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A buffer takes frames whether or not it hears a keeper, and so before it can know that its disk is from before a wipe.
// Those frames are today's, and must not stay with what is set aside. So until a keeper vouches for the disk, and when it
// is set aside, a note on it lists the frames that came earlier. All others are then carried over to the emptied disk.
const earlierNote = "earlier-frames"

// A store with such a disk takes those frames too, and their buffer then lets them go. A buffer asks for them under no incarnation,
// and until a keeper vouches for the store's disk, a note on it lists their origins. Copies with those are carried over.
const laterNote = "later-frames"

type runIntake struct {
	_      struct{} `cbor:",toarray"`
	Run    uint64
	Origin frame.Origin
}

func intakeOf(c frame.Copy) runIntake { return runIntake{Run: c.Key.Run, Origin: c.Origin.Intake()} }

// A heritage is a buffer's frames that are surely of its disk's incarnation, as the value of earlierNote.
type heritage struct {
	known atomic.Bool // earlier has been set
	// inherited is earlier, until a keeper vouches. It can be read without waiting for a disk.
	inherited atomic.Pointer[map[frame.Series]frame.Set]

	mu      sync.Mutex
	earlier []byte // those that it had when it started, or when a keeper last vouched for it
	next    []byte // those that it had a moment ago, which the next keeper to vouch will cover
	vouched bool   // since the start
}

// listFrames is the frames whose bytes are on the disk now.
func (h *Host) listFrames() []byte {
	list := []inventory.SeriesFrames{}
	for s, holding := range h.Disk.Holdings() {
		if frames := holding.Good(); !frames.Empty() {
			list = append(list, inventory.SeriesFrames{Series: s, Frames: frames})
		}
	}
	slices.SortFunc(list, func(a, b inventory.SeriesFrames) int { return a.Series.Compare(b.Series) })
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
	if h.role == cluster.Store && vouched {
		return h.changeLater(func([]runIntake) []runIntake { return nil })
	}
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
	if e.vouched {
		e.inherited.Store(nil)
	} else if inherited, err := decodeFrames(e.earlier); err == nil {
		e.inherited.Store(&inherited)
	}
	e.known.Store(true)
	switch {
	case e.vouched && noted != nil:
		return h.Disk.PutNotes(map[string][]byte{earlierNote: nil})
	case !e.vouched && noted == nil && h.Incarnation() != inventory.NoIncarnation:
		return h.Disk.PutNotes(map[string][]byte{earlierNote: e.earlier})
	}
	return nil
}

func decodeFrames(note []byte) (map[frame.Series]frame.Set, error) {
	var list []inventory.SeriesFrames
	err := cbor.Unmarshal(note, &list)
	frames := map[frame.Series]frame.Set{}
	for _, e := range list {
		frames[e.Series] = e.Frames
	}
	return frames, err
}

// IncarnationOf is that of one of a buffer's frames. One that it took before any keeper vouched for its disk has none: it is today's, whichever that is.
func (h *Host) IncarnationOf(key frame.Key) inventory.Incarnation {
	if inherited := h.heritage.inherited.Load(); inherited != nil && !(*inherited)[key.Series()].Has(key.N) {
		return inventory.NoIncarnation
	}
	return h.Incarnation()
}

// NoteTodays sees to it that a store's copy is carried over, should its disk turn out to be from before a wipe.
func (h *Host) NoteTodays(c frame.Copy) error {
	return h.changeLater(func(later []runIntake) []runIntake {
		if slices.Contains(later, intakeOf(c)) {
			return later
		}
		return append(later, intakeOf(c))
	})
}

// changeLater adds to the laterNote of each disk in service, or empties it.
func (h *Host) changeLater(change func([]runIntake) []runIntake) (failures error) {
	h.heritage.mu.Lock()
	defer h.heritage.mu.Unlock()
	for _, v := range h.Disk.Volumes() {
		var before []runIntake
		_ = cbor.Unmarshal(v.Note(laterNote), &before) // there may be none
		var note []byte
		after := change(before)
		if len(after) > 0 {
			note = assert.Must(cbor.Marshal(after))
		}
		if len(after) != len(before) && v.Problem() == nil {
			failures = errors.Join(failures, v.PutNotes(map[string][]byte{laterNote: note}))
		}
	}
	return failures
}

func (h *Host) noteHeritage() error {
	h.heritage.mu.Lock()
	defer h.heritage.mu.Unlock()
	if h.heritage.earlier == nil {
		return nil
	}
	return h.Disk.PutNotes(map[string][]byte{earlierNote: h.heritage.earlier})
}

// KeepCarryingOver is CarryOver, until it has succeeded or ctx ends.
func (h *Host) KeepCarryingOver(ctx context.Context, carried func(frame.Copy)) {
	for err := h.CarryOver(ctx, carried); err != nil && clock.Sleep(ctx, stampEvery); err = h.CarryOver(ctx, carried) {
		if h.Disk.Problem() == nil { // or else that has been logged
			h.log.Error("cannot yet look for today's frames in what was set aside, so do not remove that", "error", err)
		}
	}
}

// CarryOver moves today's frames out of what the disks have set aside, and hands on each as soon as it is durable.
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
	mayHave, isTodays, err := todaysIn(aside.Notes())
	if mayHave == nil {
		return err
	}
	var failures error
	for s, holding := range aside.Holdings() {
		copies, err := aside.Select(s, mayHave(s, holding.Good()))
		failures = errors.Join(failures, err)
		for _, c := range copies {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if isTodays(c) {
				failures = errors.Join(failures, h.carry(aside, c, carried))
			}
		}
	}
	if failures != nil {
		return failures
	}
	return aside.PutNotes(map[string][]byte{earlierNote: nil, laterNote: nil})
}

// todaysIn reads from the notes of what was set aside which of a series' frames to look at, and which of their copies to carry over.
// Both are nil if there are none.
func todaysIn(notes map[string][]byte) (mayHave func(frame.Series, frame.Set) frame.Set, isTodays func(frame.Copy) bool, _ error) {
	if note := notes[earlierNote]; note != nil {
		earlier, err := decodeFrames(note)
		if err != nil {
			return nil, nil, err
		}
		return func(s frame.Series, all frame.Set) frame.Set { return all.Minus(earlier[s]) }, func(c frame.Copy) bool { return c.Mark != frame.Released }, nil
	}
	var later []runIntake
	if note := notes[laterNote]; note == nil {
		return nil, nil, nil
	} else if err := cbor.Unmarshal(note, &later); err != nil {
		return nil, nil, err
	}
	return func(s frame.Series, all frame.Set) frame.Set {
		if s.Raw() && slices.ContainsFunc(later, func(in runIntake) bool { return in.Run == s.Run }) {
			return all
		}
		return nil
	}, func(c frame.Copy) bool { return slices.Contains(later, intakeOf(c)) }, nil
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
