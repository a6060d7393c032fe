package disk

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// countReads counts the reads that reach the device from now on.
func countReads(fs *memfs.FS) *int {
	reads := 0
	fs.Unreadable = func(string, int64) bool { reads++; return false }
	return &reads
}

func TestAStoreKeepsNewCopiesOnlyWhileTheyAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, n := memfs.New(), uint32(0)
		d, reads := openMem(t, fs, eager, Options{}), countReads(fs)
		// take writes a copy of 2 MiB in every tick, and returns the most chunks that were kept.
		take := func(ticks int, then func(frame.Copy)) (most int64) {
			for range ticks {
				c := newCopy(raw.At(n), 0, 2*chunkSize, frame.Primary)
				n++
				play(t, d, newModel(), put(c))
				most = max(most, d.allowance.kept.Load())
				then(c)
				time.Sleep(reclaimPeriod)
				d.reclaim()
			}
			return most
		}
		ignore := func(frame.Copy) {}
		fromDevice := 0
		readTwice := func(c frame.Copy) {
			before := *reads
			for range 2 {
				if got, err := read(d, c); err != nil || !bytes.Equal(got, content(c)) {
					t.Fatalf("read %d bytes of %s: %v", len(got), c.Key, err)
				}
			}
			fromDevice += *reads - before
		}

		if kept := take(10, ignore); kept != 0 {
			t.Errorf("kept %d chunks that nobody read", kept)
		}
		take(20, readTwice)
		fromDevice = 0
		if kept := take(10, readTwice); fromDevice > 0 || kept > 15 {
			t.Errorf("at 10 MiB a second, kept %d chunks and read the device %d times", kept, fromDevice)
		}
		time.Sleep(time.Minute)
		d.recents.expire(recentTicks)
		if kept := take(5, ignore); kept != 0 {
			t.Errorf("kept %d chunks a minute after the last read", kept)
		}
	})
}

func TestAFastStoreKeepsMoreThanTheChunksOfItsReadersAndWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &allowance{}
		a.written.add(1e9 * meanSeconds)
		a.read.add(0.5e9 * meanSeconds)
		r := newRecent(a)
		pool := chunks.mapped
		for w := takeWindow(chunkSize); ; w = takeWindow(chunkSize) {
			if !r.keep(w, int64(len(r.chunks))*chunkSize) {
				w.giveBack()
				break
			}
		}
		if kept := len(r.chunks) * chunkSize; kept <= maxChunks*chunkSize || kept > 0.5e9 {
			t.Errorf("at 1 GB a second, kept %d bytes", kept)
		}
		r.letGo()
		// Other tests count on a pool of the usual size.
		chunks.free, chunks.mapped = chunks.free[chunks.mapped-max(pool, maxChunks):], max(pool, maxChunks)
	})
}

func TestTheTrailerIsReadOnceForAllOfACopysRanges(t *testing.T) {
	const pieces = 4
	fs := memfs.New()
	d, c := openMem(t, fs, eager, Options{}), newCopy(raw.At(0), 0, pieces*chunkSize, frame.Primary)
	play(t, d, newModel(), put(c))
	readPiece := func(i int64) ([]byte, error) {
		r, err := d.ReadRange(c.Key, c.Sum, i*chunkSize, chunkSize)
		if err != nil {
			return nil, err
		}
		defer r.Close()
		return io.ReadAll(r)
	}
	reads := countReads(fs)
	for i := range int64(pieces) {
		if got, err := readPiece(i); err != nil || !bytes.Equal(got, content(c)[i*chunkSize:][:chunkSize]) {
			t.Fatalf("read %d bytes of piece %d: %v", len(got), i, err)
		}
	}
	if *reads != pieces+1 {
		t.Errorf("%d pieces took %d reads", pieces, *reads)
	}
	_, at := recordOf(t, d, c.Key)
	fs.Flip(dataName(at.File), at.Offset+chunkSize)
	if _, err := readPiece(1); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a piece that rotted after its trailer was read gave %v", err)
	}
}

// A slow source is asked for small pieces. When each cost it a whole block, it grew slower still, down to a sixteenth of its disk's rate.
func TestABlockIsReadOnceForAllOfItsSmallRanges(t *testing.T) {
	const blocks, length = 4, blockSize / 16
	fs := memfs.New()
	d, c := openMem(t, fs, eager, Options{}), newCopy(raw.At(0), 0, blocks*blockSize-1, frame.Primary)
	play(t, d, newModel(), put(c))
	reads := countReads(fs)
	var got bytes.Buffer
	for offset := int64(0); offset < c.Size; offset += length {
		r, err := d.ReadRange(c.Key, c.Sum, offset, length)
		must(t, err)
		_, err = r.WriteTo(&got)
		must(t, errors.Join(err, r.Close()))
	}
	if !bytes.Equal(got.Bytes(), content(c)) || *reads != blocks+1 {
		t.Errorf("%d blocks and the trailer took %d reads, and gave %d bytes", blocks, *reads, got.Len())
	}
}

func TestABufferSendsASmallNewCopyFromMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := memfs.New()
		d, c := openMem(t, fs, eager, Options{ReadSoon: true}), newCopy(raw.At(0), 0, 1000, frame.Primary)
		play(t, d, newModel(), put(c))
		assert.Must(d.find(c.Key, c.Sum)) // its page is now in memory
		reads := countReads(fs)
		if got, err := read(d, c); err != nil || !bytes.Equal(got, content(c)) || *reads > 0 {
			t.Errorf("%d reads of the device gave %d bytes: %v", *reads, len(got), err)
		}
		if d.recents.expire(recentTicks); d.allowance.keptSmall.Load() != 0 {
			t.Error("its memory is still counted")
		}
	})
}
