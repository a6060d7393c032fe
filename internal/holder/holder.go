// Package holder is what buffers and stores have in common: a disk of copies,
// records kept beside them, and an inventory of both that keepers watch.
package holder

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/catalog"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

const (
	// heartbeat is how long a Watch waits for news before it answers that there is none.
	heartbeat = time.Second
	// gather is how long news waits for more news. All watchers then hear it together.
	gather = 20 * time.Millisecond

	// ballastSize spaces out collections. Frames' bytes lie outside Go's heap, which
	// is then so small that it would be collected, and every sync.Pool with it,
	// many times a second. The ballast itself is never touched, so it takes no memory.
	ballastSize = 16 << 20

	notePrefix = "records/"
)

// A Holder is an open data directory.
type Holder struct {
	Disk *disk.Disk
	Boot uint64
	// Watched, if it is set before Serve, is shown every Watch.
	Watched func(wire.Peer, protocol.WatchRequest)

	role    cluster.Role
	ballast []byte

	noting sync.Mutex // held from reading the records to publishing them, across the sync

	mu        sync.Mutex
	inventory *catalog.Inventory
	published uint64        // the version that watchers have been woken for
	news      chan struct{} // closed when published rises
	gathering bool
}

// Open reads a node's data directory.
func Open(n *node.Node) (*Holder, error) {
	h := &Holder{Boot: protocol.NewBoot(), role: n.Self.Role, ballast: make([]byte, ballastSize), inventory: catalog.NewInventory(), news: make(chan struct{})}
	var err error
	h.Disk, err = n.Env.OpenDisk(n.Self.Dir, disk.Options{Log: n.Log, ReadSoon: n.Self.Role == cluster.Buffer, Changed: func(s frame.Series, holding frame.Holding) {
		h.change(func(inv *catalog.Inventory) { inv.Hold(s, holding) })
	}})
	if err != nil {
		return nil, err
	}
	notes, err := h.Disk.Notes()
	if err != nil {
		return nil, errors.Join(err, h.Disk.Close())
	}
	for name, note := range notes {
		var records catalog.Records
		if !strings.HasPrefix(name, notePrefix) {
			continue
		}
		if err := cbor.Unmarshal(note, &records); err != nil {
			n.Log.Warn("unreadable record; keepers will write it again", "note", name, "error", err)
			continue
		}
		h.Remember(records)
	}
	for s, holding := range h.Disk.Holdings() {
		h.change(func(inv *catalog.Inventory) { inv.Hold(s, holding) })
	}
	exposeDisk(n.Metrics, h.Disk)
	return h, nil
}

// Serve answers keepers' Watch and Note.
func (h *Holder) Serve(s *wire.Server, gauges func() catalog.Gauges) {
	protocol.Note.Serve(s, func(_ context.Context, _ wire.Peer, records catalog.Records) (protocol.Done, error) {
		if h.role == cluster.Buffer { // on a full disk, its room for notes is for loss records
			h.Remember(catalog.Records{Series: records.Series})
			records.Series = nil
		}
		return protocol.Done{}, h.Note(records)
	})
	protocol.Watch.Serve(s, func(ctx context.Context, from wire.Peer, req protocol.WatchRequest) (catalog.Update, error) {
		if h.Watched != nil {
			h.Watched(from, req)
		}
		if req.Boot == h.Boot {
			h.await(ctx, req.Version)
		} else {
			req.Version = 0
		}
		now := gauges()
		h.mu.Lock()
		defer h.mu.Unlock()
		update := h.inventory.Since(req.Version)
		update.Boot, update.Gauges = h.Boot, now
		return update, nil
	})
}

func (h *Holder) await(ctx context.Context, version uint64) {
	h.mu.Lock()
	news, behind := h.news, version < h.published
	h.mu.Unlock()
	if !behind {
		select {
		case <-news:
		case <-time.After(heartbeat):
		case <-ctx.Done():
		}
	}
}

func (h *Holder) change(apply func(*catalog.Inventory)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if apply(h.inventory); h.gathering || h.inventory.Version() == h.published {
		return
	}
	h.gathering = true
	time.AfterFunc(gather, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		close(h.news)
		h.news, h.published, h.gathering = make(chan struct{}), h.inventory.Version(), false
	})
}

// Note makes records durable, and then publishes them.
func (h *Holder) Note(records catalog.Records) error {
	h.noting.Lock()
	defer h.noting.Unlock()
	h.mu.Lock()
	news := h.inventory.News(records)
	h.mu.Unlock()
	if news.Empty() {
		return nil
	}
	if err := h.write(news); err != nil {
		return err
	}
	h.Remember(news)
	return nil
}

