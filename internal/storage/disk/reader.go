package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// BlockSize is the least that a read takes from a large copy, since a block is verified whole.
const BlockSize = blockSize

// cachedTrailers is more than the copies that one disk serves at a time. That of a 50 MB copy takes 6 kB.
const cachedTrailers = 256

// cachedBlocks is more than the copies that one disk serves in small ranges at a time. They take 4 MiB.
const cachedBlocks = 64

// A blockID names a block by its record, and by where it starts in the copy.
type blockID struct {
	record extent
	start  int64
}

// A Reader yields the bytes of one copy, and never one that it has not
// verified. The copy stays readable until Close, even if it is deleted.
type Reader struct {
	disk   *Disk
	volume *Volume // if set, the Reader waits for the disk only while this is in service
	copy   frame.Copy
	entry  entry

	// net/http may close a body while it is being read, and the window must
	// not pass to another copy then.
	mu sync.Mutex
	reading
}

// reading is all of a Reader that changes. Whoever has it must release it.
type reading struct {
	recent   *recent
	file     file // nil while the bytes come from recent
	blocks   blockSums
	window   window
	verified []byte // in the window, or a shared block
	start    int64  // of verified, in the copy
	offset   int64
	end      int64 // of what is to be read
	small    bool  // it reads less than a block, and shares that with the readers of the rest
	uncached bool  // even a small copy is read past the page cache
	err      error
	released bool
}

// Read opens a copy. Here or later, a copy that proves corrupt gives ErrCorrupt
// and has by then left the Holding, so that repair replaces it.
func (d *Disk) Read(key frame.Key, sum frame.Sum) (*Reader, error) {
	r, err := d.newReader(key, sum)
	if err == nil && r.recent.from(0, r.end) == nil {
		if err := r.open(); err != nil {
			return nil, errors.Join(r.fail(err), r.Close())
		}
	}
	return r, err
}

// Reread is Read, but every byte comes from the device, even if memory has it.
func (d *Disk) Reread(key frame.Key, sum frame.Sum) (*Reader, error) {
	e, err := d.useCopy(key, sum)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", key, err)
	}
	r := &Reader{disk: d, copy: e.copy(key.Series()), entry: e, reading: reading{end: e.Size, uncached: true}}
	if err := r.open(); err != nil {
		return nil, errors.Join(r.fail(err), r.Close())
	}
	return r, nil
}

// ReadRange is Read for at most length bytes from an offset. It reads only the blocks that they are in, and the first of them at once.
func (d *Disk) ReadRange(key frame.Key, sum frame.Sum, offset, length int64) (*Reader, error) {
	r, err := d.newReader(key, sum)
	if err != nil {
		return nil, err
	}
	r.narrow(offset, length)
	if _, err := r.next(); err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Reader) narrow(offset, length int64) {
	r.offset = min(offset, r.end)
	r.end, r.small = r.offset+min(r.end-r.offset, length), length < blockSize
}

func (d *Disk) newReader(key frame.Key, sum frame.Sum) (*Reader, error) {
	e, err := d.useCopy(key, sum)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", key, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.readerOf(key, e), nil
}

// readerOf takes over a use of the entry's record. The caller holds mu.
func (d *Disk) readerOf(key frame.Key, e entry) *Reader {
	r := &Reader{disk: d, copy: e.copy(key.Series()), entry: e}
	r.end, r.recent = e.Size, d.recents.use(e.At)
	return r
}

// useCopy finds a copy and keeps its record from being reclaimed. Finding may
// read a page, so it cannot be one step with that: it is done again after.
func (d *Disk) useCopy(key frame.Key, sum frame.Sum) (entry, error) {
	var used extent
	for {
		e, err := d.find(key, sum)
		if e.hasBytes() && e.At == used {
			return e, nil
		}
		d.mu.Lock()
		if used.File != 0 {
			d.space.letGo(used)
		}
		used = e.At
		if e.hasBytes() {
			d.space.use(used)
		}
		d.mu.Unlock()
		if err != nil {
			return entry{}, err
		}
		if !e.hasBytes() {
			return entry{}, ErrNotFound
		}
	}
}

// open verifies a copy that is wanted whole and fits the window, and gets the block checksums of any other.
func (r *Reader) open() error {
	r.window = takeWindow(r.copy.Size)
	_, err := twice(func() (none struct{}, _ error) { return none, r.tryOpen() })
	r.rest()
	return err
}

// rest gives back the window on a copy that is larger than one. The next load takes another.
func (r *Reader) rest() {
	if r.copy.Size > chunkSize {
		r.window.giveBack()
		r.window, r.verified = nil, nil
	}
}

