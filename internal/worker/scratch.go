package worker

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

const scratchPrefix = "butterfly-scratch-"

// A scratch is one worker process's directory, for its tasks' inputs and its passes' files.
// Nothing in it need outlast the process.
type scratch struct {
	dir string
	// lock is held for as long as the process lives, which tells its directory from a killed worker's.
	lock *os.File
	// err says why there is no directory. Only the tasks that need one are refused.
	err error
}

// openScratch makes one within a directory that other workers may share. It is called before any
// program starts, since under Landlock a program may be unable to read in a directory that is made later.
func openScratch(parent string) *scratch {
	left, _ := filepath.Glob(filepath.Join(parent, scratchPrefix+"*"))
	for _, dir := range left {
		if lock, err := lockDir(dir); err == nil {
			(&scratch{dir: dir, lock: lock}).close()
		}
	}
	// It gets its name only once it is locked, or a worker that starts at the same moment could remove it.
	s := &scratch{}
	fresh, err := os.MkdirTemp(parent, "")
	if err == nil {
		s.dir = filepath.Join(parent, scratchPrefix+filepath.Base(fresh))
		s.lock, err = lockDir(fresh)
		err = errors.Join(err, os.Rename(fresh, s.dir))
	}
	if err == nil {
		s.dir, err = filepath.Abs(s.dir) // programs run in other directories
	}
	if err != nil {
		s.err = fmt.Errorf("the worker has no scratch directory: %w", err)
	}
	return s
}

func lockDir(dir string) (*os.File, error) {
	f, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (s *scratch) close() {
	_ = os.RemoveAll(s.dir) // the next worker to start here tries again
	s.lock.Close()
}

// prepare makes the directory again, if a cleaner of old files has taken it.
func (s *scratch) prepare() error { return cmp.Or(s.err, os.MkdirAll(s.dir, 0o700)) }

func (s *scratch) newDir() (string, error) {
	if err := s.prepare(); err != nil {
		return "", err
	}
	return os.MkdirTemp(s.dir, "")
}

// A capacity is a filesystem's size, and what is left of it, in blocks.
type capacity struct{ blockSize, blocks, free int64 }

func (c capacity) blocksFor(bytes int64) int64 { return (bytes + c.blockSize - 1) / c.blockSize }

func (s *scratch) measure() (capacity, error) {
	var info syscall.Statfs_t
	err := syscall.Statfs(s.dir, &info)
	return capacity{max(int64(info.Bsize), 1), int64(info.Blocks), int64(info.Bavail)}, err //nolint:unconvert // the types differ between systems
}
