package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// SlowAt is the lag from which a disk is passed over, if there is any other.
const SlowAt = time.Second

// busyAt is how much later than another a disk must be expected to finish a copy, to be passed over.
const busyAt = 250 * time.Millisecond

// A candidate is what placement knows of a disk in service.
type candidate struct {
	volume *Volume
	free   int64
	needs  time.Duration // to write its unfinished copies, and the new one
	lag    time.Duration
	hasKey bool
}

// choose picks the disk for a copy. It prefers one with room, then one that is not slow, then one that has other bytes
// under the key, so that it can flag them, then one that is not busy, so that all disks work at once and a slow one gets less.
// The rest is a draw, weighted by free room so that disks fill up together.
//
// The draw is by rendezvous hashing, and the same for a page's worth of frames: a disk's holding is then a few ranges, and so is what goes missing with it.
func choose(candidates []candidate, key frame.Key, size int64) *Volume {
	page := pageOf(key)
	draw := func(c candidate) float64 {
		hash := xxh3.HashString(fmt.Sprint(c.volume.Dir, page.series, page.number))
		return float64(c.free) / -math.Log((float64(hash>>12)+0.5)/(1<<52))
	}
	soonest := time.Duration(math.MaxInt64)
	allSlow := !slices.ContainsFunc(candidates, func(c candidate) bool { return c.free > size && c.lag <= SlowAt })
	for _, c := range candidates {
		if c.free > size && (c.lag <= SlowAt || allSlow) {
			soonest = min(soonest, c.needs)
		}
	}
	merit := func(c candidate) (merit int) {
		for _, good := range []bool{c.free > size, c.lag <= SlowAt, c.hasKey, c.needs-soonest < busyAt} {
			merit *= 2
			if good {
				merit++
			}
		}
		return merit
	}
	return slices.MaxFunc(candidates, func(x, y candidate) int {
		return cmp.Or(cmp.Compare(merit(x), merit(y)), cmp.Compare(draw(x), draw(y)))
	}).volume
}

// Create begins a copy on a disk that suits it. The size is -1 if it is not known.
// Its room counts as taken from this moment, so copies that arrive together cannot overfill the disk.
func (a *Array) Create(key frame.Key, size int64) (*ArrayWriter, error) {
	return a.CreateWhere(key, size, func(*Volume) bool { return true })
}

// CreateWhere is Create, on one of the disks that the caller allows.
func (a *Array) CreateWhere(key frame.Key, size int64, allowed func(*Volume) bool) (*ArrayWriter, error) {
	candidates := withKey(a.candidates(size), key)
	if len(candidates) == 0 {
		return nil, cmp.Or(a.Problem(), ErrOutOfService)
	}
	growChunks(maxChunks + chunksForADisk*(len(candidates)-1))
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return !allowed(c.volume) })
	if len(candidates) == 0 {
		return nil, ErrFull
	}
	v := choose(candidates, key, size)
	w, err := v.disk.Create(key, size)
	if err != nil {
		return nil, err
	}
	writer := &ArrayWriter{volume: v, writer: w, sum: w.Sum(), promised: max(size, 0)}
	v.disk.promised.Add(writer.promised)
	if err := v.checkRoom(); err != nil {
		writer.Abort()
		return nil, err
	}
	return writer, nil
}

// candidates lists the disks in service, for a copy of this size.
func (a *Array) candidates(size int64) (all []candidate) {
	for _, v := range a.inService() {
		all = append(all, candidate{volume: v, free: v.sureRoom(), needs: v.disk.needs(size), lag: v.disk.Lag()})
	}
	return all
}

// withKey notes in each candidate whether it has a key.
func withKey(all []candidate, key frame.Key) []candidate {
	for i := range all {
		all[i].hasKey = len(all) > 1 && all[i].volume.has(key)
	}
	return all
}

// checkRoom says whether the disk has room for all that it has promised.
func (v *Volume) checkRoom() error {
	if _, room := v.disk.room(); room >= 0 {
		return nil
	}
	// A buffer's refusal is for good, so it must not rest on an old figure. If the disk hangs, the figure stays.
	_ = v.change(func(d *Disk) error { d.measureRoom(); return nil })
	if _, room := v.disk.room(); room < 0 {
		return cmp.Or(v.disk.failure(), ErrFull)
	}
	return nil
}

// needs is how long the disk would take for its unfinished copies and one more. The pace knows only of large copies.
// The backlog's rate is never forgotten, so it must not be held against an idle disk.
func (d *Disk) needs(size int64) time.Duration {
	unfinished := d.promised.Load()
	return max(d.pace.timeFor(unfinished+size), d.backlog.timeFor(unfinished))
}

