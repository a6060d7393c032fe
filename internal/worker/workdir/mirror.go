package workdir

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A mirror stands for one directory.
type mirror struct {
	source  string
	listed  stamp // the source's, when its entries were last read
	entries map[string]*entry
	listing *tripwire // nil if a list of its entries gives nothing away
}

func newMirror(source string) *mirror { return &mirror{source: source, entries: map[string]*entry{}} }

// An entry of a mirror is a link to its source, unless it is private: a further mirror, or a copy.
type entry struct {
	source   string
	private  bool
	feigned  bool      // it is a link, and its source is not
	standIn  bool      // it is so because it is in dir, and large
	gap      bool      // it is so because it is above dir, and out of the program's known reach
	likeness likeness  // what was asked for when it was made
	opening  *tripwire // nil unless it is hollow
	below    *mirror
	made     stamp // the link's or the copy's
	copied   stamp // the source's, when it was copied
	form     form  // the source's, when it was made
	outdated bool  // the source has had another form since
}

// A form is what kind of entry a path is, and where it leads if it is a link. That of a missing one is zero.
type form struct {
	known bool
	kind  fs.FileMode
	text  string
}

func formOf(path string, kind fs.FileMode) form {
	if kind == fs.ModeSymlink {
		return form{true, kind, linkText(path)}
	}
	return form{known: true, kind: kind}
}

// A stamp changes when its file is written, renamed or replaced. That of a missing file is zero.
type stamp struct {
	inode             uint64
	modified, changed int64
}

func stampOf(stat func(string, *unix.Stat_t) error, path string) stamp {
	var info unix.Stat_t
	if stat(path, &info) != nil {
		return stamp{}
	}
	return stamp{info.Ino, info.Mtim.Nano(), info.Ctim.Nano()}
}

// untouched is the time that links and mirrors are given, in nanoseconds. Any use, however soon, gives them another.
const untouched = 1e9

func markUntouched(path string, modified int64) error {
	return unix.Lutimes(path, []unix.Timeval{unix.NsecToTimeval(untouched), unix.NsecToTimeval(modified)})
}

func (d *Dir) intact(e *entry) bool {
	return e.made != stamp{} && stampOf(unix.Lstat, d.place(e.source)) == e.made
}

func (e *entry) isCopy() bool { return e.copied != stamp{} }

func (e *entry) isOldCopy() bool { return e.isCopy() && e.copied != stampOf(unix.Stat, e.source) }

func (d *Dir) wantsPrivate(source string) bool {
	if d.leadsHome(source) || d.small.has(source) || d.source.isPrivate(source) {
		return true
	}
	reached := !d.watched && (d.reached.covers(source) || d.reached.leadsThrough(source))
	return reached && !within(d.home, source) && !d.source.Apart(source) && linkText(source) == ""
}

// linkText is empty unless there is a link at the path.
func linkText(path string) string {
	text, _ := os.Readlink(path)
	return text
}

func (d *Dir) needsRenewal(e *entry) bool {
	if e.outdated || e.standIn && (!d.small.leaves(e.source) || d.followed(e)) || e.gap && d.followed(e) {
		return true
	}
	if e.likeness != d.source.likenessOf(e.source) || e.opening != nil && d.wanted(e, false) == filled {
		return true
	}
	return e.private != d.wantsPrivate(e.source) || e.isCopy() && !d.intact(e) || e.isOldCopy()
}

// reset undoes all that a process has done to a mirror and those below it, and brings them up to date.
func (d *Dir) reset(m *mirror) error {
	place := d.place(m.source)
	if stampOf(unix.Lstat, place).modified != untouched || m.listed == (stamp{}) {
		if err := d.sweep(m); err != nil {
			return err
		}
	}
	for name, e := range m.entries {
		if d.needsRenewal(e) {
			if err := d.drop(m, name); err != nil {
				return err
			}
		}
	}
	if err := d.fill(m, d.reset); err != nil {
		return err
	}
	m.listing = nil
	return errors.Join(d.arm(m), markUntouched(place, untouched))
}

// arm gives a mirror its tripwire, if it needs one and has none.
func (d *Dir) arm(m *mirror) (err error) {
	needed := d.isPartial(m.source)
	for _, e := range m.entries {
		needed = needed || e.isImprovable()
	}
	if needed && m.listing == nil {
		m.listing, err = armForListing(d.place(m.source))
	}
	return err
}

func (d *Dir) clean(m *mirror) (err error) {
	if stampOf(unix.Lstat, d.place(m.source)).modified != untouched {
		err = d.sweep(m)
	}
	for name, e := range m.entries {
		if e.below != nil {
			err = errors.Join(err, d.clean(e.below))
		} else if e.isCopy() && !d.intact(e) {
			err = errors.Join(err, d.drop(m, name))
		}
	}
	return err
}

