package workdir

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// A placedOverlay is a lazyCopy with an overlay in the place of a dir that cannot be copied.
type placedOverlay struct {
	*Overlay
	above  *lazyCopy
	device uint64 // scratch's

	noting     sync.Mutex
	seen       map[string]uint64     // the inodes of dir's paths, as the overlay may remember them
	disguises  map[string]disguise   // see disguise.go
	raised     sync.Map              // the stamps of the directories that takeover.own has made
	refused    atomic.Pointer[error] // see giveUp
	sawTooMuch atomic.Bool           // which bounds seen in a resident process
	writesDir  atomic.Bool           // the process has written in the real dir
}

type measurement struct {
	at   time.Time
	fits bool
}

// canCopy reports whether all of dir would fit in a copy. It is not measured for every task.
func (s *Source) canCopy(home, root string) bool {
	m := s.measured.Load()
	if m == nil || time.Since(m.at) > shunnedFor {
		m = &measurement{time.Now(), (&tree{source: s, home: home}).fits(home, maxPaths, s.roomIn(root))}
		s.measured.Store(m)
	}
	return m.fits
}

// canPlace is not so if the second path to dir would show what the sandbox hides at the first.
func (s *Source) canPlace(home, root string) bool {
	return !within(home, root) && !s.HasSecrets(home)
}

func newPlaced(s *Source, home, root string) (View, error) {
	o, err := newOverlay(s, home, root+".layers")
	if err != nil {
		return nil, err
	}
	above, err := newCopy(s, home, root)
	if err != nil {
		return nil, err
	}
	above.entries[home].own = true
	above.locate = func(place string) string {
		if path := above.sourceOf(place); within(home, path) {
			return o.layerOf(path)
		}
		return place
	}
	var scratch unix.Stat_t
	err = unix.Stat(root, &scratch)
	device := uint64(scratch.Dev) //nolint:unconvert // the type differs between systems
	return &placedOverlay{
		Overlay: o, above: above, device: device, seen: map[string]uint64{}, disguises: map[string]disguise{},
	}, err
}

func (p *placedOverlay) Path() string { return p.above.Path() }

func (p *placedOverlay) Needs() watch.Extras { return p.above.Needs() }

// giveUp voids the task, but lets the process run to its end, since it may have begun lasting writes.
func (p *placedOverlay) giveUp(why string) {
	p.refused.Store(new(p.source.anywhere.shun(p.age(), why)))
}

func (p *placedOverlay) Check() error {
	if why := p.refused.Load(); why != nil {
		return *why
	}
	return p.above.Check()
}

func (p *placedOverlay) Heeds(e watch.Event) bool {
	if e.Use >= watch.Creates && within(p.home, e.Path) {
		p.writesDir.Store(true)
	}
	return e.Use != watch.Escapes && p.above.Heeds(e)
}

func (p *placedOverlay) Note(e watch.Event) (err error) {
	p.noting.Lock()
	defer p.noting.Unlock()
	place, t := e.Path, takeover{p, e.Thread}
	from := p.above.sourceOf(e.From.Dir)
	p.above.checkStart(from, p.seen[from])
	if err = p.above.Note(e); err == nil && e.Use > watch.Examines {
		place, err = walk(p.Path(), e, t.refresh, p.above.readLink)
	}
	path := p.above.sourceOf(place)
	switch {
	case err != nil || !within(p.home, path):
	case e.Amend != nil:
		worn := p.disguises[path]
		e.Amend.Store(new(func(s *watch.Status) { worn.apply(s); p.joinScratch(s) }))
	case e.Use >= watch.Changes && e.Use != watch.Removes:
		t.prepare(e.Use, path)
	}
	return err
}

// refresh is told of each step of a path, before the overlay looks that up. So the process finds what is there now.
func (t takeover) refresh(place string) error {
	path := t.above.sourceOf(place)
	if path == t.home || !within(t.home, path) {
		return nil
	}
	t.followRaised(path)
	was, known := t.seen[path]
	now := stampOf(path).inode
	if known && was == now {
		return nil
	} else if known || t.isStale(path) {
		maps.DeleteFunc(t.seen, func(_ string, inode uint64) bool { return !known && inode == now }) // its earlier name
		if err := t.mount.Forget(); err != nil {
			return err
		}
		if t.isStale(path) || t.writesDir.Load() && slices.Contains(t.mount.InUse(), place) {
			t.giveUp("it replaces " + path + ", which it has in use")
		}
	}
	t.sawTooMuch.Store(len(t.seen) > maxPaths)
	if t.seen[path] = now; isForeign(path) && isDir(path) {
		t.prepare(watch.Looks, path)
	}
	return nil
}

// isStale reports whether the overlay refuses a directory, since it remembers that under an earlier name.
func (t takeover) isStale(path string) bool {
	return isDir(path) && errors.Is(unix.Lstat(t.shown(path), new(unix.Stat_t)), unix.ESTALE)
}

// joinScratch hides the overlay's edge from a search that keeps to one filesystem. No two files become the same.
func (p *placedOverlay) joinScratch(s *watch.Status) {
	s.Device, s.Inode = p.device, s.Inode^s.Device<<32
}

func (p *placedOverlay) Outdated(open func() []string) bool {
	for dir := range p.raised.Range {
		if !isDir(dir.(string)) { // a listing would still show it
			return true
		}
	}
	return p.sawTooMuch.Load() || p.above.Outdated(open) || p.Overlay.Outdated(p.above.sourcesOf(open))
}

func (t *tree) sourcesOf(places func() []string) func() []string {
	return func() (paths []string) {
		for _, place := range places() {
			paths = append(paths, t.sourceOf(place))
		}
		return paths
	}
}

// An unwatchedOverlay is a wholeCopy with an overlay in the place of a dir that cannot be copied.
type unwatchedOverlay struct {
	*wholeCopy
	overlay *Overlay
}

// canPlaceUnwatched is not so if the overlay could refuse a write for its owner's sake.
func (s *Source) canPlaceUnwatched(home, root string) bool {
	ownOnly := func(path string, _ fs.DirEntry, _ error) error {
		if path != home && isForeign(path) {
			return fs.ErrPermission
		}
		return nil
	}
	return s.suitsOverlay(home, root) && s.canPlace(home, root) &&
		(os.Geteuid() == 0 || filepath.WalkDir(home, ownOnly) == nil)
}

func (u unwatchedOverlay) Layers() (lower, others string) { return u.overlay.Layers() }

func (u unwatchedOverlay) Outdated(open func() []string) bool {
	return u.wholeCopy.Outdated(open) || u.overlay.Outdated(u.sourcesOf(open))
}

func (u unwatchedOverlay) Attach(m Mount) { u.overlay.Attach(m) }
