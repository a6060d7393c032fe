package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

var errFinished = errors.New("the copy was already committed or aborted")

// A Writer takes the bytes of one copy. A copy that fits its window joins a
// shared segment at Commit. A larger one spills into a file of its own,
// whose windows are written in the background while the next ones fill.
//
// It is for one goroutine, which must end it with Commit or Abort.
type Writer struct {
	disk     *Disk
	key      frame.Key
	declared int64
	hash     frame.Hasher
	blocks   blockSums

	window  window
	filled  int
	own     *segment
	spilled int64
	behind  *writeBehind // nil unless windows are being written
	recent  *recent

	err error // what ended the writer; never its source's error
}

// Create begins a copy. The size is -1 if it is not known.
func (d *Disk) Create(key frame.Key, size int64) (*Writer, error) {
	if err := key.Check(); err != nil {
		return nil, err
	}
	return &Writer{disk: d, key: key, declared: size, hash: key.Hasher(), recent: newRecent(d.allowance)}, nil
}

// Size counts the bytes taken so far.
func (w *Writer) Size() int64 { return w.spilled + int64(w.filled) }

// Sum is the checksum of the bytes taken so far.
func (w *Writer) Sum() frame.Sum { return w.hash.Sum() }

// ReadFrom appends all of r. If it was r that failed, ReadFrom may be called
// again with a reader that begins at Size.
func (w *Writer) ReadFrom(r io.Reader) (int64, error) {
	before := w.Size()
	for w.err == nil {
		if w.window == nil {
			w.window = w.nextWindow()
		}
		w.lend(r)
		n, err := r.Read(w.free())
		w.fill(n)
		if w.declared >= 0 && w.Size() > w.declared {
			w.err = fmt.Errorf("%s has more than its %d bytes", w.key, w.declared)
		} else if w.filled > w.window.room() || w.filled == w.window.room() && w.Size() < w.declared {
			w.err = w.spill()
		}
		if err == io.EOF { //nolint:errorlint // only the bare EOF is a clean end
			break
		}
		if err != nil {
			return w.Size() - before, cmp.Or(w.err, err)
		}
	}
	return w.Size() - before, w.err
}

// free is the memory for the next read. Unless more is declared, it has a byte beyond the window's room, since only
// that shows whether the copy ends there. Such a byte must be carried over, and its new window then cannot be lent.
func (w *Writer) free() []byte {
	end := w.window.room()
	if w.spilled+int64(end) >= w.declared {
		end++
	}
	return w.window[w.filled:end]
}

// fill takes in the window's next bytes. Both checksums of a block are made while it is in the processor's cache.
func (w *Writer) fill(n int) {
	for end := w.filled + n; w.filled < end; {
		block := w.filled - w.filled%blockSize
		next := min(block+blockSize, end)
		if next-block == blockSize {
			w.blocks = w.blocks.add(w.window[block:next])
		}
		_, _ = w.hash.Write(w.window[w.filled:next])
		w.filled = next
	}
}

func (w *Writer) nextWindow() window {
	if w.declared < 0 {
		return takeWindow(chunkSize)
	}
	return takeWindow(w.declared)
}

// spill starts writing the full window, and carries any byte beyond its room over to a new one.
func (w *Writer) spill() (err error) {
	if w.own == nil {
		if w.own, err = w.disk.newSegment(alignDown(w.declared), true); err != nil {
			return err
		}
	}
	full, data, offset := w.window, w.window[:w.window.room()], w.spilled
	if offset <= chunkSize || w.behind.failed() {
		if err := w.wait(); err != nil {
			return err
		}
	}
	w.spilled += int64(len(data))
	w.window = w.nextWindow()
	w.filled = copy(w.window, full[len(data):w.filled])

	if w.behind == nil {
		w.behind = w.disk.writeBehind(w.own.file, offset)
	}
	if w.recent.keep(full, offset) {
		full = nil
	}
	w.behind.add(part{data, full})
	return nil
}

// wait returns once all that was spilled is written.
func (w *Writer) wait() (err error) {
	if w.behind != nil {
		err, w.behind = w.behind.finish(), nil
	}
	return err
}

// Abort discards the bytes. After Commit it does nothing, so it can be deferred.
func (w *Writer) Abort() {
	_ = w.wait()
	w.giveBackWindow()
	if w.own != nil {
		w.own.letGo()
	}
	w.recent.letGo()
	w.own, w.recent, w.err = nil, nil, errFinished
}

