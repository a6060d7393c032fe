package disk

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// A drive is a memfs.FS that can fail, hang and be slow. Its tests run on synctest's clock.
type drive struct {
	*memfs.FS
	broken atomic.Bool
	// dataBroken fails only the writes to data files, as when the free blocks lie under a dead head.
	dataBroken atomic.Bool
	hung       atomic.Bool
	delay      atomic.Int64 // of each sync
	free       atomic.Int64
}

func newDrive() *drive {
	d := &drive{FS: memfs.New()}
	d.free.Store(1 << 40)
	d.Before = func(step, name string) error {
		for d.hung.Load() {
			time.Sleep(time.Millisecond)
		}
		if step == "sync" {
			time.Sleep(time.Duration(d.delay.Load()))
		}
		if d.broken.Load() || d.dataBroken.Load() && step == "write" && filepath.Dir(name) == dataDir {
			return syscall.EIO
		}
		return nil
	}
	return d
}

func (d *drive) Free() (int64, error) { return d.free.Load(), nil }

// A machine is an Array on drives, and what its owner has been told.
type machine struct {
	*Array
	t      *testing.T
	drives map[string]*drive

	mu     sync.Mutex
	told   map[frame.Series]frame.Holding
	losses int
}

func newMachine(t *testing.T, names ...string) *machine {
	m := &machine{t: t, drives: map[string]*drive{}}
	for _, name := range names {
		m.drives[name] = newDrive()
	}
	must(t, m.start())
	return m
}

func (m *machine) start() (err error) {
	m.mu.Lock()
	m.told = map[frame.Series]frame.Holding{}
	m.mu.Unlock()
	m.Array, err = OpenArray(m.t.Context(), slices.Sorted(maps.Keys(m.drives)), ArrayOptions{
		Options: Options{Changed: func(s frame.Series, h frame.Holding) {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.told[s] = h
		}},
		Open: func(dir string, opt Options) (*Disk, error) {
			opt.FS = m.drives[dir]
			return Open(dir, opt)
		},
		ServiceChanged: func(c ServiceChange) {
			m.mu.Lock()
			defer m.mu.Unlock()
			maps.Copy(m.told, c.Holdings)
			if c.Left {
				m.losses++
			}
		},
	})
	if err == nil {
		m.t.Cleanup(m.Close)
	}
	return err
}

func (m *machine) put(c frame.Copy) error {
	w, err := m.Create(c.Key, c.Size)
	if err != nil {
		return err
	}
	defer w.Abort()
	if _, err := w.ReadFrom(bytes.NewReader(content(c))); err != nil {
		return err
	}
	_, err = w.Commit(c)
	return err
}

// fill puts a copy in each of some pages, so that they spread over the disks.
func (m *machine) fill(from, to uint32, mark frame.Mark) {
	for page := from; page < to; page++ {
		must(m.t, m.put(newCopy(raw.At(page*pageFrames), page, 100, mark)))
	}
}

// check compares what the owner was told with what the array lists.
func (m *machine) check(want frame.Set, losses int) {
	m.t.Helper()
	m.mu.Lock()
	told, toldLosses := m.told[raw].Good(), m.losses
	m.mu.Unlock()
	copies, err := m.Select(raw, frame.Span(0, frame.MaxN))
	if err != nil || !told.Equal(want) || len(copies) != want.Len() || toldLosses != losses {
		m.t.Fatalf("told of %v and %d losses, and lists %d copies (%v); want %v and %d", told, toldLosses, len(copies), err, want, losses)
	}
}

func (m *machine) on(disk int) frame.Set { return m.volumes[disk].holding(raw).Good() }

