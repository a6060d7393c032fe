// Package custody is a buffer's decisions: whether a frame fits, whether it is
// pinned, which copies to ask for, when it is saved, and when it may be let go.
//
// It does no I/O. The buffer tells it what has happened, calls Step, and does
// what Step returns. The rules that the promises rest on are saved and mayRelease.
package custody

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

const (

	// A full buffer is draining if a store has read from it, or taken a copy, within drainingFor. Frames cross a few at a
	// time and so leave in lumps, and a new one may wait for the next lump for RoomWait.
	drainingFor = 5 * time.Second
	// RoomWait is the longest that a frame waits for room, unless its sender asks for more.
	RoomWait = 4 * time.Second

	// modestSpeed is what one connection across a busy link manages, in bytes a second.
	modestSpeed = 24 * frame.MiB
)

// Custody is the state of one buffer.
type Custody struct {
	sites     [2]string
	streams   []string // the buffer's own
	placement *cluster.Placement

	capacity, used, pinned int64
	// short is how much of the capacity the disk has no room for.
	short    int64
	pinShare float64
	// pinsOut is set when the pins have run out, until all have cleared. Handing
	// each freed pin to the next frame would cut the held frames into many short gaps.
	pinsOut bool

	claims []*Claim // in order of arrival
	frames []*entry // the same
	stores map[*cluster.Node]*store
	links  [2]route
	// hasRoom is whether a site took the last live copy in time, so that its link carries more than first copies.
	// One that has just come back is taken to have room, since a full buffer has no live copy to try it with.
	hasRoom [2]bool
	// firstSite is where each stream's first copies go, while that link does well.
	firstSite map[string]int
	switched  time.Time
	read      time.Time // when a store last read a piece of a frame
	returned  time.Time // when a site last came back
	disksBusy time.Time // when an extra copy was last late
	withheld  time.Time // when a first copy last had to wait its turn
	// refused is when a store of each site last refused a copy.
	refused [2]time.Time
}

// An entry is a frame that the buffer has.
type entry struct {
	frame.Copy
	since time.Time
	// primary and extra are the frame's two possible copies at each site.
	primary, extra [2]slot
	first          int  // the site that is to have it first, or unchosen
	saved          bool // already announced
	relayed        bool
}

const unchosen = -1

// delay is a frame's age, less the time that its bytes need to cross. Otherwise
// large frames would all get extra copies, and slow the stores further, with nothing wrong.
func (e *entry) delay(now time.Time) time.Duration {
	return now.Sub(e.since) - Crossing(e.Size)
}

// Crossing is how long a frame's bytes may take to reach a site, with nothing wrong.
func Crossing(size int64) time.Duration { return time.Duration(size) * time.Second / modestSpeed }

// A slot is one copy at one site: wanted, ordered or acknowledged.
type slot struct {
	store *cluster.Node // the store that acknowledged it
	boot  uint64        // in this life of that store
	order *Order        // in flight
	retry time.Time     // no new order before
	// tries counts the orders that were refused, and insisted those of them that insisted.
	tries, insisted int
	// begun is the store that was last asked and did not refuse. It may have much of the copy, or be finishing it.
	begun *cluster.Node
	broke bool // an order has failed on the way
}

// A store is what the buffer knows of one.
type store struct {
	boot  uint64    // 0 while it does not answer
	avoid time.Time // it has just refused a copy
	heard time.Time // when it was last known to answer
	took  time.Time // when it last acknowledged one
	// ordered is the bytes of this buffer's that it has yet to take.
	ordered int64
}

// New makes the custody of an empty buffer.
func New(config *cluster.Config, self *cluster.Node) *Custody {
	c := &Custody{
		sites: config.Sites, streams: self.Streams, placement: config.Placement(),
		capacity: int64(self.Capacity), pinShare: config.PinShare,
		stores: map[*cluster.Node]*store{}, firstSite: map[string]int{},
	}
	for _, stream := range self.Streams {
		c.firstSite[stream] = c.placement.FirstSite(stream)
	}
	return c
}

// Usage is the bytes in the buffer, and those of them that are pinned.
func (c *Custody) Usage() (used, pinned int64) { return c.used, c.pinned }

// Reserve makes room for a frame, or reports that there is none. It need not
// look for something to let go: Step releases all it can well before the buffer fills.
func (c *Custody) Reserve(size int64) bool {
	if c.used+size > c.capacity {
		return false
	}
	c.used += size
	return true
}

// spareShare is the part of a buffer, beyond its pins, that may be in use when a spare frame is let in.
const spareShare = 32

