package store

import (
	"context"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// maxArrivals is over an hour of a store's frames at Halcyon, in under a megabyte.
const maxArrivals = 8192

// arrivals remembers how the latest frames came, for `butterfly where`. It is a ring with no index, so that noting a
// frame costs next to nothing, and only a question pays for the search. See journal/a-frames-stages.md.
type arrivals struct {
	mu    sync.Mutex
	ring  []arrival
	count int
}

type arrival struct {
	key frame.Key
	protocol.Arrival
}

// note is told of a copy that has just become durable, and when its last byte had come.
func (a *arrivals) note(c frame.Copy, t *turn, received time.Time) {
	if !c.Key.Series().Raw() {
		return
	}
	fetching := time.Since(t.began)
	times := protocol.Arrival{From: t.from, Transfer: received.Sub(t.began)}
	times.Sync = fetching - times.Transfer
	times.Queue = max(clock.Now().Sub(time.UnixMilli(c.Closed))-fetching, 0)
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.ring) < maxArrivals {
		a.ring = append(a.ring, arrival{})
	}
	a.ring[a.count%maxArrivals] = arrival{c.Key, times}
	a.count++
}

// of answers protocol.Arrivals, with the oldest first.
func (a *arrivals) of(_ context.Context, _ wire.Peer, key frame.Key) (found []protocol.Arrival, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := a.count - len(a.ring); i < a.count; i++ {
		if one := &a.ring[i%maxArrivals]; one.key == key {
			found = append(found, one.Arrival)
		}
	}
	return found, nil
}
