// Package storage is what buffers and stores have in common: disks with copies on them, records
// that are kept beside the copies, and an inventory of both.
//
// Package disk keeps the bytes. A Host adds all that keepers need to know of them. It publishes
// every change in its inventory, which keepers watch, and makes durable the records that keepers
// send (storage.go). It tells them when a disk leaves service (service.go), keeps out a disk that is
// from another incarnation of the cluster (incarnation.go), and removes deleted copies (deletion.go) if an
// admin has asked for that (consent.go).
package storage

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (

	// ballastSize spaces out collections. Frames' bytes lie outside Go's heap, which
	// is then so small that it would be collected, and every sync.Pool with it,
	// many times a second. The ballast itself is never touched, so it takes no memory.
	ballastSize = 16 << 20

	notePrefix = "records/"
)

// A Host is the open disks of one buffer or store, with the inventory of what they hold.
type Host struct {
	Disk *disk.Array
	// Watched, if it is set before Serve, is shown every Watch.
	Watched func(wire.Peer, protocol.WatchRequest)
	// Told, if set before Serve, takes over making the series' records that keepers send durable.
	// A buffer puts that off, because on a full disk its room for notes is for loss records.
	Told func([]inventory.SeriesRecord)

	role    cluster.Role
	log     *slog.Logger
	ballast []byte
	node    *node.Node
	// emptyBoot is the boot in which the machine started with empty disks, or 0.
	emptyBoot uint64

	membership membership
	parities   parityIndex
	consents   consents
	notices    notices
	// spared has the runs with purged copies that are still here, and the leaves that did not cover those.
	// Only Purge replaces it, under mu.
	spared map[uint64]*leaves

	noting sync.Mutex // held from reading the records to publishing them, across the sync

	mu        sync.RWMutex
	inventory *inventory.Inventory
	bell      Bell
	strain    atomic.Pointer[queueing.Figures]
	service   service
}

// Open reads a node's disks. The caller must close Disk.
func Open(ctx context.Context, n *node.Node) (*Host, error) {
	dirs := n.Self.DataDirs()
	h := &Host{
		role: n.Self.Role, log: n.Log,
		ballast: make([]byte, ballastSize), inventory: inventory.New(),
		service: service{boot: protocol.NewBoot(), disks: len(dirs), changed: make(chan struct{})},
	}
	h.membership.news, h.membership.unvouched = make(chan struct{}, 1), map[frame.Series]frame.Set{}
	h.node, h.consents.byRun, h.spared = n, map[uint64]consent{}, map[uint64]*leaves{}
	h.parities.news, h.parities.unlisted = make(chan struct{}, 1), map[frame.Series]unlisted{}
	h.parities.listed = map[frame.Series]map[frame.Sum]parity.Listing{}
	var err error
	h.Disk, err = disk.OpenArray(ctx, dirs, disk.ArrayOptions{
		Options: disk.Options{
			Log: n.Log, Claim: n.ClaimDisk, Cluster: n.DiskLabel, ReadSoon: n.Self.Role == cluster.Buffer,
			SetAside: h.withdraw,
			Changed: func(s frame.Series, holding frame.Holding) {
				h.change(func(inv *inventory.Inventory) { h.hold(inv, s, holding) })
			},
		},
		Open: n.Env.OpenDisk, ServiceChanged: h.serviceChanged,
		Optional: n.Self.Role == cluster.Buffer, // it can relay
	})
	if err != nil {
		return nil, err
	}
	for _, v := range h.Disk.Volumes() {
		if _, err := incarnationOf(v); err != nil {
			h.Disk.Close()
			return nil, err
		}
	}
	if h.Incarnation() == inventory.NoIncarnation {
		h.emptyBoot = h.Boot()
	}
	h.ReadRecords()
	// Now, before news of a newer run of the same number can replace the deletion. A failure is tried again.
	_ = h.Purge()
	exposeDisks(n.Metrics, h.Disk)
	return h, nil
}

// ReadRecords publishes the records on the disks in service. They only grow, so old ones do no harm.
func (h *Host) ReadRecords() {
	runs := map[uint64]inventory.RunRecord{} // merged first, since one disk's alone may look purged
	for name, text := range h.Disk.Notes() {
		var records note
		if !strings.HasPrefix(name, notePrefix) {
			continue
		}
		if err := cbor.Unmarshal(text, &records); err != nil {
			h.log.Warn("unreadable record; keepers will write it again", "note", name, "error", err)
			continue
		}
		h.consents.read(records)
		for run, record := range records.Runs {
			runs[run] = runs[run].Merge(record)
		}
		h.Remember(inventory.Records{Series: records.Series})
	}
	h.Remember(inventory.Records{Runs: runs})
}

