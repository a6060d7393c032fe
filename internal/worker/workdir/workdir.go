// Package workdir makes the working directory of one process of a program. That is a new directory, with the entries
// that the program declares: private copies, and symbolic links to the real files. It needs no privileges.
// journal/declared-directories.md has the reasons.
package workdir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

var (
	// ErrRefused says that a person must change the program's declaration, or the files that it names.
	ErrRefused = errors.New("its working directory cannot be made")
	// ErrChanged says that a file was changed or replaced during its copy. Another try may succeed.
	ErrChanged = errors.New("its dir changed while it was copied")
)

// A Source is what a program declares of its working directory.
type Source struct {
	// Dir is empty for a program that needs no files.
	Dir string
	// Copy and Link are paths below Dir. If both are nil, all of Dir is copied, provided that it is small.
	Copy, Link []string
	// Hidden gives a test for the real paths that programs may not read, and that must therefore never be copied.
	Hidden func() func(path string) bool
}

// A Listing is a Source's entries as they were at one time. Each directory comes before its contents.
type Listing struct {
	// Home is the real path of Dir. A release is often installed by pointing a link elsewhere.
	Home    string
	entries []entry
	hidden  func(path string) bool
}

type entry struct {
	name string // in the working directory
	kind kind
	// from is the real path, or the text of an innerLink.
	from string
	stamp
}

type kind int

const (
	copiedFile kind = iota
	copiedDir
	sharedLink // one that the program declares
	innerLink  // one that leads from a copied directory to a part of the same
)

// Equal reports whether two listings would make the same working directory.
func (l *Listing) Equal(other *Listing) bool {
	return l.Home == other.Home && slices.EqualFunc(l.entries, other.entries, func(a, b entry) bool {
		if a.kind == copiedDir { // its times also change with entries that are not copied
			a.stamp, b.stamp = stamp{}, stamp{}
		}
		return a == b
	})
}

// Linked lists the real paths that the declared links lead to.
func (l *Listing) Linked() (paths []string) {
	for _, e := range l.entries {
		if e.kind == sharedLink {
			paths = append(paths, e.from)
		}
	}
	return paths
}

// Copied yields the name and the real path of each file that is copied.
func (l *Listing) Copied(yield func(name, path string) bool) {
	for _, e := range l.entries {
		if e.kind == copiedFile && !yield(e.name, e.from) {
			return
		}
	}
}

// Swapped names a declared link whose file or directory has been replaced since it was listed, or is empty.
// A task that has read through it meanwhile may have seen a mix of two versions.
func (l *Listing) Swapped() string {
	for _, e := range l.entries {
		if e.kind == sharedLink && inodeOf(e.from) != e.inode {
			return e.from
		}
	}
	return ""
}

// LastChange is when a copied file was last written.
func (l *Listing) LastChange() (last time.Time) {
	for _, e := range l.entries {
		if changed := time.Unix(e.changed.Unix()); e.kind == copiedFile && changed.After(last) {
			last = changed
		}
	}
	return last
}

// Make makes the working directory at a new path. Copies keep their modes and times, and their owner may write them.
func (l *Listing) Make(root string) error {
	if err := os.Mkdir(root, 0o700); err != nil {
		return err
	}
	for _, e := range l.entries {
		var err error
		switch to := filepath.Join(root, e.name); e.kind {
		case copiedFile:
			err = l.copyFile(e, to)
		case copiedDir:
			err = os.Mkdir(to, fs.FileMode(e.mode).Perm()|0o700)
		default:
			err = os.Symlink(e.from, to)
		}
		if err != nil {
			return err
		}
	}
	for _, e := range l.entries {
		if e.kind == copiedFile || e.kind == copiedDir {
			if err := os.Chtimes(filepath.Join(root, e.name), time.Time{}, time.Unix(e.modified.Unix())); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyFile insists on the very file that was listed. So a directory that is swapped meanwhile gives no mix of two
// versions, and a link that is put in the way cannot lead to a secret.
func (l *Listing) copyFile(e entry, to string) error {
	from, err := os.OpenFile(e.from, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	} else if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrChanged, err)
	} else if err != nil {
		return err
	}
	defer from.Close()
	before := stampOfOpen(from)
	opened, err := os.Readlink(fmt.Sprint("/proc/self/fd/", from.Fd())) // with no /proc, nothing is hidden
	if before.inode != e.inode || err == nil && l.hidden(opened) {
		return fmt.Errorf("%w: %s", ErrChanged, e.from)
	}
	// A process that starts now would inherit the open copy for a moment, and Linux runs no file that is being written.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	made, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fs.FileMode(e.mode).Perm()|0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(made, from)
	if err = errors.Join(err, made.Close()); err == nil && stampOfOpen(from) != before {
		return fmt.Errorf("%w: %s", ErrChanged, e.from)
	}
	return err
}

// RemoveAll is os.RemoveAll, also for the directories that a program has made read-only.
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
