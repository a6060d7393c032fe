package workdir

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// A large file is lent, as a link to its source, for as long as each use only reads what a link leads to.
// It is copied before any other.

func onlyReads(e watch.Event) bool { return e.Follows && !e.Runs && e.Use <= watch.Reads }

// lend reports whether it has done so.
func (c *lazyCopy) lend(path string, e watch.Event) (bool, error) {
	known := c.entries[path]
	if known == nil || !known.kind.IsRegular() || known.filled || known.own {
		return false, nil
	}
	known.inspected = known.inspected || !onlyReads(e) || c.escaped
	if info, err := os.Lstat(path); known.inspected || err != nil || info.Size() <= maxSmallBytes {
		return false, nil
	}
	c.lent[path] = true
	c.noteBorrower(e.Thread)
	c.copied.LoadOrStore(path, known.shaped)
	return true, errors.Join(os.Symlink(path, c.spare()), c.replace(path))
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

func (t *tree) noteBorrower(thread int) {
	t.forgetEnded()
	t.borrowers[thread] = true
}

func (t *tree) forgetEnded() {
	maps.DeleteFunc(t.borrowers, func(thread int, _ bool) bool { return syscall.Kill(thread, 0) == syscall.ESRCH })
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
