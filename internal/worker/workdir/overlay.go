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

// An Overlay is a View that the program's sandbox must mount at Path.
type Overlay struct {
	// Layers is the directory that has its "upper" and its "work".
	Layers string

	exact
	source     *Source
	home       string
	inode      uint64 // home's
	began      int64  // by fileClock
	emptyUpper stamp  // that of the upper layer, when it was last found empty

	mu     sync.Mutex
	routes map[watch.Start]route // see writes.go

	lastShown, isLarge atomic.Bool
}

// ShunOverlay has the program's next processes get copies. It returns why the last one's task does not count.
func (s *Source) ShunOverlay(why string) error { return s.shun(shunnedFor, why) }

func (s *Source) shun(long time.Duration, why string) error {
	s.shunned.Store(new(time.Now().Add(long)))
	return fmt.Errorf("%w: %s", ErrInexact, why)
}

// shun lasts so long that a program with long tasks loses at most a hundredth of its time to further trials.
func (o *Overlay) shun(why string) error {
	return o.source.shun(max(shunnedFor, 100*min(time.Duration(fileClock()-o.began), 24*time.Hour)), why)
}

// suitsOverlay is never so for a program that names no dir. That may be a home directory, or the root.
func (s *Source) suitsOverlay(home, root string) bool {
	if end := s.shunned.Load(); s.Dir == "" || end != nil && time.Now().Before(*end) || !s.CanOverlay(home) {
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

func newOverlay(s *Source, home, root string) (View, error) {
	o := &Overlay{Layers: root, source: s, home: home, inode: stampOf(home).inode, began: fileClock()}
	o.routes = map[watch.Start]route{{Dir: home}: relative}
	info, err := os.Stat(home)
	if err != nil {
		return nil, err
	}
	return o, errors.Join(os.Mkdir(root+"/work", 0o700), os.Mkdir(o.upper(), 0o700), resemble(o.upper(), info))
}

func (o *Overlay) upper() string { return o.Layers + "/upper" }

// shows reports whether a path lies in dir, and not in scratch, which may be there too.
func (o *Overlay) shows(path string) bool {
	return within(o.home, path) && !o.inScratch(path)
}

func (o *Overlay) inScratch(path string) bool { return within(filepath.Join(o.Layers, "../.."), path) }

// Path is the program's dir itself.
func (o *Overlay) Path() string { return o.home }

// Needs only the writes.
func (*Overlay) Needs() watch.Extras { return watch.Extras{Writes: true} }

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
