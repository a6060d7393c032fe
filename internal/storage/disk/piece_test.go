package disk

import (
	"bytes"
	"io"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

func TestACopyCanBeAppendedInPiecesOfAnySize(t *testing.T) {
	m := newMachine(t, "disk")
	for n, lengths := range [][]int64{
		{0}, {100}, {chunkSize}, {chunkSize, chunkSize}, {chunkSize, chunkSize, 1},
		{4096, blockSize - 4096, chunkSize - blockSize, chunkSize, chunkSize, 5000},
		{chunkSize, 100, chunkSize - 100, chunkSize},
	} {
		var size int64
		for _, length := range lengths {
			size += length
		}
		c := newCopy(raw.At(uint32(n)), uint32(n), size, frame.Primary)
		w, err := m.Create(c.Key, size)
		must(t, err)
		rest := content(c)
		for _, length := range lengths {
			p := NewPiece(length)
			rest = rest[copy(p.Bytes, rest):]
			must(t, w.Append(p))
		}
		_, err = w.Commit(c)
		must(t, err)
		r, err := m.Read(c.Key, c.Sum)
		must(t, err)
		if back, err := io.ReadAll(r); err != nil || !bytes.Equal(back, content(c)) {
			t.Errorf("pieces of %v bytes were read back as %d other bytes: %v", lengths, len(back), err)
		}
		must(t, r.Close())
	}
}

type borrower struct {
	io.Reader
	pieces []Piece
}

func (b *borrower) Borrow(p Piece) { b.pieces = append(b.pieces, p) }

func TestABorrowerIsLentTheMemoryOfTheNewestCopies(t *testing.T) {
	const length = 4
	d := openMem(t, memfs.New(), eager, Options{ReadSoon: true})
	defer d.recents.expire(recentTicks)
	older := newCopy(raw.At(0), 0, length*chunkSize, frame.Pinned)
	newer := newCopy(raw.At(1), 1, length*chunkSize, frame.Pinned)
	play(t, d, newModel(), put(older), put(newer))
	for freeChunks() > spareChunks {
		defer takeWindow(chunkSize).giveBack()
	}
	w, err := d.Create(raw.At(2), length*chunkSize)
	must(t, err)
	defer w.Abort()
	source := &borrower{Reader: bytes.NewReader(content(newer))}
	_, err = w.ReadFrom(source)
	must(t, err)
	for _, p := range source.pieces {
		p.Free()
	}
	_, at := recordOf(t, d, older.Key)
	if len(source.pieces) != length || d.recents[at] == nil {
		t.Errorf("%d chunks were lent, and the older copy is in memory: %t", len(source.pieces), d.recents[at] != nil)
	}
}
