package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Each disk has a note of the cluster's incarnation, since disks are moved and swapped one by one.
const (
	incarnationNote   = "incarnation"
	incarnationFormat = "version 1\nincarnation %x\n"

	// stampEvery is how often the disks are looked at again, if no keeper has news.
	stampEvery = 2 * time.Second
)

// ErrForeign refuses a request because of a disk from another incarnation of the cluster.
var ErrForeign = wire.Errorf(http.StatusServiceUnavailable,
	"a disk is of another incarnation of the cluster, so its node is out of service; see `butterfly status`")

// membership is which incarnation of the cluster a node belongs to.
type membership struct {
	news chan struct{} // own has changed

	mu       sync.Mutex
	own      inventory.Incarnation
	clusters inventory.Incarnation // the cluster's, by the last keeper that was certain of it or shared own
	// unvouched is the frames that a buffer has taken since its start, until a keeper is certain of own.
	unvouched map[frame.Series]frame.Set
}

// incarnationOf reads a disk's note, from memory. A disk that is out of service has none.
func incarnationOf(v *disk.Volume) (i inventory.Incarnation, _ error) {
	note := v.Note(incarnationNote)
	if note == nil {
		return inventory.NoIncarnation, nil
	}
	if last := lastNote.Load(); last != nil && last.text == string(note) {
		return last.incarnation, nil
	}
	if _, err := fmt.Sscanf(string(note), incarnationFormat, &i); err != nil {
		return inventory.MixedIncarnations, fmt.Errorf("%s: this program cannot read the note %.60q; nothing was changed. Use the build that wrote it", v.Dir, note)
	}
	lastNote.Store(&parsedNote{string(note), i})
	return i, nil
}

// lastNote spares incarnationOf its parsing, which took a twentieth of a buffer's time with small frames.
var lastNote atomic.Pointer[parsedNote]

type parsedNote struct {
	text        string
	incarnation inventory.Incarnation
}

// Incarnation is that of the node's disks. Once two have disagreed it stays mixed until
// the node restarts, because records from both are then in its memory.
func (h *Host) Incarnation() inventory.Incarnation {
	m := &h.membership
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, v := range h.Disk.Volumes() {
		switch i, _ := incarnationOf(v); {
		case m.own == inventory.NoIncarnation:
			m.own = i
		case m.own.Conflicts(i):
			m.own = inventory.MixedIncarnations
		}
	}
	return m.own
}

// hearOffer takes a keeper's word on the incarnation. It waits for no disk.
func (h *Host) hearOffer(offer inventory.Offer) {
	m := &h.membership
	m.mu.Lock()
	defer m.mu.Unlock()
	if offer.Incarnation.Founded() && m.own == inventory.NoIncarnation {
		m.own = offer.Incarnation
		clock.Wake(m.news)
	}
	switch {
	case offer.Incarnation.Founded() && offer.Incarnation == m.own:
		if m.clusters = m.own; offer.Certain {
			m.unvouched = nil
		}
	case offer.Certain:
		m.clusters = offer.Incarnation
	}
}

// Foreign returns ErrForeign if the node is known to have a disk of another incarnation. It then takes nothing new.
func (h *Host) Foreign() error {
	if h.Incarnation().Conflicts(h.clustersIncarnation()) {
		return ErrForeign
	}
	return nil
}

// isMember reports whether a keeper has said that the cluster is of the same incarnation as the node's disks.
func (h *Host) isMember() bool {
	own := h.Incarnation()
	return own.Founded() && own == h.clustersIncarnation()
}

func (h *Host) clustersIncarnation() inventory.Incarnation {
	h.membership.mu.Lock()
	defer h.membership.mu.Unlock()
	return h.membership.clusters
}

// foreignDisks lists the directories that are not of the cluster's incarnation.
func (h *Host) foreignDisks() (dirs []string) {
	for _, v := range h.Disk.Volumes() {
		if i, _ := incarnationOf(v); i.Conflicts(h.clustersIncarnation()) {
			dirs = append(dirs, v.Dir)
		}
	}
	return dirs
}

// Admit checks that a store may take a copy of an incarnation. A store with no stamp joins that incarnation.
func (h *Host) Admit(of inventory.Incarnation) error {
	if h.Incarnation() == inventory.NoIncarnation {
		h.hearOffer(inventory.Offer{Incarnation: of})
	}
	if of.Conflicts(h.Incarnation()) {
		return ErrForeign
	}
	return h.Foreign()
}

// Create begins a buffer's new frame.
func (h *Host) Create(key frame.Key, size int64) (*disk.ArrayWriter, error) {
	m := &h.membership
	m.mu.Lock()
	if m.unvouched != nil {
		m.unvouched[key.Series()] = m.unvouched[key.Series()].Union(frame.Span(key.N, key.N+1))
	}
	m.mu.Unlock()
	return h.Disk.Create(key, size)
}

// IncarnationOf is that of one of a buffer's frames. A buffer takes frames before it can know that its disk is old.
// Those have none: they are today's, whichever that is. No store takes the other frames of a foreign buffer.
func (h *Host) IncarnationOf(key frame.Key) inventory.Incarnation {
	h.membership.mu.Lock()
	unvouched := h.membership.unvouched[key.Series()].Has(key.N)
	h.membership.mu.Unlock()
	own := h.Incarnation()
	switch {
	case unvouched:
		return inventory.NoIncarnation
	case h.Foreign() != nil:
		return inventory.MixedIncarnations
	}
	return own
}

// Serving is n.Serve for a buffer or a store. Meanwhile it stamps the disks that have no incarnation.
func (h *Host) Serving(ctx context.Context, n *node.Node) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() { // never waited for, since it may be writing to a hung disk
		for ok := true; ok; ok = clock.SleepUntil(ctx, h.membership.news, stampEvery) {
			_ = h.stamp() // a failure is tried again, and is reported as the disk's
		}
	}()
	return n.Serve(ctx, func() error { return cmp.Or(h.Disk.Problem(), h.Foreign(), h.unfounded()) })
}

// unfounded keeps a node with no stamp from being ready. It takes frames all the same, since its disks may just be new.
func (h *Host) unfounded() error {
	if h.Incarnation() == inventory.NoIncarnation {
		return inventory.ErrUnfounded
	}
	return nil
}

// stamp writes the node's incarnation on the disks that lack it.
func (h *Host) stamp() (failures error) {
	own := h.Incarnation()
	note := map[string][]byte{incarnationNote: fmt.Appendf(nil, incarnationFormat, own)}
	for _, v := range h.Disk.Volumes() {
		if i, _ := incarnationOf(v); i == inventory.NoIncarnation && own.Founded() && v.Problem() == nil {
			failures = errors.Join(failures, v.PutNotes(note))
		}
	}
	return failures
}

// Found takes a new cluster's incarnation, and returns once the disks in service have it.
func (h *Host) Found(i inventory.Incarnation) error {
	h.hearOffer(inventory.Offer{Incarnation: i, Certain: true})
	return cmp.Or(h.Foreign(), h.stamp(), h.Disk.Problem())
}
