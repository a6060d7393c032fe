package ledger

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/bbolt"
)

const (
	// spareRoom is what a database may have beyond twice its contents before a copy is worth the while.
	spareRoom = 64 << 20
	// copyBatch bounds the memory that a copy takes.
	copyBatch = 16 << 20
	// shrunkName is that of a copy until it is whole.
	shrunkName = "db.tmp.shrunk"
)

// shrink replaces a sound database that is mostly free pages by a copy without them. bbolt uses free pages again, but never gives
// them back, and a member that is far behind is sent the whole file. After an error or a crash, the database is the old file or the whole copy.
func shrink(path string) error {
	var size, contents int
	err := withFile(path, func(file []byte) error {
		size = len(file)
		return readPages(file, func(_, key, value []byte) { contents += elementSize + len(key) + len(value) })
	})
	if err != nil || size <= 2*contents+spareRoom {
		return err
	}
	old, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true}) // its lock keeps a second process out until the end
	if err != nil {
		return err
	}
	defer old.Close()
	temporary := filepath.Join(filepath.Dir(path), shrunkName)
	_ = os.Remove(temporary)
	defer os.Remove(temporary)
	shrunk, err := bbolt.Open(temporary, 0o600, &bbolt.Options{NoFreelistSync: true})
	if err != nil {
		return err
	}
	if err := errors.Join(bbolt.Compact(shrunk, old, copyBatch), shrunk.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporary, path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
