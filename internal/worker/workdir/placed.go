package workdir

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// A placedOverlay is a lazyCopy with an overlay in the place of a dir that cannot be copied.
type placedOverlay struct {
	*Overlay
	above *lazyCopy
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
	return placedOverlay{o, above}, nil
}

func (p placedOverlay) Path() string { return p.above.Path() }

func (p placedOverlay) Needs() watch.Extras { return p.above.Needs() }

func (p placedOverlay) Check() error { return p.above.Check() }

func (p placedOverlay) Heeds(e watch.Event) bool {
	return e.Use != watch.Escapes && p.above.Heeds(e)
}

func (p placedOverlay) Note(e watch.Event) error {
	if err := p.above.Note(e); err != nil || e.Use < watch.Creates {
		return err
	}
	place, _ := walk(p.Path(), e, func(string) error { return nil }, p.above.readLink)
	if path := p.above.sourceOf(place); within(p.home, path) && !isHarmless(e, path) {
		return p.checkRefusal(e, path)
	}
	return nil
}

func (p placedOverlay) Outdated(open func() []string) bool {
	return p.above.Outdated(open) || p.Overlay.Outdated(p.above.sourcesOf(open))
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