// Keep makes durable what has been remembered of some series.
func (h *Holder) Keep(names iter.Seq[frame.Series]) error {
	h.noting.Lock()
	defer h.noting.Unlock()
	var records catalog.Records
	for name := range names {
		if record := h.Record(name); !record.Equal(catalog.Record{}) { // its run may have been deleted
			records.Series = append(records.Series, catalog.SeriesRecord{Series: name, Record: record})
		}
	}
	return h.write(records)
}

// write replaces records on the disk. The caller holds noting.
func (h *Holder) write(records catalog.Records) error {
	notes := map[string][]byte{}
	var failed error
	put := func(name string, one catalog.Records) {
		note, err := cbor.Marshal(one)
		notes[notePrefix+name], failed = note, errors.Join(failed, err)
	}
	for run, record := range records.Runs {
		put(fmt.Sprint("runs/", run), catalog.Records{Runs: map[uint64]catalog.RunRecord{run: record}})
	}
	for _, s := range records.Series {
		put(s.Series.String(), catalog.Records{Series: []catalog.SeriesRecord{s}})
	}
	if failed != nil {
		return failed
	}
	return h.Disk.PutNotes(notes)
}

// Remember publishes records that need not outlive the process.
func (h *Holder) Remember(records catalog.Records) {
	h.change(func(inv *catalog.Inventory) { inv.Merge(records) })
}

// Record is what this node knows of a series' history.
func (h *Holder) Record(s frame.Series) catalog.Record {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.inventory.Entry(s).Record
}

// Run is what this node knows of a run.
func (h *Holder) Run(run uint64) catalog.RunRecord {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.inventory.Run(run)
}

// Create begins a copy, unless its run was deleted.
func (h *Holder) Create(key frame.Key, size int64) (*disk.Writer, error) {
	if h.Run(key.Run).Purged() {
		return nil, wire.Errorf(http.StatusGone, "run %d was deleted", key.Run)
	}
	return h.Disk.Create(key, size)
}

// Purge frees the copies and series' records of every deleted run. The record of
// the deletion stays, so a copy that comes back with an old disk goes again.
func (h *Holder) Purge() error {
	deleted := map[uint64]bool{}
	notes := map[string][]byte{}
	for s := range h.Disk.Holdings() {
		if h.Run(s.Run).Purged() {
			deleted[s.Run], notes[notePrefix+s.String()] = true, nil
		}
	}
	for run := range deleted {
		if err := h.Disk.DeleteRun(run); err != nil {
			return err
		}
	}
	if len(notes) == 0 {
		return nil
	}
	return h.Disk.PutNotes(notes)
}

// Find picks a key's copy that has bytes and the given sum. A zero sum picks the
// one that is served: the first to have entered, leaving out undecided outputs.
func (h *Holder) Find(key frame.Key, sum frame.Sum) (frame.Copy, error) {
	copies, err := h.Disk.Stat(key)
	if err != nil {
		return frame.Copy{}, err
	}
	for _, c := range copies {
		if c.Mark != frame.Released && (c.Sum == sum || sum == frame.Sum{} && c.Mark != frame.Pending) {
			return c, nil
		}
	}
	return frame.Copy{}, disk.ErrNotFound
}

// Read opens the copy that Find picks.
func (h *Holder) Read(key frame.Key, sum frame.Sum) (protocol.Source, error) {
	c, err := h.Find(key, sum)
	if err != nil {
		return nil, Explain(key, err)
	}
	reader, err := h.Disk.Read(key, c.Sum)
	if err != nil {
		return nil, Explain(key, err)
	}
	return reader, nil
}

// Select lists the copies of some frames of a series.
func (h *Holder) Select(s frame.Series, frames frame.Set) ([]frame.Copy, error) {
	var selected []frame.Copy
	for _, r := range frames {
		copies, err := h.Disk.List(s, r.From, int(r.To-r.From))
		if err != nil {
			return nil, err
		}
		for _, c := range copies {
			if c.Key.N < r.To {
				selected = append(selected, c)
			}
		}
	}
	return selected, nil
}

// Explain gives a disk's error the status that tells a peer what to do about it.
func Explain(key frame.Key, err error) error {
	switch {
	case errors.Is(err, disk.ErrNotFound), errors.Is(err, disk.ErrCorrupt):
		return wire.Errorf(http.StatusNotFound, "%s: %w", key, err)
	case errors.Is(err, disk.ErrFull):
		return wire.Errorf(http.StatusInsufficientStorage, "%s: %w", key, err)
	}
	return err
}
