package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/sched"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Volume is one disk of an Array, in service or not. Out of service it has no copies and takes none.
//
// A system call on a hung disk cannot be interrupted. So each call to the disk runs
// in a goroutine of its own, which the caller abandons if the disk goes out of service.
type Volume struct {
	Dir string

	disk          *Disk // set before it first enters service
	read          bool  // it has been in service; guarded by Array.mu
	servicePeriod atomic.Pointer[servicePeriod]
	abandoned     atomic.Int32                               // calls that still run, with nobody waiting
	unreadable    atomic.Pointer[map[frame.Series]frame.Set] // see Array.Unreadable

	mu      sync.Mutex
	notes   map[string][]byte // waiting to be written
	waiters []chan<- error    // for those notes
	noting  bool              // a goroutine is writing notes
}

// A servicePeriod is one unbroken time in service. Its context ends with it, and the cause says why.
type servicePeriod struct {
	context.Context
	end context.CancelCauseFunc
}

func newVolume(dir string) *Volume {
	v := &Volume{Dir: dir}
	v.leaveService(fmt.Errorf("%w: it is still being opened", ErrOutOfService))
	return v
}

func newServicePeriod() *servicePeriod {
	ctx, end := context.WithCancelCause(context.Background())
	return &servicePeriod{ctx, end}
}

func (v *Volume) enterService() { v.servicePeriod.Store(newServicePeriod()) }

// leaveService takes the volume out of service, and abandons the calls in progress. If it is out already, only the reason changes.
func (v *Volume) leaveService(reason error) {
	ended := newServicePeriod()
	ended.end(reason)
	if old := v.servicePeriod.Swap(ended); old != nil {
		old.end(reason)
	}
}

// Problem is why the volume is out of service, or nil.
func (v *Volume) Problem() error { return context.Cause(v.servicePeriod.Load()) }

// call runs f, unless the volume is out of service or goes out first. If f
// is abandoned and later succeeds, its result is handed to discard, which may be nil.
func call[T any](v *Volume, f func() (T, error), discard func(T)) (none T, _ error) {
	period := v.servicePeriod.Load()
	if period.Err() != nil {
		return none, context.Cause(period)
	}
	return callDuring(v, period, f, discard)
}

// callDuring is call, but always runs f.
func callDuring[T any](v *Volume, period *servicePeriod, f func() (T, error), discard func(T)) (none T, _ error) {
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		sched.GrowStack()
		result, err = f()
	}()
	select {
	case <-done:
		return result, err
	case <-period.Done():
	}
	v.abandoned.Add(1)
	go func() {
		defer v.abandoned.Add(-1)
		<-done
		if err == nil && discard != nil {
			discard(result)
		}
	}()
	return none, context.Cause(period)
}

// change is call for a change with no result.
func (v *Volume) change(f func(*Disk) error) error {
	_, err := call(v, func() (struct{}, error) { return struct{}{}, v.disk.explainChangeError(f(v.disk)) }, nil)
	return err
}

// holding is what the volume has of a series. It never waits for the disk.
func (v *Volume) holding(s frame.Series) frame.Holding {
	if v.Problem() != nil {
		return frame.Holding{}
	}
	return v.disk.holding(s)
}

func (v *Volume) has(key frame.Key) bool { return v.holding(key.Series()).Has(key.N) }

// Holdings is what the volume has of each series of which it has anything.
func (v *Volume) Holdings() map[frame.Series]frame.Holding {
	if v.Problem() != nil {
		return nil
	}
	return v.disk.Holdings()
}

// Usage is the bytes of the volume's copies, and the room that is left for new ones.
func (v *Volume) Usage() (used, room int64) {
	if v.Problem() != nil {
		return 0, 0
	}
	used, room = v.disk.room()
	return used, max(room, 0)
}

func (v *Volume) sureRoom() int64 {
	if _, room := v.Usage(); room > 0 && v.disk.refused.Load() == 0 {
		return room
	}
	return 0
}

// Lag is Disk.Lag, while the volume is in service.
func (v *Volume) Lag() time.Duration {
	if v.Problem() != nil {
		return 0
	}
	return v.disk.Lag()
}

