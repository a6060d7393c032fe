package store

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// passShare is how many times as much a later pass may hold as it leaves free for other later passes.
// So one alone stops at four fifths of their room, and the next at four fifths of the rest.
const passShare = 4

// ownerShare is the same for all of one owner's passes together, which so stop at half.
const ownerShare = 1

// room is what a store knows of its room beyond what its disks do. The zero value is ready for use.
type room struct {
	mu sync.Mutex
	// promised is the bytes of the copies that have been accepted, and have no disk yet.
	promised [link.Classes]int64
	// byPass is the bytes of each pass, in all runs together. It was last counted afresh at counted.
	byPass  map[string]int64
	counted time.Time
	later   int64 // the sum of byPass, but for data taking's passes
}

func (r *room) count(pass string, reserve float64, bytes int64) {
	if r.byPass[pass] += bytes; reserve == cluster.PromptReserve {
		r.later += bytes
	}
}

// promise keeps room for a copy before any of it is fetched, until release is called. What is
// promised to later classes does not count against it. The size may be a guess.
func (s *store) promise(key frame.Key, class link.Class, size int64) (release func(), _ error) {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	reserve, free := s.Config.Now().Reserve(key.Series()), int64(0)
	for _, v := range s.storage.Disk.Volumes() {
		if _, left := v.Usage(); left >= size {
			free += left
		}
	}
	for _, promised := range s.room.promised[:class+1] {
		free -= promised
	}
	if err := s.checkReserve(key, reserve, size); err != nil {
		return nil, err
	}
	if free < max(size, 1) {
		return nil, s.errFull(reserve)
	}
	s.room.promised[class] += size
	return sync.OnceFunc(func() {
		s.room.mu.Lock()
		defer s.room.mu.Unlock()
		s.room.promised[class] -= size
	}), nil
}

// allocate begins a copy on a disk of which it leaves a share free.
func (s *store) allocate(key frame.Key, reserve float64, size int64) (*disk.ArrayWriter, error) {
	return s.allocateAs(frame.Primary, key, reserve, size)
}

// allocateAs is allocate, for a copy that may be a new output.
func (s *store) allocateAs(mark frame.Mark, key frame.Key, reserve float64, size int64) (*disk.ArrayWriter, error) {
	if reserve == 0 {
		return s.storage.Disk.Create(key, size)
	}
	s.room.mu.Lock() // so that copies which begin together see each other
	defer s.room.mu.Unlock()
	if err := s.checkReserve(key, reserve, size); err != nil {
		return nil, err
	}
	if err := s.checkShare(mark, key, size); err != nil {
		return nil, err
	}
	writer, err := s.storage.Disk.CreateWhere(key, size, func(v *disk.Volume) bool { return leaves(v, reserve, size) })
	if err == nil && s.room.byPass != nil {
		s.room.count(key.Pass, reserve, size)
	}
	return writer, err
}

// checkReserve refuses a copy that would fill the reserve of every disk. The caller holds room.mu.
func (s *store) checkReserve(key frame.Key, reserve float64, size int64) error {
	fits := func(v *disk.Volume) bool { return leaves(v, reserve, size) }
	switch {
	case reserve == 0:
		return nil
	case s.storage.Disk.Problem() != nil:
		return s.storage.Disk.Problem()
	case !slices.ContainsFunc(s.storage.Disk.Volumes(), fits):
		return s.errFull(reserve)
	}
	return nil
}

// checkShare refuses a new output that would take a later pass beyond its share. A committed one was within
// that once, and must be at both sites. The caller holds room.mu.
func (s *store) checkShare(mark frame.Mark, key frame.Key, size int64) error {
	isNew := mark == frame.Pending && s.Config.Now().Reserve(key.Series()) == cluster.PromptReserve
	if isNew && s.exceedsShare(passShare, size, func() int64 { return s.room.byPass[key.Pass] }) {
		const text = "%s: the pass %s has its share of %s, which keeps the rest for other passes"
		return wire.Errorf(http.StatusInsufficientStorage, text, cluster.StoreFull, key.Pass, s.Self.Name)
	}
	return nil
}

// checkOwnersShare refuses a new output to an owner whose passes have their share together. A store does not know who
// owns a pass, so it goes by the owner's part of the whole cluster's later outputs.
func (s *store) checkOwnersShare(part float32, size int64) error {
	if part == 0 {
		return nil
	}
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if s.exceedsShare(ownerShare, size, func() int64 { return int64(float64(part) * float64(s.room.later)) }) {
		const text = "%s: the pass's owner has their share of %s, which keeps the rest for others and for data taking"
		return wire.Errorf(http.StatusInsufficientStorage, text, cluster.StoreFull, s.Self.Name)
	}
	return nil
}

func (s *store) errFull(reserve float64) error {
	if reserve == 0 {
		return disk.ErrFull
	}
	const text = "%s: %s keeps its last %.0f%% for data taking"
	return wire.Errorf(http.StatusInsufficientStorage, text, cluster.StoreFull, s.Self.Name, 100*reserve)
}

// exceedsShare reports whether so many more bytes would take a holder beyond its share. The caller holds room.mu.
func (s *store) exceedsShare(share, size int64, held func() int64) bool {
	used, free := s.storage.Disk.Usage()
	capacity := used + free + s.storage.Disk.Promised()
	limit := share * (free - size - int64(cluster.PromptReserve*float64(capacity)))
	if capacity-free < limit {
		return false // which spares a store with much room the count of every series
	}
	if r := &s.room; time.Since(r.counted) > tidyEvery {
		r.byPass, r.later, r.counted = map[string]int64{}, 0, time.Now()
		for series, holding := range s.storage.Disk.Holdings() {
			if series.Discardable() {
				r.byPass[series.Pass] += holding.Bytes
			}
		}
		for pass, bytes := range r.byPass {
			if !s.Config.Now().TakesData(pass) {
				r.later += bytes
			}
		}
	}
	return held()+size > limit
}

// leaves reports whether a copy would leave a share of a disk free.
func leaves(v *disk.Volume, reserve float64, size int64) bool {
	used, free := v.Usage()
	return v.Problem() == nil && outputFits(reserve, size, used, free, v.Promised())
}

// outputFits keeps outputs out of a reserve. A worker may also begin uploads and never end them,
// so the room that is left beyond the reserve must be as large as all that is promised to unfinished copies.
func outputFits(reserve float64, size, used, free, promised int64) bool {
	left, unfinished := free-size, promised+size
	return float64(left-unfinished) >= reserve*float64(used+free+promised)
}
