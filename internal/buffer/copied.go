package buffer

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// firstCopies is the uploads with ?until=copied that wait for a store to take their frame. It is guarded by buffer.mu.
type firstCopies struct {
	waiting map[frame.Key][]chan struct{}
	// late is set from when such a wait runs out until a store takes a frame in time. Nobody waits meanwhile,
	// so that sites which have fallen behind do not slow the detector.
	late bool
}

// copyWait is how long a frame may take to reach a store, with nothing wrong.
func copyWait(size int64) time.Duration { return timing.FrameLate + custody.Crossing(size) }

// copied reports whether a second machine has had a frame's bytes, and whether they are on this buffer's disk.
func (b *buffer) copied(key frame.Key, sum frame.Sum) (copied, here bool) {
	b.mu.Lock()
	copied = b.custody.Copied(key, sum)
	b.mu.Unlock()
	copies, _ := b.storage.Disk.Stat(key) // a disk that cannot say has nothing to rely on
	i := slices.IndexFunc(copies, func(c frame.Copy) bool { return c.Sum == sum })
	if i < 0 { // one that is here has been kept anew since its relay, so those copies may be gone
		relayed, ok := b.relayedSums.Peek(key)
		return copied || ok && relayed.Sum == sum, false
	}
	released := copies[i].Mark == frame.Released
	return copied || released, !released
}

// awaitCopy reports whether a second machine has a frame that has just been received, or gets it soon.
func (b *buffer) awaitCopy(ctx context.Context, u *upload, sum frame.Sum) (copied bool) {
	if u.async {
		copied, _ = b.copied(u.key, sum)
		return copied
	}
	news := make(chan struct{}, 1)
	b.mu.Lock()
	hopeful := !b.firstCopies.late && b.custody.HearsAStore()
	b.firstCopies.waiting[u.key] = append(b.firstCopies.waiting[u.key], news)
	b.mu.Unlock()

	waiting, cancel := context.WithTimeout(ctx, copyWait(u.read))
	defer cancel()
	u.await(func() {
		copied, _ = b.copied(u.key, sum)
		for !copied && hopeful && clock.Await(waiting, news) {
			copied, _ = b.copied(u.key, sum)
		}
	})

	b.mu.Lock()
	defer b.mu.Unlock()
	b.firstCopies.leave(u.key, news)
	if hopeful && !copied && ctx.Err() == nil {
		b.firstCopies.late = true
	}
	return copied
}

func (f *firstCopies) leave(key frame.Key, news chan struct{}) {
	f.waiting[key] = slices.DeleteFunc(f.waiting[key], func(c chan struct{}) bool { return c == news })
	if len(f.waiting[key]) == 0 {
		delete(f.waiting, key)
	}
}

// taken is told of a frame that a store has.
func (f *firstCopies) taken(c frame.Copy) {
	if clock.Now().Sub(time.UnixMilli(c.Closed)) < copyWait(c.Size) {
		f.late = false
	}
	for _, news := range f.waiting[c.Key] {
		clock.Wake(news)
	}
}
