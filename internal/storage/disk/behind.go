package disk

import (
	"sync/atomic"
	"time"
)

// A run is at most runParts, and about runTime of its disk. A spinning disk then spends a tenth of its time
// on moving between copies, and a slow one still finishes a write often enough not to be taken for hung.
const runParts, runTime = 10, 100 * time.Millisecond

// A quick disk is given gatherParts at a time, or what it writes in gatherTime, since each write costs the processor
// several wake-ups. See journal/cost-of-a-byte.md.
const gatherParts, gatherTime = 4, 10 * time.Millisecond

// A writeBehind writes the parts of one copy in the background. Those that arrive during
// one write make the next, so the busier a disk is, the larger its operations. Nothing waits for a timer.
type writeBehind struct {
	disk     *Disk
	gathered []part
	queue    chan part
	broken   atomic.Bool
	result   chan error
}

// A part is bytes to write, and the window to give back afterwards, if any.
type part struct {
	bytes  []byte
	window window
}

func (d *Disk) writeBehind(f file, offset int64) *writeBehind {
	b := &writeBehind{disk: d, queue: make(chan part, runParts-1), result: make(chan error, 1)}
	go func() {
		var err error
		for first := range b.queue {
			run, size := []part{first}, int64(len(first.bytes))
			for len(b.queue) > 0 && len(run) < runParts && d.pace.timeFor(size) < runTime {
				next := <-b.queue
				run, size = append(run, next), size+int64(len(next.bytes))
			}
			if err == nil {
				written := d.pace.time(size)
				err = f.WriteRun(bytesOf(run), offset)
				written()
				b.broken.Store(err != nil)
			}
			for _, p := range run {
				p.window.giveBack()
			}
			d.backlog.done(size)
			offset += size
		}
		b.result <- err
	}()
	return b
}

// add has a chunk written, with some of those that follow it or at finish.
func (b *writeBehind) add(p part) {
	b.gathered = append(b.gathered, p)
	if n := len(b.gathered); n == gatherParts || b.disk.pace.timeFor(int64((n+1)*chunkSize)) > gatherTime {
		b.flush()
	}
}

func (b *writeBehind) flush() {
	for _, p := range b.gathered {
		b.disk.backlog.give(int64(len(p.bytes)))
		b.queue <- p
	}
	b.gathered = b.gathered[:0]
}

func bytesOf(run []part) (all [][]byte) {
	for _, p := range run {
		all = append(all, p.bytes)
	}
	return all
}

// failed reports whether a write has failed already. The parts after it are dropped.
func (b *writeBehind) failed() bool { return b != nil && b.broken.Load() }

// hasRoom reports whether another part would be queued at once.
func (b *writeBehind) hasRoom() bool {
	return b != nil && len(b.gathered)+len(b.queue) < cap(b.queue) && !b.failed()
}

// finish waits for the last part, and returns the first error.
func (b *writeBehind) finish() error {
	b.flush()
	close(b.queue)
	return <-b.result
}
