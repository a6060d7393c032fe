package workdir

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// A large file is lent, as a link to its source, for as long as each use only reads what a link leads to.
// It is copied before any other.

func onlyReads(e watch.Event) bool { return e.Follows && !e.Runs && e.Use <= watch.Reads }

// lend reports whether it has done so.
func (c *lazyCopy) lend(path string, e watch.Event) (bool, error) {
	if c.everLent[path] && e.Use >= watch.Changes && e.Use != watch.Removes {
		c.source.written.Store(path, nil)
		c.mislead("it writes to a large file that it has read") // and may still have the source open
	}
	known := c.entries[path]
	if known == nil || !known.kind.IsRegular() || known.filled || known.own {
		return false, nil
	}
	_, isWritten := c.source.written.Load(path)
	known.inspected = known.inspected || !onlyReads(e) || c.escaped || isWritten
	if info, err := os.Lstat(path); known.inspected || err != nil || info.Size() <= maxSmallBytes {
		return false, nil
	}
	c.lent[path], c.everLent[path] = true, true
	c.noteBorrower(e)
	c.copied.LoadOrStore(path, known.shaped)
	return true, errors.Join(os.Symlink(path, c.spare()), c.replace(path))
}

// Check fails once the process may have been misled.
func (c *lazyCopy) Check() error {
	if why := c.misled.Load(); why != nil {
		return *why
	}
	return nil
}

// recall replaces a file that is lent with its copy.
func (t *tree) recall(path string) error {
	if !t.lent[path] {
		return nil
	}
	delete(t.lent, path)
	t.entries[path].filled = true
	return t.renew(path)
}

// recallIn is for a directory that is about to be listed, which shows a link as such.
func (t *tree) recallIn(dir string) (err error) {
	for path := range t.lent {
		if filepath.Dir(path) == dir {
			err = errors.Join(err, t.takeBack(path))
		}
	}
	return err
}

func (t *tree) noteBorrower(e watch.Event) {
	t.forgetEnded()
	e.Pending.Store(true)
	t.borrowers[e.Thread] = e.Pending
}

func (t *tree) forgetEnded() {
	maps.DeleteFunc(t.borrowers, func(thread int, pending *atomic.Bool) bool {
		return !pending.Load() || syscall.Kill(thread, 0) == syscall.ESRCH
	})
}

// takeBack leaves a file as it was before it was lent, unless a thread may still be on its way to open it.
func (t *tree) takeBack(path string) error {
	source, err := os.Lstat(path)
	if t.forgetEnded(); err != nil || len(t.borrowers) > 0 {
		return t.recall(path)
	}
	delete(t.lent, path)
	file, err := os.OpenFile(t.spare(), os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if file.Close(); err != nil {
		return err
	}
	return errors.Join(os.Truncate(t.spare(), source.Size()), resemble(t.spare(), source), t.replace(path))
}