// Serve answers keepers' Watch, Note, Found, Survey, ReadRun and Saved.
func (h *Host) Serve(s *wire.Server, gauges func() inventory.Gauges) {
	h.node.Gossip.JudgeDisksBy(h.isMember)
	h.notices.serve(s)
	protocol.ClosingTimes.Serve(s, h.closingTimes)
	protocol.Note.Serve(s, func(_ context.Context, _ wire.Peer, records inventory.Records) (protocol.Done, error) {
		if h.Told != nil {
			h.Remember(inventory.Records{Series: records.Series})
			h.Told(records.Series)
			records.Series = nil
		}
		return protocol.Done{}, h.Note(records)
	})
	protocol.Watch.Serve(s, func(ctx context.Context, from wire.Peer, req protocol.WatchRequest) (inventory.Update, error) {
		if h.Watched != nil {
			h.Watched(from, req)
		}
		h.hearOffer(inventory.Offer{Incarnation: req.Terms.Incarnation, Certain: req.Terms.Certain})
		if req.Boot == h.Boot() {
			h.bell.Await(ctx, req.Version, req.Terms.Pace)
		}
		update := h.since(req, gauges())
		update.Map.Serial, update.Map.MayStray = h.node.Config.Now().Origin().Serial, h.node.Maps.MayStray()
		if h.node.Maps.Edited() {
			update.Map.Edited = h.node.Maps.OwnDigest()
		}
		// Only now, so that the incarnation covers every disk that the update tells of.
		update.Incarnation, update.Gauges.ForeignDisks = h.Incarnation(), h.foreignDisks()
		update.Unreadable, update.Gauges.Notices = h.unreadable(), h.notices.all()
		return update, nil
	})
	protocol.Found.Serve(s, func(_ context.Context, _ wire.Peer, i inventory.Incarnation) (protocol.Done, error) {
		return protocol.Done{}, h.Found(i)
	})
	protocol.Survey.Serve(s, func(_ context.Context, _ wire.Peer, run uint64) ([]inventory.Extent, error) { return h.survey(run) })
	protocol.ReadRun.Serve(s, func(_ context.Context, _ wire.Peer, req protocol.RunRequest) (inventory.RunRecord, error) {
		record := h.Run(req.Run)
		if own := h.Incarnation(); own != inventory.NoIncarnation && own != req.Incarnation {
			return inventory.RunRecord{}, ErrForeign
		}
		return record, nil
	})
	protocol.Saved.Serve(s, h.byStream(func(e inventory.Entry) frame.Set { return e.Record.Saved }))
	protocol.Had.Serve(s, h.byStream(func(e inventory.Entry) frame.Set {
		return e.Record.Seen.Union(e.Holding.Good()).Union(e.Holding.Marked[frame.Released])
	}))
}

// byStream answers with some frames of each of a run's streams.
func (h *Host) byStream(
	pick func(inventory.Entry) frame.Set,
) func(context.Context, wire.Peer, protocol.SavedRequest) (map[string]frame.Set, error) {
	return func(_ context.Context, _ wire.Peer, req protocol.SavedRequest) (map[string]frame.Set, error) {
		picked := map[string]frame.Set{}
		h.mu.Lock()
		for _, stream := range req.Streams {
			if frames := pick(h.inventory.Entry(frame.Series{Run: req.Run, Stream: stream})); !frames.Empty() {
				picked[stream] = frames
			}
		}
		h.mu.Unlock()
		if own := h.Incarnation(); own != inventory.NoIncarnation && own != req.Incarnation {
			return nil, ErrForeign
		}
		return picked, nil
	}
}

func (h *Host) unreadable() (list []inventory.SeriesFrames) {
	all := h.Disk.Unreadable()
	for _, s := range slices.SortedFunc(maps.Keys(all), frame.Series.Compare) {
		if s.Raw() {
			list = append(list, inventory.SeriesFrames{Series: s, Frames: all[s]})
		}
	}
	return list
}

// since is the next page of the inventory for a keeper. One that last heard another boot begins again from the start.
func (h *Host) since(req protocol.WatchRequest, now inventory.Gauges) inventory.Update {
	h.mu.Lock()
	defer h.mu.Unlock()
	if req.Boot != h.service.boot {
		req.Version = 0
	}
	now.Disks, now.DisksOut, now.Unread = h.service.disks, h.service.out, h.service.unread || h.parities.late()
	if figures := h.strain.Load(); figures != nil {
		now.Strain = *figures
	}
	now.Unfreed = slices.Sorted(maps.Keys(h.spared))
	update := h.inventory.Since(req.Version)
	update.Boot, update.Gauges = h.service.boot, now
	if req.Boot != h.service.boot {
		update.Machine = h.node.Env.Machine
		update.Emptied = h.emptyBoot == h.service.boot
	}
	return update
}

// change applies a change to the inventory.
func (h *Host) change(apply func(*inventory.Inventory)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	apply(h.inventory)
	h.bell.Ring(h.inventory)
}

