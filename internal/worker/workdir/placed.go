package workdir

import (
	"os"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// A placedOverlay is a lazyCopy with an overlay in the place of a large dir. So dir's own path stays the real one.
type placedOverlay struct {
	*Overlay
	above *lazyCopy
}

// suitsPlacing is not so if the second path to dir would show what the sandbox hides at the first.
func (s *Source) suitsPlacing(home, root string) bool {
	return !within(home, root) && !s.HasSecrets(home) && !s.isSmall(home)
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
	above.readLink = func(place string) (string, error) {
		if path := above.sourceOf(place); within(home, path) {
			place = o.layerOf(path)
		}
		return os.Readlink(place)
	}
	return placedOverlay{o, above}, nil
}

func (p placedOverlay) Path() string { return p.above.Path() }

func (p placedOverlay) Needs() watch.Extras { return p.above.Needs() }

func (p placedOverlay) Heeds(e watch.Event) bool { return e.Use != watch.Escapes && p.above.Heeds(e) }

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
	return p.above.Outdated(open) || p.Overlay.Outdated(func() (paths []string) {
		for _, place := range open() {
			if rest, shown := strings.CutPrefix(place, p.above.root); shown {
				paths = append(paths, rest)
			}
		}
		return paths
	})
}
