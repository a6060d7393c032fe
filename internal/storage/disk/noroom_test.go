package disk

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// Bug 2012. The filesystem fills at each step of the mending in turn.
func TestADamagedIndexIsMendedWithNoRoom(t *testing.T) {
	t.Parallel()
	for name, ruin := range map[string]func(*memfs.FS, *Disk, model){
		"log removed": func(fs *memfs.FS, _ *Disk, m model) { delete(fs.Names, logName); clear(m.notes) },
		"page ruined": func(fs *memfs.FS, d *Disk, _ model) { delete(fs.Names, dataName(d.index.stored[raw][0].File)) },
		"batch ruined": func(fs *memfs.FS, d *Disk, _ model) {
			first := d.log.due - d.limits.logBytes
			fs.Flip(logName, first+9)
			fs.Flip(logName, first+headerSize+9)
		},
		"data file removed": func(fs *memfs.FS, d *Disk, m model) {
			_, at := recordOf(t, d, raw.At(2))
			delete(fs.Names, dataName(at.File))
			maps.DeleteFunc(m.copies, func(_ identity, c frame.Copy) bool { return c.Size == blockSize })
		},
	} {
		ruined, d, m := stocked(t, 100, 300, blockSize)
		ruin(ruined, d, m)
		for fillsAt, filled := 1, true; filled; fillsAt++ {
			fs, steps := ruined.Kill(), 0
			fs.Before = func(string, string) error {
				if steps++; steps == fillsAt {
					fs.SetFull(true)
				}
				return nil
			}
			d := openMem(t, fs, defaultLimits, Options{})
			fs.Before, filled = nil, steps >= fillsAt
			d.reclaim()
			if err := between(d, m, m); err != nil {
				t.Fatalf("%s, full from step %d: %v", name, fillsAt, err)
			}
			expect(t, openMem(t, fs.Kill(), defaultLimits, Options{}), m)

			fs.SetFull(false)
			left := m
			for _, c := range m.copies {
				if c.Key != later.At(0) {
					left = play(t, d, left, mark(marked(c, frame.Released)), reclaim)
				}
			}
			expect(t, d, left)
			expect(t, openMem(t, fs.Kill(), defaultLimits, Options{}), left)
		}
	}
}

func TestAFileThatARebuildCouldNotReadWholeIsKept(t *testing.T) {
	fs := memfs.New()
	d := openMem(t, fs, defaultLimits, Options{})
	unread, read := newCopy(raw.At(0), 0, 3*alignment, frame.Pinned), newCopy(raw.At(1), 1, 100, frame.Pinned)
	play(t, d, newModel(), put(unread), put(read))
	fs = fs.Kill()
	delete(fs.Names, logName)
	fs.Unreadable = func(name string, offset int64) bool { return strings.HasPrefix(name, dataDir) && offset == 0 }
	play(t, openMem(t, fs, defaultLimits, Options{}), newModel(), remove(read), reclaim)
	kept := func(name string) bool { return strings.HasPrefix(string(fs.Bytes(name)), string(content(unread))) }
	if !slices.ContainsFunc(filesIn(fs, damagedDir), kept) {
		t.Error("a copy that could not be read for a moment went with its neighbour")
	}
}