// Promised is the room that is kept for the copies that are still being written to the disk.
func (v *Volume) Promised() int64 {
	if v.Problem() != nil {
		return 0
	}
	return v.disk.promised.Load()
}

// An ArrayWriter is a Writer that gives up when its disk goes out of service. It must be ended with Abort, also after Commit.
type ArrayWriter struct {
	volume    *Volume
	size      int64
	sum       frame.Sum
	promised  int64 // its part of the disk's, until Abort
	err       error // it has given up, or ended
	committed bool

	mu     ioLock // held by whichever call has the writer, though it be abandoned
	writer *Writer
}

// Dir is the directory of the copy's disk.
func (w *ArrayWriter) Dir() string { return w.volume.Dir }

// Size counts the bytes taken so far.
func (w *ArrayWriter) Size() int64 { return w.size }

// Sum is the checksum of the bytes taken so far.
func (w *ArrayWriter) Sum() frame.Sum { return w.sum }

// TrustSum spares the writer the copy's checksum, since its source computes that from the same bytes.
// Call it before the first of them.
func (w *ArrayWriter) TrustSum(sum func() frame.Sum) {
	w.writer.hash = frame.Hasher{Writer: io.Discard, Sum: sum}
}

// ReadFrom is Writer.ReadFrom. Once it has returned, nothing reads from r.
func (w *ArrayWriter) ReadFrom(r io.Reader) (int64, error) {
	if w.err == nil && w.volume.Problem() == nil && w.writer.staysInMemory() {
		n, err := w.writer.ReadFrom(r)
		w.size, w.sum = w.writer.Size(), w.writer.Sum()
		return n, err
	}
	source := &revocable{reader: r}
	defer source.revoke()
	n, err := use(w, func() (int64, error) { return w.writer.ReadFrom(source) })
	if w.err != nil {
		return n, err
	}
	w.size, w.sum = w.writer.Size(), w.writer.Sum()
	return n, err
}

// Append is Writer.Append.
func (w *ArrayWriter) Append(p Piece) error {
	if w.err == nil && w.volume.Problem() == nil && w.writer.takesAtOnce(p) {
		if w.writer.Append(p) == nil {
			w.size, w.sum = w.writer.Size(), w.writer.Sum()
			return nil
		}
		p = Piece{} // a write has just failed, and explaining that needs the disk
	}
	var taken atomic.Bool // by the writer, or back from a call that was given up before it began
	_, err := use(w, func() (none struct{}, _ error) {
		if taken.Swap(true) {
			return none, errFinished
		}
		return none, w.writer.Append(p)
	})
	if !taken.Swap(true) {
		p.Free()
	}
	if w.err == nil {
		w.size, w.sum = w.writer.Size(), w.writer.Sum()
	}
	return err
}

// Commit is Writer.Commit. If it gives up, the copy may still appear when the disk is back in service.
func (w *ArrayWriter) Commit(c frame.Copy) (frame.Copy, error) {
	if w.err == nil { // or else an abandoned call may have the writer
		if p := w.writer.packing(c); p != nil {
			outcome := w.volume.pack(p)[0]
			w.committed = true // nothing is left to abort
			return outcome.Kept, outcome.Err
		}
	}
	w.volume.disk.free.Add(-w.size) // until it is next measured
	kept, err := use(w, func() (frame.Copy, error) { return w.writer.Commit(c) })
	w.committed = err == nil
	return kept, err
}

// use makes one call to the writer.
func use[T any](w *ArrayWriter, f func() (T, error)) (none T, _ error) {
	if w.err != nil {
		return none, w.err
	}
	result, err := call(w.volume, func() (T, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		result, err := f()
		if w.writer.err != nil { // or else the source failed
			err = w.volume.disk.explainChangeError(err)
		}
		return result, err
	}, nil)
	if errors.Is(err, ErrFull) {
		w.volume.disk.refused.Store(max(w.promised, w.size, alignment))
	}
	if errors.Is(err, ErrOutOfService) {
		w.err = err
	}
	return result, err
}

// Abort discards the bytes, unless they are committed, and ends the promise of room. It does not wait for the disk.
func (w *ArrayWriter) Abort() {
	w.volume.disk.promised.Add(-w.promised)
	w.promised, w.err = 0, errFinished
	if w.committed {
		return
	}
	go func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.writer.Abort()
	}()
}

// A revocable is a reader that its owner can take back from a call that it has abandoned.
type revocable struct {
	mu     sync.Mutex
	reader io.Reader
}

func (r *revocable) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reader == nil {
		return 0, io.ErrClosedPipe
	}
	return r.reader.Read(p)
}

func (r *revocable) Borrow(p Piece) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b, ok := r.reader.(Borrower); ok {
		b.Borrow(p)
	} else {
		p.Free()
	}
}

func (r *revocable) revoke() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reader = nil
}
