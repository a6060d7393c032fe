package workdir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// maxPaths bounds a directory that is copied whole. Each path costs every process some tens of microseconds.
const maxPaths = 100_000

// A tree has copies of some of the machine's paths. Each is made in steps: it gets its name when its directory is
// listed, is shaped when it is looked up, and is filled when it is opened.
type tree struct {
	source    *Source
	root      string // the copy of "/"
	home      string // the program's dir
	inode     uint64 // home's
	entries   map[string]*entry
	lent      map[string]bool      // see lend.go
	borrowers map[int]*atomic.Bool // by thread, whether it is on its way through such a link
	room      int64                // the bytes that may still be copied
	copied    sync.Map             // by path, the stamps of the sources whose change a running process may miss
	orders    map[fileID]*order    // see order.go
	twins     map[fileID]twins     // see twins.go
	ordered   atomic.Int64         // how many names they have

	locate func(place string) string // where the worker finds what the process has there
}

// An entry is what is known of one copy, under the path of its source.
type entry struct {
	kind      fs.FileMode
	shaped    stamp // the source's, when the copy was given its size, mode and time
	filled    bool  // it has the bytes or the names that the source had then
	inspected bool  // the process has seen that it is no link
	own       bool  // the process has changed it, so it no longer follows its source
}

func newTree(s *Source, home, root string) (*tree, error) {
	t := &tree{source: s, root: root, home: home, inode: stampOf(home).inode, room: s.roomIn(root)}
	t.entries = map[string]*entry{"/": {kind: fs.ModeDir}}
	t.twins = map[fileID]twins{}
	t.locate = func(place string) string { return place }
	t.lent, t.borrowers, t.orders = map[string]bool{}, map[int]*atomic.Bool{}, map[fileID]*order{}
	for dir := home; dir != "/"; dir = filepath.Dir(dir) {
		t.entries[dir] = &entry{kind: fs.ModeDir}
	}
	return t, os.MkdirAll(t.Path(), 0o700)
}

// roomIn is how many bytes one process may have copied to a directory.
func (s *Source) roomIn(dir string) int64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) != nil || disk.Blocks == 0 {
		return math.MaxInt64
	}
	return int64(disk.Blocks*uint64(disk.Bsize)) / 2 / int64(max(s.Processes, 1))
}

func (t *tree) readLink(place string) (string, error) { return os.Readlink(t.locate(place)) }

func (t *tree) Path() string { return t.place(t.home) }

// place is where a path's copy is.
func (t *tree) place(path string) string { return t.root + strings.TrimSuffix(path, "/") }

// sourceOf undoes place. It is empty outside the tree.
func (t *tree) sourceOf(place string) string {
	if !within(t.root, place) {
		return ""
	}
	return filepath.Join("/", place[len(t.root):])
}

func (t *tree) hasOldCopies() bool {
	for path, was := range t.copied.Range {
		if stampOf(path.(string)) != was {
			return true
		}
	}
	return t.source.hasMoved(t.home, t.inode) || stampOf(t.Path()) == stamp{} // a cleaner may have taken it
}

// follows reports whether what is at a path's place is still for the tree to say.
func (t *tree) follows(path string) bool {
	if e := t.entries[path]; e != nil {
		return !e.own
	}
	parent := t.entries[filepath.Dir(path)]
	return parent != nil && !parent.own && parent.kind.IsDir()
}

// kindFor is a link for what no copy can stand for: a device, a pipe, the kernel's directories and Butterfly's own.
func (t *tree) kindFor(path string, source fs.FileMode) fs.FileMode {
	if source.IsRegular() || within(path, t.home) {
		return source
	}
	if source.IsDir() && !slices.Contains([]string{"/proc", "/sys", "/dev"}, path) && !t.source.Apart(path) {
		return source
	}
	return fs.ModeSymlink
}

// shape makes a path's copy look as its source does now, or removes it.
func (t *tree) shape(path string) error {
	if !t.follows(path) || t.lent[path] {
		return nil
	}
	now := settledStamp(path)
	if e := t.entries[path]; e != nil && e.shaped == now && now.changed != 0 {
		return nil
	}
	info, err := os.Lstat(path)
	if isAbsent(err) {
		return t.drop(path)
	} else if err != nil {
		return err
	}
	return t.reshape(path, info, now)
}

