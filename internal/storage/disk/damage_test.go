package disk

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// stocked gives a disk with stored pages, loaded pages and notes.
func stocked(t *testing.T, sizes ...int64) (*memfs.FS, *Disk, model) {
	t.Helper()
	fs, m := memfs.New(), newModel()
	d := openMem(t, fs, defaultLimits, Options{})
	for _, s := range []frame.Series{raw, later} {
		must(t, d.checkpoint())
		for n, size := range sizes {
			m = play(t, d, m, put(newCopy(s.At(uint32(n)), uint32(n), size, frame.Primary)))
		}
		m = play(t, d, m, note(s.String(), []byte("lost")), reclaim)
	}
	return fs, d, m
}

func recordOf(t *testing.T, d *Disk, key frame.Key) (frame.Copy, extent) {
	t.Helper()
	entries, err := d.entries(pageOf(key), frame.Range{From: key.N, To: key.N + 1})
	must(t, err)
	return entries[0].copy(key.Series()), entries[0].At
}

func filesIn(fs *memfs.FS, dir string) []string {
	names, _ := fs.List(dir)
	for i := range names {
		names[i] = path.Join(dir, names[i])
	}
	return names
}

// A flipped bit costs the copy whose bytes it is in, and otherwise nothing.
func TestBitFlipAnywhere(t *testing.T) {
	t.Parallel()
	fs, d, m := stocked(t, 0, 20, 30)
	for _, name := range append(filesIn(fs, dataDir), logName) {
		size := int64(len(fs.Bytes(name)))
		if name == logName {
			size = d.log.end + 2*headerSize
		}
		for offset := int64(0); offset < size; offset += 3 {
			damaged, want := fs.Kill(), m.after(reclaim)
			damaged.Flip(name, offset)
			reopened := openMem(t, damaged, defaultLimits, Options{})
			for id, c := range m.copies {
				if _, at := recordOf(t, d, c.Key); dataName(at.File) == name && at.Offset <= offset && offset < at.Offset+c.Size {
					if _, err := read(reopened, c); !errors.Is(err, ErrCorrupt) {
						t.Fatalf("flip at %d of %s: reading gave %v", offset, name, err)
					}
					delete(want.copies, id)
				}
			}
			if err := between(reopened, want, want); err != nil {
				t.Fatalf("flip at %d of %s: %v", offset, name, err)
			}
		}
	}
}

func TestCorruptCopyIsNeverServedAndIsSetAside(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{1, blockSize, 2*chunkSize + 7} {
		fs, d, m := stocked(t, size)
		c, at := recordOf(t, d, raw.At(0))
		fs.Flip(dataName(at.File), at.Offset+size-1)
		if data, err := read(d, c); !errors.Is(err, ErrCorrupt) || !bytes.HasPrefix(content(c), data) {
			t.Fatalf("%d bytes: read %d, and got %v", size, len(data), err)
		}
		m = play(t, d, m.after(remove(c)), reclaim)
		expect(t, d, m)
		if aside := filesIn(fs, damagedDir); len(aside) != 1 || int64(len(fs.Bytes(aside[0]))) < size {
			t.Errorf("%d bytes: set aside %v", size, aside)
		}
		expect(t, d, play(t, d, m, put(c), reclaim))
	}
}

func TestDamagedTrailerCostsNothing(t *testing.T) {
	fs, d, m := stocked(t, chunkSize+1)
	c, at := recordOf(t, d, raw.At(0))
	fs.Flip(dataName(at.File), at.Offset+c.Size+40)
	expect(t, d, m)
}

func ruinPage(fs *memfs.FS, d *Disk) {
	at := d.index.stored[raw][0]
	fs.Flip(dataName(at.File), at.Offset+9)
	fs.Flip(dataName(at.File), at.Offset+headerSize+9)
}

func TestIndexIsRebuiltFromData(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ruin      func(*memfs.FS, *Disk)
		notesGone []frame.Series
	}{
		"log removed":   {func(fs *memfs.FS, _ *Disk) { delete(fs.Names, logName) }, []frame.Series{raw, later}},
		"pages removed": {func(fs *memfs.FS, d *Disk) { delete(fs.Names, dataName(d.index.stored[raw][0].File)) }, nil},
		"snapshot ruined": {func(fs *memfs.FS, _ *Disk) {
			fs.Flip(logName, 9)
			fs.Flip(logName, headerSize+9)
		}, []frame.Series{raw}},
		"batch ruined": {func(fs *memfs.FS, d *Disk) {
			first := d.log.due - d.limits.logBytes
			fs.Flip(logName, first+9)
			fs.Flip(logName, first+headerSize+9)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs, d, m := stocked(t, 0, 300, blockSize, chunkSize+1)
			c.ruin(fs, d)
			for _, s := range c.notesGone {
				delete(m.notes, s.String())
			}
			fs = fs.Kill()
			var moments []*memfs.FS
			fs.Before = func(string, string) error { moments = append(moments, fs.Kill()); return nil }
			openMem(t, fs, defaultLimits, Options{}).reclaim()
			for _, moment := range append(moments, fs.Kill()) { // a kill does not end the rebuild
				d = openMem(t, moment, defaultLimits, Options{})
				d.reclaim()
				expect(t, d, m)
			}
		})
	}
}

