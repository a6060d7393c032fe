package worker

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

const (
	scratchPrefix  = "butterfly-scratch-"
	shortcutPrefix = "/tmp/butterfly-link-"
)

// A scratch is one worker process's directory, for its programs' workspaces and its passes' files.
// Nothing in it need outlast the process.
type scratch struct {
	dir string
	// lock is held for as long as the process lives, which tells its directory from a killed worker's.
	lock      *os.File
	made      atomic.Uint64 // see newPath
	foundFull atomic.Uint64 // how often: see noteFull
	abilities
}

// openScratch makes one within a directory that other workers may share. It is called before any
// program starts, since under Landlock a program may be unable to read in a directory that is made later.
func openScratch(parent string) (*scratch, error) {
	host, boot := thisMachine()
	left, _ := filepath.Glob(filepath.Join(parent, scratchPrefix+"*"))
	for _, dir := range left {
		if !isOfThisMachine(dir) {
			continue // on a network filesystem, another machine's lock does not show
		}
		if lock, err := lockDir(dir); err == nil {
			(&scratch{dir: dir, lock: lock}).close()
		}
	}
	shortcuts, _ := filepath.Glob(shortcutPrefix + "*")
	for _, link := range shortcuts {
		if _, err := os.Stat(link); errors.Is(err, os.ErrNotExist) {
			os.Remove(link)
		}
	}
	// It gets its name only once it is locked, or a worker that starts at the same moment could remove it.
	s := &scratch{}
	_ = os.MkdirAll(parent, 0o700) // MkdirTemp says what is wrong
	fresh, err := os.MkdirTemp(parent, "")
	if err == nil {
		s.dir = filepath.Join(parent, scratchPrefix+host+boot+filepath.Base(fresh))
		s.lock, err = lockDir(fresh)
		err = errors.Join(err, os.Rename(fresh, s.dir))
	}
	if err == nil {
		s.dir, err = filepath.Abs(s.dir) // programs run in other directories
	}
	if err == nil {
		s.dir, err = filepath.EvalSymlinks(s.dir) // as the kernel will name it to them
	}
	if err != nil {
		return nil, fmt.Errorf("programs need a scratch directory, in the worker's dir or else in $TMPDIR: %w", err)
	}
	s.abilities = abilitiesAt(s.newPath())
	return s, nil
}

// abilities are those of a filesystem that not all have.
type abilities struct {
	noexec bool
	// leases says that beingWritten works.
	leases bool
}

// abilitiesAt tries them on a new file.
func abilitiesAt(path string) abilities {
	const mayRun = 1 // X_OK
	defer os.Remove(path)
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o700)
	if err != nil {
		return abilities{} // no task can start either
	}
	defer file.Close()
	return abilities{noexec: syscall.Access(path, mayRun) != nil, leases: givesLeases(file)}
}

// thisMachine gives a mark of the host's name, which outlasts a boot, and one of the boot, which its containers share.
func thisMachine() (host, boot string) {
	name, _ := os.Hostname()
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // either will do
	mark := func(text string) string { return fmt.Sprintf("%06x-", xxh3.HashString(text)>>40) }
	return mark(name), mark(cmp.Or(string(id), name))
}

func isOfThisMachine(scratchDir string) bool {
	host, boot := thisMachine()
	name := filepath.Base(scratchDir)
	return strings.Contains(name, host) || strings.Contains(name, boot)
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
	// If it is in use after all, its tasks must miss all of it at once. What is left, the next worker here removes.
	doomed := s.dir + ".old"
	if os.Rename(s.dir, doomed) != nil {
		doomed = s.dir
	}
	_ = workdir.RemoveAll(doomed)
	s.lock.Close()
	if to, _ := os.Readlink(s.shortcut()); to == s.dir {
		os.Remove(s.shortcut())
	}
}

func (s *scratch) shortcut() string {
	return shortcutPrefix + strings.TrimPrefix(filepath.Base(s.dir), scratchPrefix)
}

// shorten gives a long path in scratch another, through a link. A socket's path may have only 107 bytes.
func (s *scratch) shorten(path string) string {
	const shortEnough = 48
	if len(path) <= shortEnough {
		return path
	}
	_ = os.Symlink(s.dir, s.shortcut()) // mostly it is there
	if to, _ := os.Readlink(s.shortcut()); to != s.dir {
		return path
	}
	return s.shortcut() + strings.TrimPrefix(path, s.dir)
}

// check fails if scratch has not served a process as an ordinary directory would have.
func (s *scratch) check(space *workspace) error {
	if _, err := os.Lstat(space.io()); err != nil { // a program may well remove the others itself
		return fmt.Errorf("its scratch directory was removed while the program ran: %w", err)
	}
	if !s.noexec {
		return nil
	}
	return s.checkRuns(space)
}

// newPath is one that has not been used before.
func (s *scratch) newPath() string {
	return filepath.Join(s.dir, strconv.FormatUint(s.made.Add(1), 10))
}

// filesDir is for the passes' files, which all programs can see.
func (s *scratch) filesDir() string { return filepath.Join(s.dir, "files") }

// inputsDir is for the inputs of a resident or shared program, which are fetched before it is known for which process.
func (s *scratch) inputsDir(program string) string { return filepath.Join(s.dir, "inputs-"+program) }

// newDirIn also makes the parent, which a cleaner of old files may have taken.
func newDirIn(parent string) (string, error) {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "")
}

// A capacity is a filesystem's size, and what is left of it, in blocks.
type capacity struct {
	blockSize, blocks, free int64
	outOfInodes             bool
}

// full leaves a margin, since most filesystems refuse a write before their last block is taken.
func (c capacity) full() bool {
	const margin = 16 << 20
	return c.outOfInodes || c.blocks > 0 && c.free <= min(c.blocks/100, c.blocksFor(margin))
}

func (c capacity) blocksFor(bytes int64) int64 { return (bytes + c.blockSize - 1) / c.blockSize }

func (s *scratch) measure() (capacity, error) {
	var info syscall.Statfs_t
	err := syscall.Statfs(s.dir, &info)
	return capacity{
		blockSize: max(int64(info.Bsize), 1), //nolint:unconvert // the type differs between systems
		blocks:    int64(info.Blocks), free: int64(info.Bavail), outOfInodes: info.Files > 0 && info.Ffree == 0,
	}, err
}
