package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// noteCopies is how many of an Array's disks keep its notes.
const noteCopies = 3

// An Array is all the disks of one machine. It has the copies that are on the disks in service,
// and presents them as one: a copy that is on two of its disks is still one copy.
//
// It is not RAID. Each disk is complete in itself, and what is lost with one is fetched from another machine.
type Array struct {
	volumes []*Volume
	options ArrayOptions
	stop    context.CancelFunc
	closed  map[*Volume]chan struct{}

	mu       sync.Mutex // held while the owner is told of a change, to keep changes in order
	holdings map[frame.Series]frame.Holding
	overlaps map[frame.Series]*overlap
}

// Volumes lists the disks, in service or not.
func (a *Array) Volumes() []*Volume { return a.volumes }

func (a *Array) inService() []*Volume {
	return slices.DeleteFunc(slices.Clone(a.volumes), func(v *Volume) bool { return v.Problem() != nil })
}

// Problem is nil while any disk is in service, and otherwise says what is wrong with each.
func (a *Array) Problem() error {
	var problems []error
	for _, v := range a.volumes {
		problem := v.Problem()
		if problem == nil {
			return nil
		}
		problems = append(problems, fmt.Errorf("%s: %w", v.Dir, problem))
	}
	return errors.Join(problems...)
}

// Holdings is what the array has of each series of which it has anything.
func (a *Array) Holdings() map[frame.Series]frame.Holding {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.holdings)
}

// refresh works out a series' holding anew, and gives it as the owner is to hear it. The caller holds mu.
func (a *Array) refresh(s frame.Series) (all frame.Holding) {
	var offline, twice frame.Set
	for _, v := range a.volumes {
		if v.Problem() == nil {
			h := v.disk.holding(s)
			twice = twice.Union(all.Good().Intersect(h.Good()))
			all = combine(all, h)
		} else if v.read {
			h := v.disk.holding(s)
			offline = offline.Union(h.Good()).Union(h.Marked[frame.Pending])
		}
	}
	all.Doubled = all.Doubled.Union(a.differing(s, twice))
	if all.Equal(frame.Holding{}) {
		delete(a.holdings, s)
	} else {
		a.holdings[s] = all
	}
	all.Offline = offline
	return all
}

// combine is what two disks hold together. They have a copy in common if one was out of
// service and the copy was replaced meanwhile. It is then primary if either says so.
func combine(x, y frame.Holding) frame.Holding {
	x.Marked[frame.Extra] = x.Marked[frame.Extra].Minus(y.Marked[frame.Primary])
	y.Marked[frame.Extra] = y.Marked[frame.Extra].Minus(x.Marked[frame.Primary])
	for mark := range x.Marked {
		x.Marked[mark] = x.Marked[mark].Union(y.Marked[mark])
	}
	x.Doubled = x.Doubled.Union(y.Doubled)
	x.Bytes += y.Bytes
	return x
}

// Stat lists every copy under a key, by Copy.Compare.
func (a *Array) Stat(key frame.Key) ([]frame.Copy, error) {
	return a.Select(key.Series(), frame.SetOf(key.N))
}

// Select lists the copies of some frames of a series, in order.
func (a *Array) Select(s frame.Series, frames frame.Set) ([]frame.Copy, error) {
	var all []frame.Copy
	for _, v := range a.volumes {
		copies, err := v.Select(s, frames)
		if err != nil {
			return nil, err
		}
		all = append(all, copies...)
	}
	slices.SortFunc(all, func(x, y frame.Copy) int {
		return cmp.Or(cmp.Compare(x.Key.N, y.Key.N), x.Compare(y), cmp.Compare(x.Mark, y.Mark))
	})
	// A pending twin stays in the list, so that it gets decided too.
	return slices.CompactFunc(all, func(x, y frame.Copy) bool {
		return x.Key == y.Key && x.Sum == y.Sum && (x.Mark == frame.Pending) == (y.Mark == frame.Pending)
	}), nil
}

// VolumeOf is the disk that Read tries first, or nil if none has the key.
func (a *Array) VolumeOf(key frame.Key) *Volume {
	for _, v := range a.volumes {
		if v.has(key) {
			return v
		}
	}
	return nil
}

// HasElsewhere reports whether another disk has a key.
func (a *Array) HasElsewhere(than *Volume, key frame.Key) bool {
	return slices.ContainsFunc(a.volumes, func(v *Volume) bool { return v != than && v.has(key) })
}

// Read opens a copy, on the first disk that can give it.
func (a *Array) Read(key frame.Key, sum frame.Sum) (*Reader, error) {
	return a.read(key, func(v *Volume) (*Reader, error) { return v.Read(key, sum) })
}

// Reread is Disk.Reread, on the first disk that can give the copy.
func (a *Array) Reread(key frame.Key, sum frame.Sum) (*Reader, error) {
	return a.read(key, func(v *Volume) (*Reader, error) { return v.Reread(key, sum) })
}

// ReadRange is Disk.ReadRange, on the first disk that can give the copy.
func (a *Array) ReadRange(key frame.Key, sum frame.Sum, offset, length int64) (*Reader, error) {
	return a.read(key, func(v *Volume) (*Reader, error) { return v.readRange(key, sum, offset, length) })
}

func (a *Array) read(key frame.Key, open func(*Volume) (*Reader, error)) (*Reader, error) {
	var failure error
	for _, v := range a.volumes {
		if !v.has(key) {
			continue
		}
		r, err := open(v)
		if err == nil {
			return r, nil
		}
		if !errors.Is(err, ErrNotFound) {
			failure = err
		}
	}
	if failure == nil {
		failure = fmt.Errorf("reading %s: %w", key, ErrNotFound)
	}
	return nil, failure
}

