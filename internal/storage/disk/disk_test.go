package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

func TestEverySizeOnRealFilesystem(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	d, err := Open(dir, Options{ReadSoon: true})
	must(t, err)
	m := newModel()
	for n, size := range []int64{0, 1, alignment, blockSize - 1, blockSize, blockSize + 1, chunkSize, chunkSize + 1, 3 * chunkSize, 40*chunkSize - 1} {
		for seed := range uint32(2) { // with and without a declared size
			m = play(t, d, m, put(newCopy(raw.At(uint32(n)), seed, size, frame.Primary)))
		}
	}
	expect(t, d, m)
	must(t, d.Close())
	d, err = Open(dir, Options{})
	must(t, err)
	expect(t, d, m)

	must(t, errors.Join(deleteRun(raw.Run).disk(d), d.Close()))
	must(t, filepath.WalkDir(filepath.Join(dir, dataDir), func(name string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			t.Errorf("%s outlived its run", name)
		}
		return err
	}))
}

func TestReaderSeeks(t *testing.T) {
	_, d, _ := stocked(t, 0, 1000, chunkSize+blockSize+3)
	for n := range uint32(3) {
		c, _ := recordOf(t, d, raw.At(n))
		r, err := d.Read(c.Key, c.Sum)
		must(t, err)
		for _, offset := range []int64{c.Size, c.Size * 99 / 100, 0, c.Size / 3} {
			_, err := r.Seek(offset-c.Size, io.SeekEnd)
			got, readErr := io.ReadAll(r)
			if must(t, errors.Join(err, readErr)); !bytes.Equal(got, content(c)[offset:]) {
				t.Errorf("%d bytes, from %d: wrong bytes", c.Size, offset)
			}
		}
		must(t, r.Close())
	}
}

func TestWriterResumes(t *testing.T) {
	d, c := openMem(t, memfs.New(), eager, Options{}), newCopy(raw.At(0), 0, 2*chunkSize+9, frame.Primary)
	w, err := d.Create(c.Key, c.Size)
	must(t, err)
	for _, end := range []int64{0, 7, chunkSize, chunkSize + 1, c.Size} {
		broken := io.MultiReader(bytes.NewReader(content(c)[w.Size():end]), iotest.ErrReader(syscall.ECONNRESET))
		if _, err := w.ReadFrom(iotest.DataErrReader(broken)); !errors.Is(err, syscall.ECONNRESET) || w.Size() != end {
			t.Fatalf("got %v at %d, want a reset at %d", err, w.Size(), end)
		}
	}
	_, err = w.Commit(c)
	must(t, err)
	expect(t, d, newModel().after(put(c)))
}

func TestWrongSizeLeavesNothing(t *testing.T) {
	fs := memfs.New()
	d := openMem(t, fs, eager, Options{})
	for _, sent := range []int{2*chunkSize - 1, 2*chunkSize + 1} {
		w, err := d.Create(raw.At(0), 2*chunkSize)
		must(t, err)
		_, _ = w.ReadFrom(bytes.NewReader(make([]byte, sent)))
		if _, err := w.Commit(frame.Copy{}); err == nil {
			t.Errorf("committed %d bytes", sent)
		}
	}
	if d.reclaim(); fs.Taken(dataDir) > 0 {
		t.Errorf("%d bytes are left", fs.Taken(dataDir))
	}
}

func TestRacingWritersKeepOneCopy(t *testing.T) {
	d := openMem(t, memfs.New(), eager, Options{})
	kept := make([]frame.Copy, 16)
	var writers sync.WaitGroup
	for i := range kept {
		c := newCopy(raw.At(0), 0, blockSize, frame.Primary)
		c.Closed = int64(i)
		writers.Go(func() { kept[i], _ = write(d, c) })
	}
	writers.Wait()
	d.reclaim()
	for _, c := range kept {
		expect(t, d, newModel().after(put(c)))
	}
}

func TestReleasedRoomComesBackAroundPinnedCopies(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{1000, blockSize} {
		fs := memfs.New()
		d, m := openMem(t, fs, defaultLimits, Options{}), newModel()
		var copies []frame.Copy
		for n := range uint32(3 * sealAtGarbage / size) {
			copies = append(copies, newCopy(raw.At(n), n, size, frame.Pinned))
			_, err := write(d, copies[n])
			must(t, err)
		}
		whole := fs.Taken(dataDir)
		for n, c := range copies {
			if n%(len(copies)/3) != 0 {
				c.Mark = frame.Released
				must(t, d.Mark(c))
				d.reclaim()
			}
			m.copies[identity{c.Key, c.Sum}] = c
		}
		if expect(t, d, m); fs.Taken(dataDir) > whole/8 {
			t.Errorf("copies of %d bytes: %d bytes of %d are still taken", size, fs.Taken(dataDir), whole)
		}
	}
}

func TestDeletedRunsLeaveNoPages(t *testing.T) {
	fs, d, m := stocked(t, blockSize)
	if play(t, d, m, deleteRun(raw.Run), deleteRun(later.Run), reclaim); fs.Taken(dataDir) > 0 {
		t.Errorf("%d bytes are left in %v", fs.Taken(dataDir), filesIn(fs, dataDir))
	}
}

func TestCopyOutlivesDeletionWhileRead(t *testing.T) {
	fs, d, m := stocked(t, 2*chunkSize)
	c, at := recordOf(t, d, raw.At(0))
	r, err := d.Read(c.Key, c.Sum)
	must(t, err)
	play(t, d, m, remove(c), reclaim)
	if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, content(c)) {
		t.Fatalf("read %d bytes: %v", len(got), err)
	}
	must(t, r.Close())
	if d.reclaim(); fs.Names[dataName(at.File)] != nil {
		t.Error("its file outlived the reader")
	}
}

