package workdir

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A file may have several names. Their copies are apart until the process may write to one, and are then joined.

type twins struct {
	names  []string // the sources' paths
	joined string   // a further name of their one copy, which lasts even if the process removes its own
}

// twinsID is that of a file with several names, and otherwise zero.
func twinsID(path string) fileID {
	var info unix.Stat_t
	if unix.Lstat(path, &info) != nil || info.Mode&unix.S_IFMT != unix.S_IFREG || info.Nlink < 2 {
		return fileID{}
	}
	return idOf(path)
}

// noteTwin is told of a file whose copy has just been shaped.
func (t *tree) noteTwin(path string) error {
	id := twinsID(path)
	if id == (fileID{}) {
		return nil
	}
	all := t.twins[id]
	all.names = append(all.names, path)
	if t.twins[id] = all; all.joined == "" {
		return nil
	}
	return t.join(path, all.joined)
}

// joinTwins makes a copy that has been filled that of all its source's names.
func (t *tree) joinTwins(path string) error {
	id := twinsID(path)
	all, known := t.twins[id]
	if !known || all.joined != "" {
		return nil
	}
	all.joined = fmt.Sprint(t.root, ".", id.device, "-", id.inode)
	if err := os.Link(t.place(path), all.joined); err != nil {
		return nil //nolint:nilerr // scratch has no hard links, and most writes do as well without
	}
	t.twins[id] = all
	var err error
	for _, name := range all.names {
		if e := t.entries[name]; name != path && e != nil && !e.own && e.shaped.inode == id.inode {
			err = errors.Join(err, t.join(name, all.joined))
		}
	}
	return err
}

func (t *tree) join(path, to string) error {
	e := t.entries[path]
	e.filled, e.own = true, true
	delete(t.lent, path)
	t.copied.LoadOrStore(path, e.shaped)
	if err := os.Link(to, t.spare()); err != nil {
		return err
	}
	return t.replace(path)
}
