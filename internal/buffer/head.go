package buffer

import (
	"bytes"
	"context"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// headBlock is the unit in which a head grows, so that its memory follows what has arrived, and is used again.
const headBlock = 32 * frame.KiB

var headBlocks = sync.Pool{New: func() any { return new(make([]byte, 0, headBlock)) }}

// A headBudget bounds the memory of all uploads of unknown length, which can reserve no room until they have ended.
type headBudget struct {
	blocks chan struct{} // has an item for each block in use
	// overdraft has an item while one upload goes beyond the budget. Otherwise all might wait, each half read.
	overdraft chan struct{}
}

func newHeadBudget(size int64) *headBudget {
	return &headBudget{make(chan struct{}, (size+headBlock-1)/headBlock), make(chan struct{}, 1)}
}

// A head is all that has been read of an upload. A disk can fail, hang or fill at any
// point of a frame, and what it was given cannot be had back, so the frame is relayed from this.
type head struct {
	blocks []*[]byte
	size   int64

	budget    *headBudget // nil if the upload has reserved its room
	charged   int
	overdrawn bool
	// Beyond the budget, a head is dropped, and the upload goes on to the disk alone.
	// But once it is the only copy, it waits for memory, for as long as onlyCopy lasts.
	dropped  bool
	onlyCopy context.Context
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
	if h.onlyCopy == nil {
		h.free()
		h.dropped = true
		return nil
	}
	select {
	case h.budget.blocks <- struct{}{}:
		h.charged++
	case h.budget.overdraft <- struct{}{}:
		h.overdrawn = true
	case <-h.onlyCopy.Done():
		return h.onlyCopy.Err()
	}
	return nil
}

// moveTo empties the head into data, for which it stays charged until it is freed.
func (h *head) moveTo(data *bytes.Buffer) {
	for _, block := range h.blocks {
		data.Write(*block)
	}
	h.recycle()
}

func (h *head) recycle() {
	for _, block := range h.blocks {
		*block = (*block)[:0]
		headBlocks.Put(block)
	}
	h.blocks, h.size = nil, 0
}

func (h *head) free() {
	h.recycle()
	for ; h.charged > 0; h.charged-- {
		<-h.budget.blocks
	}
	if h.overdrawn {
		<-h.budget.overdraft
		h.overdrawn = false
	}
}
