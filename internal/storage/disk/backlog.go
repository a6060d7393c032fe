package disk

import (
	"math"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// backlogMemory is for about how much of its busy time a disk's rate is remembered. An idle hour teaches nothing.
const backlogMemory = time.Second

// guessWeight is how many bytes the guess of usualRate weighs. No disk seems to write less in a second.
const guessWeight = 16 * frame.KiB

// A backlog is the bytes of copies that a disk has been given and has yet to write, and how quickly it has lately got through such.
type backlog struct {
	mu            sync.Mutex
	bytes         int64
	at            time.Time // up to which busy is counted
	written, busy float64
}

// give notes that some bytes now wait for the disk.
func (b *backlog) give(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes == 0 {
		b.at = time.Now()
	}
	b.bytes += bytes
}

// done notes that they no longer do.
func (b *backlog) done(bytes int64) {
	if bytes == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	took := now.Sub(b.at).Seconds()
	kept := math.Exp(-took / backlogMemory.Seconds())
	// A write weighs no more than the memory. A hang would otherwise outweigh the little that the disk is given after it, for minutes.
	weight := backlogMemory.Seconds() / max(took, backlogMemory.Seconds())
	b.bytes, b.at, b.written, b.busy = b.bytes-bytes, now, b.written*kept+weight*float64(bytes), b.busy*kept+weight*took
}

// read returns the waiting bytes, and the rate in bytes a second.
func (b *backlog) read() (bytes int64, rate float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes, (b.written + guessWeight) / (b.busy + guessWeight/float64(usualRate))
}

// timeFor is how long some bytes may take. A disk that has written nothing yet may be as slow as any.
func (b *backlog) timeFor(bytes int64) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	seconds := float64(bytes) / guessWeight
	if b.written > 0 {
		seconds = min(seconds, float64(bytes)*b.busy/b.written)
	}
	return time.Duration(seconds * float64(time.Second))
}

// Writing reports whether the disk has been given bytes that it has yet to write.
func (v *Volume) Writing() bool {
	if v.Problem() != nil {
		return false
	}
	bytes, _ := v.disk.backlog.read()
	return bytes > 0
}

// Backlogs tells of each disk in service how many bytes wait to be written, and how many it writes in a second.
func (a *Array) Backlogs(tell func(dir string, bytes int64, rate float64)) {
	for _, v := range a.volumes {
		if v.Problem() == nil {
			bytes, rate := v.disk.backlog.read()
			tell(v.Dir, bytes, rate)
		}
	}
}
