package resultdb

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// memoryFile notes how far the ledger had come.
const memoryFile = "ledger-seen"

// memory keeps Marks across restarts, in a file. Any marks that were once true are safe to recall, so an empty or old
// disk needs no care; marks that were never true would refuse a good ledger.
type memory struct {
	dir   string
	saved results.Marks
}

func (m *memory) recall() (results.Marks, error) {
	data, err := os.ReadFile(filepath.Join(m.dir, memoryFile))
	if m.dir == "" || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	seen, err := results.ParseMarks(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(m.dir, memoryFile), err)
	}
	return seen, nil
}

// save leaves the old marks in place if it fails.
func (m *memory) save(seen results.Marks) error {
	if m.dir == "" || maps.Equal(seen, m.saved) {
		return nil
	}
	// One fixed name for the new file, so that crashes leave no litter.
	name := filepath.Join(m.dir, memoryFile)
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
