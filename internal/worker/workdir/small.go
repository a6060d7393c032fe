package workdir

import (
	"cmp"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// To find, tar and cp, a link is not the file. So dir's entries are copied, within these bounds unasked.
const (
	maxSmallPaths = 256
	maxSmallBytes = 4 << 20
	scratchShare  = 1000 // nor may one process's copies take more than this fraction of the scratch disk
	maxSurveyed   = 16   // the most directories that are looked into and found too large
)

// A survey says which entries of a directory are small enough to copy.
type survey struct {
	home  string
	dirs  map[string]stamp // home, and the small ones
	files map[string]bool  // true for those that are copied
	bytes int64
	// tooLarge has the directories of too many paths, which are not looked into again while they stay the same.
	tooLarge map[string]stamp
	// left has the entries of home that are not copied in full.
	left map[string]bool
	// base and needed are what Source.enlarge made it from.
	base   *survey
	needed []string
}

func newSurvey(home string) *survey {
	return &survey{home: home, dirs: map[string]stamp{}, files: map[string]bool{}, left: map[string]bool{}}
}

// entryOf is the entry of home that a path lies in. It is empty for a path outside home.
func (v *survey) entryOf(path string) string {
	rest, inside := strings.CutPrefix(path, strings.TrimSuffix(v.home, "/")+"/")
	if !inside {
		return ""
	}
	name, _, _ := strings.Cut(rest, "/")
	return filepath.Join(v.home, name)
}

func (v *survey) leaves(path string) bool { return v.left[v.entryOf(path)] }

func (v *survey) has(path string) bool {
	_, isDir := v.dirs[path]
	return isDir || v.files[path]
}

func (v *survey) paths() int { return len(v.dirs) + len(v.files) }

// noteDir is called before a directory is read.
func (v *survey) noteDir(path string) {
	v.dirs[path] = stamp{}
	if now, s := fileClock(), stampOf(unix.Stat, path); s.changed < now { // or it may change again, and keep this stamp
		v.dirs[path] = s
	}
}

// holds reports whether a survey has no need to be made again.
func (v *survey) holds(home string, room int64) bool {
	if v == nil || v.home != home {
		return false
	}
	for path, was := range v.dirs {
		if stampOf(unix.Stat, path) != was {
			return false
		}
	}
	for path, copied := range v.files {
		var info unix.Stat_t
		if copied && unix.Stat(path, &info) == nil {
			room -= roomFor(info.Size)
		}
	}
	return room >= 0
}

func roomFor(size int64) int64 { return size + int64(os.Getpagesize()) }

// scratchSize is that of the disk which has the mirrors at root.
func scratchSize(root string) int64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(filepath.Dir(root), &disk) != nil || disk.Blocks == 0 {
		return math.MaxInt64
	}
	return int64(disk.Blocks * uint64(disk.Bsize))
}

// survey returns that of the program's dir, for mirrors at root.
func (s *Source) survey(home, root string) *survey {
	room := min(maxSmallBytes, scratchSize(root)/scratchShare)
	last := s.surveyed.Load()
	if last.holds(home, room) {
		return last
	}
	v := newSurvey(home)
	v.tooLarge = map[string]stamp{}
	v.noteDir(home)
	scratch, _ := filepath.EvalSymlinks(filepath.Dir(root)) // if it has gone, Reset fails anyway
	for _, e := range s.ranked(home) {
		path := filepath.Join(home, e.Name())
		if !e.IsDir() {
			s.add(v, path, maxSmallPaths, room)
		} else if v.passesOver(path, scratch, last) || !s.add(v, path, maxSmallPaths, room) {
			v.left[path], v.tooLarge[path] = true, stampOf(unix.Stat, path)
		}
	}
	if s.path == "" && len(v.left) > 0 {
		v.keepOnly(s.named)
	}
	s.surveyed.Store(v)
	return v
}

// keepOnly leaves all but some entries to be copied when a task uses them.
// Most programs use nothing of a large directory in which their worker merely happens to have been started.
func (v *survey) keepOnly(names map[string]bool) {
	leave := func(path string) bool {
		entry := v.entryOf(path)
		if path == v.home || names[filepath.Base(entry)] {
			return false
		}
		v.left[entry] = true
		return true
	}
	maps.DeleteFunc(v.dirs, func(path string, _ stamp) bool { return leave(path) })
	maps.DeleteFunc(v.files, func(path string, _ bool) bool { return leave(path) })
}

// passesOver reports whether a directory is taken to be too large without a look into it.
func (v *survey) passesOver(dir, scratch string, last *survey) bool {
	asBefore := last != nil && last.tooLarge[dir] == stampOf(unix.Stat, dir)
	return asBefore || len(v.tooLarge) >= maxSurveyed || strings.HasPrefix(scratch, dir+"/")
}

// ranked lists dir's entries: those that the command names, then directories, and last files, which may be many logs.
func (s *Source) ranked(home string) []fs.DirEntry {
	rank := func(e fs.DirEntry) int { return slices.Index([]bool{s.named[e.Name()], e.IsDir(), true}, true) }
	entries, _ := os.ReadDir(home) // the mirror says what is wrong
	slices.SortStableFunc(entries, func(a, b fs.DirEntry) int { return cmp.Compare(rank(a), rank(b)) })
	return entries
}

// add takes an entry with all that is below it, unless those are too many. Files that find no room stay links.
func (s *Source) add(v *survey, top string, paths int, room int64) (fits bool) {
	tree := newSurvey(top)
	_ = filepath.WalkDir(top, func(path string, e fs.DirEntry, err error) error {
		if fits = v.paths()+tree.paths() < paths; !fits {
			return fs.SkipAll
		}
		if err != nil || e.IsDir() && s.Apart(path) {
			delete(tree.dirs, path)
			return fs.SkipDir
		}
		tree.note(path, e, room-v.bytes)
		return nil
	})
	v.left[top] = true
	if fits {
		maps.Copy(v.dirs, tree.dirs)
		maps.Copy(v.files, tree.files)
		if v.bytes += tree.bytes; !tree.left[top] {
			delete(v.left, top)
		}
	}
	return fits
}

func (v *survey) note(path string, e fs.DirEntry, room int64) {
	switch info, err := e.Info(); {
	case e.IsDir():
		v.noteDir(path)
	case err != nil || !info.Mode().IsRegular():
		v.files[path] = false
	case v.bytes+roomFor(info.Size()) > room:
		v.files[path], v.left[v.home] = false, true
	default:
		v.files[path], v.bytes = true, v.bytes+roomFor(info.Size())
	}
}
