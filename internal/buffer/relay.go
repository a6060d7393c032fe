package buffer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// While its disk is full or out of service, a buffer relays: it keeps each frame in memory, and
// answers the detector only once custody lets the frame go. The frame is then
// durable on two stores, which is more than the buffer's disk would have given.

var (
	errNotRelayed      = errors.New("the buffer's disk is full or out of service, and the sites did not confirm the frame; send it again")
	errFilledMeanwhile = errors.New("the buffer's disk filled up during the upload; send the frame again")
)

// A relayed frame is one that the buffer has only in memory.
type relayed struct {
	copy     frame.Copy
	data     []byte
	released chan struct{}
	read     bool // by a store, which may therefore have it
}

// A head is the first bytes of an upload. A disk that has just failed is
// found out only by writing to it, and the frame can then still be relayed.
type head struct {
	data []byte
	read int
	all  bool // it keeps every byte
}

var heads = sync.Pool{New: func() any { return &head{} }}

func newHead(all bool) *head {
	if all {
		return &head{all: true}
	}
	return heads.Get().(*head)
}

func (h *head) Write(p []byte) (int, error) {
	h.read += len(p)
	if h.all || h.read <= disk.WriteBehind {
		h.data = append(h.data, p...)
	}
	return len(p), nil
}

// whole reports whether it has all that was read.
func (h *head) whole() bool { return h.read == len(h.data) }

func (h *head) free() {
	if !h.all {
		h.data, h.read = h.data[:0], 0
		heads.Put(h)
	}
}

// relay takes a frame without the disk, unless it differs from the earlier copies. Some of it may have been read already.
func (b *buffer) relay(ctx context.Context, u *upload, head []byte, earlier []frame.Copy) (frame.Sum, error) {
	data := bytes.NewBuffer(append(make([]byte, 0, max(u.size, 0)+bytes.MinRead), head...))
	_, err := data.ReadFrom(u)
	r := &relayed{data: data.Bytes(), released: make(chan struct{})}
	r.copy = frame.Copy{
		Key: u.key, Sum: frame.SumOf(r.data), Adler: u.adler.Sum32(), Size: int64(len(r.data)),
		Closed: u.closed.UnixMilli(), Mark: frame.Unpinned, Origin: u.origin,
	}
	if err := u.judge(err, r.copy.Sum, earlier); err != nil {
		return r.copy.Sum, err
	}
	if err := b.reserve(ctx, u, r.copy.Size); err != nil {
		return r.copy.Sum, err
	}
	b.tell(func(c *custody.Custody) {
		b.relaying[u.key] = r
		c.Relay(time.Now(), r.copy)
		u.reserved = 0 // the room is the frame's now
	})

	if b.awaitRelease(ctx, r, u.wait) {
		b.storage.Remember(inventory.Records{Series: []inventory.SeriesRecord{{Series: u.key.Series(), Record: inventory.Record{Seen: frame.SetOf(u.key.N)}}}})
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
	sum, err := b.write(ctx, u, io.Discard, earlier)
	if nowhere := !read && len(earlier) == 0; err == nil || nowhere && errors.Is(err, disk.ErrFull) {
		return sum, err // a full disk has room for the record of a refusal
	}
	return r.copy.Sum, fmt.Errorf("%s: %w", u.key, errNotRelayed) // no refusal, since a store may have it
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
		b.acknowledge(r)
	}
}

func (b *buffer) acknowledge(r *relayed) {
	delete(b.relaying, r.copy.Key)
	b.taken += r.copy.Size
	close(r.released)
}

// A relayReader gives a store the bytes of a relayed frame.
type relayReader struct {
	*bytes.Reader
	copy frame.Copy
}

func (r relayReader) Copy() frame.Copy { return r.copy }
func (r relayReader) Close() error     { return nil }
