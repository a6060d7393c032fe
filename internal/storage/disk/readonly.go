package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// OpenToRead is Open for a rescue. It mends the index in memory, and changes nothing in the directory.
func OpenToRead(dir string, opt Options) (*Disk, error) {
	opt.readOnly = true
	d, err := Open(dir, opt)
	if err != nil {
		return nil, err
	}
	if err := d.closeLog(); err != nil { // so that every change fails
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// A readOnlyFS makes no file, and passes over the syncing and the tidying that Open does.
type readOnlyFS struct{ osFS }

func (fs readOnlyFS) Open(name string, direct bool) (file, error) {
	f, err := fs.Root.Open(name)
	if err != nil {
		return nil, err
	}
	tune(f, direct)
	return readOnlyFile{osFile{f}}, nil
}

func (readOnlyFS) Create(name string, _ bool) (file, error) {
	return nil, &os.PathError{Op: "create", Path: name, Err: unix.EROFS}
}

func (readOnlyFS) Rename(_, _ string) error { return nil }
func (readOnlyFS) Link(_, _ string) error   { return nil }
func (readOnlyFS) Remove(string) error      { return nil }
func (readOnlyFS) Mkdir(string) error       { return nil }
func (readOnlyFS) SyncDir(string) error     { return nil }

type readOnlyFile struct{ osFile }

func (readOnlyFile) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (readOnlyFile) Sync() error                            { return nil }
func (readOnlyFile) Allocate(_, _ int64) error              { return nil }
func (readOnlyFile) Punch(_, _ int64) error                 { return nil }