// ReserveSpare makes room for a frame that can wait, such as a restored one, but only in a buffer
// that is nearly idle. The rest of the room is what lets the detector outlast an outage.
func (c *Custody) ReserveSpare(size int64) bool {
	return len(c.claims) == 0 && c.used-c.pinned <= c.capacity/spareShare && c.Reserve(size)
}

// A Claim is a frame's place in the queue for room.
type Claim struct{ size int64 }

// Claim joins the queue for room. The caller must Withdraw the claim in the end.
func (c *Custody) Claim(size int64) *Claim {
	claim := &Claim{size}
	c.claims = append(c.claims, claim)
	return claim
}

// Grant reserves a claim's room, if that leaves enough for the claims before it.
// At its last try, a frame takes whatever room there is, since it is otherwise lost for certain.
func (c *Custody) Grant(claim *Claim, lastTry bool) bool {
	needed := claim.size
	for _, earlier := range c.claims[:slices.Index(c.claims, claim)] {
		needed += earlier.size
	}
	return (lastTry || c.used+needed <= c.capacity) && c.Reserve(claim.size)
}

// Withdraw takes a claim out of the queue.
func (c *Custody) Withdraw(claim *Claim) {
	c.claims = slices.DeleteFunc(c.claims, func(o *Claim) bool { return o == claim })
}

// Read notes that a store is reading a piece of a frame.
func (c *Custody) Read(now time.Time) { c.read = now }

// Patience is how long a frame that finds no room should wait before it is refused. A refusal
// is for good, so it is worth a moment of the detector's time, but only while room is being made.
func (c *Custody) Patience(now time.Time) time.Duration {
	for _, s := range c.stores {
		if now.Sub(s.took) <= drainingFor {
			return RoomWait
		}
	}
	if now.Sub(c.returned) <= drainingFor {
		// Room is about to be made. A full wait now would leave none to spare for the frames behind.
		return RoomWait / 2
	}
	if now.Sub(c.read) <= drainingFor {
		return RoomWait
	}
	return 0
}

// HearsAStore reports whether any store of either site answers.
func (c *Custody) HearsAStore() bool { return c.links[0].up || c.links[1].up }

// DiskHas says how many bytes the disk has free. On one that is smaller than it should be,
// or that something else is filling, pins must still leave room for frames to pass through.
func (c *Custody) DiskHas(free int64) { c.short = max(c.capacity-c.used-free, 0) }

// Retake keeps the room of a frame whose relay has just ended, for its write to the disk. A buffer that
// has found frames on its disk may be over its capacity, and would not give that room again.
func (c *Custody) Retake(size int64) { c.used += size }

// Unreserve gives back room that no frame took.
func (c *Custody) Unreserve(size int64) { c.used -= size }

// Pin decides the mark of a frame that is about to be made durable. The mark is
// written with it, so a pin outlives a restart. If the write fails, call Unpin.
func (c *Custody) Pin(size int64) frame.Mark {
	if c.pinned+size > int64(float64(c.capacity-c.short)*c.pinShare) {
		c.pinsOut = true
	} else if c.pinned == 0 {
		c.pinsOut = false
	}
	if c.pinsOut {
		return frame.Unpinned
	}
	c.pinned += size
	return frame.Pinned
}

// Unpin undoes Pin.
func (c *Custody) Unpin(mark frame.Mark, size int64) {
	if mark == frame.Pinned {
		c.pinned -= size
	}
}

// Add takes charge of a durable frame, for which Reserve and Pin were called.
func (c *Custody) Add(now time.Time, copy frame.Copy) {
	c.frames = append(c.frames, &entry{Copy: copy, since: now, first: unchosen})
}

// Relay takes charge of an unpinned frame that is only in memory, and for whose release the detector waits.
func (c *Custody) Relay(now time.Time, copy frame.Copy) {
	c.frames = append(c.frames, &entry{Copy: copy, since: now, first: unchosen, relayed: true})
}

// Recover takes charge of a frame found on the disk at start-up. What stores
// said of it is forgotten, so they are asked again.
func (c *Custody) Recover(now time.Time, copy frame.Copy) {
	c.used += copy.Size
	if copy.Mark == frame.Pinned {
		c.pinned += copy.Size
	}
	c.Add(now, copy)
}

// Discard gives up the frames that match: their bytes are corrupt, or their run
// is deleted. It returns the orders to cancel.
func (c *Custody) Discard(match func(frame.Copy) bool) []*Order {
	return c.discard(func(e *entry) bool { return match(e.Copy) })
}

// EndRelay gives up a frame that is in memory. A write that was given up may have
// put the same frame on the disk meanwhile, and that one stays in custody.
func (c *Custody) EndRelay(key frame.Key) []*Order {
	return c.discard(func(e *entry) bool { return e.relayed && e.Key == key })
}

