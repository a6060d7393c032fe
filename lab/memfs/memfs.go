// Package memfs is a filesystem in memory, for the tests of package disk and for the simulation.
//
// It promises no more than POSIX does: a power cut may lose whatever was not synced. Its owner
// is asked before each step, and so can make any one of them fail.
package memfs

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"github.com/halcyon-daq/butterfly/internal/storage/disk/vfs"
)

const (
	sectorSize = 512
	alignment  = 4096 // of direct I/O
)

// An FS is a filesystem that promises no more than POSIX does. A power cut
// keeps any part of what was not synced, and a failed sync forgets for good
// what it should have written, as Linux does.
type FS struct {
	mu      sync.Mutex
	Names   map[string]*Inode
	durable map[string]*Inode
	full    bool

	// Before is called, without mu, ahead of every step that changes anything, and may fail it.
	Before func(step, name string) error
	// Unreadable says whether a read that begins at an offset meets a bad sector.
	Unreadable func(name string, offset int64) bool
}

type sector = *[sectorSize]byte // never changed; nil is zeros

// An Inode is a file, whatever its names.
type Inode struct {
	live, durable     map[int64]sector
	dirty             map[int64]bool
	size, durableSize int64
	allocated         int64
}

func newInode() *Inode {
	return &Inode{live: map[int64]sector{}, durable: map[int64]sector{}, dirty: map[int64]bool{}}
}

// New makes an empty filesystem.
func New() *FS { return &FS{Names: map[string]*Inode{}, durable: map[string]*Inode{}} }

// Kill is the filesystem as the next process would find it now.
func (fs *FS) Kill() *FS {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	clones := map[*Inode]*Inode{}
	clone := func(names map[string]*Inode) map[string]*Inode {
		out := map[string]*Inode{}
		for name, n := range names {
			if clones[n] == nil {
				c := *n
				c.live, c.durable, c.dirty = maps.Clone(n.live), maps.Clone(n.durable), maps.Clone(n.dirty)
				clones[n] = &c
			}
			out[name] = clones[n]
		}
		return out
	}
	return &FS{Names: clone(fs.Names), durable: clone(fs.durable), full: fs.full}
}

// PowerCut is the filesystem after a power cut now. Each unsynced sector, size and name survives with the given chance.
func (fs *FS) PowerCut(chance float64, random *rand.Rand) *FS {
	after := fs.Kill()
	survives := func() bool { return random.Float64() < chance }
	all := maps.Clone(after.durable)
	maps.Copy(all, after.Names)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		n := after.durable[name]
		if survives() {
			n = after.Names[name]
		}
		if after.Names[name] = n; n == nil {
			delete(after.Names, name)
			continue
		}
		for _, i := range slices.Sorted(maps.Keys(n.dirty)) {
			if survives() {
				n.durable[i] = n.live[i]
			}
		}
		if survives() {
			n.durableSize = n.size
		}
		maps.DeleteFunc(n.durable, func(i int64, _ sector) bool { return i*sectorSize >= n.durableSize })
		n.live, n.size, n.allocated = maps.Clone(n.durable), n.durableSize, min(n.allocated, n.durableSize)
		clear(n.dirty)
	}
	after.durable = maps.Clone(after.Names)
	return after
}

// Flip changes one bit behind the Disk's back.
func (fs *FS) Flip(name string, offset int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n, i := fs.Names[name], offset/sectorSize
	s := copySector(n.live[i])
	s[offset%sectorSize] ^= 1 << (offset % 8)
	n.live[i], n.durable[i] = s, s
}

// Taken is the room of the files in a directory.
func (fs *FS) Taken(dir string) (room int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for name, n := range fs.Names {
		for _, s := range n.live {
			if s != nil && path.Dir(name) == dir {
				room += sectorSize
			}
		}
	}
	return room
}

// SetFull makes every call that needs room fail, or work again.
func (fs *FS) SetFull(full bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.full = full
}

func copySector(s sector) sector {
	var c [sectorSize]byte
	if s != nil {
		c = *s
	}
	return &c
}

