package disk

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// Garbage gathers for this long, so that neighbours go in one call.
	reclaimPeriod = 200 * time.Millisecond

	// A segment with this much garbage, or half garbage, is sealed so that it can go.
	sealAtGarbage = 1 << 20

	// Scraps are remembered for this many files. In the others, a block that
	// two dead copies shared stays until the whole file goes.
	maxScrapFiles = 256

	// Copies leave this much of a filesystem free, and a hundredth of what they take. The log needs
	// it to grow and to be replaced at a checkpoint. Without that, its reserve would run out for good.
	indexRoom = 3 * reserve
)

// space decides when the room of dead records and pages goes back to the
// filesystem. It does no I/O.
type space struct {
	lastFile uint64
	writing  map[uint64]bool
	inUse    map[extent]int       // though perhaps dead
	garbage  map[uint64][]extent  // also has every file that may have died whole
	scraps   map[uint64]frame.Set // dead bytes that fill no whole block yet

	accounts accounts
	// abandoned says that a record was given up since the last snapshot, which is due
	// again. Otherwise the next Open would recover it, even after a later copy's deletion.
	abandoned bool
}

func newSpace() *space {
	return &space{writing: map[uint64]bool{}, inUse: map[extent]int{}, garbage: map[uint64][]extent{}, scraps: map[uint64]frame.Set{}, accounts: accounts{}}
}

// beginFile numbers a new data file, which is left alone until endFile.
func (s *space) beginFile() uint64 {
	s.lastFile++
	s.writing[s.lastFile] = true
	return s.lastFile
}

func (s *space) endFile(id uint64) {
	delete(s.writing, id)
	s.discard(extent{File: id})
}

// openFiles drops the accounts of the files that are finished, and gives the others to a snapshot.
func (s *space) openFiles() accounts {
	open := accounts{}
	for id := range s.writing {
		open[id] = s.accounts[id]
	}
	s.accounts = maps.Clone(open)
	return open
}

// abandon gives up records that may be intact, but that the log does not name.
func (s *space) abandon(records ...extent) {
	for _, at := range records {
		s.accounts.add(at)
		s.abandoned = true
	}
	s.discard(records...)
}

// use keeps an extent from being reclaimed.
func (s *space) use(at extent) { s.inUse[at]++ }

// letGo ends one use.
func (s *space) letGo(at extent) { decrement(s.inUse, at) }

func (s *space) discard(dead ...extent) {
	for _, at := range dead {
		s.garbage[at.File] = append(s.garbage[at.File], at)
	}
}

func (s *space) garbageIn(id uint64) (bytes int64) {
	for _, at := range s.garbage[id] {
		bytes += at.Length
	}
	return bytes
}

// A sweep is the room to give back in one file: some holes, or else all of it.
type sweep struct {
	file  uint64
	holes frame.Set
}

// collect hands out the garbage that nobody uses; live counts what the index
// has in each file. A file that is being written is left alone, for a punch
// would wait for its writes and make its readers wait too.
func (s *space) collect(live map[uint64]int) []sweep {
	busy := map[uint64]bool{}
	for at := range s.inUse {
		busy[at.File] = true
	}
	var sweeps []sweep
	for _, id := range slices.Sorted(maps.Keys(s.garbage)) {
		switch {
		case s.writing[id]:
		case live[id] == 0 && !busy[id]:
			delete(s.garbage, id)
			delete(s.scraps, id)
			sweeps = append(sweeps, sweep{file: id})
		default:
			if holes := s.takeHoles(id); !holes.Empty() {
				sweeps = append(sweeps, sweep{id, holes})
			}
			if live[id] == 0 && len(s.garbage[id]) == 0 {
				s.discard(extent{File: id}) // look again once it is out of use
			}
		}
	}
	if excess := len(s.scraps) - maxScrapFiles; excess > 0 {
		for _, id := range slices.Sorted(maps.Keys(s.scraps))[:excess] {
			delete(s.scraps, id)
		}
	}
	return sweeps
}

