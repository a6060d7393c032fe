package workdir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A stamp changes when its file is written, renamed or replaced. That of a missing file is zero.
type stamp struct {
	inode             uint64
	modified, changed int64
}

// stampOf follows no link.
func stampOf(path string) stamp {
	var info unix.Stat_t
	if unix.Lstat(path, &info) != nil {
		return stamp{}
	}
	return stamp{info.Ino, info.Mtim.Nano(), info.Ctim.Nano()}
}

// settledStamp is that of a file that is about to be read. If the file may change again and keep it, it counts as old.
func settledStamp(path string) stamp {
	now, s := fileClock(), stampOf(path)
	if s.changed >= now {
		s.changed = 0
	}
	return s
}

// untouched is the access time that links and directories are given, in nanoseconds. Any use gives them another.
const untouched = 1e9

func markUntouched(path string, modified int64) error {
	times := []unix.Timespec{unix.NsecToTimespec(untouched), unix.NsecToTimespec(modified)}
	return unix.UtimesNanoAt(unix.AT_FDCWD, path, times, unix.AT_SYMLINK_NOFOLLOW)
}

// within reports whether a path is dir, or lies below it.
func within(dir, path string) bool {
	rest, found := strings.CutPrefix(path, dir)
	return found && (rest == "" || rest[0] == '/' || dir == "/")
}

// RemoveAll is os.RemoveAll, also for a tree with directories that a program has made read-only.
func RemoveAll(path string) error {
	if err := os.RemoveAll(path); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	_ = filepath.WalkDir(path, func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.IsDir() {
			_ = os.Chmod(path, 0o700) // the second try says what is wrong
		}
		return nil
	})
	return os.RemoveAll(path)
}
