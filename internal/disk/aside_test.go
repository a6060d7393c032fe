package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A crash may come after any of the moves, which are made in no particular order.
func TestSettingAsideIsFinishedAfterACrash(t *testing.T) {
	for _, moved := range [][]string{{}, {logName}, {dataDir}, {logName, dataDir, damagedDir}} {
		dir := t.TempDir()
		notesIn := func(dir string, put map[string][]byte) int {
			d, err := Open(dir, Options{})
			must(t, err)
			defer func() { must(t, errors.Join(d.PutNotes(put), d.Close())) }()
			return len(d.Notes())
		}
		must(t, os.Mkdir(filepath.Join(dir, "set-aside-1"), 0o700))
		notesIn(dir, map[string][]byte{"old": {1}})
		must(t, os.Mkdir(filepath.Join(dir, asideMarker), 0o700))
		for _, name := range moved {
			must(t, os.Rename(filepath.Join(dir, name), filepath.Join(dir, asideMarker, name)))
		}
		if inUse, aside := notesIn(dir, nil), notesIn(filepath.Join(dir, "set-aside-2"), nil); inUse != 0 || aside != 1 {
			t.Errorf("with %v moved before, %d notes are in use and %d set aside", moved, inUse, aside)
		}
	}
}
