package buffer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// maxUploads is how many uploads may be waiting for room, for the disk or for the sites. Each has a connection, so
// without a bound a sender that is too fast opens one for every frame, and the handshakes take all the processors.
// It is 17 s of frames from 240 streams, which outlasts a disk's hang.
const maxUploads = 4096

// refusalBatch is how many refusals a processor answers before all other work has its turn. Each answer brings the next
// request. The stores would take a wait behind thousands of those for a full link, and all but stop fetching.
const refusalBatch = 64

var errTooFast = fmt.Errorf("frames are coming faster than they can be passed on, and %w", errNoRoom)

// The door keeps track of the requests under way. It has its own lock, so that a refusal never holds up custody.
type door struct {
	mu       sync.Mutex
	arriving map[frame.Key]chan struct{} // each is closed when its request ends
	uploads  int                         // those that were let in
	// shedding is set from when there are maxUploads until half of them have ended. Giving each free place to the next
	// frame would cut every stream into short gaps, and all records and inventories cost as much as they have gaps.
	shedding bool
	fence    fence

	turnedAway  int64
	lastRefusal string
}

// enter waits until no other request has the frame's name.
func (d *door) enter(ctx context.Context, key frame.Key) (leave func(), err error) {
	d.mu.Lock()
	for other := d.arriving[key]; other != nil; other = d.arriving[key] {
		d.mu.Unlock()
		if !clock.Await(ctx, other) {
			return nil, ctx.Err()
		}
		d.mu.Lock()
	}
	defer d.mu.Unlock()
	if d.arriving == nil {
		d.arriving = map[frame.Key]chan struct{}{}
	}
	d.arriving[key] = make(chan struct{})
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		close(d.arriving[key])
		delete(d.arriving, key)
	}, nil
}

// begin lets an upload in, unless there are too many. A sender that has asked to wait is slowed, and not refused.
func (d *door) begin(patient bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shedding = d.uploads >= maxUploads || d.shedding && d.uploads > maxUploads/2
	if d.shedding && !patient {
		return false
	}
	d.uploads++
	return true
}

func (d *door) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.uploads--
}

func (d *door) turnAway(answer string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.turnedAway++
	d.lastRefusal = answer
}

func (d *door) gauges() inventory.Gauges {
	d.mu.Lock()
	defer d.mu.Unlock()
	arriving := slices.Collect(maps.Keys(d.arriving))
	return inventory.Gauges{
		Arriving: arriving, TurnedAway: d.turnedAway, LastRefusal: d.lastRefusal, Fenced: d.fence.closed(),
	}
}
