package link

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
)

// Describe completes a store's look at its copies with what the Queue knows of them. It decides nothing.
func (q *Queue[T]) Describe(now time.Time, l *queueing.Look) {
	for i, d := range q.Disks {
		if i == 0 || d.Rate < l.DiskRate {
			l.DiskRate = d.Rate
		}
	}
	l.LinkRate = q.grant.Rate
	if l.Queue == 0 {
		return
	}
	// Only a queueLimit makes the window less than a horizon of the rate.
	l.LinkQueues = q.grant.Window < int64(q.grant.Rate*horizon.Seconds())
	l.WaitsFor = q.waitsFor()
	if (l.WaitsFor == queueing.Credit || l.WaitsFor == queueing.Source) && q.inFlight(now) == 0 {
		l.Oldest = 0 // a cut, or a link that is full of others' copies, says nothing of this store
	}
}

// waitsFor says what holds up a store that has copies to finish. Those that have left the Queue are being synced.
func (q *Queue[T]) waitsFor() queueing.Cause {
	if q.Len() == 0 || q.diskUse > fullUse || slices.ContainsFunc(q.transfers, q.heldUp) {
		return queueing.Disk
	}
	if q.usesOver(fullUse) {
		return queueing.Network
	}
	var wanted int64
	for _, w := range q.wants() {
		wanted += w.Bytes
	}
	if wanted > q.grant.Credit {
		return queueing.Credit
	}
	return queueing.Source
}
