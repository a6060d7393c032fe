package storage

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// listWithin is how long a parity may be unlisted before the store says that it may have any frame.
// It is well under the time after which a missing frame is called lost.
const listWithin = 2 * time.Second

// A parityIndex knows which frames each parity on the disks protects. Only the parity's own header says so.
type parityIndex struct {
	// unlisted has the series that have changed since they were last listed. It is guarded by Host.mu.
	unlisted map[frame.Series]unlisted
	news     chan struct{}

	mu     sync.Mutex // never held while a header is read
	listed map[frame.Series]map[frame.Sum]parity.Listing
}

type unlisted struct {
	holding frame.Holding
	since   time.Time
	changes int
}

// hold publishes what the disks have of a series. The caller holds mu.
func (h *Host) hold(inv *inventory.Inventory, s frame.Series, holding frame.Holding) {
	if inv.Hold(s, holding); !s.Parity() {
		return
	}
	u, known := h.parities.unlisted[s]
	if !known {
		u.since = time.Now()
	}
	h.parities.unlisted[s] = unlisted{holding, u.since, u.changes + 1}
	clock.Wake(h.parities.news)
}

// late reports whether the disks may have a parity that keepers have not been told of. The caller holds Host.mu.
func (p *parityIndex) late() bool {
	for _, u := range p.unlisted {
		if time.Since(u.since) > listWithin {
			return true
		}
	}
	return false
}

// ListParities keeps the inventory told of the parities on the disks, until ctx ends.
func (h *Host) ListParities(ctx context.Context) {
	for clock.Await(ctx, h.parities.news) {
		h.mu.Lock()
		work := maps.Clone(h.parities.unlisted)
		h.mu.Unlock()
		began, failed := time.Now(), false
		for _, s := range slices.SortedFunc(maps.Keys(work), frame.Series.Compare) {
			if err := h.listSeries(s, work[s].holding); err != nil {
				failed = true
				continue
			}
			h.mu.Lock()
			if u := h.parities.unlisted[s]; u.changes == work[s].changes {
				delete(h.parities.unlisted, s)
			} else {
				h.parities.unlisted[s] = unlisted{u.holding, began, u.changes}
			}
			h.mu.Unlock()
		}
		if failed {
			clock.SleepUntil(ctx, h.parities.news, time.Second)
			clock.Wake(h.parities.news)
		}
	}
}

// listSeries lists the parities of a series that are new, and withdraws those that are gone.
func (h *Host) listSeries(s frame.Series, holding frame.Holding) (failures error) {
	copies, offline, err := h.withdrawParities(s, holding)
	if err != nil {
		return err
	}
	for _, c := range copies {
		failures = errors.Join(failures, h.ListParity(c))
	}
	if !holding.Offline.Minus(offline).Minus(holding.Good()).Empty() { // its disk went before its header was read
		return disk.ErrOutOfService
	}
	return failures
}

// withdrawParities returns the parities that are left, and the numbers of those that it has listed as offline.
func (h *Host) withdrawParities(s frame.Series, holding frame.Holding) (_ []frame.Copy, offline frame.Set, _ error) {
	h.parities.mu.Lock()
	defer h.parities.mu.Unlock()
	var numbers []uint32 // one may have been listed since the holding was made
	for _, l := range h.parities.listed[s] {
		numbers = append(numbers, l.Key.N)
	}
	copies, err := h.Disk.Select(s, holding.Good().Union(frame.SetOf(numbers...)))
	if err != nil {
		return nil, nil, err
	}
	absent := maps.Clone(h.parities.listed[s])
	for _, c := range copies {
		delete(absent, c.Sum)
	}
	for _, l := range absent {
		switch {
		case !holding.Offline.Has(l.Key.N):
			h.publishParity(parity.Listing{Key: l.Key, Sum: l.Sum, Group: l.Group})
			continue
		case !l.Offline:
			l.Offline = true
			h.publishParity(l)
		}
		offline = offline.With(l.Key.N)
	}
	return copies, offline, nil
}

// ListParity has the inventory list a parity that is on the disks.
func (h *Host) ListParity(c frame.Copy) error {
	h.parities.mu.Lock()
	l, known := h.parities.listed[c.Key.Series()][c.Sum]
	h.parities.mu.Unlock()
	if known && !l.Offline {
		return nil
	}
	header, err := h.ParityHeader(c.Key, c.Sum)
	if err != nil {
		return err
	}
	h.parities.mu.Lock()
	defer h.parities.mu.Unlock()
	if _, err := h.Find(c.Key, c.Sum); err != nil { // it has been dropped meanwhile
		return err
	}
	h.publishParity(header.Listing(c.Sum))
	return nil
}

// publishParity is called with parities.mu held.
func (h *Host) publishParity(l parity.Listing) {
	listed, s := h.parities.listed, l.Key.Series()
	if listed[s] == nil {
		listed[s] = map[frame.Sum]parity.Listing{}
	}
	if listed[s][l.Sum] = l; l.Rows == nil {
		delete(listed[s], l.Sum)
	}
	if len(listed[s]) == 0 {
		delete(listed, s)
	}
	h.change(func(inv *inventory.Inventory) { inv.List(l) })
}

// ParityHeader reads which frames a parity protects.
func (h *Host) ParityHeader(key frame.Key, sum frame.Sum) (parity.Header, error) {
	header, err := h.parityHeaderWithin(key, sum, disk.BlockSize) // which is enough unless its frames have attributes
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return h.parityHeaderWithin(key, sum, parity.MaxHeader)
	}
	return header, err
}

func (h *Host) parityHeaderWithin(key frame.Key, sum frame.Sum, length int64) (parity.Header, error) {
	reader, err := h.Disk.ReadRange(key, sum, 0, length)
	if err != nil {
		return parity.Header{}, Explain(key, err)
	}
	defer reader.Close()
	return parity.ReadHeader(reader)
}
