// Package handover holds a frame while its checksum is checked, and then gets it into a program with one copy.
//
// A frame for a pipe or a socket is read into a Pool's memory, which is used again, and so need not be faulted in or
// cleared. The pipe or socket borrows those pages, and the program's own read makes the copy.
// A frame in which the program may seek, or that is too large to hold in memory, is read into a file of its own.
package handover

import (
	"fmt"
	"io"
	"math/bits"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// large is the size from which a frame is not on the heap, and is lent.
	large = 256 << 10
	// keptFor is how long memory waits for another frame.
	keptFor = 15 * time.Second
)

// A Pool has the memory for one program's frames, since a program could keep the pages that it was lent.
// The zero value is empty. A nil Pool takes from the heap.
type Pool struct {
	mu   sync.Mutex
	free []region // the last used last
}

type region struct {
	memory []byte
	freed  time.Time
}

// A Buffer holds one frame, until it is released. All its methods may be called on nil.
type Buffer struct {
	Bytes []byte // unless it is in a File

	file  *os.File
	size  int64 // of the file
	pool  *Pool
	users atomic.Int32
	loans atomic.Int32 // to programs that may still have some of its pages
}

// Read puts a frame in memory.
func (p *Pool) Read(from io.Reader, size int64) (*Buffer, error) {
	b, err := p.Take(int(size))
	if err != nil {
		return nil, fmt.Errorf("no memory for %d bytes: %w", size, err)
	}
	for part := range slices.Chunk(b.Bytes, piece) {
		if _, err := io.ReadFull(from, part); err != nil {
			b.Release()
			return nil, err
		}
	}
	return b, nil
}

// Take returns a Buffer whose bytes have yet to be filled.
func (p *Pool) Take(size int) (b *Buffer, err error) {
	if p == nil || size < large {
		return &Buffer{Bytes: make([]byte, size)}, nil
	}
	memory := p.takeFree(size)
	if memory == nil {
		// Only what is touched takes room, and so the next frame may be larger.
		memory, err = unix.Mmap(-1, 0, 2<<bits.Len(uint(size)), unix.PROT_READ|unix.PROT_WRITE, mapFlags)
		if err != nil {
			return nil, err
		}
		advise(memory, size)
	}
	b = &Buffer{Bytes: memory[:size], pool: p}
	b.users.Store(1)
	return b, nil
}

const mapFlags = unix.MAP_ANON | unix.MAP_PRIVATE | unix.MAP_NORESERVE

func (p *Pool) takeFree(size int) []byte {
	const mostSpare = 16 // or a small frame could keep the memory of a huge one
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, r := range slices.Backward(p.free) {
		if size <= len(r.memory) && len(r.memory)/mostSpare <= size {
			p.free = slices.Delete(p.free, i, i+1)
			return r.memory
		}
	}
	return nil
}

// Trim gives back the memory that no frame has wanted for a while.
func (p *Pool) Trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.free) > 0 && time.Since(p.free[0].freed) > keptFor {
		_ = unix.Munmap(p.free[0].memory) // it was mapped
		p.free = p.free[1:]
	}
}

// lendable reports whether a pipe or socket may borrow the frame's pages.
func (b *Buffer) lendable() bool { return b != nil && (b.pool != nil || b.file != nil) }

// Release ends the frame's use. Pages that a program may still read are left to it, and are never written again.
func (b *Buffer) Release() {
	if !b.lendable() || b.users.Add(-1) > 0 {
		return
	}
	if b.file != nil {
		b.file.Close()
		return
	}
	memory := b.Bytes[:cap(b.Bytes)]
	if b.loans.Load() > 0 {
		_ = unix.Munmap(memory) // it was mapped
		return
	}
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.pool.free = append(b.pool.free, region{memory, time.Now()})
}