// Note makes records durable, and then publishes them.
func (h *Host) Note(records inventory.Records) error {
	h.noting.Lock()
	defer h.noting.Unlock()
	h.mu.Lock()
	news := h.inventory.News(records)
	h.mu.Unlock()
	if news.Empty() {
		return h.Disk.Problem() // the disks that have them may be out of service
	}
	err := h.write(news)
	if err != nil {
		// A purge or an eviction is durable elsewhere, and may be all that can make room for its own record here.
		maps.DeleteFunc(news.Runs, func(_ uint64, r inventory.RunRecord) bool {
			return !r.Purged() && !r.Retention.Evicts() || !errors.Is(err, disk.ErrFull)
		})
		news = inventory.Records{Runs: news.Runs}
	}
	h.Remember(news)
	return err
}

// Keep makes durable what has been remembered of some series.
func (h *Host) Keep(names iter.Seq[frame.Series]) error {
	h.noting.Lock()
	defer h.noting.Unlock()
	var records inventory.Records
	for name := range names {
		if record := h.Record(name); !record.Equal(inventory.Record{}) { // its run may have been deleted
			records.Series = append(records.Series, inventory.SeriesRecord{Series: name, Record: record})
		}
	}
	return h.write(records)
}

// write replaces records on the disk. The caller holds noting.
func (h *Host) write(records inventory.Records) error {
	if h.Foreign() != nil { // an old disk's records must not spread to the others
		return ErrForeign
	}
	notes := map[string][]byte{}
	put := func(name string, one inventory.Records, c *consent) {
		notes[notePrefix+name] = assert.Must(cbor.Marshal(note{one, c}))
	}
	for run, record := range records.Runs {
		c := h.consents.hear(run, record.Deletion, consent{})
		put(fmt.Sprint("runs/", run), inventory.Records{Runs: map[uint64]inventory.RunRecord{run: record}}, &c)
	}
	for _, s := range records.Series {
		put(s.Series.String(), inventory.Records{Series: []inventory.SeriesRecord{s}}, nil)
	}

	return h.Disk.PutNotes(notes)
}

// Remember publishes records that need not outlive the process.
func (h *Host) Remember(records inventory.Records) {
	h.change(func(inv *inventory.Inventory) { inv.Merge(records) })
}

// Record is what this node knows of a series' history.
func (h *Host) Record(s frame.Series) inventory.Record {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.inventory.Entry(s).Record
}

// Run is what this node knows of a run.
func (h *Host) Run(run uint64) inventory.RunRecord {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.inventory.Run(run)
}

// Find picks a key's copy that has bytes and the given sum. A zero sum picks the
// one that is served: the first to have entered, leaving out undecided outputs. It never picks one that is purged.
func (h *Host) Find(key frame.Key, sum frame.Sum) (frame.Copy, error) {
	copies, err := h.Disk.Stat(key)
	if err != nil {
		return frame.Copy{}, err
	}
	for _, c := range slices.DeleteFunc(copies, h.Run(key.Run).Deletion.Removes) {
		if c.Mark != frame.Released && (c.Sum == sum || sum == frame.Sum{} && c.Mark != frame.Pending) {
			return c, nil
		}
	}
	return frame.Copy{}, disk.ErrNotFound
}

// Read opens the copy that Find picks.
func (h *Host) Read(key frame.Key, sum frame.Sum) (protocol.Source, error) {
	reader, err := h.Reader(key, sum)
	if err != nil {
		return nil, err
	}
	return reader, nil
}

// Reader is Read for a caller that needs more than a Source.
func (h *Host) Reader(key frame.Key, sum frame.Sum) (*disk.Reader, error) {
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

// ReadPiece opens a piece of the copy that Find picks.
func (h *Host) ReadPiece(p protocol.Piece) (protocol.PieceSource, error) {
	c, err := h.Find(p.Key, p.Sum)
	if err != nil {
		return nil, Explain(p.Key, err)
	}
	reader, err := h.Disk.ReadRange(p.Key, c.Sum, p.Offset, p.Length)
	if err != nil {
		return nil, Explain(p.Key, err)
	}
	return reader, nil
}

// Explain gives a disk's error the status that tells a peer what to do about it.
func Explain(key frame.Key, err error) error {
	switch {
	case errors.Is(err, disk.ErrNotFound), errors.Is(err, disk.ErrCorrupt):
		return wire.Errorf(http.StatusNotFound, "%s: %w", key, err)
	case errors.Is(err, disk.ErrOutOfService):
		return wire.Errorf(http.StatusServiceUnavailable, "%s: %w", key, err)
	case errors.Is(err, disk.ErrFull):
		return wire.Errorf(http.StatusInsufficientStorage, "%s: %w", key, err)
	}
	return err
}