func (fs *FS) step(step, name string, do func(fault error) error) error {
	var fault error
	if fs.Before != nil {
		fault = fs.Before(step, name)
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return do(fault)
}

func (fs *FS) change(step, name string, do func() error) error {
	return fs.step(step, name, func(fault error) error {
		if fault != nil {
			return fault
		}
		return do()
	})
}

// Create and the methods after it make an FS a vfs.FS.
func (fs *FS) Create(name string, direct bool) (vfs.File, error) {
	f := &memFile{fs, newInode(), name, direct}
	err := fs.change("create", name, func() error {
		if fs.full {
			return vfs.ErrFull
		}
		if fs.Names[name] != nil {
			return os.ErrExist
		}
		fs.Names[name] = f.Inode
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (fs *FS) Open(name string, direct bool) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.Names[name] == nil {
		return nil, os.ErrNotExist
	}
	return &memFile{fs, fs.Names[name], name, direct}, nil
}

func (fs *FS) Rename(from, to string) error {
	return fs.change("rename", from, func() error {
		if fs.Names[from] == nil {
			return os.ErrNotExist
		}
		fs.Names[to] = fs.Names[from]
		delete(fs.Names, from)
		return nil
	})
}

func (fs *FS) Link(from, to string) error {
	return fs.change("link", from, func() error { fs.Names[to] = fs.Names[from]; return nil })
}

func (fs *FS) Remove(name string) error {
	return fs.change("remove", name, func() error { delete(fs.Names, name); return nil })
}

func (fs *FS) List(dir string) (names []string, _ error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(fs.Names)) {
		if path.Dir(name) == dir {
			names = append(names, path.Base(name))
		}
	}
	return names, nil
}

func (fs *FS) SyncDir(dir string) error {
	return fs.change("syncdir", dir, func() error {
		maps.DeleteFunc(fs.durable, func(name string, _ *Inode) bool { return path.Dir(name) == dir })
		for name, n := range fs.Names {
			if path.Dir(name) == dir {
				fs.durable[name] = n
			}
		}
		return nil
	})
}

func (fs *FS) Mkdir(string) error { return nil }

// Free is a terabyte, or nothing.
func (fs *FS) Free() (int64, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.full {
		return 0, nil
	}
	return 1 << 40, nil
}

type memFile struct {
	fs *FS
	*Inode
	name   string
	direct bool
}

func (f *memFile) checkAlignment(p []byte, offset int64) {
	if f.direct && len(p) > 0 && (offset|int64(len(p))|int64(uintptr(unsafe.Pointer(&p[0]))))%alignment != 0 {
		panic(fmt.Sprintf("unaligned direct I/O of %d bytes at %d", len(p), offset))
	}
}

func (f *memFile) ReadAt(p []byte, offset int64) (int, error) {
	f.checkAlignment(p, offset)
	if f.fs.Unreadable != nil && f.fs.Unreadable(f.name, offset) {
		return 0, syscall.EIO
	}
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	n := max(min(int64(len(p)), f.size-offset), 0)
	clear(p[:n])
	for at := offset; at < offset+n; at += sectorSize - at%sectorSize {
		if s := f.live[at/sectorSize]; s != nil {
			copy(p[at-offset:n], s[at%sectorSize:])
		}
	}
	if n < int64(len(p)) {
		return int(n), io.EOF
	}
	return len(p), nil
}

// WriteAt writes half, if it fails.
func (f *memFile) WriteAt(p []byte, offset int64) (int, error) {
	f.checkAlignment(p, offset)
	err := f.fs.step("write", f.name, func(fault error) error {
		if f.fs.full && offset+int64(len(p)) > f.allocated {
			fault = vfs.ErrFull
		}
		if fault != nil {
			p = p[:len(p)/2]
		}
		var last sector
		for at := offset; at < offset+int64(len(p)); {
			i := at / sectorSize
			if rest := p[at-offset:]; last != nil && at%sectorSize == 0 && bytes.HasPrefix(rest, last[:]) {
				at += sectorSize // equal sectors are kept once, so that large frames of filler cost little
			} else {
				last = copySector(f.live[i])
				at += int64(copy(last[at%sectorSize:], rest))
			}
			f.live[i], f.dirty[i], f.size = last, true, max(f.size, at)
		}
		return fault
	})
	return len(p), err
}

// WriteRun is a step for each part, so that a fault may strike between them.
func (f *memFile) WriteRun(parts [][]byte, offset int64) error {
	for _, part := range parts {
		if _, err := f.WriteAt(part, offset); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	return nil
}

func (f *memFile) Sync() error {
	return f.fs.step("sync", f.name, func(fault error) error {
		if fault == nil {
			for i := range f.dirty {
				f.durable[i] = f.live[i]
			}
			f.durableSize = f.size
		}
		clear(f.dirty)
		return fault
	})
}

func (f *memFile) Allocate(offset, length int64) error {
	return f.fs.change("allocate", f.name, func() error {
		if f.fs.full && offset+length > f.allocated {
			return vfs.ErrFull
		}
		f.allocated, f.size = max(f.allocated, offset+length), max(f.size, offset+length)
		return nil
	})
}

func (f *memFile) Punch(offset, length int64) error {
	return f.fs.change("punch", f.name, func() error {
		for i := offset / sectorSize; i < (offset+length)/sectorSize; i++ {
			f.live[i], f.dirty[i] = nil, true
		}
		return nil
	})
}

func (f *memFile) Size() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return f.size, nil
}

func (f *memFile) Close() error { return nil }

// Bytes is the content of a file. No hook hears of the read.
func (fs *FS) Bytes(name string) []byte {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n := fs.Names[name]
	data := make([]byte, n.size)
	for i, s := range n.live {
		if s != nil && i*sectorSize < n.size {
			copy(data[i*sectorSize:], s[:])
		}
	}
	return data
}
