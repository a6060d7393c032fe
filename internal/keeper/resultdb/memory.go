package resultdb

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/statefile"
)

// A keeper notes how far the ledger had come, and how far its own backups of it.
const memoryFile, storedFile = "ledger-seen", "ledger-stored"

// noteWithin is how long readers wait for the keeper's own disk. One that hangs must not hide results.
const noteWithin = 500 * time.Millisecond

// memory keeps Marks across restarts, in a file. Any marks that were once true are safe to recall, so an empty or old
// disk needs no care; marks that were never true would refuse a good ledger.
type memory struct {
	dir, file string
	saving    sync.Mutex // see noteStored
	saved     results.Marks
}

func (m *memory) recall() (results.Marks, error) {
	data, err := os.ReadFile(filepath.Join(m.dir, m.file))
	if m.dir == "" || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	seen, err := results.ParseMarks(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(m.dir, m.file), err)
	}
	return seen, nil
}

// noteStored writes down a backup that the stores have taken, before what is in it is shown.
// A restore then misses it, even if those stores come back with old disks and the keeper restarts.
func (db *DB) noteStored(ctx context.Context, marks results.Marks) {
	if db.stored.dir == "" || !db.stored.saving.TryLock() {
		return // the disk is still busy with an earlier note
	}
	noted := make(chan struct{})
	go func() {
		defer close(noted)
		defer db.stored.saving.Unlock()
		_ = db.stored.save(marks) // the disk's failure is logged for the other file
	}()
	clock.SleepUntil(ctx, noted, noteWithin)
}

// save leaves the old marks in place if it fails.
func (m *memory) save(seen results.Marks) error {
	if m.dir == "" || maps.Equal(seen, m.saved) {
		return nil
	}
	// One fixed name for the new file, so that crashes leave no litter.
	name := filepath.Join(m.dir, m.file)
	f, err := os.OpenFile(name+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(seen.Bytes())
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), name); err != nil {
		return err
	}
	if err := statefile.SyncDir(m.dir); err != nil {
		return err
	}
	m.saved = seen
	return nil
}
