package workdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// shunnedFor is how long a program gets copies, after an overlay did not do.
const shunnedFor = 10 * time.Minute

// A Mounted View has an overlay, which the program's sandbox must mount at Path.
type Mounted interface {
	// Layers gives the lower one, and the directory that has the "upper" and the "work".
	Layers() (lower, others string)
	// Attach is called before the process starts.
	Attach(Mount)
}

// A Mount is what only the worker can do for an overlay that has been mounted.
type Mount struct {
	// Forget has it look names up anew, but for those that are in use.
	Forget func() error
	// InUse lists the paths that the program has open, or works in.
	InUse func() []string
}

// An Overlay is a View that is Mounted at dir's own path.
type Overlay struct {
	exact
	source       *Source
	mount        Mount
	home, layers string
	inode        uint64 // home's
	began        int64  // by fileClock
	emptyUpper   stamp  // that of the upper layer, when it was last found empty

	mu     sync.Mutex
	routes map[watch.Start]route // see writes.go

	lastShown atomic.Bool
}

// ShunOverlay has the program's next processes get copies. It returns why the last one's task does not count.
func (s *Source) ShunOverlay(why string) error { return s.anywhere.shun(0, why) }

// A ban keeps a program from some overlays for a while.
type ban struct{ end atomic.Pointer[time.Time] }

// shun lasts so long that a program with long tasks loses at most a hundredth of its time to further trials.
func (b *ban) shun(wasted time.Duration, why string) error {
	b.end.Store(new(time.Now().Add(max(shunnedFor, 100*min(wasted, 24*time.Hour)))))
	return fmt.Errorf("%w: %s", ErrInexact, why)
}

func (b *ban) holds() bool {
	end := b.end.Load()
	return end != nil && time.Now().Before(*end)
}

func (o *Overlay) age() time.Duration { return time.Duration(fileClock() - o.began) }

// suitsOverlay is never so for a program that names no dir. That may be a home directory, or the root.
func (s *Source) suitsOverlay(home, root string) bool {
	if s.Dir == "" || s.anywhere.holds() || !s.CanOverlay(home) {
		return false
	}
	// Without these attributes Linux mounts it all the same, but cannot replace a directory.
	return unix.Setxattr(root, "user.butterfly", nil, 0) == nil
}

// isForeign reports whether a file's owner or group is unknown in the sandbox. An overlay cannot copy that up.
func isForeign(path string) bool {
	var info unix.Stat_t
	return os.Geteuid() != 0 && unix.Lstat(path, &info) == nil &&
		(int(info.Uid) != os.Geteuid() || int(info.Gid) != os.Getegid())
}

func newOverlay(s *Source, home, root string) (*Overlay, error) {
	o := &Overlay{layers: root, source: s, home: home, inode: stampOf(home).inode, began: fileClock()}
	o.routes = map[watch.Start]route{{Dir: home}: relative}
	info, err := os.Stat(home)
	if err != nil {
		return nil, err
	}
	return o, errors.Join(os.MkdirAll(root+"/work", 0o700), os.Mkdir(o.upper(), 0o700), resemble(o.upper(), info))
}

func (o *Overlay) upper() string { return o.layers + "/upper" }

// shows reports whether a path lies in dir, and not in scratch, which may be there too.
func (o *Overlay) shows(path string) bool {
	return within(o.home, path) && !o.inScratch(path)
}

func (o *Overlay) inScratch(path string) bool { return within(filepath.Join(o.layers, "../.."), path) }

// Path is the program's dir itself.
func (o *Overlay) Path() string { return o.home }

// Layers has dir as the lower one.
func (o *Overlay) Layers() (lower, others string) { return o.home, o.layers }

// Attach keeps the Mount.
func (o *Overlay) Attach(m Mount) { o.mount = m }

// Needs none of the reads.
func (*Overlay) Needs() watch.Extras { return watch.Extras{Writes: true, Locks: true} }

// Outdated is asked when the overlay has just forgotten what it can. It may still show an old file of dir:
// one that a process has open, or that was copied to the upper layer when it was opened for writing.
func (o *Overlay) Outdated(open func() []string) bool {
	return o.source.hasMoved(o.home, o.inode) || o.source.HasMounts(o.home) || o.remembersTooMuch() ||
		slices.ContainsFunc(open(), o.isReplaced) || o.upperHidesAChange()
}

func (o *Overlay) hasChanged(path string) bool { return stampOf(path).changed >= o.began }

// isReplaced reports whether a path in dir, or a directory on the way to it, may be another than it was.
func (o *Overlay) isReplaced(path string) bool {
	return path != o.home && o.shows(path) && (o.hasChanged(path) || o.isReplaced(filepath.Dir(path)))
}

func (o *Overlay) upperHidesAChange() (hides bool) {
	now, paths := settledStamp(o.upper()), 0
	if now == o.emptyUpper && now.changed != 0 {
		return false
	}
	_ = filepath.WalkDir(o.upper(), func(path string, e fs.DirEntry, err error) error {
		hides = hides || err == nil && !e.IsDir() && o.hasChanged(o.home+strings.TrimPrefix(path, o.upper()))
		paths++
		return nil
	})
	if paths == 1 {
		o.emptyUpper = now
	}
	return hides || now == stamp{} // a cleaner of old files may have taken it
}