// takeHoles turns a file's garbage into whole blocks, and keeps the rest.
func (s *space) takeHoles(id uint64) (holes frame.Set) {
	garbage := s.garbage[id]
	delete(s.garbage, id)
	slices.SortFunc(garbage, func(a, b extent) int { return cmp.Compare(a.Offset, b.Offset) })
	var dead frame.Set
	for _, at := range garbage {
		if s.inUse[at] > 0 {
			s.discard(at)
		} else if at.Length > 0 && at.end() <= math.MaxUint32 { // a longer file has one copy, and dies whole
			dead = frame.Extend(dead, frame.Range{From: uint32(at.Offset), To: uint32(at.end())})
		}
	}
	dead = dead.Union(s.scraps[id])
	for _, r := range dead {
		if from, to := alignUp(int64(r.From)), alignDown(int64(r.To)); from < to {
			holes = append(holes, frame.Range{From: uint32(from), To: uint32(to)})
		}
	}
	s.scraps[id] = dead.Minus(holes)
	if s.scraps[id].Empty() {
		delete(s.scraps, id)
	}
	return holes
}

func (d *Disk) discard(dead ...extent) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.space.discard(dead...)
}

func (d *Disk) abandon(records ...extent) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.space.abandon(records...)
}

func (d *Disk) letGo(at extent) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.space.letGo(at)
}

// room is the bytes of the disk's copies, and how many more may be promised to new ones. That can be negative.
func (d *Disk) room() (used, room int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.index.used, d.free.Load() - max(d.promised.Load()-d.allocated.Load(), 0) - indexRoom - d.index.used/100
}

// measureRoom asks the filesystem what it has free. One that cannot say has failed, and must not pass for full.
func (d *Disk) measureRoom() {
	if free, err := d.fs.Free(); err == nil {
		d.free.Store(free)
	}
}

// retryRoom finds out whether a copy that the filesystem refused would fit by now. A quota shows in no other way.
func (d *Disk) retryRoom() {
	size := d.refused.Load()
	if size == 0 || d.failure() != nil {
		return
	}
	_ = d.fs.Remove(trialName) // a crash may have left it
	f, err := d.fs.Create(trialName, true)
	if err == nil {
		_, err = f.WriteAt(makeAligned(alignment), 0)
		err = errors.Join(err, f.Allocate(0, size), f.Sync(), f.Close(), d.fs.Remove(trialName))
	}
	if !errors.Is(err, ErrFull) {
		d.refused.CompareAndSwap(size, 0)
	}
}

func (d *Disk) reclaimUntilClosed() {
	defer close(d.stopped)
	ticker := time.NewTicker(reclaimPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			d.reclaim()
			d.measureRoom()
			d.retryRoom()
		case <-d.stop:
			return
		}
	}
}

// reclaim gives room back. It syncs nothing: what a crash undoes, the next Open finds again.
func (d *Disk) reclaim() {
	wasteful := func(s *segment) bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		garbage := d.space.garbageIn(s.id)
		return garbage >= min(sealAtGarbage, max(s.end/2, blockSize))
	}
	d.packed.seal(wasteful)
	d.aligned.seal(wasteful)

	d.mu.Lock()
	d.recents.expire(1)
	d.lastWritten.expire()
	sweeps := d.space.collect(d.index.files)
	d.mu.Unlock()
	if d.failure() != nil {
		return
	}
	for _, s := range sweeps {
		if err := d.sweep(s); err != nil && !errors.Is(err, os.ErrNotExist) {
			d.logger.Warn("room not given back", "error", err)
		}
	}
}

func (d *Disk) sweep(s sweep) error {
	if s.holes.Empty() {
		return d.fs.Remove(dataName(s.file))
	}
	f, err := d.fs.Open(dataName(s.file), false)
	if err != nil {
		return err
	}
	for _, hole := range s.holes {
		err = cmp.Or(f.Punch(int64(hole.From), int64(hole.To-hole.From)), err)
	}
	return errors.Join(err, f.Close())
}
