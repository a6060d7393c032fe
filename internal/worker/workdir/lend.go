package workdir

import (
	"errors"
	"os"
	"path/filepath"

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
			err = errors.Join(err, t.recall(path))
		}
	}
	return err
}
