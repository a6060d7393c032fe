package workdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A dir that is copied with no declaration may have so much. To copy 4,000 files takes a fifth of a second.
const maxFiles, maxBytes = 1000, 100_000_000

var errLarge = errors.New("it has over 1,000 files or 100 MB, which is too much to copy for each process")

// A stamp changes whenever its file is written or replaced.
type stamp struct {
	mode              uint32
	inode             uint64
	size              int64
	modified, changed unix.Timespec
}

func stampOf(s *unix.Stat_t) stamp {
	return stamp{uint32(s.Mode), s.Ino, s.Size, s.Mtim, s.Ctim} //nolint:unconvert // the type differs between systems
}

func stampOfOpen(file *os.File) stamp {
	var s unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &s) // a zero stamp is no listed file's
	return stampOf(&s)
}

// inodeOf is zero for a path that leads nowhere.
func inodeOf(path string) uint64 {
	var s unix.Stat_t
	_ = unix.Stat(path, &s)
	return s.Ino
}

// A lister makes a Listing.
type lister struct {
	Listing
	source  *Source
	bounded bool // by maxFiles and maxBytes
	bytes   int64
	listed  map[string]bool // the entries' names
	inside  []string        // the real directories that are being listed, the outermost first
}

// List looks at the declared entries. Its error is an ErrRefused.
func (s *Source) List() (*Listing, error) {
	if s.Dir == "" {
		return &Listing{}, nil
	}
	l := &lister{source: s, bounded: s.Copy == nil && s.Link == nil, listed: map[string]bool{".": true}}
	l.hidden = s.Hidden()
	err := l.list()
	if errors.Is(err, errLarge) {
		err = fmt.Errorf("%s: %w; list what the program needs, as in `link: [%s]`", s.Dir, err, l.someNames())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return &l.Listing, nil
}

func (l *lister) list() (err error) {
	if l.Home, err = filepath.Abs(l.source.Dir); err == nil {
		l.Home, err = filepath.EvalSymlinks(l.Home)
	}
	if err != nil {
		return err
	}
	copies := l.source.Copy
	if l.bounded {
		copies = []string{"."}
	}
	for i, name := range slices.Concat(l.source.Link, copies) { // a link goes first, since a copy may surround it
		name = filepath.Clean(name)
		path, err := filepath.EvalSymlinks(filepath.Join(l.Home, name))
		if err == nil && l.hidden(path) {
			err = fmt.Errorf("%s is hidden from programs", path)
		}
		if err != nil {
			return err
		}
		l.addParents(name)
		if i < len(l.source.Link) {
			l.add(entry{name, sharedLink, path, stamp{inode: inodeOf(path)}})
		} else if err := l.addCopy(name, path, path); err != nil {
			return err
		}
	}
	return nil
}

// someNames are the first of dir's own entries, for an error.
func (l *lister) someNames() string {
	const most = 12
	var names []string
	entries, _ := os.ReadDir(l.Home) // it has just been read
	for _, e := range entries {
		if len(names) < most && e.Name()[0] != '.' && !l.hidden(filepath.Join(l.Home, e.Name())) {
			names = append(names, e.Name())
		}
	}
	return strings.Join(names, ", ")
}

func (l *lister) add(e entry) {
	if !l.listed[e.name] {
		l.listed[e.name], l.entries, l.bytes = true, append(l.entries, e), l.bytes+e.size
	}
}

func (l *lister) addParents(name string) {
	if parent := filepath.Dir(name); !l.listed[parent] {
		l.addParents(parent)
		var s unix.Stat_t
		_ = unix.Stat(filepath.Join(l.Home, parent), &s) // a path through it has just been resolved
		l.add(entry{name: parent, kind: copiedDir, stamp: stampOf(&s)})
	}
}

// addCopy lists a path, and all below it. top is the real directory whose copy it is a part of.
func (l *lister) addCopy(name, path, top string) error {
	isLinked := func(link string) bool { return filepath.Clean(link) == name }
	if l.hidden(path) || slices.ContainsFunc(l.source.Link, isLinked) {
		return nil
	}
	var s unix.Stat_t
	if err := unix.Lstat(path, &s); errors.Is(err, fs.ErrNotExist) && path != top {
		return nil // it has been removed since its directory was read
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if l.bounded && (len(l.entries) >= maxFiles || l.bytes+s.Size > maxBytes) {
		return errLarge
	}
	switch s.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		l.add(entry{name, copiedFile, path, stampOf(&s)})
		return nil
	case unix.S_IFDIR:
		l.add(entry{name, copiedDir, path, stampOf(&s)})
		return l.addContents(name, path, top)
	case unix.S_IFLNK:
		return l.addLink(name, path, top)
	}
	return fmt.Errorf("%s is a socket, a pipe or a device, and cannot be copied; add `link: [%s]`", path, name)
}

func (l *lister) addContents(name, dir, top string) error {
	if slices.Contains(l.inside, dir) {
		return fmt.Errorf("%s leads back to %s, so its copy would have no end; list it under `link`", name, dir)
	}
	l.inside = append(l.inside, dir)
	defer func() { l.inside = l.inside[:len(l.inside)-1] }()
	entries, err := os.ReadDir(dir)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = l.addCopy(filepath.Join(name, entries[i].Name()), filepath.Join(dir, entries[i].Name()), top)
	}
	return err
}

// addLink keeps a symbolic link that stays within the copy. Any other would dangle there, or lead to a shared file,
// so what it leads to is copied in its place.
func (l *lister) addLink(name, path, top string) error {
	text, err := os.Readlink(path)
	if err != nil {
		return err
	}
	within, _ := filepath.Rel(top, filepath.Dir(path)) // both are absolute
	if !filepath.IsAbs(text) && filepath.IsLocal(filepath.Join(within, text)) {
		l.add(entry{name: name, kind: innerLink, from: text})
		return nil
	}
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // it leads nowhere in dir either
	} else if err != nil {
		return err
	}
	return l.addCopy(name, target, target)
}
