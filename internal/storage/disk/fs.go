package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/storage/disk/vfs"
)

// The names in a Disk's directory. Others there belong to somebody else.
const (
	logName    = "log"
	newLogName = "log.new"
	probeName  = "probe"
	trialName  = "probe.room"
	dataDir    = "data"
	damagedDir = "damaged"
)

func dataName(id uint64) string { return fmt.Sprintf("%s/%012d", dataDir, id) }

// listData gives the numbers of the data files.
func listData(fs filesystem) ([]uint64, error) {
	names, err := fs.List(dataDir)
	var ids []uint64
	for _, name := range names {
		if id, err := strconv.ParseUint(name, 10, 63); err == nil && id != 0 && dataName(id) == dataDir+"/"+name {
			ids = append(ids, id)
		}
	}
	return ids, err
}

type (
	filesystem = vfs.FS
	file       = vfs.File
)

// osFS is a real directory, opened once. Whatever is later mounted or moved to its path is out of its reach.
type osFS struct{ *os.Root }

func (root osFS) Create(name string, direct bool) (file, error) {
	return root.open(name, os.O_CREATE|os.O_EXCL, direct)
}

func (root osFS) Open(name string, direct bool) (file, error) { return root.open(name, 0, direct) }

func (root osFS) open(name string, flags int, direct bool) (file, error) {
	f, err := root.OpenFile(name, os.O_RDWR|flags, 0o640)
	if err != nil {
		return nil, classify(err)
	}
	tune(f, direct)
	return osFile{f}, nil
}

func (root osFS) Rename(from, to string) error { return classify(root.Root.Rename(from, to)) }
func (root osFS) Mkdir(dir string) error       { return classify(root.MkdirAll(dir, 0o750)) }

func (root osFS) List(dir string) ([]string, error) {
	f, err := root.Root.Open(dir)
	if err != nil {
		return nil, err
	}
	names, err := f.Readdirnames(0)
	return names, errors.Join(err, f.Close())
}

func (root osFS) SyncDir(dir string) error {
	f, err := root.Root.Open(dir)
	if err != nil {
		return err
	}
	return classify(errors.Join(f.Sync(), f.Close(), root.checkPath()))
}

// checkPath fails once the directory's path leads elsewhere. The next start would not find what is written here.
func (root osFS) checkPath() error {
	opened, err := root.Stat(".")
	if err != nil {
		return err
	}
	now, err := os.Stat(root.Name())
	if err == nil && !os.SameFile(opened, now) {
		return fmt.Errorf("its path now leads to another directory, as after a late mount; restart the node: %w", unix.ESTALE)
	}
	return err
}

func (root osFS) Free() (int64, error) {
	f, err := root.Root.Open(".")
	if err != nil {
		return 0, err
	}
	defer f.Close()
	var st unix.Statfs_t
	err = unix.Fstatfs(int(f.Fd()), &st)
	// No file can be made; a filesystem that has no fixed number of inodes gives 0 for both.
	if st.Files > 0 && st.Ffree == 0 {
		return 0, err
	}
	return int64(st.Bavail * uint64(st.Bsize)), err
}

type osFile struct{ *os.File }

// errRemoved ends the use of one file, and not that of its disk.
var errRemoved = fmt.Errorf("%w for a moment: a file was removed while it was being written", ErrOutOfService)

// Sync also fails if the file has lost its name, since nobody would find what is written to it.
func (f osFile) Sync() error {
	if err := f.syncData(); err != nil {
		return err
	}
	opened, err := f.Stat()
	if err != nil {
		return err
	}
	names := []string{f.Name()}
	if dir, isLog := strings.CutSuffix(f.Name(), newLogName); isLog { // it is renamed after its first sync
		names = []string{dir + logName, f.Name()}
	}
	for _, name := range names {
		now, err := os.Stat(name)
		if err == nil && os.SameFile(opened, now) || err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return fmt.Errorf("%w: %s", errRemoved, names[0])
}

func (f osFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	return n, classify(err)
}

func (f osFile) WriteRun(parts [][]byte, offset int64) error {
	written, err := unix.Pwritev(int(f.Fd()), parts, offset)
	if err != nil && !errors.Is(err, unix.EINTR) {
		return classify(&os.PathError{Op: "write", Path: f.Name(), Err: err})
	}
	// If it stopped short, the rest is written plainly, which also tells why.
	for _, part := range parts {
		done := min(max(written, 0), len(part))
		if _, err := f.WriteAt(part[done:], offset+int64(done)); err != nil {
			return err
		}
		written, offset = written-done, offset+int64(len(part))
	}
	return nil
}

func (f osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

func classify(err error) error {
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// unreadable turns the error of a read into ErrCorrupt. Devices report a bad sector in many ways, so
// every error speaks against the stored bytes but a shortage, such as running out of descriptors.
func unreadable(err error) error {
	if err == nil || shortage(err) {
		return err
	}
	return unreadError{err}
}

// An unreadError is an ErrCorrupt for which the device gave no bytes at all. It hides its cause, since a wrapped io.EOF could pass for the copy's end.
type unreadError struct{ cause error }

func (e unreadError) Error() string { return fmt.Sprintf("%v: %v", ErrCorrupt, e.cause) }
func (e unreadError) Unwrap() error { return ErrCorrupt }

// mayBeIntact reports whether a read failed without showing that the stored bytes are gone.
func mayBeIntact(err error) bool {
	if e, unread := errors.AsType[unreadError](err); unread {
		return !errors.Is(e.cause, io.EOF) && !errors.Is(e.cause, os.ErrNotExist)
	}
	return err != nil // wrong bytes may be the fault of a cable
}

// twice repeats a read that finds its bytes corrupt. One failure may be the cable's or the controller's.
func twice[T any](read func() (T, error)) (T, error) {
	if result, err := read(); !errors.Is(err, ErrCorrupt) {
		return result, err
	}
	return read()
}

// readRange reads part of a file through the page cache.
func readRange(fs filesystem, name string, offset, length int64) ([]byte, error) {
	f, err := fs.Open(name, false)
	if err != nil {
		return nil, unreadable(err)
	}
	defer f.Close()
	data := make([]byte, length)
	n, err := f.ReadAt(data, offset)
	return data[:n], unreadable(err)
}