func TestStalledWritersStarveNobody(t *testing.T) {
	d := openMem(t, memfs.New(), eager, Options{})
	for n := range uint32(maxChunks + 1) {
		w, err := d.Create(later.At(n), -1)
		must(t, err)
		defer w.Abort()
		_, _ = w.ReadFrom(iotest.ErrReader(syscall.ETIMEDOUT))
	}
	expect(t, d, play(t, d, newModel(), put(newCopy(raw.At(0), 0, chunkSize, frame.Primary)), put(newCopy(raw.At(1), 1, chunkSize+9, frame.Primary))))
}

func TestRecentCopyIsReadFromMemory(t *testing.T) {
	takeWindow(chunkSize).giveBack()
	fs, free := memfs.New(), freeChunks()
	d := openMem(t, fs, eager, Options{ReadSoon: true})
	whole, partial := newCopy(raw.At(0), 0, 2*chunkSize+9, frame.Pinned), newCopy(raw.At(1), 1, 3*chunkSize, frame.Pinned)
	m := play(t, d, newModel(), put(whole))
	var taken []window
	for freeChunks() > spareChunks+2 {
		taken = append(taken, takeWindow(chunkSize))
	}
	m = play(t, d, m, put(partial))
	for _, w := range taken {
		clear(w) // so that a chunk given back too early shows
		w.giveBack()
	}
	_, at := recordOf(t, d, partial.Key)
	if kept := len(d.recents[at].chunks); kept != 1 {
		t.Errorf("kept %d chunks with memory short", kept)
	}
	fs.Flip(dataName(at.File), 0)
	_, at = recordOf(t, d, whole.Key)
	fs.Flip(dataName(at.File), whole.Size-1)
	r, err := d.Read(whole.Key, whole.Sum)
	must(t, err)
	expect(t, d, m)

	for range recentTicks {
		d.reclaim()
	}
	if _, err := read(d, partial); !errors.Is(err, ErrCorrupt) {
		t.Errorf("once the copy was no longer recent, reading it gave %v", err)
	}
	if got, err := io.ReadAll(r); errors.Join(err, r.Close(), r.Close()) != nil || !bytes.Equal(got, content(whole)) {
		t.Errorf("a reader that outlived the copy's time read %d bytes: %v", len(got), err)
	}
	if freeChunks() != free {
		t.Errorf("%d chunks were not given back", free-freeChunks())
	}
}

// A read that did wait would hang this test.
func TestReadsDoNotWaitForWrites(t *testing.T) {
	fs, d, m := stocked(t, 100, blockSize)
	d.log.due = 0 // so that a checkpoint's steps are among the stalled
	stalled, resume, done := make(chan string), make(chan struct{}), make(chan error)
	fs.Before = func(step, _ string) error {
		stalled <- step
		<-resume
		return nil
	}
	a := put(newCopy(raw.At(9), 0, 100, frame.Primary))
	go func() { done <- a.disk(d) }()
	for {
		select {
		case step := <-stalled:
			expect(t, d, m) // nor does the copy show before it is durable
			if d.Usage(); step == "sync" && d.Lag() == 0 {
				t.Error("no lag during a sync")
			}
			resume <- struct{}{}
		case err := <-done:
			must(t, err)
			expect(t, d, m.after(a))
			return
		}
	}
}

func TestLagRisesWithAStallAndIsForgotten(t *testing.T) {
	m, start := newLagMeter(), time.Unix(100, 0)
	at := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	write := m.begin(deviceWrite, start)
	during := m.read(at(3))
	m.end(write, at(5))
	if soon, late := m.read(at(6)), m.read(at(7)); during != 3*time.Second || soon != 5*time.Second || late != 0 {
		t.Errorf("got %v, %v and %v, want 3s, 5s and 0s", during, soon, late)
	}
}

func TestSelectGivesEveryCopyOfTheFrames(t *testing.T) {
	d := openMem(t, memfs.New(), eager, Options{})
	for i, n := range []uint32{1, 62, 63, 500, 500, 501} {
		play(t, d, newModel(), put(newCopy(raw.At(n), uint32(i), 10, frame.Primary)))
	}
	if got, err := d.Select(raw, frame.SetOf(63, 64, 500)); err != nil || len(got) != 3 || got[0].Key.N != 63 || got[2].Key.N != 500 {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestARangeHasExactlyItsBytes(t *testing.T) {
	_, d, _ := stocked(t, 0, 1000, 5*blockSize+1, 2*chunkSize+blockSize+3)
	for n := range uint32(4) {
		c, _ := recordOf(t, d, raw.At(n))
		for _, offset := range []int64{0, 1, blockSize, c.Size / 2, c.Size, c.Size + blockSize} {
			for _, length := range []int64{1, blockSize, blockSize + 1, chunkSize} {
				r, err := d.ReadRange(c.Key, c.Sum, offset, length)
				must(t, err)
				var got bytes.Buffer
				_, err = r.WriteTo(&got)
				must(t, errors.Join(err, r.Close()))
				if want := content(c)[min(offset, c.Size):min(offset+length, c.Size)]; !bytes.Equal(got.Bytes(), want) {
					t.Errorf("%d bytes from %d of %d: got %d, or the wrong ones", length, offset, c.Size, got.Len())
				}
			}
		}
	}
}
