// Package store is the role that keeps a site's copies of frames and outputs. One store is one
// machine, with all of its disks.
//
// A store decides almost nothing. A buffer or a keeper tells it to take a copy from some node. It
// fetches the bytes, verifies their checksum, syncs them, and only then acknowledges. The one
// order that it does not take on trust is to drop a copy: it first has a store at each site read its own (drop.go).
// The outputs of a later pass it deletes on a keeper's word, once they have been discarded.
//
// It also serves clients that a keeper has redirected to it (download.go, bundle.go), serves workers that have
// a lease (workers.go), and rereads every copy from time to time to find those that have rotted (scrub.go).
//
// All of that yields in the order of link.Class: at the link and the disks' writes (link.go, promote.go),
// at the disks' reads (yield.go), on the store's own network (gate.go), and for room (room.go).
package store

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/store/retention"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const tidyEvery = 2 * time.Second

type store struct {
	*node.Node
	writing       atomic.Int32    // the copies that peers are sending
	life          context.Context // ends when the store stops
	storage       *storage.Host
	receiver      *receiver
	gate          *gate
	tickets       *auth.Tickets
	offers        *lru.Cache[string, protocol.BundleOffer]
	permits       permit.Checker
	outputs       outputs
	room          room
	arrivals      arrivals
	tooLarge      *lru.Cache[frame.Key, int64] // the true sizes of copies that then found no room
	readScheduler *readScheduler
	metrics       *metrics
	filesArriving atomic.Int64 // see putWithinShare
	orders        atomic.Int64 // counts those that buffers have given

	mu       sync.Mutex
	taking   map[frame.Key]*turn
	partials map[frame.Key]*partial

	enlistment  atomic.Pointer[protocol.Enlistment]
	backupParts sync.Mutex // held while a part of a large backup is stored
	noting      sync.Mutex // see noteArchived
}

// Run is a store, until ctx ends.
func Run(ctx context.Context, n *node.Node) error {
	h, err := storage.Open(ctx, n)
	if err != nil {
		return err
	}
	defer h.Disk.Close()
	var tasks sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	defer tasks.Wait()
	defer stop()

	gate := newGate(len(h.Disk.Volumes()))
	s := &store{
		Node: n, life: ctx, storage: h, tickets: auth.NewTickets(),
		readScheduler: newReadScheduler(h.Disk.Volumes()),
		gate:          gate, receiver: newReceiver(ctx, n, h.Disk, gate),
		taking: map[frame.Key]*turn{}, partials: map[frame.Key]*partial{},
	}
	s.offers = assert.Must(lru.New[string, protocol.BundleOffer](maxOffers))
	s.tooLarge = assert.Must(lru.New[frame.Key, int64](maxTooLarge))
	s.metrics = newMetrics(s)
	tasks.Go(s.receiver.run)
	tasks.Go(func() { h.MeasureStrain(ctx, s.look) })
	for _, v := range h.Disk.Volumes() {
		go s.scrub(ctx, v) // not waited for, since it may be reading from a hung disk
	}
	tasks.Go(func() { h.SpreadRecords(ctx) })
	go h.ListParities(ctx) // not waited for, like the scrubbing
	tasks.Go(func() { s.tidy(ctx) })
	tasks.Go(func() { s.forgetDecidedOutputs(ctx) })

	h.Watched = s.watched
	h.Serve(n.Server, s.gauges)
	protocol.ServeHello(ctx, n.Server, h.Hello)
	protocol.ServeGet(n.Server, []cluster.Role{cluster.Store, cluster.Keeper}, s.read)
	protocol.ServePieces(n.Server, 0, s.readPiece)
	protocol.ServePut(n.Server, []cluster.Role{cluster.Keeper}, s.putFromKeeper)
	protocol.ServePutWithinShare(n.Server, s.putWithinShare)
	protocol.ServeGetInput(n.Server, s.readInput)
	protocol.ServePutOutput(n.Server, s.putOutput)
	protocol.Take.Serve(n.Server, s.take)
	protocol.ServeOrders(ctx, n.Server, s.serveOrders)
	protocol.Deposit.Serve(n.Server, s.deposit)
	protocol.Stat.Serve(n.Server, s.stat)
	protocol.Arrivals.Serve(n.Server, s.arrivals.of)
	protocol.List.Serve(n.Server, s.list)
	protocol.Reread.Serve(n.Server, s.reread)
	protocol.Vouch.Serve(n.Server, s.vouch)
	protocol.Digests.Serve(n.Server, s.digests)
	protocol.Decide.Serve(n.Server, s.decide)
	protocol.Drop.Serve(n.Server, s.drop)
	protocol.Rebuild.Serve(n.Server, s.rebuild)
	protocol.DropParity.Serve(n.Server, s.dropParity)
	protocol.Discard.Serve(n.Server, s.discard)
	protocol.BackUp.Serve(n.Server, s.putBackup)
	protocol.Backups.Serve(n.Server, s.backups)
	protocol.BackupParts.Serve(n.Server, s.readBackupParts)
	protocol.Enlist.Serve(n.Server, s.enlist)
	protocol.Shown.Serve(n.Server, s.shown)
	protocol.Beside.Serve(n.Server, s.beside)
	protocol.Offer.Serve(n.Server, s.offer)
	protocol.ReadBack.Serve(n.Server, s.readBack)
	protocol.Upload.Serve(n.Server, s.upload)
	protocol.Evict.Serve(n.Server, s.evict)
	protocol.Archived.Serve(n.Server, s.archived)
	protocol.Retrieve.Serve(n.Server, s.retrieve)
	n.Server.Public("GET /v1/runs/{run}/bundles/{stream}/{bundle}", auth.None, s.downloadBundle)
	n.Server.Public("GET /v1/runs/{run}/passes/{pass}/bundles/{stream}/{bundle}", auth.None, s.downloadBundle)
	protocol.SliceTicket.Serve(n.Server, s.sliceTicket)
	n.Server.Public("GET /v1/runs/{run}/slices/{frame}", auth.None, s.downloadSlice)
	n.Server.Public("GET /v1/files/{checksum}", auth.None, s.download)
	n.Server.Public("GET /v1/runs/{run}/streams/{stream}/frames/{frame}", auth.None, s.download)
	n.Server.Public("GET /v1/runs/{run}/passes/{pass}/streams/{stream}/frames/{frame}", auth.None, s.download)
	return h.Serving(ctx, n)
}