// sweep removes from a mirror whatever a process has added or replaced, and makes the mirror if it is not there.
func (d *Dir) sweep(m *mirror) error {
	place, known := d.place(m.source), m.entries
	m.entries, m.listed = map[string]*entry{}, stamp{}
	if info, err := os.Lstat(place); err != nil || !info.IsDir() {
		return errors.Join(RemoveAll(place), os.Mkdir(place, 0o700))
	}
	found, err := os.ReadDir(place)
	for _, f := range found {
		if e := known[f.Name()]; e != nil && (e.below != nil || d.intact(e)) {
			m.entries[f.Name()] = e
		} else {
			err = errors.Join(err, RemoveAll(filepath.Join(place, f.Name())))
		}
	}
	return err
}

func (d *Dir) drop(m *mirror, name string) error {
	delete(m.entries, name)
	m.listed = stamp{}
	return RemoveAll(filepath.Join(d.place(m.source), name))
}

// refreshAbove is refresh for all but dir.
func (d *Dir) refreshAbove(m *mirror) error {
	if m.source == d.home {
		return nil
	}
	return d.refresh(m)
}

// refresh brings a mirror up to date for a running process, and those below it but that of dir.
func (d *Dir) refresh(m *mirror) error {
	for name, e := range m.entries {
		if !e.isOldCopy() || !d.intact(e) {
			continue
		}
		if e.opening != nil && d.wanted(e, false) == filled {
			continue // Check has yet to see that
		}
		d.stale = d.stale || d.used(e) // it may still have the old one open
		if copied, err := d.imitate(e); err != nil {
			return err
		} else if !copied {
			if err := d.drop(m, name); err != nil {
				return err
			}
		}
	}
	return d.fill(m, d.refreshAbove)
}

// descend goes from a mirror above dir to that of dir.
func (d *Dir) descend(m *mirror) *mirror {
	for d.leadsHome(m.source) && m.source != d.home {
		name, _, _ := strings.Cut(strings.TrimPrefix(d.home[len(m.source):], "/"), "/")
		m = m.entries[name].below
	}
	return m
}

// fill brings a mirror up to date with its source, but for what its process has changed. It then visits those below it.
func (d *Dir) fill(m *mirror, visit func(*mirror) error) (err error) {
	if now, source := fileClock(), stampOf(unix.Stat, m.source); source != m.listed || source == (stamp{}) {
		if err := errors.Join(d.list(m), d.arm(m)); err != nil {
			return err
		}
		if source.changed < now { // or it may change again, and keep this stamp
			m.listed = source
		}
	}
	for _, e := range m.entries {
		if e.below != nil {
			err = errors.Join(err, visit(e.below))
		}
	}
	return err
}

// list gives a mirror the entries that its source has now.
func (d *Dir) list(m *mirror) error {
	names, err := d.namesIn(m.source)
	if err != nil {
		return err
	}
	for name, e := range m.entries {
		now := names[name]
		// A running process must not find the name missing for a moment, so it is replaced itself.
		if e.outdated = e.outdated || now.known && now != e.form; e.outdated && d.began != 0 {
			d.stale = true
		} else if e.outdated || !now.known && d.goesWithItsSource(e) {
			err = errors.Join(err, d.drop(m, name))
		}
	}
	return errors.Join(err, d.add(m, names))
}

// add gives a mirror those of some entries that it lacks.
func (d *Dir) add(m *mirror, names map[string]form) error {
	for name, form := range names {
		if m.entries[name] != nil {
			continue
		}
		e := &entry{source: filepath.Join(m.source, name), form: form}
		// The process may have a file of that name itself, or have removed the mirror.
		if err := d.make(e); err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		m.entries[name] = e
	}
	return nil
}

func (d *Dir) goesWithItsSource(e *entry) bool {
	if e.below != nil {
		return !d.leadsHome(e.source) && !within(d.home, e.source)
	}
	return d.intact(e) && (d.began == 0 || !d.used(e)) // Check has yet to see one that was used
}

// namesIn lists a directory. Of one that may only be passed through, it gives the names that are known.
func (d *Dir) namesIn(dir string) (map[string]form, error) {
	names := map[string]form{}
	if d.overlaid && dir == d.home {
		return names, nil
	}
	onTheWay := func(goal string) {
		if goal != dir && within(dir, goal) && stampOf(unix.Lstat, goal) != (stamp{}) {
			name, _, _ := strings.Cut(strings.TrimPrefix(goal[len(dir):], "/"), "/")
			if info, err := os.Lstat(filepath.Join(dir, name)); err == nil {
				names[name] = formOf(filepath.Join(dir, name), info.Mode().Type())
			}
		}
	}
	onTheWay(d.home)
	found, err := os.ReadDir(dir)
	for _, f := range found {
		names[f.Name()] = formOf(filepath.Join(dir, f.Name()), f.Type())
	}
	if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrNotExist) {
		return names, err
	}
	for _, path := range slices.AppendSeq(d.source.mentioned(d.small), maps.Keys(d.source.named)) {
		onTheWay(filepath.Join(d.home, path))
	}
	return names, nil
}

