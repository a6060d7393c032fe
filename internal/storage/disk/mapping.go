package disk

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// mapMemory gives zeroed memory outside Go's heap.
func mapMemory(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		preferHugePages(memory)
	}
	return memory, err
}

// A Mapping is zeroed memory that returns to the system as soon as its last user lets go.
// On Go's heap, the collector would let as much garbage gather again.
type Mapping struct {
	Bytes  []byte
	mapped bool
	users  atomic.Int32
}

// NewMapping makes one that has a single user.
func NewMapping(size int) *Mapping {
	memory, err := mapMemory(size)
	if err != nil {
		memory = make([]byte, size)
	}
	m := &Mapping{Bytes: memory, mapped: err == nil}
	m.Use()
	return m
}

// Use adds a user. The caller must be sure that another is still there.
func (m *Mapping) Use() { m.users.Add(1) }

// LetGo ends one use, after which that user must not touch the bytes.
func (m *Mapping) LetGo() {
	if m.users.Add(-1) == 0 && m.mapped {
		_ = unix.Munmap(m.Bytes) // it fails only for memory that is not mapped
		m.Bytes = nil
	}
}
