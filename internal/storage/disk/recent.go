package disk

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
)

const (
	// recentTicks is how many reclaim periods a copy stays in memory, if it is not freed first.
	recentTicks = 10

	// minRecent is the size from which a copy is worth a chunk.
	minRecent = chunkSize / 4

	// spareChunks are never used to keep a recent copy.
	spareChunks = 24
)

// A recent is the first chunks of a copy, or all of them, still in the memory
// that they were hashed in and written from. It saves a buffer, which sends
// each frame twice just after writing it, two passes over the device. It saves
// a store the passes for a frame's worker and for its extra copy.
//
// The older ones are read first. So a newer copy evicts none, unless its upload needs the memory in any case.
type recent struct {
	chunks []window
	small  []byte // in their place, all of a copy that is not worth one
	users  atomic.Int32
	age    int
	read   bool // guarded by the Disk's mu, as age is
	within *allowance
}

func newRecent(within *allowance) *recent {
	r := &recent{within: within}
	r.users.Store(1)
	return r
}

// keep takes over a window that has the copy's bytes from an offset on, if there is memory to spare.
func (r *recent) keep(w window, offset int64) bool {
	if w.room() != chunkSize || offset != int64(len(r.chunks))*chunkSize || !r.within.take() {
		return false
	}
	r.chunks = append(r.chunks, w)
	return true
}

// keepSmall keeps all of a copy that is not worth a chunk, if there is memory to spare.
func (r *recent) keepSmall(data []byte, borrowed bool) {
	if len(data) == 0 || !r.within.takeSmall(int64(len(data))) {
		return
	}
	if r.small = data; borrowed {
		r.small = bytes.Clone(data)
	}
}

// from gives some bytes from an offset of a copy, or none.
func (r *recent) from(offset, size int64) []byte {
	if r != nil && r.small != nil {
		return r.small[offset:size]
	}
	i := offset / chunkSize
	if r == nil || i >= int64(len(r.chunks)) {
		return nil
	}
	return r.chunks[i][offset%chunkSize : min(size-i*chunkSize, chunkSize)]
}

func (r *recent) letGo() {
	if r != nil && r.users.Add(-1) == 0 {
		for _, w := range r.chunks {
			w.giveBack()
		}
		r.within.kept.Add(-int64(len(r.chunks)))
		r.within.keptSmall.Add(-int64(len(r.small)))
	}
}

// recents are a Disk's recent copies, by their records.
type recents map[extent]*recent

// add lists a copy even if none of it was kept, since a read of it shows that it should have been.
func (all recents) add(at extent, r *recent) {
	all[at] = r
	r.users.Add(1)
	r.within.written.add(at.Length)
}

// addRecent must come before anybody can hear of the copy.
func (d *Disk) addRecent(at extent, r *recent) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.recents.add(at, r)
}

// use gives nil, or a recent that the caller must let go of.
func (all recents) use(at extent) *recent {
	r := all[at]
	if r == nil {
		return nil
	}
	if !r.read {
		r.read = true
		r.within.read.add(at.Length)
	}
	r.users.Add(1)
	return r
}

func (all recents) drop(records ...extent) {
	for _, at := range records {
		all[at].letGo()
		delete(all, at)
	}
}

// evict drops copies, the newest first, until chunks are no longer short.
func (all recents) evict() {
	var records []extent
	for at, r := range all {
		if len(r.chunks) > 0 {
			records = append(records, at)
		}
	}
	slices.SortFunc(records, func(a, b extent) int {
		return cmp.Or(cmp.Compare(b.File, a.File), cmp.Compare(b.Offset, a.Offset))
	})
	for ; len(records) > 0 && freeChunks() < spareChunks; records = records[1:] {
		all.drop(records[0])
	}
}

// expire ages every copy by some ticks.
func (all recents) expire(ticks int) {
	for at, r := range all {
		r.age += ticks
		if !r.within.readSoon { // a store's worker comes at once or not at all, so its copies age three times as fast
			r.age += 2 * ticks
		}
		if r.age >= recentTicks {
			all.drop(at)
		}
	}
}