// make puts an entry in its mirror.
func (d *Dir) make(e *entry) error {
	place := d.place(e.source)
	e.private, e.likeness = d.wantsPrivate(e.source), d.source.likenessOf(e.source)
	if !e.private && (e.likeness == linked || d.source.Apart(e.source) || linkText(e.source) != "") {
		return d.link(e)
	}
	if info, err := os.Stat(e.source); d.leadsHome(e.source) || err == nil && info.IsDir() {
		err := os.Mkdir(place, 0o700)
		if err == nil || d.leadsHome(e.source) {
			e.below = newMirror(e.source)
		}
		return err
	}
	if stampOf(unix.Lstat, place) != (stamp{}) {
		return fs.ErrExist
	}
	if made, err := d.imitate(e); made || err != nil {
		return err
	}
	return d.link(e)
}

// link makes an entry a link to its source, or the same link as that is.
func (d *Dir) link(e *entry) error {
	place, text := d.place(e.source), linkText(e.source)
	if e.likeness == linked && len(text) > len(e.source) && isSystemEntry(d.small.entryOf(filepath.Dir(e.source))) {
		text = "" // a long link takes a block, and nobody has asked for this one
	}
	if e.feigned = text == ""; e.feigned || d.leadsToAGap(e.source, text) {
		text = e.source
	}
	if e.gap = e.feigned && !e.private && d.isPartial(e.source) && !d.source.Apart(e.source); e.gap {
		text = d.gapText(e.source)
	}
	if err := os.Symlink(text, place); err != nil {
		e.feigned, e.gap = false, false
		return err
	}
	modified := int64(untouched)
	if e.isImprovable() {
		modified = improvable
		d.source.names.of(place).Store(true)
	}
	err := markUntouched(place, modified)
	e.made, e.standIn = stampOf(unix.Lstat, place), e.feigned && d.small.leaves(e.source)
	return err
}

// leadsToAGap reports whether a link with this text could miss its file among the mirrors.
func (d *Dir) leadsToAGap(link, text string) bool {
	return !filepath.IsAbs(text) && d.isPartial(filepath.Join(filepath.Dir(link), text))
}

// imitate makes an entry a file like its source, if that is one.
func (d *Dir) imitate(e *entry) (made bool, _ error) {
	if !e.private && e.likeness == shaped {
		return d.hollow(e)
	}
	return d.copy(e)
}

// copy makes an entry a copy of its source, if that is a plain file which the program could read itself.
func (d *Dir) copy(e *entry) (copied bool, _ error) {
	before := settledStamp(e.source)
	from, err := os.OpenFile(e.source, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false, nil
	}
	defer from.Close()
	info, err := from.Stat()
	if err != nil || !info.Mode().IsRegular() || d.source.secret(from) {
		return false, nil
	}
	if info.Mode()&0o111 != 0 {
		// A child that was forked now would have the copy open for writing, and Linux would refuse to run it.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	err = d.install(e, info, before, func(to *os.File) error {
		_, err := io.Copy(to, from)
		return err
	})
	return err == nil, err
}

// settledStamp is that of a file that is about to be read. If the file may change again and keep it, it counts as old.
func settledStamp(path string) stamp {
	now, s := fileClock(), stampOf(unix.Stat, path)
	if s.changed >= now {
		s.changed = 0
	}
	return s
}

// install puts a file in an entry's place, with the mode and time of its source.
func (d *Dir) install(e *entry, source fs.FileInfo, as stamp, write func(*os.File) error) error {
	place, fresh := d.place(e.source), d.root+".copy" // a running process must not find half of it
	to, err := os.OpenFile(fresh, os.O_WRONLY|os.O_CREATE|os.O_EXCL, source.Mode().Perm()|0o400)
	if err != nil {
		return err
	}
	err = errors.Join(write(to), to.Close(), os.Chtimes(fresh, time.Unix(0, untouched), source.ModTime()))
	if err == nil {
		err = os.Rename(fresh, place)
	}
	if err != nil {
		return errors.Join(err, os.Remove(fresh))
	}
	e.made, e.copied = stampOf(unix.Lstat, place), as
	return nil
}

// RemoveAll is os.RemoveAll, also for a tree with directories that a program has made read-only.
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
