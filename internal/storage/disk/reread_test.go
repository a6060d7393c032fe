package disk

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// A misreading filesystem fails so many reads of data files. With no error to give, it gives wrong bytes.
type misreading struct {
	filesystem
	err   error
	times atomic.Int64
}

func (fs *misreading) Open(name string, direct bool) (file, error) {
	f, err := fs.filesystem.Open(name, direct)
	if err != nil || !strings.HasPrefix(name, dataDir) {
		return f, err
	}
	return misreadFile{f, fs}, nil
}

type misreadFile struct {
	file
	fs *misreading
}

func (f misreadFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.times.Add(-1) < 0 {
		return f.file.ReadAt(p, offset)
	}
	if clear(p); f.fs.err != nil {
		return 0, f.fs.err
	}
	return len(p), nil
}

func misread(t *testing.T, size int64, cause error) (*misreading, *Disk, frame.Copy) {
	fs, c := &misreading{filesystem: memfs.New(), err: cause}, newCopy(raw.At(0), 0, size, frame.Primary)
	d, err := open(fs, Options{}, defaultLimits)
	must(t, err)
	play(t, d, newModel(), put(c))
	return fs, d, c
}

var layouts = []int64{100, blockSize, 2*chunkSize + 1}

func TestEveryErrorButAShortageCountsAgainstACopy(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.ETIMEDOUT, io.EOF, syscall.EMFILE, syscall.ENOMEM} {
		for _, size := range layouts {
			fs, d, c := misread(t, size, cause)
			fs.times.Store(1000)
			_, err := read(d, c)
			if held := d.Holdings()[raw].Has(0); held != shortage(cause) || errors.Is(err, ErrCorrupt) == held {
				t.Errorf("%v at %d bytes: reading gave %v, and held is %v", cause, size, err, held)
			}
		}
	}
}

func TestOneBadReadCostsNothing(t *testing.T) {
	for _, cause := range []error{syscall.EIO, nil} {
		for _, size := range layouts {
			for _, what := range []string{"copy", "page"} {
				fs, d, c := misread(t, size, cause)
				if what == "page" {
					must(t, d.checkpoint())
				}
				r, err := d.Read(c.Key, c.Sum) // so that a long copy's trailer is known
				must(t, errors.Join(err, r.Close()))
				clear(d.cache)
				fs.times.Store(1)
				if _, err := read(d, c); err != nil {
					t.Errorf("%v in the %s of %d bytes: %v", cause, what, size, err)
				}
			}
		}
	}
}

func TestCopyThatReadsRightAgainIsTakenBack(t *testing.T) {
	for _, cause := range []error{syscall.ENODATA, syscall.EIO, nil} {
		for _, size := range layouts {
			for _, meanwhile := range []string{"nothing", "restart", "checkpoint and restart"} {
				synctest.Test(t, func(t *testing.T) {
					mem, c := memfs.New(), newCopy(raw.At(0), 0, size, frame.Primary)
					fs := &misreading{filesystem: mem, err: cause}
					start := func() *Array {
						a, err := OpenArray(t.Context(), []string{"a"}, ArrayOptions{Open: Open, Options: Options{FS: fs}})
						must(t, err)
						return a
					}
					a := start()
					defer func() { a.Close() }()
					m := play(t, a.volumes[0].disk, newModel(), put(c))
					fs.times.Store(1000)
					if _, err := read(a.volumes[0].disk, c); err == nil || a.Holdings()[raw].Has(0) {
						t.Fatalf("reading gave %v", err)
					}
					time.Sleep(10 * time.Second)
					if meanwhile == "checkpoint and restart" {
						must(t, a.FinishDeletion(later.Run, everyCopy))
					}
					if meanwhile != "nothing" {
						a.Close()
					}
					if fs.times.Store(0); meanwhile != "nothing" {
						a = start()
					}
					time.Sleep(10 * time.Second)
					expect(t, a.volumes[0].disk, m)
					if aside := filesIn(mem, damagedDir); len(aside) > 0 || !a.Holdings()[raw].Has(0) {
						t.Errorf("%v are still set aside", aside)
					}
				})
			}
		}
	}
}

