package buffer

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
)

// noteWriting records that an upload has its room, and is being read and written until done is called.
func (b *buffer) noteWriting(u *upload) (done func()) {
	b.writing.Store(u, time.Now())
	return func() { b.writing.Delete(u) }
}

// look describes the frames that are coming in, and those that have yet to go out.
func (b *buffer) look() queueing.Look {
	now := time.Now()
	b.mu.Lock()
	l := queueing.Look{Queue: b.custody.Frames(), Oldest: b.custody.OldestUnplaced(now), Taken: b.taken}
	b.mu.Unlock()
	for u, began := range b.writing.Range {
		if age := now.Sub(began.(time.Time)); age > l.Upload {
			if l.Upload, l.WaitsFor = age, queueing.Disk; u.(*upload).reading.Load() {
				l.WaitsFor = queueing.Source
			}
		}
	}
	return l
}
