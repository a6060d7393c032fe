package disk

import (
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
)

const sectorSize = 512

// A memFS is a filesystem that promises no more than POSIX does. A power cut
// keeps any part of what was not synced, and a failed sync forgets for good
// what it should have written, as Linux does.
type memFS struct {
	mu      sync.Mutex
	names   map[string]*inode
	durable map[string]*inode
	full    bool

	// before is called, without mu, ahead of every step that changes anything, and may fail it.
	before func(step, name string) error
	// unreadable says whether a read that begins at an offset meets a bad sector.
	unreadable func(name string, offset int64) bool
}

type sector = *[sectorSize]byte // never changed; nil is zeros

type inode struct {
	live, durable     map[int64]sector
	dirty             map[int64]bool
	size, durableSize int64
	allocated         int64
}

func newInode() *inode {
	return &inode{live: map[int64]sector{}, durable: map[int64]sector{}, dirty: map[int64]bool{}}
}

func newMemFS() *memFS { return &memFS{names: map[string]*inode{}, durable: map[string]*inode{}} }

// kill is the filesystem as the next process would find it now.
func (fs *memFS) kill() *memFS {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	clones := map[*inode]*inode{}
	clone := func(names map[string]*inode) map[string]*inode {
		out := map[string]*inode{}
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
	return &memFS{names: clone(fs.names), durable: clone(fs.durable), full: fs.full}
}

// powerCut is the filesystem after a power cut now. Each unsynced sector, size and name survives with the given chance.
func (fs *memFS) powerCut(chance float64, random *rand.Rand) *memFS {
	after := fs.kill()
	survives := func() bool { return random.Float64() < chance }
	all := maps.Clone(after.durable)
	maps.Copy(all, after.names)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		n := after.durable[name]
		if survives() {
			n = after.names[name]
		}
		if after.names[name] = n; n == nil {
			delete(after.names, name)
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
	after.durable = maps.Clone(after.names)
	return after
}

// flip changes one bit behind the Disk's back.
func (fs *memFS) flip(name string, offset int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n, i := fs.names[name], offset/sectorSize
	s := copySector(n.live[i])
	s[offset%sectorSize] ^= 1 << (offset % 8)
	n.live[i], n.durable[i] = s, s
}

// taken is the room of the data files.
func (fs *memFS) taken() (bytes int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for name, n := range fs.names {
		for _, s := range n.live {
			if s != nil && path.Dir(name) == dataDir {
				bytes += sectorSize
			}
		}
	}
	return bytes
}

func (fs *memFS) setFull(full bool) {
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

func (fs *memFS) step(step, name string, do func(fault error) error) error {
	var fault error
	if fs.before != nil {
		fault = fs.before(step, name)
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return do(fault)
}

func (fs *memFS) change(step, name string, do func() error) error {
	return fs.step(step, name, func(fault error) error {
		if fault != nil {
			return fault
		}
		return do()
	})
}

func (fs *memFS) Create(name string, direct bool) (file, error) {
	f := &memFile{fs, newInode(), name, direct}
	err := fs.change("create", name, func() error {
		if fs.full {
			return ErrFull
		}
		if fs.names[name] != nil {
			return os.ErrExist
		}
		fs.names[name] = f.inode
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (fs *memFS) Open(name string, direct bool) (file, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.names[name] == nil {
		return nil, os.ErrNotExist
	}
	return &memFile{fs, fs.names[name], name, direct}, nil
}

func (fs *memFS) Rename(from, to string) error {
	return fs.change("rename", from, func() error {
		if fs.names[from] == nil {
			return os.ErrNotExist
		}
		fs.names[to] = fs.names[from]
		delete(fs.names, from)
		return nil
	})
}

func (fs *memFS) Link(from, to string) error {
	return fs.change("link", from, func() error { fs.names[to] = fs.names[from]; return nil })
}

func (fs *memFS) Remove(name string) error {
	return fs.change("remove", name, func() error { delete(fs.names, name); return nil })
}

func (fs *memFS) List(dir string) (names []string, _ error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(fs.names)) {
		if path.Dir(name) == dir {
			names = append(names, path.Base(name))
		}
	}
	return names, nil
}

func (fs *memFS) SyncDir(dir string) error {
	return fs.change("syncdir", dir, func() error {
		maps.DeleteFunc(fs.durable, func(name string, _ *inode) bool { return path.Dir(name) == dir })
		for name, n := range fs.names {
			if path.Dir(name) == dir {
				fs.durable[name] = n
			}
		}
		return nil
	})
}

func (fs *memFS) Mkdir(string) error { return nil }
func (fs *memFS) Free() int64        { return 0 }

type memFile struct {
	fs *memFS
	*inode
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
	if f.fs.unreadable != nil && f.fs.unreadable(f.name, offset) {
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
			fault = ErrFull
		}
		if fault != nil {
			p = p[:len(p)/2]
		}
		for at := offset; at < offset+int64(len(p)); {
			i := at / sectorSize
			s := copySector(f.live[i])
			at += int64(copy(s[at%sectorSize:], p[at-offset:]))
			f.live[i], f.dirty[i], f.size = s, true, max(f.size, at)
		}
		return fault
	})
	return len(p), err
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
			return ErrFull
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