// Mark is Disk.Mark, on the disks that have the copies. It never turns a primary copy into an extra one.
func (a *Array) Mark(copies ...frame.Copy) error {
	return a.changeEach(copies, (*Disk).Mark, func(h frame.Holding, c frame.Copy) bool {
		return c.Mark != frame.Extra || !h.Marked[frame.Primary].Has(c.Key.N) || h.Marked[frame.Pending].Has(c.Key.N)
	})
}

// Demote turns primary copies into extra ones.
func (a *Array) Demote(copies ...frame.Copy) error {
	copies = slices.Clone(copies)
	for i := range copies {
		copies[i].Mark = frame.Extra
	}
	isPrimary := func(h frame.Holding, c frame.Copy) bool { return h.Marked[frame.Primary].Has(c.Key.N) }
	return a.changeEach(copies, (*Disk).Mark, isPrimary)
}

// Delete is Disk.Delete, on the disks that have the copies.
func (a *Array) Delete(copies ...frame.Copy) error {
	return a.changeEach(copies, (*Disk).Delete, func(h frame.Holding, c frame.Copy) bool { return h.Marked[c.Mark].Has(c.Key.N) })
}

// changeEach gives each disk those of the copies that it has and that the change applies to. It waits for no other disk.
func (a *Array) changeEach(copies []frame.Copy, change func(*Disk, ...frame.Copy) error, applies func(frame.Holding, frame.Copy) bool) error {
	return a.onEach(func(v *Volume) error {
		own := slices.DeleteFunc(slices.Clone(copies), func(c frame.Copy) bool {
			h := v.holding(c.Key.Series())
			return c.Mark >= frame.Marks || !h.Has(c.Key.N) || !applies(h, c)
		})
		if len(own) == 0 {
			return nil
		}
		return v.change(func(d *Disk) error { return change(d, own...) })
	})
}

// DropTwins deletes a copy from the other disks, now that it has been read whole from this one. Only a disk
// with a stronger mark, or with the same mark and an earlier place in the array, may so replace another's copy.
func (a *Array) DropTwins(sound *Volume, c frame.Copy) error {
	place := slices.Index(a.volumes, sound)
	for i, v := range a.volumes {
		if v == sound {
			continue
		}
		copies, err := v.Select(c.Key.Series(), frame.SetOf(c.Key.N))
		if err != nil {
			return err
		}
		for _, twin := range copies {
			weaker := cmp.Or(cmp.Compare(twin.Mark, c.Mark), cmp.Compare(i, place)) > 0
			if twin.Sum != c.Sum || twin.Mark == frame.Pending || !weaker {
				continue
			}
			if err := v.change(func(d *Disk) error { return d.Delete(twin) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// FinishDeletion is Disk.FinishDeletion, on every disk in service.
func (a *Array) FinishDeletion(run uint64, removes func(frame.Copy) bool) error {
	return a.onEach(func(v *Volume) error {
		return v.change(func(d *Disk) error { return d.FinishDeletion(run, removes) })
	})
}

// onEach works on all the disks in service at once.
func (a *Array) onEach(work func(*Volume) error) error { return inParallel(a.inService(), work) }

func inParallel(volumes []*Volume, work func(*Volume) error) error {
	if len(volumes) == 1 {
		return work(volumes[0])
	}
	failures := make([]error, len(volumes))
	var all sync.WaitGroup
	for i, v := range volumes {
		all.Go(func() { failures[i] = work(v) })
	}
	all.Wait()
	return errors.Join(failures...)
}

// PutNotes sets notes on the first few disks in service, and returns once any of them has
// made them durable. The others follow in order, so that a slow disk holds up nobody.
// When a disk enters or leaves service, the owner should put all its notes again.
func (a *Array) PutNotes(notes map[string][]byte) error {
	volumes := a.inService()
	volumes = volumes[:min(len(volumes), noteCopies)]
	if len(volumes) == 0 {
		return cmp.Or(a.Problem(), ErrOutOfService)
	}
	done := make(chan error, len(volumes))
	for _, v := range volumes {
		v.queueNotes(notes, done)
	}
	var failures error
	for range volumes {
		err := <-done
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// Notes yields the notes of each disk in service. A name comes once for each disk that has it, and some values may be old.
func (a *Array) Notes() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, v := range a.volumes {
			for name, note := range v.Notes() {
				if !yield(name, note) {
					return
				}
			}
		}
	}
}

// Usage adds up the disks in service.
func (a *Array) Usage() (used, free int64) {
	for _, v := range a.volumes {
		u, f := v.Usage()
		used, free = used+u, free+f
	}
	return used, free
}

// SureRoom is the free room of Usage, without that of disks which refuse copies all the same, as under a quota.
// It is for reports. A smaller copy may still fit on such a disk, so nothing is refused by it.
func (a *Array) SureRoom() (free int64) {
	for _, v := range a.volumes {
		free += v.sureRoom()
	}
	return free
}

// Promised is the room that is kept for the copies that are still being written.
func (a *Array) Promised() (bytes int64) {
	for _, v := range a.inService() {
		bytes += v.disk.promised.Load()
	}
	return bytes
}

// Lag is that of the quickest disk in service, since new copies avoid the slow ones.
func (a *Array) Lag() (least time.Duration) {
	for i, v := range a.inService() {
		if lag := v.disk.Lag(); i == 0 || lag < least {
			least = lag
		}
	}
	return least
}

// Corrupt is how many copies have been set aside since the disks were opened.
func (a *Array) Corrupt() int64 { return a.options.corrupt.Load() }
