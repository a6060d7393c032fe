package workdir

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// A write is a process's own if it was reached by relative steps from the first working directory, and otherwise it
// lasts. A copy does that by itself. An overlay goes by where the write lands, so it serves only while the two agree.
// It is given up before a process's first real write too, since to kill that later could leave a lock, or half a file.

// A route is a set of the ways in which processes have reached a path.
type route int

const (
	relative route = 1 << iota
	absolute
)

// Heeds all but the running of a file, and what is asked of an open one.
func (*Overlay) Heeds(e watch.Event) bool { return !e.Runs && e.Use > watch.Examines }

// Note stops the process before a write that an overlay would refuse, lose or share.
func (o *Overlay) Note(e watch.Event) error {
	if e.Use == watch.Escapes {
		return o.prepareForOthers()
	}
	if e.Use == watch.Locks {
		if o.shows(e.Path) && exists(e.Path) {
			return o.leaveHome("it locks " + e.Path + ", which others may have to see")
		}
		return nil
	}
	path, by := o.resolve(e)
	if e.Use == watch.Reads && path != "" && path != o.home && within(path, o.home) {
		return o.leaveHome("it lists " + path + ", and a search may stop at the overlay's edge")
	}
	if e.Use < watch.Creates {
		o.noteRoute(watch.Start{Dir: path, Open: e.Use != watch.Enters}, by)
	} else if err := o.checkWrite(e, path, by); err != nil {
		return err
	}
	return o.checkEdge(e, path)
}

// checkEdge is told of every write. An overlay refuses a rename or a link across its edge.
// mv then does as well without, so a dir that cannot be copied keeps it.
func (o *Overlay) checkEdge(e watch.Event, path string) error {
	if shown := o.shows(path); o.lastShown.Swap(shown) != shown && e.Second && o.source.canCopy(o.home, o.layers) {
		return o.leaveHome("it moves or links a file across the overlay's edge")
	}
	return nil
}

// resolve gives the path at which a call arrives, or none if it is going to fail on its way.
func (o *Overlay) resolve(e watch.Event) (path string, by route) {
	o.mu.Lock()
	by = cmp.Or(o.routes[e.From], absolute)
	o.mu.Unlock()
	path, _ = walk(o.home, e, func(string) error { return nil }, func(link string) (string, error) {
		text, err := os.Readlink(o.layerOf(link))
		if filepath.IsAbs(text) {
			by = absolute
		}
		return text, err
	})
	return path, by
}

// layerOf is where the worker finds what the process has at a path.
func (o *Overlay) layerOf(path string) string {
	if own := o.inUpper(path); o.shows(path) && exists(own) {
		return own
	}
	return path
}

func (o *Overlay) inUpper(path string) string { return o.upper() + strings.TrimPrefix(path, o.home) }

func exists(path string) bool { return stampOf(path) != stamp{} }

func (o *Overlay) noteRoute(to watch.Start, by route) {
	if o.shows(to.Dir) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.routes[to] |= by
	}
}

// remembersTooMuch bounds what is kept for a resident process that makes directory after directory.
func (o *Overlay) remembersTooMuch() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.routes) > maxPaths
}

// isHarmless reports whether a write may be left to any overlay.
func isHarmless(e watch.Event, path string) bool {
	if path == "" || strings.Contains(path, "/__pycache__") { // Python does as well without its cache
		return true
	} else if exists(path) {
		return e.Use < watch.Changes // the call fails anyway
	}
	return e.Use == watch.Removes // it is the process's own, if it is there at all
}

// isChannel reports whether a path is the kernel's, and so keeps nothing.
func isChannel(path string) bool {
	return within("/dev", path) && !within("/dev/shm", path) || within("/proc", path) || within("/sys", path)
}

func (o *Overlay) checkWrite(e watch.Event, path string, by route) error {
	switch shown := o.shows(path); {
	case isHarmless(e, path), !shown && (o.inScratch(path) || isChannel(path)):
		return nil
	case !shown:
		return o.leaveHome("it writes to " + path + ", which lies outside dir")
	case by != relative:
		return o.leaveHome("it writes to " + path + " by an absolute path, which may be meant to last")
	}
	return o.checkRefusal(e, path)
}

// checkRefusal foresees the writes that an overlay takes only with help: see takeover.go.
func (o *Overlay) checkRefusal(e watch.Event, path string) error {
	if info, err := os.Lstat(path); err == nil && info.IsDir() && e.Use == watch.Moves {
		return o.leaveHome("it renames the directory " + path)
	}
	writes := e.Use == watch.Changes || e.Use == watch.Empties && !e.Second || e.Use == watch.Moves
	if writes && o.layerOf(path) == path && twinsID(path) != (fileID{}) && o.source.canCopy(o.home, o.layers) {
		return o.leaveHome("it writes to " + path + ", which has other names")
	}
	for ; path != o.home; path = filepath.Dir(path) {
		if isForeign(path) {
			return o.leaveHome("it writes to " + path + ", which has another owner or group")
		}
	}
	return nil
}

// leaveHome has the program's next processes work in scratch.
func (o *Overlay) leaveHome(why string) error { return o.source.atHome.shun(o.age(), why) }

// prepareForOthers is for a daemon, whose socket the overlay may cover, and which would take $PWD for the real dir.
func (o *Overlay) prepareForOthers() error {
	if s := o.source; s.canPlace(o.home, o.layers) || s.canCopy(o.home, o.layers) {
		return o.leaveHome("it calls a process that has no overlay")
	}
	return nil
}
