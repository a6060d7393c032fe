// Package workdir gives each process of a program a working directory of its own, which looks like the program's `dir`.
//
// It is a mirror: a directory with a copy of each of dir's entries. So what the process creates is its own.
// A dir that is not small (small.go) is shown by an overlay where that is possible (large.go).
// The directories above it are mirrors of symbolic links, so that ".." leads where it should.
//
// If the program names no dir, a large entry is a link too, until a task uses it. A process can write through a link
// (check.go), or see that it is one (looks.go). Dir.Check finds both afterwards, and the task then does not count.
// Later processes get a copy of that file, or a mirror of that directory.
// A process that the worker cannot watch is given copies of all that it reaches (above.go).
package workdir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// privateFor is how long an entry stays private after it was last found written.
	// The writer may have been an operator, and a large file should not be copied for ever because of that.
	privateFor = 30 * time.Minute
)

// A Source is one program's dir, and what has been learned of the entries that the program writes to.
type Source struct {
	// CanOverlay reports whether the program can be shown a directory by an overlay.
	CanOverlay func(dir string) bool
	// Apart reports whether a directory is one of Butterfly's own, which is never copied.
	Apart func(dir string) bool
	// Processes is how many of the program's may run at once.
	Processes int

	path   string
	named  map[string]bool     // the relative paths that the command names
	secret func(*os.File) bool // see NewSource

	absolute, inCommand []string // the command's absolute paths, and its mentions
	searched            sync.Map // see mentionedInFile
	trial               sync.Once
	seesFollowing       bool // see gapText

	surveyed, enlarged atomic.Pointer[survey]
	used               sync.Map // has as keys the large entries that a task has used
	last               lastVersion
	names              standInNames
	swept              atomic.Bool // see checkNotSwept

	mu        sync.Mutex
	written   map[string]time.Time // by path
	seen      map[string]likeness  // see improve
	seenBytes int64
	reached   reach // see extendReach
}

// NewSource takes a program's dir and the words of its command. No file is copied that secret reports.
func NewSource(dir string, words []string, secret func(*os.File) bool) *Source {
	s := &Source{path: dir, secret: secret, seen: map[string]likeness{}}
	s.named, s.written = map[string]bool{}, map[string]time.Time{}
	s.inCommand = mentionsIn(strings.Join(words, " "))
	for _, word := range words {
		if filepath.IsAbs(word) {
			s.absolute = append(s.absolute, word)
		}
		if value := word[strings.IndexByte(word, '=')+1:]; strings.HasPrefix(filepath.Clean(value)+"/", "../") {
			s.named[filepath.Clean(value)] = true
		}
		for path := filepath.Clean(word); filepath.IsLocal(path) && path != "."; path = filepath.Dir(path) {
			s.named[path] = true
		}
	}
	return s
}

func (s *Source) noteWritten(path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; path != "/"; path = filepath.Dir(path) {
		s.written[path] = time.Now()
	}
}

func (s *Source) isPrivate(path string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, written := s.written[path]
	return written && time.Since(at) < privateFor
}

// A Dir is a tree of mirrors. It serves one process at a time, and is far cheaper to Reset than to make.
type Dir struct {
	source *Source
	listed sync.Map // has as keys the fileIDs of the directories that NoteListing was told of
	looked sync.Map // has as keys the inodes of the links that the process has inspected

	mu             sync.Mutex
	root           string // where the mirror of "/" is
	home           string // the program's dir
	watched        bool   // NoteLook is told of all that the process inspects
	toldOfListings bool
	tree           *mirror
	small          *survey // says what is copied
	reached        reach   // says what is copied above dir, unless it is watched
	overlaid       bool
	emptyUpper     stamp   // that of the overlay's upper layer, when it was last found empty
	version        version // the source's at the last Refresh
	stale          bool    // the process has read a copy whose source has changed since
	began          int64   // when it was Reset, by fileClock, or zero during that
}

// NewDir returns a Dir that has nothing on disk yet.
func (s *Source) NewDir() *Dir { return &Dir{source: s} }