func (w *Writer) giveBackWindow() {
	w.window.giveBack()
	w.window = nil
}

// Commit makes the copy durable, with c's Adler, Closed, Mark, Origin and Attributes, and returns
// it. If these bytes are already here under this key, it keeps and returns the
// earlier copy as it is. Whatever the outcome, the Writer is finished.
func (w *Writer) Commit(c frame.Copy) (frame.Copy, error) {
	if p := w.packing(c); p != nil {
		return p.outcome(w.disk.pack([]*packing{p}, unguarded))
	}
	defer w.Abort()
	e, err := w.commit(w.describe(c))
	if err != nil {
		return frame.Copy{}, fmt.Errorf("storing %s: %w", w.key, err)
	}
	return e.copy(w.key.Series()), nil
}

// describe completes c with what the Writer knows.
func (w *Writer) describe(c frame.Copy) frame.Copy {
	c.Key, c.Sum, c.Size = w.key, c.Attributes.Mix(w.Sum()), w.Size()
	return c
}

func (w *Writer) check(c frame.Copy) error {
	switch {
	case w.err != nil:
		return w.err
	case w.declared >= 0 && c.Size != w.declared:
		return fmt.Errorf("%w: %d bytes of %d", io.ErrUnexpectedEOF, c.Size, w.declared)
	case c.Mark >= frame.Marks:
		return errMalformed
	}
	return nil
}

// packing finishes the Writer and gives its copy, if that is whole and small. It never waits for the device.
func (w *Writer) packing(c frame.Copy) *packing {
	if c = w.describe(c); w.check(c) != nil || direct(c.Size) {
		return nil
	}
	defer w.Abort()
	return &packing{Small: Small{Copy: c, Bytes: bytes.Clone(w.window[:w.filled])}}
}

func (w *Writer) commit(c frame.Copy) (entry, error) {
	if err := w.check(c); err != nil {
		return entry{}, err
	}
	d := w.disk
	if old, err := d.find(c.Key, c.Sum); err != nil || old.hasBytes() {
		return old, err
	}
	w.blocks = w.blocks.add(w.window[w.filled-w.filled%blockSize : w.filled])
	payload := encode(&trailer{Copy: c, Blocks: w.blocks})
	s, at, err := w.place(recordSize(c.Size, payload))
	if err != nil {
		return entry{}, err
	}
	defer s.letGo()
	written := int64(w.filled)
	d.backlog.give(written)
	err = w.writeEnd(s, at, payload)
	if d.backlog.done(written); err == nil {
		err = s.sync()
	}
	if err != nil {
		d.giveUpRecord(s, at, c.Size)
		return entry{}, err
	}
	d.addRecent(at, w.recent)
	e, err := d.submit([]change{{Op: opPut, Series: c.Key.Series(), Entry: entryOf(c, at)}})
	if errors.Is(err, errLogFull) {
		s.void(at, c.Size)
	}
	return e, err
}

// giveUpRecord follows a write or a sync that has failed. No more is put in its segment.
func (d *Disk) giveUpRecord(s *segment, at extent, size int64) {
	d.abandon(at)
	lane := &d.packed
	if direct(size) {
		lane = &d.aligned
	}
	lane.seal(func(open *segment) bool { return open == s })
}

// place says where the record lies. The caller must let go of the segment.
func (w *Writer) place(length int64) (*segment, extent, error) {
	if w.own == nil {
		return w.disk.aligned.take(length)
	}
	w.own.users.Add(1)
	return w.own, w.own.take(length), nil
}

// writeEnd writes what was not spilled, the trailer and the padding.
func (w *Writer) writeEnd(s *segment, at extent, trailerPayload []byte) error {
	defer w.giveBackWindow() // before the syncs, which are the long wait
	end := []byte(w.window)
	length := int(at.Length - w.spilled)
	if length > len(end) {
		end = makeAligned(length)
		copy(end, w.window[:w.filled])
	}
	used := len(w.disk.secret.appendEnvelope(end[:w.filled], trailerPayload, at.start().plus(w.Size()), single))
	clear(end[used:length])
	err := s.writeVisibly(end[:length], at.Offset+w.spilled)
	if w.Size() < minRecent && w.spilled == 0 {
		w.recent.keepSmall(w.window[:w.filled], true)
	} else if w.recent.keep(w.window, w.spilled) {
		w.window = nil
	}
	return cmp.Or(w.wait(), err)
}
