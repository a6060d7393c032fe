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

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

func TestLostEndOfTheLogCostsNoCopy(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{300, blockSize, chunkSize + 1, maxSegment + 1} {
		fs := memfs.New()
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
			fs = fs.PowerCut(0, rand.New(rand.NewPCG(0, 0)))
			d = openMem(t, fs, defaultLimits, Options{})
			d.reclaim()
			expect(t, d, m)
		}
	}
}

func TestTornRecordIsNotRecovered(t *testing.T) {
	t.Parallel()
	fs, c := memfs.New(), newCopy(raw.At(0), 0, maxSegment+1, frame.Pinned)
	d := openMem(t, fs, defaultLimits, Options{})
	empty := fs.Kill().Names[logName]
	play(t, d, newModel(), put(c))
	_, at := recordOf(t, d, c.Key)
	fs.Names[logName] = empty
	fs.Flip(dataName(at.File), 5)
	expect(t, openMem(t, fs, defaultLimits, Options{}), newModel())
}

// One sector of the log cannot be read, nor can a frame that only it named.
func TestWhatCannotBeReadIsSetAside(t *testing.T) {
	fs, d, _ := stocked(t, chunkSize+1)
	_, at := recordOf(t, d, later.At(0))
	fs = fs.Kill()
	log, data := fs.Names[logName], fs.Names[dataName(at.File)]
	fs.Unreadable = func(name string, _ int64) bool { return name == logName || name == dataName(at.File) }
	openMem(t, fs, defaultLimits, Options{}).reclaim()
	for name, kept := range map[string]*memfs.Inode{"the log": log, "the data file": data} {
		if !slices.ContainsFunc(filesIn(fs, damagedDir), func(name string) bool { return fs.Names[name] == kept }) {
			t.Errorf("%s is not among %v", name, filesIn(fs, damagedDir))
		}
	}
}

// The bytes may be right after all, and the only ones.
func TestBadCopyStaysUntilItCanBeSetAside(t *testing.T) {
	for name, size := range map[string]int64{"in a segment": blockSize, "in its own file": chunkSize + 1} {
		fs, d, _ := stocked(t, size)
		c, at := recordOf(t, d, raw.At(0))
		fs.Flip(dataName(at.File), at.Offset)
		fs.Before = func(step, name string) error {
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
		fs.Before = nil
		openMem(t, fs, defaultLimits, Options{}).reclaim()
		last := (at.Offset + size - 1) / 512 * 512
		if !slices.ContainsFunc(append(filesIn(fs, dataDir), filesIn(fs, damagedDir)...), func(name string) bool {
			data := fs.Bytes(name)
			return last < int64(len(data)) && data[last] == content(c)[last-at.Offset]
		}) {
			t.Errorf("%s: the bytes are gone", name)
		}
	}
}

func TestFormat1IsRefusedUntouched(t *testing.T) { refusesFormat(t, "1") }
func TestFormat2IsRefusedUntouched(t *testing.T) { refusesFormat(t, "2") }

func refusesFormat(t *testing.T, format string) {
	for _, without := range []string{"nothing", logName, dataDir} {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS("testdata/format-"+format)))
		must(t, os.RemoveAll(filepath.Join(dir, without)))
		before := contents(t, dir)
		d, err := Open(dir, Options{})
		if err == nil {
			d.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "in format "+format) {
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
	away := fs.Names[name]
	delete(fs.Names, name)
	d = openMem(t, fs, defaultLimits, Options{})
	d.reclaim()
	expect(t, d, m.after(remove(c)))

	fs.Names[name] = away
	d = openMem(t, fs, defaultLimits, Options{})
	d.reclaim()
	expect(t, d, m)
}

func TestCopiesAreNotBlamedForTheirDisk(t *testing.T) {
	fs, d, m := stocked(t, 100, chunkSize+1)
	fs.Unreadable = func(string, int64) bool { return true }
	for _, c := range m.copies {
		if _, err := read(d, c); !errors.Is(err, ErrOutOfService) {
			t.Errorf("reading %s gave %v", c.Key, err)
		}
	}
	d.reclaim()
	expect(t, openMem(t, fs.Kill(), defaultLimits, Options{}), m)
}

func TestBadSectorCostsOneCopy(t *testing.T) {
	fs, d, m := stocked(t, 100, 200)
	c, at := recordOf(t, d, raw.At(0))
	fs.Unreadable = func(name string, offset int64) bool {
		return name == dataName(at.File) && offset == at.Offset || name == probeName && offset == 0
	}
	if _, err := read(d, c); !errors.Is(err, ErrCorrupt) {
		t.Errorf("reading gave %v", err)
	}
	expect(t, d, m.after(remove(c)))
}
