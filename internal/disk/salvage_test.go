package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

func TestLostEndOfTheLogCostsNoCopy(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{300, blockSize, chunkSize + 1, maxSegment + 1} {
		fs := newMemFS()
		d := openMem(t, fs, defaultLimits, Options{})
		deleted := newCopy(raw.At(0), 0, min(size, blockSize), frame.Extra)
		m := play(t, d, newModel(), put(deleted), remove(deleted))
		must(t, d.checkpoint()) // with the segment still open
		m = play(t, d, m, put(newCopy(raw.At(1), 1, min(size, blockSize), frame.Primary)))
		intact := d.log.end
		m = play(t, d, m, put(newCopy(raw.At(2), 2, size, frame.Unpinned)), put(newCopy(raw.At(3), 3, 100, frame.Pinned)))

		log, err := fs.Open(logName, false)
		must(t, err)
		_, err = log.WriteAt(make([]byte, d.log.end-intact), intact)
		must(t, errors.Join(err, log.Sync()))
		for range 2 {
			fs = fs.powerCut(0, rand.New(rand.NewPCG(0, 0)))
			d = openMem(t, fs, defaultLimits, Options{})
			d.reclaim()
			expect(t, d, m)
		}
	}
}

func TestTornRecordIsNotRecovered(t *testing.T) {
	t.Parallel()
	fs, c := newMemFS(), newCopy(raw.At(0), 0, maxSegment+1, frame.Pinned)
	d := openMem(t, fs, defaultLimits, Options{})
	empty := fs.kill().names[logName]
	play(t, d, newModel(), put(c))
	_, at := recordOf(t, d, c.Key)
	fs.names[logName] = empty
	fs.flip(dataName(at.File), 5)
	expect(t, openMem(t, fs, defaultLimits, Options{}), newModel())
}

// One sector of the log cannot be read, nor can a frame that only it named.
func TestWhatCannotBeReadIsSetAside(t *testing.T) {
	fs, d, _ := stocked(t, chunkSize+1)
	_, at := recordOf(t, d, later.At(0))
	fs = fs.kill()
	log, data := fs.names[logName], fs.names[dataName(at.File)]
	fs.unreadable = func(name string, _ int64) bool { return name == logName || name == dataName(at.File) }
	openMem(t, fs, defaultLimits, Options{}).reclaim()
	for name, kept := range map[string]*inode{"the log": log, "the data file": data} {
		if !slices.ContainsFunc(filesIn(fs, damagedDir), func(name string) bool { return fs.names[name] == kept }) {
			t.Errorf("%s is not among %v", name, filesIn(fs, damagedDir))
		}
	}
}

// The bytes may be right after all, and the only ones.
func TestBadCopyStaysUntilItCanBeSetAside(t *testing.T) {
	for name, size := range map[string]int64{"in a segment": blockSize, "in its own file": chunkSize + 1} {
		fs, d, _ := stocked(t, size)
		c, at := recordOf(t, d, raw.At(0))
		fs.flip(dataName(at.File), at.Offset)
		fs.before = func(step, name string) error {
			if step == "rename" && name != newLogName || strings.HasPrefix(name, damagedDir) {
				return syscall.ENOSPC
			}
			return nil
		}
		if _, err := read(d, c); !errors.Is(err, ErrCorrupt) || d.Holdings()[raw].Good().Has(0) {
			t.Fatalf("%s: reading gave %v, and the disk holds %v", name, err, d.Holdings()[raw].Good())
		}
		must(t, d.checkpoint())
		must(t, d.Close())
		fs.before = nil
		openMem(t, fs, defaultLimits, Options{}).reclaim()
		last := (at.Offset + size - 1) / sectorSize
		if !slices.ContainsFunc(append(filesIn(fs, dataDir), filesIn(fs, damagedDir)...), func(name string) bool {
			s := fs.names[name].live[last]
			return s != nil && s[0] == content(c)[last*sectorSize-at.Offset]
		}) {
			t.Errorf("%s: the bytes are gone", name)
		}
	}
}

func TestFormat1IsRefusedUntouched(t *testing.T) {
	for _, without := range []string{"nothing", logName, dataDir} {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS("testdata/format-1")))
		must(t, os.RemoveAll(filepath.Join(dir, without)))
		before := contents(t, dir)
		d, err := Open(dir, Options{})
		if err == nil {
			d.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "format 1") {
			t.Errorf("without %s: got %v", without, err)
		}
		if after := contents(t, dir); after != before {
			t.Errorf("without %s: it was\n%s\nand is\n%s", without, before, after)
		}
	}
}

// contents describes everything in a directory.
func contents(t *testing.T, dir string) (text string) {
	must(t, filepath.WalkDir(dir, func(name string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(name)
		text += fmt.Sprintln(name, frame.SumOf(data))
		return err
	}))
	return text
}

func TestDataFileThatIsPutBackIsRecovered(t *testing.T) {
	fs, d, m := stocked(t, chunkSize+1)
	c, at := recordOf(t, d, raw.At(0))
	name := dataName(at.File)
	away := fs.names[name]
	delete(fs.names, name)
	d = openMem(t, fs, defaultLimits, Options{})
	d.reclaim()
	expect(t, d, m.after(remove(c)))

	fs.names[name] = away
	d = openMem(t, fs, defaultLimits, Options{})
	d.reclaim()
	expect(t, d, m)
}

func TestCopiesAreNotBlamedForTheirDisk(t *testing.T) {
	fs, d, m := stocked(t, 100, chunkSize+1)
	fs.unreadable = func(string, int64) bool { return true }
	for _, c := range m.copies {
		if _, err := read(d, c); !errors.Is(err, ErrOutOfService) {
			t.Errorf("reading %s gave %v", c.Key, err)
		}
	}
	d.reclaim()
	expect(t, openMem(t, fs.kill(), defaultLimits, Options{}), m)
}

func TestBadSectorCostsOneCopy(t *testing.T) {
	fs, d, m := stocked(t, 100, 200)
	c, at := recordOf(t, d, raw.At(0))
	fs.unreadable = func(name string, offset int64) bool {
		return name == dataName(at.File) && offset == at.Offset || name == probeName && offset == 0
	}
	if _, err := read(d, c); !errors.Is(err, ErrCorrupt) {
		t.Errorf("reading gave %v", err)
	}
	expect(t, d, m.after(remove(c)))
}