func TestRebuildFindsLongFilesWithTheirPins(t *testing.T) {
	t.Parallel()
	for _, mark := range []frame.Mark{frame.Pinned, frame.Unpinned} {
		fs, c := memfs.New(), newCopy(raw.At(0), 0, maxSegment+1, mark)
		play(t, openMem(t, fs, eager, Options{}), newModel(), put(c))
		delete(fs.Names, logName)
		expect(t, openMem(t, fs, eager, Options{}), newModel().after(put(c)))
	}
}

func TestPageLostWhileRunning(t *testing.T) {
	fs, d, m := stocked(t, 100, 200)
	ruinPage(fs, d)
	if copies, err := d.Stat(raw.At(0)); len(copies) > 0 || err != nil {
		t.Fatalf("got %v, %v", copies, err)
	}
	if h := d.Holdings()[raw]; !h.Good().Empty() {
		t.Fatalf("the holding still has %v", h.Good())
	}
	m = play(t, d, m, put(newCopy(raw.At(0), 0, 100, frame.Primary)), reclaim) // repair brings one back
	must(t, d.Close())
	expect(t, openMem(t, fs, defaultLimits, Options{}), m) // and the next start, the other
}

// `cp -a` takes each file at another moment. Whatever such a disk claims, it must have.
func TestDirectoryCopiedWhileInUse(t *testing.T) {
	t.Parallel()
	fs, m := memfs.New(), newModel()
	d := openMem(t, fs, eager, Options{})
	var moments []*memfs.FS
	for n := range uint32(30) {
		m = play(t, d, m, put(newCopy(raw.At(n*20), n, []int64{100, 3000, blockSize}[n%3], frame.Primary)), reclaim)
		moments = append(moments, fs.Kill())
	}
	random := rand.New(rand.NewPCG(5, 6))
	for range 60 {
		mixed, began := memfs.New(), random.IntN(len(moments)-8)
		for _, name := range slices.Sorted(maps.Keys(moments[began].Names)) {
			if n := moments[began+random.IntN(8)].Kill().Names[name]; n != nil {
				mixed.Names[name] = n
			}
		}
		d := openMem(t, mixed, eager, Options{})
		d.reclaim()
		must(t, between(d, m.after(deleteRun(raw.Run)), m))
		for n := range uint32(began + 1) {
			if !d.Holdings()[raw].Good().Has(n * 20) {
				t.Fatalf("frame %d was on the disk before the copying began, and is gone", n*20)
			}
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	fs, d, _ := stocked(t, 1)
	must(t, d.replaceLog(encode(snapshot{Version: formatVersion + 1})))
	if _, err := open(fs, Options{}, eager); err == nil {
		t.Fatal("opened it, and would have taken its files for orphans")
	}
}

func TestCopiesSetAsideGoWithTheirRun(t *testing.T) {
	fs, d, _ := stocked(t, 20, 30)
	c, at := recordOf(t, d, raw.At(0))
	fs.Flip(dataName(at.File), at.Offset)
	if _, err := read(d, c); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("reading gave %v", err)
	}
	for _, step := range []struct {
		run  uint64
		left int
	}{{10 * raw.Run, 1}, {raw.Run, 0}} {
		must(t, d.FinishDeletion(step.run, everyCopy))
		if names := filesIn(fs, damagedDir); len(names) != step.left {
			t.Fatalf("once run %d is deleted, %v are set aside", step.run, names)
		}
	}
}

func TestDamagedTrailerCostsOneExtraRead(t *testing.T) {
	const chunks = 8
	fs, d, _ := stocked(t, chunks*chunkSize)
	c, at := recordOf(t, d, raw.At(0))
	fs.Flip(dataName(at.File), c.Size+headerSize+5)
	reads := 0
	fs.Unreadable = func(string, int64) bool { reads++; return false }
	for i := range int64(chunks) {
		r, err := d.ReadRange(c.Key, c.Sum, i*chunkSize, chunkSize)
		must(t, err)
		must(t, r.Close())
	}
	if reads > 3*chunks { // each piece, its look at the trailer, and the whole copy once
		t.Errorf("%d pieces took %d reads", chunks, reads)
	}
}
