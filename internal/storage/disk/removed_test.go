package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 3041.
func TestNothingIsAcknowledgedIntoAFileThatHasLostItsName(t *testing.T) {
	moveAway := func(path string) error { return os.Rename(path, filepath.Join(t.TempDir(), "moved")) }
	for _, lose := range []func(string) error{os.Remove, moveAway} {
		for _, size := range []int64{100, blockSize} {
			dir := t.TempDir()
			d, err := Open(dir, Options{})
			must(t, err)
			play(t, d, newModel(), put(newCopy(raw.At(0), 0, size, frame.Primary)))
			_, at := recordOf(t, d, raw.At(0))
			m := newModel()
			for name, a := range map[string]action{
				dataName(at.File): put(newCopy(raw.At(1), 1, size, frame.Primary)), logName: note("lost", []byte{1}),
			} {
				if must(t, lose(filepath.Join(dir, name))); a.disk(d) != nil { // one try may fail
					must(t, a.disk(d))
				}
				m = m.after(a)
			}
			must(t, d.Close())
			d, err = Open(dir, Options{})
			must(t, err)
			expect(t, d, m)
			must(t, d.Close())
		}
	}
}
