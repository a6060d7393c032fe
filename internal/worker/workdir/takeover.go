package workdir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// An overlay refuses to rename a directory of dir, and to change what a foreign user or group owns. In scratch it
// cannot just be given up then, since its process may have begun lasting writes. So it is given a copy of such a path.

// A takeover does that while one of the process's threads waits.
type takeover struct {
	*placedOverlay
	thread int
}

// shown is where the worker reaches a path of dir through the overlay.
func (t takeover) shown(path string) string {
	return "/proc/" + strconv.Itoa(t.thread) + "/root" + t.above.place(path)
}

// prepare makes way for a write to a path of dir.
func (t takeover) prepare(use watch.Use, path string) {
	err := t.own(path)
	if errors.Is(err, ErrTooLarge) && use == watch.Changes && unix.Access(path, unix.W_OK) != nil {
		return // it is refused by hand too, and SQLite then only reads
	} else if err == nil && use == watch.Moves && isDir(path) && isDir(t.shown(path)) {
		err = t.rebuild(path)
	}
	if err != nil {
		t.giveUp("an overlay cannot take its write: " + err.Error())
	}
}

func isDir(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir()
}

// own puts a foreign path in the upper layer. A directory must be there before the process can have it in use.
func (t takeover) own(path string) error {
	if !isForeign(path) || !isForeign(t.shown(path)) || t.layerOf(path) != path {
		return nil
	}
	return t.unnoticed(path, func() error { return t.raise(path) })
}

func (t takeover) raise(path string) error {
	source, err := os.Lstat(path)
	if err == nil {
		err = os.Lchown(filepath.Dir(t.shown(path)), -1, -1) // so the overlay itself puts the parent there
	}
	if err != nil {
		return err
	}
	own := t.inUpper(path)
	defer markUntouched(filepath.Dir(own), stampOf(filepath.Dir(own)).modified) //nolint:errcheck // as in keepingTime
	switch {
	case source.IsDir():
		t.raised.Store(path, stampOf(path))
		err = os.Mkdir(own, 0o700)
	case source.Mode().IsRegular():
		err = t.copyUp(path)
	default:
		err = os.Symlink(linkText(path), own)
	}
	if err != nil {
		return err
	}
	err = errors.Join(resemble(own, source), t.mount.Forget())
	stampOf(t.shown(path)) // the overlay marks a directory and its parent when it first finds them
	return err
}

func (t takeover) copyUp(path string) error {
	if err := t.checkMovable(path, isForeign); err != nil {
		return err
	}
	from, err := os.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	if err := os.WriteFile(t.inUpper(path), nil, 0o600); err != nil {
		return err
	}
	return t.above.copy(t.inUpper(path), from)
}

// checkMovable fails if a copy of a path has no room, or if the process has something in use that it would replace.
func (t takeover) checkMovable(path string, replaces func(path string) bool) error {
	if !t.above.fits(path, maxPaths, t.above.room) {
		return errTooLarge(path)
	}
	for _, used := range t.above.sourcesOf(t.mount.InUse)() {
		if within(path, used) && replaces(used) {
			return fmt.Errorf("it has %s in use", used)
		}
	}
	return nil
}

// rebuild replaces a directory with one that lies wholly in the upper layer.
func (t takeover) rebuild(dir string) error {
	spare := filepath.Dir(t.shown(dir)) + "/." + rand.Text()
	if err := t.checkMovable(dir, isDir); err != nil {
		return err
	}
	return errors.Join(t.move(dir, spare), syscall.Rename(spare, t.shown(dir)))
}

// move does as mv does between two filesystems.
func (t takeover) move(path, to string) error {
	from, err := t.shown(path), t.own(path)
	if err == nil {
		err = syscall.Rename(from, to)
	}
	source, _ := os.Lstat(from) // if it is gone, so much the better
	if !errors.Is(err, syscall.EXDEV) || source == nil {
		return err
	}
	entries, err := os.ReadDir(from)
	err = errors.Join(err, os.Mkdir(to, 0o700), os.Chmod(from, 0o700))
	for i := 0; i < len(entries) && err == nil; i++ {
		err = t.move(filepath.Join(path, entries[i].Name()), filepath.Join(to, entries[i].Name()))
	}
	t.raised.Delete(path)
	return errors.Join(err, resemble(to, source), os.Remove(from))
}

// followRaised has a directory that own has made do as its source has done, unless the process has written there.
func (p *placedOverlay) followRaised(dir string) {
	was, raised := p.raised.Load(dir)
	if !raised {
		return
	}
	now, own := stampOf(dir), p.inUpper(dir)
	if now == was || stampOf(own).modified != was.(stamp).modified {
		return
	}
	entries, _ := os.ReadDir(own) // the process may have removed it
	for _, entry := range entries {
		p.followRaised(filepath.Join(dir, entry.Name()))
	}
	if source, err := os.Lstat(dir); err == nil && source.IsDir() {
		p.raised.Store(dir, now)
		_ = resemble(own, source) // likewise
	} else if syscall.Rmdir(own) == nil {
		p.raised.Delete(dir)
	}
}
