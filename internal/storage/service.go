package storage

import (
	"context"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// service is which of a node's disks are in service, as it tells others.
type service struct {
	// boot changes when a disk goes out of service. Others then forget
	// what this node has acknowledged, as they do when it restarts.
	boot uint64
	// withdrawn is the frames and parities whose copies were found corrupt during this boot, in order.
	withdrawn []frame.Key
	disks     int
	out       []inventory.DiskProblem
	unread    bool
	changed   chan struct{} // closed at the next change
}

// serviceChanged publishes a disk's coming or going in one step, so that no keeper sees copies vanish without the reason.
func (h *Host) serviceChanged(c disk.ServiceChange) {
	h.change(func(inv *inventory.Inventory) {
		for _, s := range slices.SortedFunc(maps.Keys(c.Holdings), frame.Series.Compare) {
			if c.Left && h.role == cluster.Buffer { // so that it still tells a repeat from a new frame
				had := inv.Entry(s).Holding
				seen := inventory.Record{Seen: had.Good().Union(had.Marked[frame.Released])}
				inv.Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: s, Record: seen}}})
			}
			h.hold(inv, s, c.Holdings[s])
		}
		if c.Left {
			h.service.reboot()
		}
		h.service.out, h.service.unread = nil, c.Unread
		for _, dir := range slices.Sorted(maps.Keys(c.Problems)) {
			h.service.out = append(h.service.out, inventory.DiskProblem{Dir: dir, Problem: c.Problems[dir].Error()})
		}
		h.service.announce()
	})
}

func (s *service) reboot() { s.boot, s.withdrawn = protocol.NewBoot(), nil }

func (s *service) announce() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// withdraw takes back a store's word for a frame or a parity, on which a buffer may still count. If there are more of
// those than fit a message, it takes back its word for all.
func (h *Host) withdraw(key frame.Key) {
	if h.role != cluster.Store || !key.Series().Raw() && !key.Series().Parity() {
		return
	}
	h.change(func(*inventory.Inventory) {
		if h.service.withdrawn = append(h.service.withdrawn, key); len(h.service.withdrawn) > protocol.MaxSelection {
			h.service.reboot()
		}
		h.service.announce()
	})
}

// Boot names the time since the process started, or a disk last went out of service.
// To acknowledge a copy, read it first and then look for the copy.
func (h *Host) Boot() uint64 {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.service.boot
}

// Hello is the node's Life, which is empty with no disk in service. The channel is closed when that next changes, or a
// disk enters or leaves service.
func (h *Host) Hello() (life protocol.Life, changed <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.service.out) < h.service.disks {
		life = protocol.Life{Boot: h.service.boot, Withdrawn: h.service.withdrawn}
	}
	return life, h.service.changed
}

// SpreadRecords keeps every record on several disks as they come and go, until ctx ends.
func (h *Host) SpreadRecords(ctx context.Context) {
	for {
		_, changed := h.Hello()
		h.spread()
		if !clock.Await(ctx, changed) {
			return
		}
	}
}

// spread gives every record to the disks that now keep the notes, which may be new or have been away.
func (h *Host) spread() {
	if len(h.Disk.Volumes()) == 1 || h.Disk.Problem() != nil {
		return
	}
	h.ReadRecords()
	for version, more := uint64(0), true; more; {
		var err error
		if version, more, err = h.spreadPage(version); err != nil {
			h.log.Error("cannot copy the records to the disks in service", "error", err)
			return
		}
	}
}

func (h *Host) spreadPage(after uint64) (version uint64, more bool, err error) {
	h.noting.Lock()
	defer h.noting.Unlock()
	h.mu.Lock()
	page := h.inventory.Since(after)
	h.mu.Unlock()
	records := inventory.Records{Runs: page.Runs}
	for _, e := range page.Entries {
		if !e.Record.Equal(inventory.Record{}) {
			records.Series = append(records.Series, inventory.SeriesRecord{Series: e.Series, Record: e.Record})
		}
	}
	return page.Version, page.More, h.write(records)
}