// isAbsent reports whether the process itself would have found nothing.
func isAbsent(err error) bool {
	causes := []error{fs.ErrNotExist, fs.ErrPermission, syscall.ENOTDIR, syscall.ENAMETOOLONG, syscall.ELOOP}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func (t *tree) reshape(path string, source fs.FileInfo, now stamp) (err error) {
	kind := t.kindFor(path, source.Mode().Type())
	switch e := t.entries[path]; {
	case e == nil:
	case e.kind != kind, kind == fs.ModeSymlink && linkText(path) != linkText(t.place(path)):
		err = t.drop(path)
	case kind.IsRegular() && e.filled:
		e.shaped = now
		return t.renew(path)
	}
	if err = errors.Join(err, t.name(path, kind)); err != nil || t.entries[path].own {
		return err
	}
	t.entries[path] = &entry{kind: kind, shaped: now}
	switch {
	case kind.IsRegular():
		err = errors.Join(os.Chmod(t.place(path), 0o600), os.Truncate(t.place(path), source.Size()))
	case source.Mode().Type() == fs.ModeSymlink:
		t.copied.LoadOrStore(path, now)
	}
	if err = errors.Join(err, resemble(t.place(path), source)); err != nil || !kind.IsRegular() {
		return err
	}
	return t.noteTwin(path)
}

// renew replaces a file that has been filled in one step, since a process may be just about to open it.
func (t *tree) renew(path string) error {
	spare := t.spare()
	file, err := os.OpenFile(spare, os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if file.Close(); err != nil {
		return err
	}
	if err := t.fillAt(spare, path); err != nil {
		return err
	}
	return t.replace(path)
}

func (t *tree) spare() string { return t.root + ".new" }

// replace puts the spare in a path's place.
func (t *tree) replace(path string) error {
	return t.keepingTime(path, func(place string) error { return os.Rename(t.spare(), place) })
}

// linkText is that of the link which stands for a path.
func linkText(path string) string {
	if text, err := os.Readlink(path); err == nil {
		return text
	}
	return path
}

// resemble gives a copy its source's mode and time. The process owns it, and so gets what the owner would need.
func resemble(place string, source fs.FileInfo) (err error) {
	if made, _ := os.Lstat(place); made != nil && made.IsDir() {
		err = os.Chmod(place, source.Mode().Perm()|0o700)
	} else if source.Mode().IsRegular() {
		err = os.Chmod(place, source.Mode().Perm()|0o400)
	}
	return errors.Join(err, markUntouched(place, source.ModTime().UnixNano()))
}

// keepingTime changes the entries of a path's directory, which the process must not take for a write.
func (t *tree) keepingTime(path string, change func(place string) error) error {
	dir := t.place(filepath.Dir(path))
	defer markUntouched(dir, stampOf(dir).modified) //nolint:errcheck // the change says what is wrong
	return change(t.place(path))
}

// name gives a path an empty copy, unless it has an entry.
func (t *tree) name(path string, kind fs.FileMode) error {
	if t.entries[path] != nil {
		return nil
	}
	err := t.keepingTime(path, func(place string) error {
		switch kind {
		case fs.ModeDir:
			return os.Mkdir(place, 0o700)
		case fs.ModeSymlink:
			return os.Symlink(linkText(path), place)
		}
		file, err := os.OpenFile(place, os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600)
		file.Close()
		return err
	})
	if t.entries[path] = (&entry{kind: kind, own: err != nil}); errors.Is(err, fs.ErrExist) {
		return nil // the process had the name first
	}
	return err
}

func (t *tree) drop(path string) error {
	if t.entries[path] == nil {
		return nil
	} else if within(path, t.home) {
		return fmt.Errorf("%s has been removed", path)
	}
	t.forgetBelow(path)
	delete(t.entries, path)
	maps.DeleteFunc(t.lent, func(lent string, _ bool) bool { return within(path, lent) })
	return t.keepingTime(path, RemoveAll)
}

func (t *tree) forgetBelow(dir string) {
	if t.entries[dir].kind.IsDir() {
		maps.DeleteFunc(t.entries, func(path string, _ *entry) bool { return path != dir && within(dir, path) })
	}
}

// fill gives a copy that has been shaped its bytes, or its names. What the process may not read, it cannot read there.
func (t *tree) fill(path string) error {
	if err := errors.Join(t.recall(path), t.recallIn(path)); err != nil {
		return err
	}
	e := t.entries[path]
	if e == nil || e.own || e.filled || e.kind == fs.ModeSymlink {
		return nil
	}
	e.filled = true
	return t.fillAt(t.place(path), path)
}

func (t *tree) fillAt(place, path string) error {
	e := t.entries[path]
	from, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK|syscall.O_NOFOLLOW, 0)
	defer from.Close() //nolint:staticcheck // it may be nil
	switch forbidden := isAbsent(err) || err == nil && t.source.Secret(from); {
	case forbidden && e.kind.IsDir():
		return nil
	case forbidden:
		return errors.Join(os.Chmod(place, 0o600), os.Truncate(place, 0), os.Chmod(place, 0))
	case err != nil:
		return err
	case e.kind.IsDir():
		return t.list(from)
	}
	t.copied.LoadOrStore(path, e.shaped)
	return t.copy(place, from)
}

// list asks nothing of the entries themselves, since one may be a mount that hangs.
func (t *tree) list(dir *os.File) error {
	found, err := dir.ReadDir(0)
	t.noteOrder(dir.Name(), found)
	had, _ := os.ReadDir(t.place(dir.Name())) // naming its entries says what is wrong
	kinds := map[string]fs.FileMode{}
	for _, f := range found {
		path := filepath.Join(dir.Name(), f.Name())
		kinds[path] = t.kindFor(path, f.Type())
	}
	for _, f := range had {
		path := filepath.Join(dir.Name(), f.Name())
		if kind, exists := kinds[path]; t.follows(path) && (!exists || kind != f.Type()) {
			err = errors.Join(err, t.drop(path))
		}
	}
	for _, path := range slices.Sorted(maps.Keys(kinds)) { // some filesystems list them as they were made
		if err == nil {
			err = t.name(path, kinds[path])
		}
	}
	return err
}

// copy writes in place, since cp and tar refuse a file that is replaced between their look and their read.
func (t *tree) copy(place string, from *os.File) error {
	source, err := from.Stat()
	if err != nil {
		return err
	}
	if t.room -= source.Size(); t.room < 0 {
		return errTooLarge(from.Name())
	}
	if source.Mode()&0o111 != 0 {
		// A child that was forked now would have the copy open for writing, and Linux would refuse to run it.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	_ = os.Chmod(place, 0o600) // opening it says what is wrong
	to, err := os.OpenFile(place, os.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	size, err := io.Copy(to, io.LimitReader(from, source.Size())) // so the worker's own /proc gives nothing away
	return errors.Join(err, to.Truncate(size), to.Close(), resemble(place, source))
}

func errTooLarge(path string) error {
	return fmt.Errorf("%s is %w, and no overlay can show it to this program: "+
		"give the program a smaller `dir`, and have it name large files by an absolute path", path, ErrTooLarge)
}

// fillAll copies a path with all that is below it.
func (t *tree) fillAll(top string) error {
	if !t.fits(top, maxPaths, t.room) {
		return errTooLarge(top)
	}
	return t.fillBelow(top)
}

func (t *tree) fillBelow(path string) error {
	err := t.shape(path)
	if err == nil {
		err = t.fill(path)
	}
	if e := t.entries[path]; e != nil && e.kind.IsRegular() && !e.own && err == nil {
		return t.joinTwins(path) // its writes may go unseen
	} else if e != nil && e.kind.IsDir() {
		names, _ := os.ReadDir(t.place(path)) // the process may have removed it
		for i := 0; i < len(names) && err == nil; i++ {
			err = t.fillBelow(filepath.Join(path, names[i].Name()))
		}
	}
	return err
}

// fits reports whether what has yet to be copied of a path, and below it, is within some bounds.
func (t *tree) fits(top string, paths int, room int64) bool {
	return filepath.WalkDir(top, func(path string, f fs.DirEntry, err error) error {
		if err != nil || f.IsDir() && !t.kindFor(path, f.Type()).IsDir() {
			return fs.SkipDir
		}
		e := t.entries[path]
		if info, err := f.Info(); err == nil && f.Type().IsRegular() && (e == nil || !e.filled) {
			room -= info.Size()
		}
		if paths--; paths < 0 || room < 0 {
			return ErrTooLarge
		}
		return nil
	}) == nil
}
