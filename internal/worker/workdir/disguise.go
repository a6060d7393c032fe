package workdir

import (
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// A takeover changes the directories above its path, which the process must not see: tar would fail.

// A disguise is what a path shows for as long as nobody else has changed it.
type disguise struct {
	changed unix.Timespec // its true time
	shown   watch.Status
}

func (d disguise) apply(s *watch.Status) {
	if d != (disguise{}) && s.Changed == d.changed {
		s.Changed, s.Size, s.Blocks = d.shown.Changed, d.shown.Size, d.shown.Blocks
	}
}

func (p *placedOverlay) statusOf(path string) watch.Status {
	var info unix.Stat_t
	_ = unix.Lstat(p.layerOf(path), &info) // nor could the process ask for it
	return watch.Status{Changed: info.Ctim, Size: info.Size, Blocks: info.Blocks}
}

// unnoticed makes a change at a path of dir, after which that and all above it look as they did.
func (p *placedOverlay) unnoticed(path string, change func() error) error {
	before := map[string]watch.Status{}
	for ; within(p.home, path) && path != "/"; path = filepath.Dir(path) {
		status := p.statusOf(path)
		p.disguises[path].apply(&status)
		before[path] = status
	}
	err := change()
	for path, shown := range before {
		p.disguises[path] = disguise{p.statusOf(path).Changed, shown}
	}
	return err
}
