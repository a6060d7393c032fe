package disk

import (
	"sync"
	"unsafe"
)

const (
	alignment = 4096     // of direct I/O, and of the room that a filesystem gives back
	blockSize = 64 << 10 // the bytes under one block checksum
	chunkSize = 1 << 20  // the bytes of one large read or write
	slack     = alignment

	// maxChunks bounds the memory of all the Readers and Writers of a process to
	// 320 MiB and a block each, to which a store adds its allowance. Nobody waits for
	// a chunk, for its user may be a stalled sender: latecomers work a block at a time until one is free.
	maxChunks = 320
	// Each disk beyond the first adds chunksForADisk: a run that is being written, the next, and the pieces that wait for those.
	chunksForADisk = 32
)

func alignUp(n int64) int64   { return alignDown(n + alignment - 1) }
func alignDown(n int64) int64 { return n &^ (alignment - 1) }

func makeAligned(size int) []byte {
	b := make([]byte, size+alignment)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % alignment)
	return b[skip : skip+size : skip+size]
}

// A window is aligned memory for a block or a chunk of a copy, and slack for
// the trailer that follows the copy's last byte.
type window []byte

func (w window) room() int { return len(w) - slack }

var blocks = sync.Pool{New: func() any { return (*[blockSize + slack]byte)(makeAligned(blockSize + slack)) }}

// Chunks lie outside Go's heap, where the collector would let as much garbage
// gather again. They are a stack, so only as many are touched as are needed.
var chunks struct {
	sync.Mutex
	mapped int
	free   []window
	shares map[*byte]int // the further owners of those in use, by their first byte
}

// growChunks brings the pool up to a total, if it is running short.
func growChunks(total int) {
	chunks.Lock()
	defer chunks.Unlock()
	if len(chunks.free) >= spareChunks || chunks.mapped >= total {
		return
	}
	const size = chunkSize + slack
	memory, err := mapMemory((total - chunks.mapped) * size)
	if err != nil {
		return // blocks will do
	}
	chunks.mapped = total
	for ; len(memory) > 0; memory = memory[size:] {
		chunks.free = append(chunks.free, memory[:size:size])
	}
}

// takeWindow gives a chunk if more than a block is wanted and one is free.
func takeWindow(want int64) window {
	if want > blockSize {
		growChunks(maxChunks)
		chunks.Lock()
		defer chunks.Unlock()
		if last := len(chunks.free) - 1; last >= 0 {
			w := chunks.free[last]
			chunks.free = chunks.free[:last]
			return w
		}
	}
	return blocks.Get().(*[blockSize + slack]byte)[:]
}

func freeChunks() int {
	chunks.Lock()
	defer chunks.Unlock()
	return len(chunks.free)
}

// share gives a chunk one more owner, who must give it back too. It refuses while chunks are short.
func (w window) share() bool {
	chunks.Lock()
	defer chunks.Unlock()
	if w.room() != chunkSize || len(chunks.free) < spareChunks {
		return false
	}
	if chunks.shares == nil {
		chunks.shares = map[*byte]int{}
	}
	chunks.shares[&w[0]]++
	return true
}

// giveBack returns a window to its pool. It does nothing with a nil window.
func (w window) giveBack() {
	switch w.room() {
	case blockSize:
		blocks.Put((*[blockSize + slack]byte)(w))
	case chunkSize:
		chunks.Lock()
		defer chunks.Unlock()
		if chunks.shares[&w[0]] > 0 {
			decrement(chunks.shares, &w[0])
		} else {
			chunks.free = append(chunks.free, w)
		}
	}
}
