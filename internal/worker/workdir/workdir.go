// Package workdir gives each process of a program a view of the program's `dir`: it reads there what it would by
// hand, and what it writes is its own. No view serves two processes. journal/the-programs-view.md has the reasons.
//
// The best is an overlay at dir's own path (overlay.go), whose parents are the real ones. Where there can be none, the
// process works in scratch, and each path is copied there just before the process uses it (copy.go). A huge dir
// may still be an overlay there (placed.go). If the worker cannot watch the process, all is copied first (whole.go).
package workdir

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

var (
	// ErrTooLarge says that a program's dir cannot be given to it, however often that is tried.
	ErrTooLarge = errors.New("too large to copy into a working directory")
	// ErrInexact says that a process's view did not do, and that the next one's will be better.
	ErrInexact = errors.New("it needs another view of its dir")
)

// A View is one process's.
type View interface {
	// Path is the working directory.
	Path() string
	// Needs says which uses of a path Heeds must be asked about.
	Needs() watch.Extras
	// Heeds reports whether one of those matters. It never waits, and is asked of each in turn.
	Heeds(watch.Event) bool
	// Note is told of such a use before it happens. If it fails, the process must not go on.
	Note(watch.Event) error
	// Check fails if the process may have been misled so far.
	Check() error
	// CheckMentions fails if a task's parameters name what the view lacks. It still works once that is removed.
	CheckMentions(parameters iter.Seq[string]) error
	// Outdated reports whether the process may not see dir as it is now. It is told how to list the open files.
	Outdated(open func() []string) bool
}

// A Source is one program's dir, and what has been learned of the views that it needs.
type Source struct {
	// Dir is empty for the directory in which the worker was started.
	Dir string
	// Words are those of the program's command.
	Words []string
	// Processes is how many of the program's may run at once.
	Processes int
	// CanOverlay reports whether the program's sandbox can mount an overlay of a directory.
	CanOverlay func(dir string) bool
	// HasMounts reports whether anything is mounted below a directory.
	HasMounts func(dir string) bool
	// HasSecrets reports whether the sandbox hides anything below a directory.
	HasSecrets func(dir string) bool
	// Apart reports whether a directory is one of Butterfly's own, which is never copied.
	Apart func(dir string) bool
	// Secret reports whether an open file or directory must not be copied.
	Secret func(*os.File) bool

	// Overlays may be shunned anywhere, or only at dir's own path.
	anywhere, atHome ban
	measured         atomic.Pointer[measurement] // see canCopy

	searched sync.Map // see mentionedInFile
	written  sync.Map // has as keys the large files that are not to be lent
	reached  sync.Map // has as keys the paths above dir that an unwatched process has missed
}

// NewView makes one that keeps its files at root, which is a new path in scratch.
func (s *Source) NewView(root string, watched bool) (View, error) {
	home, err := s.resolve()
	if err != nil {
		return nil, fmt.Errorf("the program's dir: %w", err)
	}
	if err = os.Mkdir(root, 0o700); err == nil {
		root, err = filepath.EvalSymlinks(root) // as the kernel will name it
	}
	switch {
	case err != nil:
		return nil, err
	case !watched:
		return newWhole(s, home, root)
	case !s.suitsOverlay(home, root):
	case !s.atHome.holds():
		return newOverlay(s, home, root)
	case s.canPlace(home, root) && !s.canCopy(home, root):
		return newPlaced(s, home, root)
	}
	return newCopy(s, home, root)
}

// resolve follows links, since a new build is often installed by pointing one elsewhere.
func (s *Source) resolve() (string, error) {
	if s.Dir == "" {
		return syscall.Getwd()
	}
	path, err := filepath.Abs(s.Dir)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// hasMoved reports whether dir is no longer the directory that a view was made of.
func (s *Source) hasMoved(home string, inode uint64) bool {
	now, _ := s.resolve()
	return now != home || stampOf(home).inode != inode
}

// exact is part of each View that never misleads its process.
type exact struct{}

func (exact) Check() error                         { return nil }
func (exact) CheckMentions(iter.Seq[string]) error { return nil }