func (r *Reader) tryOpen() (err error) {
	if r.file == nil {
		if r.file, err = r.disk.fs.Open(dataName(r.entry.At.File), direct(r.copy.Size) || r.uncached); err != nil {
			return unreadable(err)
		}
	}
	if whole := r.offset == 0 && r.end == r.copy.Size; r.copy.Size <= blockSize || whole && r.copy.Size <= int64(r.window.room()) {
		if r.verified, err = r.fetch(0, r.copy.Size); err == nil && r.copy.Key.SumOf(r.verified) != r.copy.Checksum() {
			return fmt.Errorf("%w: wrong checksum", ErrCorrupt)
		}
		return err
	}
	if r.recallBlockSums() {
		return nil
	}
	if r.blocks, err = r.disk.secret.readBlockSums(r.file, r.entry); errors.Is(err, ErrCorrupt) {
		return r.recomputeBlockSums()
	}
	r.rememberBlockSums()
	return err
}

func (r *Reader) recallBlockSums() (known bool) {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	r.blocks = r.disk.trailers[r.entry.At]
	return r.blocks != nil
}

func (r *Reader) rememberBlockSums() {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	if len(r.disk.trailers) >= cachedTrailers {
		clear(r.disk.trailers)
	}
	r.disk.trailers[r.entry.At] = r.blocks
}

// readBlockSums reads a copy's trailer.
func (k secret) readBlockSums(f file, e entry) (blockSums, error) {
	at := e.At.start().plus(e.Size)
	from := alignDown(at.offset)
	data := makeAligned(int(e.At.end() - from))
	if _, err := f.ReadAt(data, from); err != nil {
		return nil, unreadable(err)
	}
	if payload, ok := k.openEnvelope(data[at.offset-from:], at, single); ok {
		if t, ok := decodeTrailer(payload); ok && t.Copy.Sum == e.Sum && t.Copy.Size == e.Size {
			return t.Blocks, nil
		}
	}
	return nil, fmt.Errorf("%w: bad trailer", ErrCorrupt)
}

// recomputeBlockSums saves a copy of which only the trailer is damaged. That takes a read of all of it, so the
// readers of its other pieces wait for the outcome.
func (r *Reader) recomputeBlockSums() error {
	r.disk.recomputing.Lock()
	defer r.disk.recomputing.Unlock()
	if r.recallBlockSums() {
		return nil
	}
	if err := r.verifyAll(func(data []byte) { r.blocks = r.blocks.add(data) }); err != nil {
		return err
	}
	r.rememberBlockSums()
	return nil
}

// verifyAll reads the whole copy, shows each part to see, and compares the copy's own checksum.
func (r *Reader) verifyAll(see func([]byte)) error {
	hash := r.copy.Key.Hasher()
	for offset := int64(0); offset < r.copy.Size; offset += int64(r.window.room()) {
		data, err := r.fetch(offset, r.copy.Size)
		if err != nil {
			return err
		}
		_, _ = hash.Write(data)
		see(data)
	}
	if hash.Sum() != r.copy.Checksum() {
		return fmt.Errorf("%w: wrong checksum", ErrCorrupt)
	}
	return nil
}

// fetch fills the window from a block's start, at most to the end of the block that end is in. The bytes are unverified.
func (r *Reader) fetch(offset, end int64) ([]byte, error) {
	end = min((end+blockSize-1)/blockSize*blockSize, r.copy.Size)
	size := min(end-offset, int64(r.window.room()))
	length := size
	if direct(r.copy.Size) {
		length = alignUp(size)
	} else if r.uncached && size > 0 {
		return fetchUnaligned(r.file, r.entry.At.Offset+offset, size)
	}
	if n, err := r.file.ReadAt(r.window[:length], r.entry.At.Offset+offset); int64(n) < size {
		return nil, unreadable(err)
	}
	return r.window[:size], nil
}

// fetchUnaligned reads any range of a direct file.
func fetchUnaligned(f file, offset, size int64) ([]byte, error) {
	skip := offset - alignDown(offset)
	data := makeAligned(int(alignUp(skip + size)))
	if n, err := f.ReadAt(data, offset-skip); int64(n) < skip+size {
		return nil, unreadable(err)
	}
	return data[skip : skip+size], nil
}

func (r *Reader) fetchVerified(start, end int64) ([]byte, error) {
	data, err := r.fetch(start, end)
	if err == nil && !r.blocks.match(data, start) {
		err = fmt.Errorf("%w: wrong checksum within %d bytes from %d", ErrCorrupt, len(data), start)
	}
	return data, err
}

// fetchShared gives one verified block, from memory if it was lately read. A slow source is
// asked for small pieces, and would grow slower still if each of them cost it a whole block.
func (r *Reader) fetchShared(start, _ int64) ([]byte, error) {
	d, id := r.disk, blockID{r.entry.At, start}
	d.mu.Lock()
	data := d.blocks[id]
	d.mu.Unlock()
	if data != nil {
		return data, nil
	}
	data, err := r.fetchVerified(start, start+blockSize)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.blocks) >= cachedBlocks {
		clear(d.blocks)
	}
	d.blocks[id] = bytes.Clone(data)
	return data, nil
}

