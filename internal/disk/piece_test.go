package disk

import (
	"bytes"
	"io"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

func TestACopyCanBeAppendedInPiecesOfAnySize(t *testing.T) {
	m := newMachine(t, "disk")
	for n, lengths := range [][]int64{
		{0}, {100}, {chunkSize}, {chunkSize, chunkSize}, {chunkSize, chunkSize, 1},
		{4096, blockSize - 4096, chunkSize - blockSize, chunkSize, chunkSize, 5000}, {chunkSize, 100, chunkSize - 100, chunkSize},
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
