package workdir

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// To find, tar and cp, a link is not the file. So as many of dir's entries are copied as fit these bounds.
const (
	maxSmallPaths   = 256
	maxLastingPaths = 4096 // see Source.Lasting; each path costs every task a few microseconds
	maxSmallBytes   = 4 << 20
	scratchShare    = 1000 // nor may one process's copies take more than this fraction of the scratch disk
	maxSurveyed     = 16   // the most directories that are looked into and found too large
)

// A survey says which entries of a directory are small enough to copy.
type survey struct {
	home  string
	dirs  map[string]stamp // home, and the small ones
	files map[string]bool  // true for those that are copied
	bytes int64
	// tooLarge has the directories of too many paths, which are not looked into again while they stay the same.
	tooLarge map[string]stamp
	// whole says that no entry was too large.
	whole bool
}

func newSurvey(home string) *survey {
	return &survey{home: home, dirs: map[string]stamp{}, files: map[string]bool{}, whole: true}
}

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

// survey returns that of the program's dir, for mirrors at root.
func (s *Source) survey(home, root string) *survey {
	var disk syscall.Statfs_t
	room := int64(maxSmallBytes)
	if syscall.Statfs(filepath.Dir(root), &disk) == nil && disk.Blocks > 0 {
		room = min(room, int64(disk.Blocks*uint64(disk.Bsize)/scratchShare))
	}
	last := s.surveyed.Load()
	if last.holds(home, room) {
		return last
	}
	v, paths := newSurvey(home), maxSmallPaths
	v.tooLarge = map[string]stamp{}
	if s.Lasting {
		paths = maxLastingPaths
	}
	v.noteDir(home)
	scratch, _ := filepath.EvalSymlinks(filepath.Dir(root)) // if it has gone, Reset fails anyway
	for _, e := range s.ranked(home) {
		path := filepath.Join(home, e.Name())
		if !e.IsDir() {
			v.whole = v.add(path, paths, room) && v.whole
		} else if v.passesOver(path, scratch, last) || !v.add(path, paths, room) {
			v.whole, v.tooLarge[path] = false, stampOf(unix.Stat, path)
		}
	}
	s.surveyed.Store(v)
	return v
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
func (v *survey) add(top string, paths int, room int64) (fits bool) {
	tree := newSurvey(top)
	_ = filepath.WalkDir(top, func(path string, e fs.DirEntry, err error) error {
		if fits = err == nil && v.paths()+tree.paths() < paths; !fits {
			return fs.SkipAll
		}
		tree.note(path, e, room-v.bytes)
		return nil
	})
	if fits {
		maps.Copy(v.dirs, tree.dirs)
		maps.Copy(v.files, tree.files)
		v.bytes, v.whole = v.bytes+tree.bytes, v.whole && tree.whole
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
		v.files[path], v.whole = false, false
	default:
		v.files[path], v.bytes = true, v.bytes+roomFor(info.Size())
	}
}