func TestIdleDiskThatFailsTakesOnlyItsOwnCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a", "b", "c")
		m.fill(0, 30, frame.Primary)
		must(t, m.PutNotes(map[string][]byte{"lost": {1}}))
		left := m.on(1).Union(m.on(2))
		if left.Len() == 30 || left.Empty() {
			t.Fatalf("%d of 30 copies are on two of three disks", left.Len())
		}
		m.drives["a"].broken.Store(true)
		time.Sleep(2 * time.Second)
		m.check(left, 1)
		if offline := m.told[raw].Offline; offline.Len() != 30-left.Len() || !offline.Intersect(left).Empty() {
			t.Errorf("%v are offline", offline)
		}
		if used, free := m.Usage(); used != int64(100*left.Len()) || free != 2*(1<<40-indexRoom)-m.volumes[1].disk.index.used/100-m.volumes[2].disk.index.used/100 {
			t.Errorf("%d bytes are used and %d free", used, free)
		}

		m.Close()
		must(t, m.start())
		m.check(left, 1)
		if notes := maps.Collect(m.Notes()); len(notes["lost"]) != 1 {
			t.Errorf("the notes are %v", notes)
		}
		m.fill(0, 30, frame.Primary)

		m.drives["b"].broken.Store(true)
		m.drives["c"].broken.Store(true)
		time.Sleep(2 * time.Second)
		if _, err := m.Create(raw.At(0), 1); !errors.Is(err, ErrOutOfService) || m.Problem() == nil || m.start() == nil {
			t.Errorf("with no disk, Create gave %v", err)
		}
	})
}

// The disk that returns has copies that were replaced meanwhile, with another mark.
func TestHungDiskLeavesServiceAndReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a", "b")
		m.fill(0, 10, frame.Extra)
		all, onA, onB := m.on(0).Union(m.on(1)), m.on(0), m.on(1)
		copyOf := func(n uint32) frame.Copy { return newCopy(raw.At(n), n/pageFrames, 100, frame.Primary) }

		m.drives["a"].hung.Store(true)
		began := time.Now()
		must(t, errors.Join(m.PutNotes(map[string][]byte{"x": {1}}), m.Mark(copyOf(onB[0].From))))
		time.Sleep(2 * time.Second)
		m.fill(10, 20, frame.Primary)
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("calls that did not need the hung disk waited for %v", took-2*time.Second)
		}
		if err := m.Mark(copyOf(onA[0].From)); !errors.Is(err, ErrOutOfService) || time.Since(began) > 9*time.Second {
			t.Errorf("a call that needed it gave %v after %v", err, time.Since(began))
		}
		synctest.Wait()
		all = all.Union(m.on(1))
		m.check(all.Minus(onA), 1)

		for n := range onA.All() {
			must(t, m.put(copyOf(n)))
		}
		m.drives["a"].hung.Store(false)
		time.Sleep(2 * time.Second)
		m.check(all, 1)
		twin := marked(copyOf(onA.End()-1), frame.Extra)
		must(t, errors.Join(m.Mark(twin), m.Delete(twin)))
		if h := m.Holdings()[raw]; !m.on(0).Equal(onA.Without(twin.Key.N)) || !onA.Minus(h.Marked[frame.Primary]).Empty() || !h.Marked[frame.Extra].Intersect(onA).Empty() {
			t.Errorf("the disk is back with %v, and the array holds %v", m.on(0), h)
		}
	})
}

func TestSlowDiskStaysInService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a")
		m.drives["a"].delay.Store(int64(6 * time.Second))
		m.fill(0, 1, frame.Primary)
		m.check(frame.SetOf(0), 0)
		m.drives["a"].delay.Store(0)
		time.Sleep(time.Minute)
	})
}

func TestFullDiskStaysInServiceAndIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a", "b")
		m.drives["a"].SetFull(true)
		m.drives["a"].free.Store(0)
		time.Sleep(5 * time.Second)
		m.fill(0, 20, frame.Primary)
		m.check(m.on(1), 0)
	})
}

func TestArrayStartsWithoutAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a", "b")
		m.fill(0, 10, frame.Primary)
		all, onB := m.on(0).Union(m.on(1)), m.on(1)
		m.Close()
		m.drives["a"].hung.Store(true)
		must(t, m.start())
		m.check(onB, 0)
		m.drives["a"].hung.Store(false)
		time.Sleep(time.Second)
		m.check(all, 0)
	})
}

func TestDisksFillUpTogether(t *testing.T) {
	small, large := candidate{volume: &Volume{Dir: "small"}, free: 1 << 40}, candidate{volume: &Volume{Dir: "large"}, free: 3 << 40}
	chosen := map[string]int{}
	for page := range uint32(4000) {
		chosen[choose([]candidate{small, large}, raw.At(page*pageFrames), 50e6).Dir]++
	}
	if chosen["small"] < 900 || chosen["small"] > 1100 {
		t.Errorf("a disk with a quarter of the room was chosen so: %v", chosen)
	}
}

