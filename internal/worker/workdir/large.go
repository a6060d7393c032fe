package workdir

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxLargePaths bounds a copy of a large dir. Each path costs every task some tens of microseconds.
const maxLargePaths = 100_000

// ErrTooLarge says that a program's dir cannot be given to it, however often that is tried.
var ErrTooLarge = errors.New("too large to copy into a working directory")

func errTooLarge(path string) error {
	return fmt.Errorf("%s is %w, and no overlay can show it to this program: "+
		"give the program a smaller `dir`, and have it name large files by an absolute path", path, ErrTooLarge)
}

func errAbove(dir string) error {
	return fmt.Errorf("the program listed %s, which is above its dir, and so counts as %w here: "+
		"have it use an absolute path", dir, ErrTooLarge)
}

// worse picks, of two errors, one that no further try can mend.
func worse(a, b error) error {
	if a == nil || errors.Is(b, ErrTooLarge) {
		return b
	}
	return a
}

// needs reports whether a large entry of dir is to be copied. All are, if the program names its dir.
// Otherwise that is wherever the worker was started, and only those are copied that a task has used.
func (s *Source) needs(entry string) bool {
	_, used := s.used.Load(entry)
	return used && !isSystemEntry(entry) || s.path != "" && filepath.Dir(entry) != "/"
}

// roomAt is how many bytes one process's copies may take, for mirrors at root.
func (s *Source) roomAt(root string) int64 { return scratchSize(root) / 2 / int64(max(s.Processes, 1)) }

// enlarge adds to a survey of the small entries those large ones that are needed, as far as they fit, or else all.
func (s *Source) enlarge(small *survey, root string, all bool) (*survey, error) {
	unneeded := func(entry string) bool { return !all && !s.needs(entry) }
	needed := slices.DeleteFunc(slices.Sorted(maps.Keys(small.left)), unneeded)
	if len(needed) == 0 {
		return small, nil
	} else if all && small.home == "/" {
		return nil, errTooLarge(small.home)
	}
	room := s.roomAt(root)
	last := s.enlarged.Load()
	same := last != nil && last.base == small && slices.Equal(last.needed, needed)
	if same && (!all || len(last.left) == 0) && last.holds(small.home, room) {
		return last, nil
	}
	v := &survey{
		home: small.home, dirs: maps.Clone(small.dirs), files: maps.Clone(small.files), left: maps.Clone(small.left),
		bytes: small.bytes, base: small, needed: needed,
	}
	for _, entry := range needed {
		if s.add(v, entry, maxLargePaths, room); v.left[entry] && (all || s.path != "") {
			return nil, errTooLarge(v.home)
		}
	}
	s.enlarged.Store(v)
	return v, nil
}

// Overlaid returns the program's dir if an overlay of that is to be mounted on the working directory, which is empty.
func (d *Dir) Overlaid() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.overlaid {
		return ""
	}
	return d.home
}

// InDir gives the names within dir of those paths that lie in the working directory, and of their parents.
func (d *Dir) InDir(paths []string) (names []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	shown, _ := filepath.EvalSymlinks(d.place(d.home)) // Outdated finds out if it has gone
	for _, path := range paths {
		name, inDir := strings.CutPrefix(path, shown+"/")
		for ; inDir && name != "."; name = filepath.Dir(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// HidesAChange reports whether an overlay that has just forgotten what it can may still show an old file of dir:
// one that a process has open, or that was copied to the upper layer when it was opened for writing.
func (d *Dir) HidesAChange(open []string, upper string) (hides bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	changed := func(name string) bool { return stampOf(unix.Lstat, filepath.Join(d.home, name)).changed >= d.began }
	hides = slices.ContainsFunc(open, changed)
	now, paths := settledStamp(upper), 0
	if now == d.emptyUpper && now.changed != 0 {
		return hides
	}
	_ = filepath.WalkDir(upper, func(path string, e fs.DirEntry, err error) error {
		hides = hides || err == nil && !e.IsDir() && changed(strings.TrimPrefix(path, upper))
		paths++
		return nil
	})
	if paths == 1 {
		d.emptyUpper = now
	}
	return hides
}