func (c *Custody) discard(match func(*entry) bool) []*Order {
	var actions Actions
	c.frames = slices.DeleteFunc(c.frames, func(e *entry) bool {
		if match(e) {
			c.forget(e, &actions)
			return true
		}
		return false
	})
	return actions.Cancel
}

// Unsaved lists the copies that have not been seen to make their frames saved.
func (c *Custody) Unsaved() (copies []frame.Copy) {
	for _, e := range c.frames {
		if !e.saved {
			copies = append(copies, e.Copy)
		}
	}
	return copies
}

// StoreIs records the life that a store is in, or 0 if it does not answer.
func (c *Custody) StoreIs(n *cluster.Node, boot uint64) {
	if c.stores[n] == nil {
		c.stores[n] = &store{}
	}
	c.stores[n].boot = boot
}

// Actions are what the buffer must do after a Step.
type Actions struct {
	Order  []*Order // send these, and report each one's end to Taken or Refused
	Cancel []*Order // stop waiting for these
	Saved  []frame.Key
	// Release are frames whose bytes may go. Their room is already counted as free.
	Release []frame.Copy
}

// Step decides what to do next. It is called after every event, and a few times a second.
func (c *Custody) Step(now time.Time) Actions {
	var actions Actions
	c.survey(now)
	c.frames = slices.DeleteFunc(c.frames, func(e *entry) bool {
		if !e.saved && c.saved(e) {
			e.saved = true
			actions.Saved = append(actions.Saved, e.Key)
		}
		if c.mayRelease(e) && c.shouldRelease(now, e) {
			c.assertSafeWithoutBuffer(e)
			c.forget(e, &actions)
			actions.Release = append(actions.Release, e.Copy)
			return true
		}
		c.order(now, e, &actions)
		c.countUnfinished(e)
		return false
	})
	return actions
}

// has reports whether a slot's copy can be counted on. A store that has stopped
// answering or has restarted may have lost its disk, so its word no longer holds.
func (c *Custody) has(s *slot) bool {
	if s.store == nil {
		return false
	}
	known := c.stores[s.store]
	return known != nil && known.boot == s.boot
}

func (c *Custody) at(e *entry, site int) bool { return c.has(&e.primary[site]) }

// held reports whether two machines of a site have the frame.
func (c *Custody) held(e *entry, site int) bool {
	return c.at(e, site) && c.has(&e.extra[site]) && e.extra[site].store != e.primary[site].store
}

// saved is promise 1: two locations have the frame, and that will stay so. The
// buffer counts as one of them only if it is bound to keep its copy.
func (c *Custody) saved(e *entry) bool {
	return c.at(e, 0) && c.at(e, 1) || e.Mark == frame.Pinned && (c.at(e, 0) || c.at(e, 1))
}

// mayRelease is promise 2: without the buffer's copy, the frame is still all
// that it was said to be.
func (c *Custody) mayRelease(e *entry) bool {
	return c.at(e, 0) && c.at(e, 1) || e.Mark != frame.Pinned && (c.held(e, 0) || c.held(e, 1))
}

// assertSafeWithoutBuffer checks mayRelease's verdict in other terms, since a release cannot be undone.
func (c *Custody) assertSafeWithoutBuffer(e *entry) {
	machines, sites := map[*cluster.Node]bool{}, map[string]bool{}
	for _, s := range []*slot{&e.primary[0], &e.primary[1], &e.extra[0], &e.extra[1]} {
		if c.has(s) {
			machines[s.store], sites[s.store.Location] = true, true
		}
	}
	assert.That(len(machines) >= 2, "a buffer lets go only of a frame that two stores have", &e.Key)
	assert.That(!e.saved || len(sites) == 2, "a saved frame stays in two locations", &e.Key)
}

// shouldRelease keeps a held frame a little longer, while its second site may yet take it live and nobody waits for it.
func (c *Custody) shouldRelease(now time.Time, e *entry) bool {
	wait := timing.SecondSite
	if !c.links[0].up || !c.links[1].up {
		wait = timing.FrameLate
	}
	return c.at(e, 0) && c.at(e, 1) || e.relayed || c.crowded() || e.delay(now) > wait
}

// Crowded reports whether a buffer is so full that freeing room comes before all else.
func Crowded(used, capacity int64) bool { return used > capacity/2 }

func (c *Custody) crowded() bool { return Crowded(c.used, c.capacity-c.short) }

func (c *Custody) forget(e *entry, actions *Actions) {
	c.Unreserve(e.Size)
	c.Unpin(e.Mark, e.Size)
	for site := range c.sites {
		c.cancel(&e.primary[site], actions)
		c.cancel(&e.extra[site], actions)
	}
}
