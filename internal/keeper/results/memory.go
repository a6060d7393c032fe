package results

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

const memoryFile = "ledger-seen"

// memory keeps Marks across restarts, in a file: their checksum, and then the
// marks, as a value with its version. That layout never changes, so damage cannot pass for
// another version. Any marks that were once true are safe to recall, so an empty or old
// disk needs no care; marks that were never true would refuse a good ledger.
type memory struct {
	dir   string
	saved Marks
}

func (m *memory) recall() (Marks, error) {
	data, err := os.ReadFile(filepath.Join(m.dir, memoryFile))
	if m.dir == "" || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	const sumBytes = len(frame.Sum{})
	if len(data) < sumBytes || frame.Sum(data) != frame.SumOf(data[sumBytes:]) {
		return nil, fmt.Errorf("%s fails its checksum", memoryFile)
	}
	seen, err := decode[Marks](data[sumBytes:])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(m.dir, memoryFile), err)
	}
	return seen, nil
}

// save leaves the old marks in place if it fails.
func (m *memory) save(seen Marks) error {
	if m.dir == "" || maps.Equal(seen, m.saved) {
		return nil
	}
	// One fixed name for the new file, so that crashes leave no litter.
	name, value := filepath.Join(m.dir, memoryFile), encode(seen)
	f, err := os.OpenFile(name+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	sum := frame.SumOf(value)
	_, err = f.Write(append(sum[:], value...))
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), name); err != nil {
		return err
	}
	dir, err := os.Open(m.dir)
	if err != nil {
		return err
	}
	if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
		return err
	}
	m.saved = seen
	return nil
}
