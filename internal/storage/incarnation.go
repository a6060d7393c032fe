package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// Each disk has a note of the cluster's incarnation, since disks are moved and swapped one by one.
const (
	incarnationNote   = "incarnation"
	incarnationFormat = "version 1\nincarnation %x\n"

	// stampEvery is how often the disks are looked at again, if no keeper has news.
	stampEvery = 2 * time.Second
)

// ErrForeign refuses a peer when it and this node are of different incarnations of the cluster.
var ErrForeign = wire.Errorf(http.StatusServiceUnavailable, "one of these two nodes has a disk from before the cluster was wiped")

// membership is which incarnation of the cluster a node belongs to.
type membership struct {
	news chan struct{} // own or certain has changed

	mu      sync.Mutex
	own     inventory.Incarnation
	backed  inventory.Incarnation // the first that was proposed for a new cluster
	certain inventory.Incarnation // the cluster's, by a keeper that is sure
	vouched bool                  // a keeper that is sure has named own, since keepIncarnation last looked
	asides  []string
}

// incarnationOf reads a disk's note, from memory. A disk that is out of service has none.
func incarnationOf(v *disk.Volume) (i inventory.Incarnation, _ error) {
	note := v.Note(incarnationNote)
	if note == nil {
		return inventory.NoIncarnation, nil
	}
	if _, err := fmt.Sscanf(string(note), incarnationFormat, &i); err != nil {
		return inventory.MixedIncarnations, fmt.Errorf("%s: this program cannot read the note %.60q; nothing was changed. Use the build that wrote it", v.Dir, note)
	}
	return i, nil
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

// back returns the first incarnation that any keeper has proposed, so that two keepers cannot both win a quorum.
// A node that has an incarnation backs none.
func (h *Host) back(proposal inventory.Incarnation) inventory.Incarnation {
	if h.Incarnation() != inventory.NoIncarnation {
		return inventory.NoIncarnation
	}
	m := &h.membership
	m.mu.Lock()
	defer m.mu.Unlock()
	m.backed = cmp.Or(m.backed, proposal)
	return m.backed
}

// hearOffer takes a keeper's word on the incarnation. It waits for no disk.
func (h *Host) hearOffer(offer inventory.Offer) {
	h.Incarnation()
	m := &h.membership
	m.mu.Lock()
	defer m.mu.Unlock()
	own, certain := m.own, m.certain
	if m.own == inventory.NoIncarnation {
		m.own = offer.Incarnation
	}
	if offer.Certain {
		m.certain, m.vouched = offer.Incarnation, offer.Incarnation == m.own
	}
	if m.own != own || m.certain != certain {
		clock.Wake(m.news)
	}
}

func (h *Host) asides() []string {
	h.membership.mu.Lock()
	defer h.membership.mu.Unlock()
	return h.membership.asides
}

// Serving is n.Serve for a buffer or a store. Meanwhile it writes the incarnation on disks that have
// none. If a disk has another than the cluster's, it has that set aside, and returns node.ErrRestart.
func (h *Host) Serving(ctx context.Context, n *node.Node) error {
	ctx, stop := context.WithCancel(ctx)
	foreign := make(chan error, 1)
	go func() {
		defer stop()
		foreign <- h.keepIncarnation(ctx)
	}()
	err := n.Serve(ctx, h.Disk.Problem)
	stop()
	select {
	case restart := <-foreign:
		return errors.Join(err, restart)
	default: // it may be writing to a hung disk
		return err
	}
}

func (h *Host) keepIncarnation(ctx context.Context) error {
	m := &h.membership
	for {
		own := h.Incarnation()
		m.mu.Lock()
		certain, vouched := m.certain, m.vouched
		m.vouched = false
		m.mu.Unlock()
		if own.Conflicts(certain) {
			err := h.setAsideAllBut(certain)
			if err == nil {
				return fmt.Errorf("%w: it had a disk from before the cluster was wiped", node.ErrRestart)
			}
			h.log.Error("cannot set aside a disk from before the cluster was wiped", "error", err)
		} else {
			_ = h.keepHeritage(vouched) // a failure is tried again, and is reported as the disk's
			h.stamp(own)
		}
		if !clock.SleepUntil(ctx, m.news, stampEvery) {
			return nil
		}
	}
}

func (h *Host) setAsideAllBut(today inventory.Incarnation) (failures error) {
	if err := h.noteHeritage(); err != nil {
		return err
	}
	for _, v := range h.Disk.Volumes() {
		if i, err := incarnationOf(v); err == nil && i.Conflicts(today) {
			h.log.Error("this disk is from before the cluster was wiped: all that it holds is set aside, and it begins empty", "disk", v.Dir)
			failures = errors.Join(failures, v.SetAside())
		}
	}
	return failures
}

// stamp writes the incarnation on the disks that lack it, and looks at what they have set aside.
// A disk that fails at either is tried again later, and is reported for its own failure.
func (h *Host) stamp(own inventory.Incarnation) {
	var asides []string
	for _, v := range h.Disk.Volumes() {
		if i, _ := incarnationOf(v); i == inventory.NoIncarnation && own > inventory.MixedIncarnations {
			_ = v.PutNotes(map[string][]byte{incarnationNote: fmt.Appendf(nil, incarnationFormat, own)})
		}
		paths, _ := v.Asides()
		asides = append(asides, paths...)
	}
	h.membership.mu.Lock()
	defer h.membership.mu.Unlock()
	h.membership.asides = asides
}