// putFromKeeper keeps a keeper's packed results, an uploaded file, or an output that it restores. Raw frames enter only through a buffer.
func (s *store) putFromKeeper(from wire.Peer, c frame.Copy, body io.Reader) error {
	pack := c.Key.Stream == frame.PackStream && c.Mark == frame.Primary
	file := c.Key == frame.FileKey(c.Sum) && c.Mark == frame.Primary
	output := c.Key.Stream != frame.PackStream && c.Key.Pass != "" && c.Mark == frame.Pending
	switch {
	case file:
		return s.putFile(c, body)
	case pack || output:
		return s.keep(c, body)
	}
	return wire.Errorf(http.StatusForbidden, "a %s may not store %s as %s", from.Role, c.Key, c.Mark)
}

// keep makes a new copy of the bytes that a peer sends. It checks the peer's sum and size, and takes its word for nothing else.
func (s *store) keep(c frame.Copy, body io.Reader) error {
	rank := link.RankOfOutputs(s.Config.Now(), c.Key.Series())
	return s.inTurn(s.life, rank, c.Key, c.Size, func(flow *flow) error {
		return s.write(c, io.LimitReader(gatedReader{body, flow}, c.Size))
	})
}

// inTurn writes a copy whose bytes come from within the site, once the network and the disks have time for its rank.
func (s *store) inTurn(ctx context.Context, rank link.Rank, key frame.Key, size int64, write func(*flow) error) error {
	flow, err := s.gate.beginIntake(ctx, rank, size)
	if err != nil {
		return err
	}
	defer flow.end()
	in := s.receiver.beginNearby(rank, key, size)
	defer s.receiver.endNearby(in)
	if !clock.Await(ctx, in.changed) {
		return ctx.Err()
	}
	defer s.readScheduler.beginWork(rank.Class())()
	return write(flow)
}

