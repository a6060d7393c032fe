package buffer

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// outageAfter is how long frames may come while no store takes one, before that is an outage. Senders count alike.
const outageAfter = 2 * time.Second

// An outage remembers the last frame that came while no site was taking any. It is guarded by buffer.mu.
// Sites that return take the oldest frames first, so until they have that one, no sender should wait for a newer copy.
type outage struct {
	since time.Time // when the first frame came after a store had last taken one
	last  frame.Copy
}

func (o *outage) came(now time.Time, c frame.Copy, sitesAreTaking bool) {
	if o.since.IsZero() {
		o.since = now
	}
	if !sitesAreTaking && now.Sub(o.since) >= outageAfter {
		o.last = c
	}
}

func (o *outage) taken() { o.since = time.Time{} }

// recovered is told of the unsaved frames that a start has found. They are a backlog too, unless they are so few
// that they may only have been waiting for their second site. Senders must not forget frames after every crash.
func (o *outage) recovered(unsaved []frame.Copy) {
	if len(unsaved) == 0 {
		return
	}
	byAge := func(a, b frame.Copy) int { return cmp.Compare(a.Closed, b.Closed) }
	first, last := slices.MinFunc(unsaved, byAge), slices.MaxFunc(unsaved, byAge)
	if last.Closed-first.Closed >= (timing.SecondSite + outageAfter).Milliseconds() {
		o.last = last
	}
}

// hasBacklog reports whether only the buffer has the last frame of an outage.
func (b *buffer) hasBacklog() bool {
	b.mu.Lock()
	last := b.outage.last
	b.mu.Unlock()
	if last.Key == (frame.Key{}) {
		return false
	}
	copied, here := b.copied(last.Key, last.Sum)
	return here && !copied
}
