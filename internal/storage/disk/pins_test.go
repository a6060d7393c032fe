package disk

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// Bug 2409. Frames 2 and 3 are sent again after their release, while their first records are still there.
func TestARebuildGivesEachFrameTheMarkOfItsLatestRecord(t *testing.T) {
	for _, size := range layouts {
		fs, m := memfs.New(), newModel()
		d := openMem(t, fs, defaultLimits, Options{})
		marks := []frame.Mark{frame.Pinned, frame.Unpinned}
		for n := range uint32(4) {
			c := newCopy(raw.At(n), n, size, marks[n%2])
			if m = play(t, d, m, put(c)); n >= 2 {
				m = play(t, d, m, mark(marked(c, frame.Released)), put(marked(c, marks[1-n%2])))
			}
		}
		delete(fs.Names, logName)
		expect(t, openMem(t, fs.Kill(), defaultLimits, Options{}), m)
	}
}