// write is keep, once it is the copy's turn.
func (s *store) write(c frame.Copy, body io.Reader) error {
	s.writing.Add(1)
	defer s.writing.Add(-1)
	if s.Self.Now().Draining { // the sender has an older map
		return wire.Errorf(http.StatusServiceUnavailable, "%s is draining", s.Self.Name)
	}
	reserve := s.Config.Now().Reserve(c.Key.Series())
	if c.Key.Series().File() { // its first copy
		reserve = cluster.FrameReserve
	}
	writer, err := s.allocateAs(c.Mark, c.Key, reserve, c.Size)
	if err != nil {
		return storage.Explain(c.Key, err)
	}
	defer writer.Abort()
	adler := frame.NewAdler()
	if _, err := writer.ReadFrom(io.TeeReader(body, adler)); err != nil {
		return storage.Explain(c.Key, err)
	}
	c.Adler, c.Closed, c.Origin, c.Attributes = adler.Sum32(), clock.Now().UnixMilli(), 0, ""
	_, err = commit(writer, c)
	return err
}

// commit makes bytes durable if they are the ones described.
func commit(writer *disk.ArrayWriter, c frame.Copy) (frame.Copy, error) {
	if writer.Sum() != c.Checksum() || writer.Size() != c.Size {
		return c, wire.Errorf(http.StatusBadRequest, "%s arrived as %d bytes with checksum %s, not %d with %s", c.Key, writer.Size(), writer.Sum(), c.Size, c.Sum)
	}
	kept, err := writer.Commit(c)
	return kept, storage.Explain(c.Key, err)
}

// decide keeps each winning output under its new mark, and deletes its rivals.
func (s *store) decide(_ context.Context, _ wire.Peer, winners []frame.Copy) (protocol.Done, error) {
	var keep, lose []frame.Copy
	for _, winner := range winners {
		if winner.Key.Check() != nil || winner.Mark != frame.Primary && winner.Mark != frame.Extra {
			return protocol.Done{}, wire.Errorf(http.StatusBadRequest, "%s cannot become %s", winner.Key, winner.Mark)
		}
		copies, err := s.storage.Disk.Stat(winner.Key)
		if err != nil {
			return protocol.Done{}, err
		}
		kept, lost := retention.Decided(copies, winner)
		keep, lose = append(keep, kept...), append(lose, lost...)
	}
	assert.That(all(lose, frame.Pending), "a commit deletes only pending outputs", lose)
	return protocol.Done{}, errors.Join(s.storage.Disk.Mark(keep...), s.storage.Disk.Delete(lose...))
}

// all reports whether every copy has the mark.
func all(copies []frame.Copy, mark frame.Mark) bool {
	return !slices.ContainsFunc(copies, func(c frame.Copy) bool { return c.Mark != mark })
}

// list says what the store has. A draining store calls all of it extra, in case
// the asker's cluster file is older than its own.
func (s *store) list(_ context.Context, _ wire.Peer, req protocol.Selection) ([]frame.Copy, error) {
	copies, err := s.storage.Disk.Select(req.Series, req.Frames)
	for i := range copies {
		if s.Self.Now().Draining && copies[i].Mark == frame.Primary {
			copies[i].Mark = frame.Extra
		}
	}
	return copies, err
}

func (s *store) digests(_ context.Context, _ wire.Peer, req protocol.Selections) (digests []frame.Sum, _ error) {
	for _, selection := range req {
		copies, err := s.storage.Disk.Select(selection.Series, selection.Frames)
		if err != nil {
			return nil, err
		}
		sums := make([]byte, 0, len(copies)*len(frame.Sum{}))
		for _, c := range copies {
			sums = append(sums, c.Sum[:]...)
		}
		digests = append(digests, frame.SumOf(sums))
	}
	return digests, nil
}

func (s *store) gauges() inventory.Gauges {
	s.mu.Lock()
	taking := len(s.taking) + int(s.writing.Load()) // first, so that a copy which ends meanwhile is in either figure
	var takingFor time.Duration
	for _, t := range s.taking {
		takingFor = max(takingFor, time.Since(t.began))
	}
	s.mu.Unlock()
	used, _ := s.storage.Disk.Usage()
	free := s.storage.Disk.SureRoom()
	return inventory.Gauges{
		Used: used, Capacity: used + free, Live: s.receiver.live.Load(), Backfill: s.receiver.backfill.Load(),
		Unenlisted: s.enlisted() == nil, Taking: taking, TakingFor: takingFor,
	}
}

func (s *store) tidy(ctx context.Context) {
	for clock.Sleep(ctx, tidyEvery) {
		s.expirePartials()
		if err := s.storage.Purge(); err != nil {
			s.Log.Error("cannot free a deleted run", "error", err)
		}
	}
}