func TestRecordThatWasSetAsideGoesWhenItIsOfNoMoreUse(t *testing.T) {
	for _, size := range []int64{blockSize, maxSegment + 1} {
		for _, replaced := range []bool{false, true} {
			fs, d, m := stocked(t, size)
			c, at := recordOf(t, d, raw.At(0))
			fs.Flip(dataName(at.File), at.Offset)
			if _, err := read(d, c); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("reading gave %v", err)
			}
			lost := fs.Kill()
			delete(lost.Names, logName)
			if openMem(t, lost, defaultLimits, Options{}).Holdings()[raw].Has(0) {
				t.Errorf("%d bytes: a rebuild brought the corrupt copy back", size)
			}
			if m = m.after(remove(c)); replaced {
				m = play(t, d, m, put(c), remove(c))
			} else {
				m = play(t, d, m, deleteRun(raw.Run))
			}
			expect(t, d, play(t, d, m, deleteRun(later.Run)))
			if must(t, d.Close()); fs.Taken(dataDir) > 0 {
				t.Errorf("%d bytes: %v are left", size, filesIn(fs, dataDir))
			}
		}
	}
}

func TestPageThatReadsRightAgainIsTakenBack(t *testing.T) {
	for _, checkpoint := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			mem := memfs.New()
			fs := &misreading{filesystem: mem, err: syscall.EIO}
			a, err := OpenArray(t.Context(), []string{"a"}, ArrayOptions{Open: Open, Options: Options{FS: fs}})
			must(t, err)
			defer a.Close()
			d, repaired := a.volumes[0].disk, put(newCopy(raw.At(1), 1, blockSize, frame.Primary))
			m := play(t, d, newModel(), put(newCopy(raw.At(0), 0, 100, frame.Primary)), repaired, deleteRun(later.Run))
			fs.times.Store(1000)
			if copies, err := d.Stat(raw.At(0)); len(copies) > 0 || err != nil {
				t.Fatalf("got %v, %v", copies, err)
			}
			if play(t, d, m, repaired); checkpoint {
				must(t, d.FinishDeletion(later.Run, everyCopy))
			}
			time.Sleep(10 * time.Second)
			fs.times.Store(0)
			time.Sleep(10 * time.Second)
			for _, c := range m.copies {
				if _, err := read(d, c); err != nil {
					t.Error(err)
				}
			}
			expect(t, openMem(t, mem.Kill(), defaultLimits, Options{}), m)
		})
	}
}

// Bug 105: wrong bytes may be the fault of a cable too.
func TestACopyIsUnreadableForAsLongAsItIsSetAside(t *testing.T) {
	for _, cause := range []error{syscall.EIO, nil} { // nil gives wrong bytes
		for _, size := range layouts {
			synctest.Test(t, func(t *testing.T) {
				fs, c := &misreading{filesystem: memfs.New(), err: cause}, newCopy(raw.At(0), 0, size, frame.Primary)
				a, err := OpenArray(t.Context(), []string{"a"}, ArrayOptions{Open: Open, Options: Options{FS: fs}})
				must(t, err)
				defer a.Close()
				play(t, a.volumes[0].disk, newModel(), put(c))
				fs.times.Store(1000)
				_, _ = read(a.volumes[0].disk, c)
				time.Sleep(3 * time.Second)
				if listed := a.Unreadable()[raw].Has(0); !listed {
					t.Errorf("after %v, unreadable is %v", cause, listed)
				}
				fs.times.Store(0)
				time.Sleep(10 * time.Second)
				if left := a.Unreadable(); len(left) > 0 {
					t.Errorf("%v is still unreadable", left)
				}
			})
		}
	}
}

func everyCopy(frame.Copy) bool { return true }

func TestAPurgeSparesAnUnreadableCopyThatItDoesNotName(t *testing.T) {
	for _, size := range layouts {
		synctest.Test(t, func(t *testing.T) {
			fs, c := &misreading{filesystem: memfs.New(), err: syscall.EIO}, newCopy(raw.At(0), 0, size, frame.Primary)
			a, err := OpenArray(t.Context(), []string{"a"}, ArrayOptions{Open: Open, Options: Options{FS: fs}})
			must(t, err)
			defer a.Close()
			play(t, a.volumes[0].disk, newModel(), put(c))
			fs.times.Store(1000)
			_, _ = read(a.volumes[0].disk, c)
			must(t, a.FinishDeletion(raw.Run, func(c frame.Copy) bool { return c.Key.N != 0 }))
			fs.times.Store(0)
			time.Sleep(10 * time.Second)
			if _, err := read(a.volumes[0].disk, c); err != nil {
				t.Errorf("once the fault has passed, a copy of %d bytes gives %v", size, err)
			}
		})
	}
}