// next gives verified bytes from the offset on.
func (r *Reader) next() ([]byte, error) {
	if r.err != nil {
		return nil, r.err
	}
	if r.offset >= r.end {
		return nil, io.EOF
	}
	if data := r.recent.from(r.offset, r.end); data != nil {
		return data, nil
	}
	if !r.loaded() {
		if err := r.loadInService(); err != nil {
			return nil, err
		}
	}
	return r.verified[r.offset-r.start : min(r.end-r.start, int64(len(r.verified)))], nil
}

// loaded reports whether the byte at the offset is among the verified ones.
func (r *Reader) loaded() bool {
	return r.offset >= r.start && r.offset < r.start+int64(len(r.verified))
}

// loadInService is load, but gives up if the volume leaves service. A read that hangs may fill
// the window at any later time, so a stand-in makes it, and keeps all that the Reader had if it is abandoned.
func (r *Reader) loadInService() error {
	if r.volume == nil {
		return r.load()
	}
	period := r.volume.servicePeriod.Load()
	if period.Err() != nil {
		r.err = fmt.Errorf("reading %s: %w", r.copy.Key, context.Cause(period))
		return r.err
	}
	standIn := &Reader{disk: r.disk, copy: r.copy, entry: r.entry, reading: r.reading}
	load := func() (*Reader, error) {
		_ = standIn.load() // it keeps its error
		return standIn, nil
	}
	if _, err := callDuring(r.volume, period, load, func(late *Reader) { _ = late.Close() }); err != nil {
		r.reading = reading{offset: r.offset, end: r.end, released: true, err: fmt.Errorf("reading %s: %w", r.copy.Key, err)}
	} else {
		r.reading = standIn.reading
	}
	return r.err
}

// load reads and verifies the bytes at the offset.
func (r *Reader) load() error {
	if r.file == nil {
		if err := r.open(); err != nil {
			return r.fail(err)
		}
	}
	if !r.loaded() {
		if r.window.room() < chunkSize { // a chunk may be free by now
			r.window.giveBack()
			r.window = takeWindow(r.copy.Size)
		}
		start, fetch := r.offset-r.offset%blockSize, r.fetchVerified
		if r.small {
			fetch = r.fetchShared
		}
		data, err := twice(func() ([]byte, error) { return fetch(start, r.end) })
		if err != nil {
			return r.fail(err)
		}
		r.verified, r.start = data, start
	}
	return nil
}

func (r *Reader) fail(err error) error {
	err = r.disk.explainReadError(err)
	r.err = fmt.Errorf("reading %s: %w", r.copy.Key, err)
	if errors.Is(err, ErrCorrupt) && !r.disk.readOnly {
		r.disk.setAside(suspect{Series: r.copy.Key.Series(), Entry: r.entry}, err)
	}
	return r.err
}

// Copy describes what is being read.
func (r *Reader) Copy() frame.Copy { return r.copy }

func (r *Reader) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	data, err := r.next()
	n := copy(p, data)
	r.offset += int64(n)
	return n, err
}

// ReadAt takes from the disk only the blocks that p needs, whereas Read reads ahead. It leaves the offset alone.
// It keeps no window on a large copy between calls, so that slow downloads do not tie up the chunks that frames need.
func (r *Reader) ReadAt(p []byte, offset int64) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer func(offset, end int64) { r.offset, r.end = offset, end }(r.offset, r.end)
	defer r.rest()
	r.offset, r.end = offset, min(r.end, offset+int64(len(p)))
	for n < len(p) && err == nil {
		var data []byte
		data, err = r.next()
		n += copy(p[n:], data)
		r.offset = offset + int64(n)
	}
	return n, err
}

// WriteTo writes the rest of the copy, a window at a time.
func (r *Reader) WriteTo(w io.Writer) (total int64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for err == nil && r.offset < r.end {
		var data []byte
		if data, err = r.next(); err == nil {
			var n int
			n, err = w.Write(data)
			r.offset, total = r.offset+int64(n), total+int64(n)
		}
	}
	return total, err
}

// Seek sets the offset of the next byte.
func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.copy.Size
	}
	if offset < 0 {
		return 0, fmt.Errorf("seek to %d in %s", offset, r.copy.Key)
	}
	r.offset = offset
	return offset, nil
}

// Close gives back the Reader's memory, and lets the copy's room be reclaimed.
func (r *Reader) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.released {
		return nil
	}
	r.window.giveBack()
	r.recent.letGo()
	r.window, r.verified, r.err, r.released = nil, nil, os.ErrClosed, true
	r.disk.letGo(r.entry.At)
	if r.file == nil {
		return nil
	}
	if r.volume == nil {
		return r.file.Close()
	}
	file := r.file
	_, err := callDuring(r.volume, r.volume.servicePeriod.Load(), func() (struct{}, error) { return struct{}{}, file.Close() }, nil)
	if errors.Is(err, ErrOutOfService) {
		return nil // it is closed when the disk moves again, and what was read is good
	}
	return err
}
