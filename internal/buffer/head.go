package buffer

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// headBlock is the unit in which a head grows, so that its memory follows what has arrived, and is used again.
const headBlock = 32 * frame.KiB

// maxHead is the largest frame that is kept in memory while the disk takes it. It is the default max_frame.
// If the disk fails in the middle of a larger one, its sender must repeat it.
const maxHead = 1000 * frame.MiB

// sharedHeads is how many bytes of uploads may be in memory, before those that can do without go to the disk alone.
// It is a little less than the disk has chunks to lend, so none of them is copied.
const sharedHeads = 256 * frame.MiB

// heads counts the declared bytes of the uploads that are kept in memory while the disk takes them.
type heads struct{ bytes atomic.Int64 }

// admit decides whether an upload keeps its head. A sender that waits for a second copy still has the frame,
// and repeats it if the disk fails. So its first upload has a head only while memory is plentiful.
// The repeat always has one, since a disk under a quota fails in the middle of every attempt.
func (all *heads) admit(h *head, u *upload, failedBefore bool) (end func()) {
	size := max(u.size, 0)
	needless := u.untilCopied && !failedBefore && size > 0
	if total := all.bytes.Add(size); h.dropped || size > maxHead || needless && total > sharedHeads {
		all.bytes.Add(-size)
		h.dropped, size = true, 0
	}
	return func() { all.bytes.Add(-size) }
}

var headBlocks = sync.Pool{New: func() any { return new(make([]byte, 0, headBlock)) }}

// A headBudget bounds the memory of all uploads of unknown length, which can reserve no room until they have ended.
type headBudget struct {
	blocks chan struct{} // has an item for each block in use
	// overdraft has an item while one upload goes beyond the budget. Otherwise all might wait, each half read.
	overdraft chan struct{}

	// diskHolds reports whether the disk has room for so many uploads, however long they turn out to be.
	diskHolds func(uploads int64) bool
	headless  atomic.Int64 // the uploads that count on that room
}

func newHeadBudget(size int64, diskHolds func(uploads int64) bool) *headBudget {
	blocks := make(chan struct{}, (size+headBlock-1)/headBlock)
	return &headBudget{blocks: blocks, overdraft: make(chan struct{}, 1), diskHolds: diskHolds}
}

// A head is all that has been read of an upload. A disk can fail, hang or fill at any
// point of a frame, and what it was given cannot be had back, so the frame is relayed from this.
type head struct {
	// Its start lies in the memory that the disk writes from, as far as that is lent. The rest is copied to blocks.
	borrowed []disk.Piece
	blocks   []*[]byte
	size     int64 // of the blocks

	budget    *headBudget // nil if the upload has reserved its room
	charged   int
	overdrawn bool
	// Beyond the budget, a head is dropped, and the upload goes on to the disk alone.
	// But if it is the only copy, or the disk may fill, it waits for memory, for as long as its request lasts.
	dropped, countsOnDisk, onlyCopy bool
	request                         context.Context
}

// A tee reads an upload for the disk, and adds it to a head.
type tee struct {
	from io.Reader
	head *head
}

func (t tee) Read(p []byte) (int, error) {
	n, err := t.from.Read(p)
	if n > 0 && !t.head.extend(p[:n]) {
		if _, err := t.head.Write(p[:n]); err != nil {
			return n, err
		}
	}
	return n, err
}

// Borrow makes a tee a disk.Borrower.
func (t tee) Borrow(p disk.Piece) {
	if h := t.head; h.size == 0 && !h.dropped {
		h.borrowed = append(h.borrowed, p)
	} else {
		p.Free()
	}
}

// extend adds bytes that were read into borrowed memory, just after the others. It reports whether they were.
func (h *head) extend(p []byte) bool {
	if len(h.borrowed) == 0 || h.size > 0 {
		return false
	}
	last := &h.borrowed[len(h.borrowed)-1]
	free := last.Bytes[len(last.Bytes):cap(last.Bytes)]
	if len(free) < len(p) || &free[0] != &p[0] {
		return false
	}
	last.Bytes = last.Bytes[:len(last.Bytes)+len(p)]
	return true
}

func (h *head) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0 && !h.dropped; {
		if h.size%headBlock == 0 {
			if err := h.charge(); err != nil || h.dropped {
				return len(p), err
			}
			h.blocks = append(h.blocks, headBlocks.Get().(*[]byte))
		}
		last := h.blocks[len(h.blocks)-1]
		n := min(len(rest), headBlock-len(*last))
		*last, rest = append(*last, rest[:n]...), rest[n:]
		h.size += int64(n)
	}
	return len(p), nil
}

// charge takes one more block from the budget.
func (h *head) charge() error {
	if h.budget == nil || h.overdrawn {
		return nil
	}
	select {
	case h.budget.blocks <- struct{}{}:
		h.charged++
		return nil
	default:
	}
	if !h.onlyCopy {
		if h.budget.diskHolds(h.budget.headless.Add(1)) {
			h.free()
			h.dropped, h.countsOnDisk = true, true
			return nil
		}
		h.budget.headless.Add(-1)
	}
	select {
	case h.budget.blocks <- struct{}{}:
		h.charged++
	case h.budget.overdraft <- struct{}{}:
		h.overdrawn = true
	case <-h.request.Done():
		return h.request.Err()
	}
	return nil
}

// moveTo empties the head into data, for which it stays charged until it is freed.
func (h *head) moveTo(data *bytes.Buffer) {
	for _, p := range h.borrowed {
		data.Write(p.Bytes)
	}
	for _, block := range h.blocks {
		data.Write(*block)
	}
	h.recycle()
}

func (h *head) recycle() {
	for _, p := range h.borrowed {
		p.Free()
	}
	for _, block := range h.blocks {
		*block = (*block)[:0]
		headBlocks.Put(block)
	}
	h.borrowed, h.blocks, h.size = nil, nil, 0
}

func (h *head) free() {
	h.recycle()
	for ; h.charged > 0; h.charged-- {
		<-h.budget.blocks
	}
	if h.countsOnDisk {
		h.budget.headless.Add(-1)
		h.countsOnDisk = false
	}
	if h.overdrawn {
		<-h.budget.overdraft
		h.overdrawn = false
	}
}
