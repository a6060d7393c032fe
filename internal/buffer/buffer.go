// Package buffer is the role that takes frames from the detector. It keeps each frame on its
// own disk until enough other copies exist, and answers the detector without waiting for a site.
//
// A PUT finds room for the frame, checksums it, syncs it and answers (put.go). The frame is then
// in custody: package custody decides which stores are to fetch it, when it counts as saved, and
// when its bytes may be freed. The loop in buffer.go carries those decisions out.
//
// A buffer remembers the names and checksums of frames that it has freed, so that it can tell a
// repeat from a conflict (memory.go). When it is full, it refuses frames and records each loss.
// While its disk is full or out of service, it relays frames from memory (relay.go).
package buffer

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/sched"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// tick is how often custody is stepped when nothing happens, and emptyTick the same while it has no frame.
	tick, emptyTick = 100 * time.Millisecond, time.Second
	// After a step with more than fewActions, events gather for a rest. They then share writes and syncs.
	fewActions, rest = 3, 5 * time.Millisecond
	// Frames that are smaller than gatheredFrames go to a store together, about so many bytes in a write.
	gatheredFrames = 64 * frame.KiB
)

type buffer struct {
	*node.Node
	config     atomic.Pointer[cluster.Config] // the last that it has taken up
	own, takes streamSet
	streams    atomic.Pointer[[]string] // those that it takes, as its own or as a standby
	storage    *storage.Host
	metrics    *metrics
	tasks      sync.WaitGroup
	wake       chan struct{} // custody has heard something
	saved      chan struct{} // unkept has grown
	turns      turns
	refusals   sched.Turnstile
	sending    sched.Gate

	// recalled is closed once a keeper has said what became of earlier frames, or has had its chance.
	recalled chan struct{}
	informed atomic.Bool
	// knowsAllSince is the map's BufferLeft when the buffer was last told all that any store has taken, if it was.
	knowsAllSince atomic.Pointer[int64]
	// newRuns is above every run that an earlier life took frames of. It is set before the witness KnowsAll.
	newRuns atomic.Uint64

	door door
	// relayedSums has the latest frames that were relayed, of which the disk knows nothing.
	relayedSums *lru.Cache[frame.Key, frame.Copy]
	// deletedSums has the latest frames that were deleted while in custody. Their senders may still keep them.
	deletedSums *lru.Cache[frame.Key, frame.Sum]
	unsized     *headBudget
	heads       heads
	losses      disk.Group[inventory.SeriesRecord]

	outageNoted frame.Copy // only tidy uses it

	newcomers sync.Mutex // see asNewcomer
	writing   sync.Map   // when each *upload got its room

	mu        sync.Mutex
	custody   *custody.Custody
	orders    map[*cluster.Node]*orderConn
	gathering []*orderConn // those that may have a batch
	followed  map[*cluster.Node]context.CancelFunc
	relaying  map[frame.Key]*relayed
	takings   takings
	parities  map[*custody.Group][]madeParity
	stoodIn   map[string]time.Time      // when it last took a frame of each stream as a standby
	unkept    map[frame.Series]struct{} // have saved frames that the disk does not know of
	taken     int64                     // bytes from the detector

	admission   admission
	firstCopies firstCopies
	outage      outage
	diskFull    bool // as in inventory.Gauges
}

