package buffer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// While its disk is full or out of service, a buffer relays: it keeps each frame in memory, and
// answers the detector only once custody lets the frame go. The frame is then
// durable on two stores, which is more than the buffer's disk would have given.

var errNotRelayed = errors.New("the buffer's disk is full or out of service, and the sites did not confirm the frame; send it again")

// A relayed frame is one that the buffer has only in memory.
type relayed struct {
	copy     frame.Copy
	data     []byte
	released chan struct{}
	since    time.Time
	read     bool // by a store, which may therefore have it
	onDisk   bool // after all, so it was released although no store need have it
}

// relay takes a frame without the disk, unless it differs from the earlier copies. Some of it may have been read already.
func (b *buffer) relay(ctx context.Context, u *upload, head *head, earlier []frame.Copy) (frame.Sum, error) {
	data, err := u.readWhole(ctx, head)
	r := &relayed{data: data, since: time.Now(), released: make(chan struct{})}
	r.copy = frame.Copy{
		Key: u.key, Sum: u.attributes.Mix(frame.SumOf(r.data)), Adler: u.adler.Sum32(), Size: int64(len(r.data)),
		Closed: u.closed.UnixMilli(), Mark: frame.Unpinned, Attributes: u.attributes,
	}
	if err := u.judge(err, r.copy.Sum, earlier); err != nil {
		return r.copy.Sum, err
	}
	if err := b.reserve(ctx, u, r.copy.Size); err != nil {
		return r.copy.Sum, err
	}
	head.free()
	r.copy.Origin = b.originOf(u)
	b.tell(func(c *custody.Custody) {
		b.relaying[u.key] = r
		c.Relay(time.Now(), r.copy)
		u.reserved = 0 // the room is the frame's now
	})

	var released bool
	wait := u.wait
	if u.elsewhere {
		wait = 0
	}
	u.await(func() { released = b.awaitRelease(ctx, r, wait) })
	if released {
		b.rememberSeen(u.key.Series(), frame.SetOf(u.key.N))
		if !r.onDisk {
			b.relayedSums.Add(u.key, r.copy)
		}
		b.metrics.relayed.Inc()
		return r.copy.Sum, nil
	}
	var read bool
	b.tell(func(c *custody.Custody) {
		read = r.read
		delete(b.relaying, u.key)
		b.cancel(c.EndRelay(u.key))
		c.Retake(r.copy.Size)
		u.reserved = r.copy.Size
	})
	// The disk may be back by now. The detector may never send the frame again.
	u.body = bytes.NewReader(r.data)
	u.adler.Reset()
	head.dropped = true
	sum, err := b.write(ctx, u, head, earlier)
	if nowhere := !read && len(earlier) == 0; err == nil || nowhere && errors.Is(err, disk.ErrFull) {
		return sum, err // a full disk has room for the record of a refusal
	}
	return r.copy.Sum, fmt.Errorf("%s: %w", u.key, errNotRelayed) // no refusal, since a store may have it
}

func (b *buffer) hearsAStore() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.custody.HearsAStore()
}

// longestWait is for how long a frame has waited for room, or for a store to begin its relay. The caller holds mu.
func (b *buffer) longestWait() time.Duration {
	longest := b.admission.longestWait()
	for _, r := range b.relaying {
		if !r.read {
			longest = max(longest, time.Since(r.since))
		}
	}
	return longest
}

// readWhole reads the rest of an upload into memory, and returns all of it.
func (u *upload) readWhole(ctx context.Context, head *head) ([]byte, error) {
	if u.size < 0 {
		head.onlyCopy, head.request = true, ctx
		if _, err := io.Copy(head, u); err != nil {
			return nil, err
		}
	}
	data := bytes.NewBuffer(make([]byte, 0, max(u.size, head.size)+bytes.MinRead))
	head.moveTo(data)
	_, err := data.ReadFrom(u)
	return data.Bytes(), err
}

// awaitRelease reports whether the sites took a relayed frame in time. The sender may have asked to wait longer.
// While no site answers, a frame that finds the disk full waits no longer than one that finds the buffer full.
func (b *buffer) awaitRelease(ctx context.Context, r *relayed, wait time.Duration) bool {
	timeout, roomless := time.After(max(wait, timing.Relay+custody.Crossing(r.copy.Size))), time.After(max(wait, custody.RoomWait))
	for {
		select {
		case <-r.released:
			return true
		case <-timeout:
			return false
		case <-ctx.Done():
			return false
		case <-roomless:
			b.mu.Lock()
			hopeless := !r.read && !b.custody.HearsAStore()
			b.mu.Unlock()
			if hopeless && b.storage.Disk.Problem() == nil {
				return false
			}
		}
	}
}

// endRelays answers the uploads of the released frames that were relayed, and returns the others. The caller holds mu.
func (b *buffer) endRelays(released []frame.Copy) (onDisk []frame.Copy) {
	for _, c := range released {
		r := b.relaying[c.Key]
		if r == nil || r.copy != c {
			onDisk = append(onDisk, c)
			continue
		}
		b.acknowledge(r)
	}
	return onDisk
}

// foundOnDisk answers the upload of a frame that is being relayed, if the write that was given up has made it durable after all. The caller holds mu.
func (b *buffer) foundOnDisk(c frame.Copy) {
	if r := b.relaying[c.Key]; r != nil && r.copy.Sum == c.Sum && r.copy.Closed == c.Closed {
		b.cancel(b.custody.EndRelay(c.Key))
		r.onDisk = true
		b.acknowledge(r)
	}
}

func (b *buffer) acknowledge(r *relayed) {
	delete(b.relaying, r.copy.Key)
	b.taken += r.copy.Size
	close(r.released)
}

func pieceOf(c frame.Copy, data []byte, p protocol.Piece) protocol.PieceSource {
	rest := data[min(p.Offset, c.Size):]
	return relayReader{bytes.NewReader(rest[:min(p.Length, int64(len(rest)))]), c}
}

// A relayReader gives a store bytes that are only in memory.
type relayReader struct {
	*bytes.Reader
	copy frame.Copy
}

func (r relayReader) Copy() frame.Copy { return r.copy }
func (r relayReader) Close() error     { return nil }
