package workdir

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxSearched bounds the search for a change behind one link, which may lead to a whole software stack.
const maxSearched = 256

// check looks at every entry, so that one attempt teaches all that it can.
func (d *Dir) check(m *mirror) (err error) {
	for _, e := range m.entries {
		switch {
		case e.below != nil:
			err = cmp.Or(d.check(e.below), err)
		case e.isCopy():
			if !d.small.has(e.source) && !d.intact(e) {
				d.source.noteWritten(e.source)
			}
		default:
			err = worse(d.checkLink(e), err)
		}
	}
	alwaysOwn := d.leadsHome(m.source) || d.small.has(m.source)
	if !alwaysOwn && stampOf(unix.Lstat, d.place(m.source)).modified != untouched {
		d.source.noteWritten(m.source)
	}
	return err
}

func (d *Dir) checkLink(e *entry) error {
	switch {
	case !d.used(e), e.source == "/proc": // which always seems to have changed
	case e.standIn && d.followed(e) && !isSystemEntry(d.small.entryOf(e.source)):
		return d.replaceStandIn(d.small.entryOf(e.source))
	case d.changedBehind(e.source):
		d.source.noteWritten(e.source)
		return fmt.Errorf("%s was changed while the program used it, so each task now gets its own", e.source)
	}
	return nil
}

// used reports whether the process may have followed a link. That sets the link's access time, except on a
// filesystem that is mounted with noatime. There, only the command and NoteWrite can say.
func (d *Dir) used(e *entry) bool {
	if e.made == (stamp{}) {
		return false // the name was the process's own first
	}
	name, _ := filepath.Rel(d.home, e.source) // both are absolute
	return d.source.named[name] || d.followed(e)
}

// NeedsNoteWrite reports whether a write through a stand-in would leave no sign by itself.
func (d *Dir) NeedsNoteWrite() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.small != nil && len(d.small.left) > 0 && !d.overlaid && !keepsAccessTimes(d.root)
}

// NoteWrite is told of a path that the process is about to write. It marks the stand-ins on the way as followed.
func (*Dir) NoteWrite(path string) {
	for ; path != ""; path = path[:strings.LastIndexByte(path, '/')] {
		if _, is := standInAt(path); is {
			times := []unix.Timeval{unix.NsecToTimeval(fileClock()), unix.NsecToTimeval(improvable)}
			_ = unix.Lutimes(path, times) // one that has gone counts as followed too
		}
	}
}

// followed reports whether a link shows that it was followed, read or removed.
func (d *Dir) followed(e *entry) bool {
	var link unix.Stat_t
	return unix.Lstat(d.place(e.source), &link) != nil || link.Atim.Nano() != untouched
}

// replaceStandIn has later processes get a copy of a large entry. It says why this one's task does not count.
func (d *Dir) replaceStandIn(entry string) error {
	d.source.used.Store(entry, nil)
	if !d.source.needs(entry) || d.small.left[entry] && slices.Contains(d.small.needed, entry) {
		return errTooLarge(entry)
	}
	return fmt.Errorf("the program used a link in place of %s, so each task now gets a copy", entry)
}

// changedBehind reports whether a file, or one of those nearest to the top of a directory, has changed since Reset.
func (d *Dir) changedBehind(top string) bool {
	if stampOf(unix.Lstat, top) == (stamp{}) {
		return true // it has been removed
	}
	queue := []string{top}
	for i := 0; i < len(queue); i++ {
		var info unix.Stat_t
		if unix.Stat(queue[i], &info) != nil || filepath.Base(queue[i]) == pythonCache {
			continue
		}
		switch changed := info.Ctim.Nano() >= d.began; info.Mode & unix.S_IFMT {
		case unix.S_IFREG:
			if changed {
				return true
			}
		case unix.S_IFDIR:
			if changed && stampOf(unix.Stat, filepath.Join(queue[i], pythonCache)).changed < d.began {
				return true
			}
			queue = append(queue, someEntries(queue[i], maxSearched-len(queue))...)
		}
	}
	return false
}

// pythonCache is where Python keeps what it has compiled, which is safe to share.
const pythonCache = "__pycache__"

func someEntries(dir string, limit int) (paths []string) {
	if limit <= 0 {
		return nil
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil
	}
	defer f.Close()
	names, _ := f.Readdirnames(limit) // an empty directory gives an error
	for _, name := range names {
		paths = append(paths, filepath.Join(dir, name))
	}
	return paths
}
