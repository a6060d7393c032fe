package workdir

import (
	"errors"
	"io/fs"
	"iter"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// Each filesystem lists a directory in an order of its own, which no copy can be given. So the worker itself answers
// a watched process that lists a copy.

// An order has the names that a copy's source has listed, and after those any that the process has made.
// A position in the directory is an index of names. They only grow, so nothing shifts under a listing.
// Its upper bits say how many there were when the listing began, so that a loop is not fed the files that it makes.
type order struct {
	names []string // an empty one ends a listing that began before the source changed
	start int      // where one begins now
	known map[string]bool
}

const indexBits = 26

// A fileID stays the same when its directory is renamed.
type fileID struct{ device, inode uint64 }

func idOf(path string) fileID {
	var info unix.Stat_t
	_ = unix.Stat(path, &info)                // no directory has the zero ID
	return fileID{uint64(info.Dev), info.Ino} //nolint:unconvert // the type differs between systems
}

// hasLongOrders bounds the worker's memory. A resident process is then replaced, and any other finds new names last.
func (t *tree) hasLongOrders() bool { return t.ordered.Load() > 10*maxPaths }

// noteOrder is told what a directory's source lists now.
func (t *tree) noteOrder(dir string, found []fs.DirEntry) {
	names := []string{".", ".."}
	for _, f := range found {
		names = append(names, f.Name())
	}
	id := idOf(t.place(dir))
	if t.orders[id] == nil {
		t.orders[id] = &order{}
	}
	o := t.orders[id]
	now := o.names[o.start:]
	if slices.Equal(now[:min(len(names), len(now))], names) || o.known != nil && t.hasLongOrders() {
		return
	}
	o.names, o.known = append(o.names, ""), map[string]bool{}
	o.start = len(o.names)
	t.addNames(o, names)
}

func (t *tree) addNames(o *order, names []string) {
	for _, name := range names {
		if !o.known[name] {
			o.names, o.known[name] = append(o.names, name), true
			t.ordered.Add(1)
		}
	}
}

// keepOrder answers a listing, unless the directory is no copy.
func (t *tree) keepOrder(l *watch.Listing) {
	o, from, end := t.orders[idOf(l.Dir)], l.Position%(1<<indexBits), int(l.Position>>indexBits)
	if o == nil {
		return
	}
	if l.Position == 0 {
		dir, _ := os.Open(l.Dir) // a process that has just locked itself out misses only names of its own
		names, _ := dir.Readdirnames(0)
		dir.Close()
		t.addNames(o, names)
		from, end = int64(o.start), len(o.names)
	}
	l.Rest.Store(new(entriesOf(l.Dir, o.names[:min(end, len(o.names))], from)))
}

// entriesOf gives those of some names that a directory has.
func entriesOf(dir string, names []string, from int64) iter.Seq[watch.Entry] {
	return func(yield func(watch.Entry) bool) {
		for i := from; i < int64(len(names)) && names[i] != ""; i++ {
			info := unix.Stat_t{Ino: 1} // if it may not be inspected, it is listed with no type
			if errors.Is(unix.Lstat(dir+"/"+names[i], &info), fs.ErrNotExist) {
				continue
			}
			next := int64(len(names))<<indexBits + i + 1
			if !yield(watch.Entry{Name: names[i], Inode: info.Ino, Type: byte(info.Mode >> 12), Next: next}) {
				return
			}
		}
	}
}
