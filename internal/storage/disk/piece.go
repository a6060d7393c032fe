package disk

import (
	"bytes"
	"io"
)

// A Piece is memory for part of a copy, which a Writer can take over. Bytes that
// are read into it from the network thus go to the device without being copied.
type Piece struct {
	Bytes  []byte
	window window // nil if the bytes are on the heap
}

// NewPiece makes room for so many bytes. The caller must Append it or Free it.
func NewPiece(length int64) Piece {
	w := takeWindow(length)
	if int64(w.room()) < length {
		w.giveBack()
		return Piece{Bytes: make([]byte, length)}
	}
	return Piece{Bytes: w[:length], window: w}
}

// Free gives the piece's memory back.
func (p Piece) Free() { p.window.giveBack() }

// A Borrower is a source for ReadFrom that wants to keep the bytes that it gives, without copying them.
type Borrower interface {
	io.Reader
	// Borrow lends the memory that the next reads will fill. What they put there stays until the piece is freed.
	Borrow(Piece)
}

// lend offers a new window to a source that is a Borrower. If chunks are short, recent copies give theirs up,
// since the source would otherwise copy its bytes into further memory.
func (w *Writer) lend(source io.Reader) {
	b, ok := source.(Borrower)
	if !ok || w.filled > 0 || w.declared <= blockSize {
		return
	}
	if freeChunks() < spareChunks {
		w.disk.mu.Lock()
		w.disk.recents.evict()
		w.disk.mu.Unlock()
	}
	if w.window.share() {
		b.Borrow(Piece{Bytes: w.window[:0:chunkSize], window: w.window})
	}
}

// Append adds a piece to a copy whose size was declared, and takes over its memory.
func (w *Writer) Append(p Piece) error {
	isChunk, isEnd := w.takesOver(p)
	if !isChunk && !isEnd {
		defer p.Free()
		_, err := w.ReadFrom(bytes.NewReader(p.Bytes))
		return err
	}
	w.window.giveBack()
	w.window = p.window
	w.fill(len(p.Bytes))
	if isChunk {
		if w.err = w.spill(); w.err == nil {
			w.giveBackWindow() // the next piece brings its own
		}
	}
	return w.err
}

// takesOver reports whether a piece can become the window as it is: as a chunk to spill, or as the copy's end.
func (w *Writer) takesOver(p Piece) (isChunk, isEnd bool) {
	size, fits := w.Size()+int64(len(p.Bytes)), w.err == nil && w.filled == 0 && p.window != nil
	return fits && len(p.Bytes) == chunkSize && size < w.declared, fits && size == w.declared
}
