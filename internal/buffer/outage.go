package buffer

import (
	"fmt"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// outageAfter is how long frames may come while no store takes one, before that is an outage. Senders count alike.
const outageAfter = 2 * time.Second

// outageNote names the disk's note of an outage's last frame.
const outageNote = "outage"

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

// noteOutage writes an outage's last frame down. Nothing else on the disk tells its backlog from that of slow sites,
// for which senders must wait. A note that is old or missing only has them wait sooner.
func (b *buffer) noteOutage() {
	b.mu.Lock()
	last := b.outage.last
	b.mu.Unlock()
	if _, free := b.storage.Disk.Usage(); last == b.outageNoted || free <= 0 { // the last room is for loss records
		return
	}
	if b.storage.Disk.PutNotes(map[string][]byte{outageNote: []byte(nameInNote(last))}) == nil {
		b.outageNoted = last
	}
}

func nameInNote(c frame.Copy) string { return fmt.Sprint(c.Key, " ", c.Closed) }

// recoverOutage looks for the noted frame among those that a start has found. The caller holds mu.
func (b *buffer) recoverOutage(found []frame.Copy) {
	for name, note := range b.storage.Disk.Notes() {
		if name != outageNote {
			continue
		}
		for _, c := range found {
			if c.Closed > b.outage.last.Closed && nameInNote(c) == string(note) &&
				!b.storage.Record(c.Key.Series()).Saved.Has(c.Key.N) {
				b.outage.last = c
			}
		}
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
