package disk

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// keptSeconds is how much of what it writes a store may keep, and meanSeconds is about how long a rate remembers.
const keptSeconds, meanSeconds = 1.5, 5

// A node keeps at most so many chunks, and so many bytes of smaller copies. It thus stays under 1 GB at any rate.
const maxKept, maxKeptSmall = 400, 48 * chunkSize

// An allowance bounds the memory of the recent copies on all of a node's disks. A buffer
// may keep whatever fits. A store's follows its load, so it keeps nothing if nobody reads its new copies.
type allowance struct {
	readSoon      bool
	written, read rate         // read counts a copy once, and only if it was still recent
	kept          atomic.Int64 // chunks
	keptSmall     atomic.Int64 // the bytes of smaller copies
}

// earned is how many bytes a store may keep. A site's workers read half of the frames, which earns the most.
func (a *allowance) earned() int64 {
	return int64(min(a.written.add(0), 2*a.read.add(0)) * keptSeconds)
}

// takeSmall reports whether a small copy may be kept, and counts it if so.
func (a *allowance) takeSmall(size int64) bool {
	if kept := a.keptSmall.Load() + size; kept > maxKeptSmall || !a.readSoon && kept > a.earned() {
		return false
	}
	a.keptSmall.Add(size)
	return true
}

// take reports whether one more chunk may be kept, and counts it if so.
func (a *allowance) take() bool {
	if !a.readSoon {
		limit := int(min(a.earned()/chunkSize, maxKept))
		if int(a.kept.Load()) >= limit {
			return false
		}
		growChunks(maxChunks + limit)
	}
	if freeChunks() < spareChunks {
		return false
	}
	a.kept.Add(1)
	return true
}

// A rate is a moving mean of bytes a second.
type rate struct {
	mu   sync.Mutex
	at   time.Time
	mean float64
}

func (r *rate) add(bytes int64) (mean float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.mean = r.mean*math.Exp(-now.Sub(r.at).Seconds()/meanSeconds) + float64(bytes)/meanSeconds
	r.at = now
	return r.mean
}