// The sender was told that it was refused, so it must not be recovered.
func TestRecordThatAFullLogRefusedStaysRefused(t *testing.T) {
	for _, size := range []int64{100, blockSize + 1} {
		fs := memfs.New()
		d := openMem(t, fs, defaultLimits, Options{})
		m := play(t, d, newModel(), put(newCopy(raw.At(0), 0, size, frame.Pinned)))
		d.log.allocated = d.log.end + reserve
		fs.Before = func(step, _ string) error {
			if step == "allocate" {
				return ErrFull
			}
			return nil
		}
		if _, err := write(d, newCopy(raw.At(1), 2, size, frame.Pinned)); !errors.Is(err, ErrFull) {
			t.Fatalf("%d bytes: got %v", size, err)
		}
		expect(t, openMem(t, fs.Kill(), defaultLimits, Options{}), m)
	}
}

// An unmounted disk leaves an empty directory, in which every write would succeed.
func TestDiskThatVanishesIsNotBegunAgain(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "disk")
	left := make(chan bool, 2)
	a, err := OpenArray(t.Context(), []string{dir}, ArrayOptions{Open: Open, ServiceChanged: func(c ServiceChange) { left <- c.Left }})
	must(t, err)
	defer a.Close()
	<-left
	must(t, errors.Join(os.Rename(dir, dir+".gone"), os.Mkdir(dir, 0o750)))
	<-left
	if names, _ := os.ReadDir(dir); !errors.Is(a.Problem(), ErrOutOfService) || len(names) > 0 {
		t.Errorf("its problem is %v, and the directory has %v", a.Problem(), names)
	}
}

func TestDifferentBytesOnTwoDisksAreFlagged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a", "b")
		for i, drive := range []*drive{m.drives["a"], m.drives["b"]} {
			drive.free.Store(0)
			time.Sleep(2 * time.Second)
			must(t, m.put(newCopy(raw.At(0), 7, 100, frame.Primary)))
			must(t, m.put(newCopy(raw.At(1), uint32(i), 100, frame.Primary)))
			drive.free.Store(1 << 40)
		}
		for _, when := range []string{"at once", "after a restart"} {
			synctest.Wait()
			m.mu.Lock()
			if doubled := m.told[raw].Doubled; !doubled.Equal(frame.SetOf(1)) || m.on(0).Len() != 2 || m.on(1).Len() != 2 {
				t.Errorf("%s, %v is flagged, and the disks have %v and %v", when, doubled, m.on(0), m.on(1))
			}
			m.mu.Unlock()
			m.Close()
			must(t, m.start())
		}
	})
}

// A disk that is mounted late hides the directory that was opened. Its files have the very names that are in use there.
func TestAnotherDiskAtThePathIsLeftAlone(t *testing.T) {
	t.Parallel()
	dir, other := filepath.Join(t.TempDir(), "disk"), filepath.Join(t.TempDir(), "other")
	theirs, ours := newCopy(raw.At(0), 0, 2*chunkSize, frame.Primary), newCopy(raw.At(1), 1, 2*chunkSize, frame.Primary)
	d, err := Open(other, Options{})
	must(t, err)
	m := play(t, d, newModel(), put(theirs))
	must(t, d.Close())

	d, err = Open(dir, Options{})
	must(t, err)
	must(t, errors.Join(os.Rename(dir, dir+".hidden"), os.Rename(other, dir)))
	if _, err := write(d, ours); err == nil {
		t.Error("a copy was acknowledged that the next start cannot find")
	}
	d.reclaim()
	if err := d.probe(); !errors.Is(err, ErrOutOfService) {
		t.Errorf("the probe gave %v", err)
	}
	must(t, d.Close())

	d, err = Open(dir, Options{})
	must(t, err)
	defer d.Close()
	expect(t, d, m)
}