// Run is a buffer node, until ctx ends.
func Run(ctx context.Context, n *node.Node) error {
	h, err := storage.Open(ctx, n)
	if err != nil {
		return err
	}
	defer h.Disk.Close()
	b := &buffer{
		Node: n, storage: h, custody: custody.New(n.Config.Now(), n.Self),
		turns: make(turns, maxTurns), wake: make(chan struct{}, 1), recalled: make(chan struct{}),
		refusals: sched.NewTurnstile(refusalBatch), sending: sched.NewGate(),
		orders: map[*cluster.Node]*orderConn{}, followed: map[*cluster.Node]context.CancelFunc{},
		saved: make(chan struct{}, 1), unkept: map[frame.Series]struct{}{}, relaying: map[frame.Key]*relayed{}, takings: takings{},
	}
	b.unsized = newHeadBudget(int64(n.Self.Capacity), b.diskHolds)
	b.relayedSums = assert.Must(lru.New[frame.Key, frame.Copy](relaysRemembered))
	b.deletedSums = assert.Must(lru.New[frame.Key, frame.Sum](relaysRemembered))
	b.firstCopies.waiting = map[frame.Key][]chan struct{}{}
	b.stoodIn, b.parities = map[string]time.Time{}, map[*custody.Group][]madeParity{}
	b.metrics = newMetrics(b)
	_, diskChanged := h.Hello()
	if err := b.recover(); err != nil {
		return err
	}

	ctx, stop := context.WithCancel(ctx)
	defer b.tasks.Wait()
	defer stop()
	b.takeUp(ctx, n.Config.Now())
	b.tasks.Go(func() { n.Config.Follow(ctx, func(config *cluster.Config) { b.takeUp(ctx, config) }) })
	b.tasks.Go(func() { b.drive(ctx) })
	b.tasks.Go(func() { b.followDisk(ctx, diskChanged) })
	b.tasks.Go(func() { b.recall(ctx) })
	b.tasks.Go(func() { b.keepSaved(ctx) })
	b.tasks.Go(func() { b.tidy(ctx) })
	b.tasks.Go(func() { h.MeasureStrain(ctx, b.look) })

	h.Told = b.keepLater
	h.Serve(n.Server, b.gauges)
	protocol.ServePieces(n.Server, gatheredFrames, b.read)
	protocol.Stat.Serve(n.Server, func(_ context.Context, _ wire.Peer, req protocol.StatRequest) (protocol.Stated, error) {
		copies, err := h.Disk.Stat(req.Key)
		seen := h.Record(req.Key.Series()).Seen.Has(req.Key.N)
		neverCame := b.neverCame(req.Key)
		b.mu.Lock()
		defer b.mu.Unlock()
		if r := b.relaying[req.Key]; r != nil {
			copies = append(copies, r.copy)
		}
		// It cannot say what is on a disk that is out of service.
		return protocol.Stated{Copies: copies, Seen: seen, NeverCame: neverCame}, errors.Join(err, h.Disk.Problem())
	})
	protocol.List.Serve(n.Server, b.list)
	n.Server.Public(putFrame, auth.Write, b.namingBuffers(b.put))
	n.Server.Public(postBatch, auth.Write, b.namingBuffers(b.putBatch))
	n.Server.Public(postCopies, auth.Write, b.namingBuffers(b.tellCopies))
	n.Server.Refused = b.turnAway
	return h.Serving(ctx, n)
}

// followDisk recovers anew whenever the disk leaves or enters service.
func (b *buffer) followDisk(ctx context.Context, changed <-chan struct{}) {
	for clock.Await(ctx, changed) {
		_, changed = b.storage.Hello()
		b.storage.ReadRecords() // the disk may have only now been opened
		for err := b.recover(); err != nil && clock.Sleep(ctx, time.Second); err = b.recover() {
			b.Log.Error("cannot take charge of the frames on the disk", "error", err)
		}
	}
}

// recover takes charge of the frames that the disk has, oldest first, and of no others that are
// not in memory. Those on a disk that is out of service are then the keepers' to repair.
func (b *buffer) recover() error {
	// This comes first, so that a frame that arrives meanwhile is at worst in custody twice.
	b.tell(func(c *custody.Custody) {
		b.cancel(c.Discard(func(kept frame.Copy) bool { return b.relaying[kept.Key] == nil }))
	})
	var found []frame.Copy
	for series, holding := range b.storage.Disk.Holdings() {
		copies, err := b.storage.Disk.Select(series, holding.Good())
		if err != nil {
			return err
		}
		found = append(found, slices.DeleteFunc(copies, func(c frame.Copy) bool { return c.Mark == frame.Released })...)
	}
	slices.SortFunc(found, func(x, y frame.Copy) int { return x.Key.Compare(y.Key) })
	b.tell(func(c *custody.Custody) {
		for _, copy := range found {
			b.foundOnDisk(copy)
			b.doubtIfUnsaved(copy)
			c.Recover(time.Now(), copy)
		}
		b.recoverOutage(found)
	})
	return nil
}

// tell changes custody, and has it stepped.
func (b *buffer) tell(event func(*custody.Custody)) {
	b.mu.Lock()
	event(b.custody)
	b.offerRoom()
	b.mu.Unlock()
	clock.Wake(b.wake)
}