// Select lists the volume's copies of some frames of a series, in order.
func (v *Volume) Select(s frame.Series, frames frame.Set) ([]frame.Copy, error) {
	var present frame.Set
	for _, marked := range v.holding(s).Marked {
		present = present.Union(frames.Intersect(marked))
	}
	if present.Empty() {
		return nil, nil
	}
	if present.Len() == 1 {
		if copies, known := v.disk.statInMemory(s.At(present[0].From)); known {
			return copies, nil
		}
	}
	copies, err := call(v, func() ([]frame.Copy, error) { return v.disk.Select(s, present) }, nil)
	if errors.Is(err, ErrOutOfService) {
		return nil, nil
	}
	return copies, err
}

// Read opens a copy, as Disk.Read does. Opening, reading and closing all give up on a hung disk.
func (v *Volume) Read(key frame.Key, sum frame.Sum) (*Reader, error) {
	if r := v.readInMemory(key, sum, 0); r != nil {
		return r, nil
	}
	return v.openReader(func() (*Reader, error) { return v.disk.Read(key, sum) })
}

// Reread is Read, but every byte comes from the device.
func (v *Volume) Reread(key frame.Key, sum frame.Sum) (*Reader, error) {
	return v.openReader(func() (*Reader, error) { return v.disk.Reread(key, sum) })
}

func (v *Volume) readRange(key frame.Key, sum frame.Sum, offset, length int64) (*Reader, error) {
	if r := v.readInMemory(key, sum, offset); r != nil {
		r.narrow(offset, length)
		return r, nil
	}
	return v.openReader(func() (*Reader, error) { return v.disk.ReadRange(key, sum, offset, length) })
}

func (v *Volume) readInMemory(key frame.Key, sum frame.Sum, offset int64) (r *Reader) {
	if v.Problem() != nil {
		return nil
	}
	if r = v.disk.readInMemory(key, sum, offset); r != nil {
		r.volume = v
	}
	return r
}

func (v *Volume) openReader(open func() (*Reader, error)) (*Reader, error) {
	r, err := call(v, open, func(r *Reader) { _ = r.Close() })
	if err == nil {
		r.volume = v
	}
	return r, err
}

// Notes is every note on the volume.
func (v *Volume) Notes() map[string][]byte {
	if v.Problem() != nil {
		return nil
	}
	return v.disk.Notes()
}

// Note is one note on the volume, or nil. It never waits for the disk.
func (v *Volume) Note(name string) []byte {
	if v.Problem() != nil {
		return nil
	}
	v.disk.mu.Lock()
	defer v.disk.mu.Unlock()
	return bytes.Clone(v.disk.note(name))
}

// PutNotes durably sets notes on this volume alone.
func (v *Volume) PutNotes(notes map[string][]byte) error {
	done := make(chan error, 1)
	v.queueNotes(notes, done)
	return <-done
}

// queueNotes has notes written, after all that were queued before, and the outcome sent to done, which must have room.
// Notes that wait for a slow disk replace earlier ones of the same name, so the queue stays short.
func (v *Volume) queueNotes(notes map[string][]byte, done chan<- error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.notes == nil {
		v.notes = map[string][]byte{}
	}
	maps.Copy(v.notes, notes)
	v.waiters = append(v.waiters, done)
	if !v.noting {
		v.noting = true
		go v.writeNotes()
	}
}

func (v *Volume) writeNotes() {
	for {
		v.mu.Lock()
		notes, waiters := v.notes, v.waiters
		v.notes, v.waiters, v.noting = nil, nil, len(waiters) > 0
		v.mu.Unlock()
		if len(waiters) == 0 {
			return
		}
		err := v.change(func(d *Disk) error {
			d.mu.Lock()
			maps.DeleteFunc(notes, func(name string, note []byte) bool { return len(note) > 0 && bytes.Equal(note, d.note(name)) })
			d.mu.Unlock()
			return d.PutNotes(notes)
		})
		for _, done := range waiters {
			done <- err
		}
	}
}