// SetWatched says whether the next process will be. It is called before Reset.
// It returns whether NoteListing must then be told too.
func (d *Dir) SetWatched(watched bool) (listings bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if watched != d.watched {
		d.watched, d.tree = watched, newMirror("/")
	}
	d.toldOfListings = watched && d.source.swept.Load()
	return d.toldOfListings
}

// Reset makes the mirrors at root, or renews those that have been moved there. It returns the working directory.
func (d *Dir) Reset(root string) (string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	home, err := d.source.resolve()
	if err != nil {
		return "", fmt.Errorf("the program's dir: %w", err)
	}
	if d.root = root; home != d.home {
		d.home, d.tree = home, newMirror("/")
	}
	d.version = 0
	d.looked.Clear()
	d.listed.Clear()
	small, overlaid := d.source.choose(home, root)
	if overlaid != d.overlaid {
		d.overlaid, d.tree = overlaid, newMirror("/")
	}
	if d.began, d.stale, d.small = 0, false, small; !d.overlaid {
		if err := d.enlarge(small); err != nil {
			return "", err
		}
	}
	if !d.watched {
		if err := d.planReach(); err != nil {
			return "", err
		}
	}
	err = d.reset(d.tree)
	d.began = fileClock()
	return d.place(home), err
}

// choose surveys a dir, and says whether an overlay is to show it. One that has had an overlay keeps it.
func (s *Source) choose(home, root string) (_ *survey, overlaid bool) {
	if last := s.surveyed.Load(); last != nil && last.home == home && len(last.left) > 0 && s.CanOverlay(home) {
		return last, true
	}
	small := s.survey(home, root)
	return small, len(small.left) > 0 && s.CanOverlay(home)
}

// Clean frees the room of what a process has written among the mirrors, which have been moved to root.
func (d *Dir) Clean(root string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.root = root
	return d.clean(d.tree)
}

func (d *Dir) enlarge(small *survey) error {
	all, err := d.source.enlarge(small, d.root, !d.watched)
	if err == nil {
		d.small = all
	}
	return err
}

// resolve follows links, since a new build is often installed by pointing one elsewhere.
func (s *Source) resolve() (string, error) {
	if s.path == "" {
		return syscall.Getwd()
	}
	path, err := filepath.Abs(s.path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// place is where a path's counterpart is among the mirrors.
func (d *Dir) place(path string) string { return d.root + strings.TrimSuffix(path, "/") }

// leadsHome reports whether a path is the program's dir, or above it.
func (d *Dir) leadsHome(path string) bool { return within(path, d.home) }

// within reports whether a path is dir, or lies below it.
func within(dir, path string) bool {
	rest, found := strings.CutPrefix(path, dir)
	return found && (rest == "" || rest[0] == '/' || dir == "/")
}

// Refresh shows a running process what has changed in dir and above it, at least until some moment.
func (d *Dir) Refresh(until time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.refreshAbove(d.tree); err != nil || d.overlaid {
		return err
	}
	now := d.source.versionSince(until)
	if now != 0 && now == d.version {
		return nil
	}
	if err := d.enlarge(d.source.survey(d.home, d.root)); err != nil {
		return err
	}
	err := d.refresh(d.descend(d.tree))
	if err == nil {
		d.version = now
	}
	return err
}

// Outdated is Refresh, and reports whether that cannot show dir as it is now. The process should then be replaced.
func (d *Dir) Outdated(until time.Time) bool {
	err := d.Refresh(until)
	d.mu.Lock()
	defer d.mu.Unlock()
	_, gone := os.Stat(d.place(d.home)) // a cleaner of old files may have taken it
	home, _ := d.source.resolve()
	return gone != nil || err != nil || d.stale || home != d.home
}

// Check fails if the process has seen a stand-in for what it is, or has used an entry of dir that has changed since
// Reset, since another may have written it.
func (d *Dir) Check() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.checkNotSwept(); err != nil {
		return err
	}
	if err := d.checkLooks(d.tree); err != nil {
		return err
	}
	for range d.looked.Range {
		return errors.New("the program looked at a stand-in, which has gone since")
	}
	return d.check(d.descend(d.tree)) // a write above dir is as much meant as one by an absolute path
}