// drive steps custody and carries out what it decides.
func (b *buffer) drive(ctx context.Context) {
	for pause := tick; clock.SleepUntil(ctx, b.wake, pause); {
		b.mu.Lock()
		now := time.Now()
		actions := b.custody.Step(now)
		for _, order := range actions.Order {
			b.send(ctx, now, order)
		}
		b.cancel(actions.Cancel)
		b.tendParities(actions)
		if pause = tick; b.custody.Frames() == 0 {
			pause = emptyTick
		}
		if pause = b.dispatch(now, pause); len(actions.Release) > 0 {
			b.offerRoom()
			onDisk := b.endRelays(actions.Release)
			b.tasks.Go(func() { b.release(ctx, onDisk) })
		}
		b.mu.Unlock()
		b.announce(actions.Saved)
		if len(actions.Order)+len(actions.Saved)+len(actions.Release) > fewActions {
			time.Sleep(rest)
			pause -= rest
		}
	}
}

// followContacts follows the stores that custody wants to hear of, and no others. The caller holds mu.
func (b *buffer) followContacts(ctx context.Context) {
	contacts := b.custody.Contacts(time.Now())
	for store, stop := range b.followed {
		if !contacts[store] || b.Config.Node(store.Name) != store {
			stop()
			if conn := b.orders[store]; conn != nil {
				conn.hangUp()
			}
			delete(b.followed, store)
		}
	}
	for _, store := range b.Config.Select("", cluster.Store) {
		if contacts[store] {
			b.follow(ctx, store)
		}
	}
}

// follow keeps custody told of a store's life. The caller holds mu.
func (b *buffer) follow(ctx context.Context, store *cluster.Node) {
	if b.followed[store] != nil {
		return
	}
	following, stop := context.WithCancel(ctx)
	b.followed[store] = stop
	b.tasks.Go(func() {
		answered := false
		protocol.Follow(following, b.Client, store, func(life protocol.Life) {
			b.tell(func(c *custody.Custody) {
				if following.Err() != nil {
					return
				}
				c.StoreIs(store, life.Boot)
				c.Withdrawn(store, life.Withdrawn)
				// Connecting before there is an order saves the first frames after an outage two round trips.
				if conn := b.connect(ctx, store); answered && life.Boot == 0 {
					conn.hangUp()
				}
			})
			answered = life.Boot != 0
		})
	})
}

// release frees frames' bytes, and keeps their names and checksums.
func (b *buffer) release(ctx context.Context, copies []frame.Copy) {
	for i := range copies {
		copies[i].Mark = frame.Released
	}
	for {
		err := b.storage.Disk.Mark(copies...)
		if err == nil {
			break
		}
		b.Log.Error("cannot release frames", "error", err)
		if !clock.Sleep(ctx, time.Second) {
			return
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range copies { // a repeat may have come after custody forgot the frame
		b.firstCopies.taken(c)
	}
}

// read opens a piece of a frame for a store. If the bytes have rotted there is nothing left
// to have custody of: keepers repair from a site's copy, or record the loss.
func (b *buffer) read(by wire.Peer, p protocol.Piece) (protocol.PieceSource, error) {
	if len(b.turns) > 0 { // a large frame is coming in, and the detector cannot wait as a store can
		b.sending.Pass()
	}
	key, sum := p.Key, p.Sum
	b.mu.Lock()
	r := b.relaying[key]
	if r != nil {
		r.read = true
	}
	b.custody.Read(time.Now(), key, p.Offset+p.Length, b.Config.Node(by.Name))
	b.mu.Unlock()
	if r != nil && r.copy.Sum == sum {
		return pieceOf(r.copy, r.data, p), nil
	}
	if key.Series().Parity() {
		return b.readParity(p)
	}
	source, err := b.storage.ReadPiece(p)
	if wire.Status(err) == http.StatusNotFound {
		var taken bool
		b.tell(func(c *custody.Custody) {
			// A frame is on the disk before it is in custody, so if it is absent now, it is gone.
			if _, err := b.storage.Find(key, sum); errors.Is(err, disk.ErrNotFound) && b.relaying[key] == nil {
				b.cancel(c.Discard(func(kept frame.Copy) bool {
					gone := kept.Key == key && kept.Sum == sum
					taken = taken || gone
					return gone
				}))
			}
		})
		if taken { // a witness must not forget it, since a store may have had it before it rotted
			b.rememberSeen(key.Series(), frame.SetOf(key.N))
		}
	}
	return source, err
}

func (b *buffer) gauges() inventory.Gauges {
	gauges := b.door.gauges()
	gauges.Witness = b.witness()
	b.mu.Lock()
	defer b.mu.Unlock()
	gauges.Used, gauges.Pinned = b.custody.Usage()
	gauges.Capacity, gauges.Live = b.custody.Limit(), b.taken
	gauges.StandingIn, gauges.RoomWait = b.standingIn(), b.longestWait()
	gauges.DiskFull = b.diskFull
	return gauges
}