func TestAFileThatTheIndexDidNotMakeIsNotRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a")
		name := dataName(m.volumes[0].disk.space.lastFile + 1)
		_, err := m.drives["a"].Create(name, false)
		must(t, err)
		_ = m.put(newCopy(raw.At(0), 0, 2*chunkSize, frame.Primary))
		time.Sleep(2 * time.Second)
		_, err = m.drives["a"].Open(name, false)
		must(t, err)
	})
}

func TestDiskThatFailsOnlyRealWritesLeavesService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a")
		m.drives["a"].dataBroken.Store(true)
		if err := m.put(newCopy(raw.At(0), 0, 100, frame.Primary)); !errors.Is(err, ErrOutOfService) {
			t.Errorf("the write gave %v", err)
		}
		time.Sleep(time.Second)
		m.check(nil, 1)
	})
}

func TestCopiesLeaveRoomForRecordsAndForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a")
		m.drives["a"].free.Store(100 << 20)
		time.Sleep(2 * time.Second)
		first, err := m.Create(raw.At(0), 50<<20)
		must(t, err)
		if _, err := m.Create(raw.At(1), 50<<20); !errors.Is(err, ErrFull) {
			t.Errorf("room that was promised to another copy: %v", err)
		}
		first.Abort()
		if _, err := m.Create(raw.At(1), 95<<20); !errors.Is(err, ErrFull) {
			t.Errorf("room that a checkpoint needs: %v", err)
		}
		must(t, m.put(newCopy(raw.At(1), 0, 50<<20, frame.Primary)))
		m.drives["a"].free.Store(50 << 20)
		if _, err := m.Create(raw.At(2), 50<<20); !errors.Is(err, ErrFull) {
			t.Errorf("room that was taken since it was last measured: %v", err)
		}
	})
}

func TestADiskTakesCopiesAsSoonAsWhatFilledItHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a")
		m.drives["a"].free.Store(0)
		time.Sleep(time.Second + reclaimPeriod/2)
		if _, err := m.Create(raw.At(0), 100); !errors.Is(err, ErrFull) {
			t.Errorf("a full disk: %v", err)
		}
		m.drives["a"].free.Store(100 << 20)
		must(t, m.put(newCopy(raw.At(0), 0, 100, frame.Primary)))
	})
}

func TestRoomThatIsPromisedAndAllocatedCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a")
		m.drives["a"].free.Store(100 << 20)
		time.Sleep(time.Second)
		w, err := m.Create(raw.At(0), 40<<20)
		must(t, err)
		defer w.Abort()
		_, promised := m.Usage()
		_, err = w.ReadFrom(bytes.NewReader(make([]byte, 2*chunkSize)))
		must(t, err)
		m.drives["a"].free.Store(60 << 20)
		time.Sleep(time.Second)
		if _, allocated := m.Usage(); allocated != promised {
			t.Errorf("the room went from %d to %d", promised, allocated)
		}
	})
}

func TestABusyDiskIsPassedOver(t *testing.T) {
	disks := []candidate{{volume: &Volume{Dir: "a"}, free: 1 << 40}, {volume: &Volume{Dir: "b"}, free: 1 << 40}, {volume: &Volume{Dir: "c"}, free: 1 << 40}}
	for n := range uint32(6) {
		chosen := choose(disks, raw.At(n), 50e6)
		disks[chosen.Dir[0]-'a'].needs += time.Second / 3
	}
	for _, d := range disks {
		if d.needs != 2*(time.Second/3) {
			t.Errorf("of six frames of one stream that came at once, disk %s got %s of writing", d.volume.Dir, d.needs)
		}
	}
}

func TestASlowDiskIsKnownByItsWritesAndLaterTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pace
		for range 25 { // two at a time, at 10 chunks a second
			first, second := p.time(chunkSize), p.time(chunkSize)
			time.Sleep(200 * time.Millisecond)
			first()
			second()
		}
		if got := p.timeFor(50 * chunkSize); got < 4500*time.Millisecond || got > 5500*time.Millisecond {
			t.Errorf("50 chunks have just taken 5s, and the next are expected to take %s", got)
		}
		time.Sleep(2 * time.Minute)
		if got := p.timeFor(50 * chunkSize); got > 400*time.Millisecond {
			t.Errorf("two minutes later they are still expected to take %s", got)
		}
	})
}
