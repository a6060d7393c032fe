package buffer

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

var errNoRoom = errors.New("the buffer is full of frames that no site has been able to take")

// elsewhereWait is the longest that a frame waits for room, if its sender has another buffer to try.
const elsewhereWait = 500 * time.Millisecond

// maxFrames is how many frames a buffer may have. Each takes about 2 kB of memory, however small it is.
func maxFrames(capacity int64) int { return int(min(max(capacity/(4*frame.KiB), 1<<15), 1<<20)) }

// admission is the uploads that have room in the buffer, or wait for it. It is guarded by buffer.mu.
type admission struct {
	placed int           // uploads that have room, and so count as frames
	queue  list.List     // of *waiter, in order of arrival
	spare  chan struct{} // closed when spare frames are to look for room again; nil if none waits
}

// asNewcomer runs f under mu. Uploads that have no room yet ask for that lock
// one at a time, or thousands of them would stand before the work that makes room.
func (b *buffer) asNewcomer(f func()) {
	b.newcomers.Lock()
	defer b.newcomers.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

// A waiter is an upload that waits for room.
type waiter struct {
	upload  *upload
	size    int64
	wait    *custody.Wait
	since   time.Time
	granted chan struct{}
}

func (a *admission) longestWait() time.Duration {
	if a.queue.Len() == 0 {
		return 0
	}
	return time.Since(a.queue.Front().Value.(*waiter).since)
}

// admit lets an upload in, with room for the length that it has declared. The caller must then dismiss it.
func (b *buffer) admit(ctx context.Context, u *upload) error {
	if !b.door.begin(u.wait > 0) {
		return errTooFast
	}
	err := b.reserve(ctx, u, max(u.size, 0))
	if err != nil {
		b.dismiss(u)
	}
	return err
}

// dismiss ends an upload, and gives back whatever room its frame has not taken.
func (b *buffer) dismiss(u *upload) {
	b.door.end()
	if u.placed {
		b.tell(func(c *custody.Custody) {
			c.Unreserve(u.reserved)
			b.admission.placed--
		})
	}
}

// reserve makes room for an upload of the given size, unless it has that room already.
// Uploads that wait get room in their order, or a large frame would be overtaken until it was refused.
func (b *buffer) reserve(ctx context.Context, u *upload, size int64) error {
	if u.placed && u.reserved == size {
		return nil
	}
	if u.spare {
		return b.reserveSpare(ctx, u, size)
	}
	w := &waiter{upload: u, size: size, since: time.Now(), granted: make(chan struct{})}
	var queued *list.Element
	var patience time.Duration
	b.asNewcomer(func() {
		w.wait, queued = b.custody.BeginWait(time.Now(), size), b.admission.queue.PushBack(w)
		patience = max(u.wait, b.custody.Patience(time.Now()))
		b.offerRoom()
	})
	if u.elsewhere {
		patience = min(patience, elsewhereWait)
	}
	clock.SleepUntil(ctx, w.granted, patience)
	if u.wait == 0 && !u.elsewhere && patience > 0 {
		b.waitOn(ctx, w)
	}
	if !clock.Signalled(w.granted) {
		b.asNewcomer(func() { b.lastTry(ctx, queued) })
	}
	if !clock.Signalled(w.granted) {
		return cmp.Or(ctx.Err(), errNoRoom)
	}
	return nil
}

// waitOn keeps an upload in the queue for as long as the sites keep pace with the detector.
func (b *buffer) waitOn(ctx context.Context, w *waiter) {
	const soon, lookEvery = 100 * time.Millisecond, time.Second
	for !clock.Signalled(w.granted) && ctx.Err() == nil {
		var left time.Duration
		b.asNewcomer(func() { left = b.custody.WaitLeft(time.Now(), w.wait) })
		if left < soon {
			return
		}
		clock.SleepUntil(ctx, w.granted, min(left, lookEvery))
	}
}

// lastTry ends a wait. The upload takes whatever room there is, whoever is before it. The caller holds mu.
func (b *buffer) lastTry(ctx context.Context, queued *list.Element) {
	if w := queued.Value.(*waiter); !clock.Signalled(w.granted) {
		if !b.grant(w) && ctx.Err() == nil {
			b.overdraw(w)
		}
		b.admission.queue.Remove(queued)
		b.offerRoom() // to those that waited behind it
	}
}

// reserveSpare is reserve for a frame that gives way to all in the queue.
func (b *buffer) reserveSpare(ctx context.Context, u *upload, size int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	waiting, cancel := context.WithTimeout(ctx, max(u.wait, b.custody.Patience(time.Now())))
	defer cancel()
	for b.admission.queue.Len() > 0 || !b.fewFrames(0.5) || !b.custody.ReserveSpare(size) {
		if waiting.Err() != nil {
			return cmp.Or(ctx.Err(), errNoRoom)
		}
		if b.admission.spare == nil {
			b.admission.spare = make(chan struct{})
		}
		room := b.admission.spare
		b.mu.Unlock()
		clock.Await(waiting, room)
		b.mu.Lock()
	}
	b.place(u, size)
	return nil
}

// offerRoom gives room to the uploads at the front of the queue, and wakes no others in it. The caller holds mu.
func (b *buffer) offerRoom() {
	for b.admission.queue.Len() > 0 {
		front := b.admission.queue.Front()
		if !b.grant(front.Value.(*waiter)) {
			return
		}
		b.admission.queue.Remove(front)
	}
	if b.admission.spare != nil {
		close(b.admission.spare)
		b.admission.spare = nil
	}
}

func (b *buffer) grant(w *waiter) bool {
	if !w.upload.placed && !b.fewFrames(1) || !b.custody.Grant(w.size, !b.owns(w.upload.key.Stream)) {
		return false
	}
	b.place(w.upload, w.size)
	close(w.granted)
	return true
}

// overdraw is grant for a frame that would otherwise be refused for good. Those before it get such room first,
// or it would put off the room that they are waiting for.
func (b *buffer) overdraw(last *waiter) {
	mayOverdraw := func(u *upload) bool { return !u.elsewhere && b.owns(u.key.Stream) }
	if !mayOverdraw(last.upload) {
		return
	}
	for next := b.admission.queue.Front(); !clock.Signalled(last.granted); {
		queued, w := next, next.Value.(*waiter)
		if next = next.Next(); !mayOverdraw(w.upload) {
			continue
		}
		if !w.upload.placed && !b.fewFrames(1) || !b.custody.Overdraw(time.Now(), last.wait, w.size) {
			return
		}
		b.place(w.upload, w.size)
		close(w.granted)
		b.admission.queue.Remove(queued)
	}
}

func (b *buffer) place(u *upload, size int64) {
	if !u.placed {
		b.admission.placed++
	}
	u.placed, u.reserved = true, size
}

// fewFrames reports whether the buffer has less than a share of the frames that it may have. The caller holds mu.
func (b *buffer) fewFrames(share float64) bool {
	return float64(b.custody.Frames()+b.admission.placed) < share*float64(maxFrames(int64(b.Self.Capacity)))
}

// pin decides a frame's mark. Pins have the same share of the number of frames as of the capacity.
func (b *buffer) pin(u *upload, size int64) frame.Mark {
	b.mu.Lock()
	defer b.mu.Unlock()
	if u.spare || !b.fewFrames(b.Config.Now().PinShare) {
		return frame.Unpinned
	}
	return b.custody.Pin(size)
}
