// Package custody is a buffer's decisions: whether a frame fits, whether it is
// pinned, which copies to ask for, when it is saved, and when it may be let go.
//
// It does no I/O. The buffer tells it what has happened, calls Step, and does
// what Step returns. The rules that the promises rest on are saved and mayRelease.
// rules.go says which copies are wanted, orders.go when they are ordered, and stores.go where. See docs/links.md.
package custody

import (
	"container/list"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// modestSpeed is what one connection across a busy link manages, in bytes a second.
	modestSpeed = 24 * frame.MiB

	// lookEvery is how often the frames that are under way are looked at, if nothing happens to them.
	lookEvery = 90 * time.Millisecond
)

// Custody is the state of one buffer.
type Custody struct {
	sites     [2]string
	streams   []string // the buffer's own
	placement *cluster.Placement

	capacity, used, pinned int64
	// guests is the part of used that the buffer took as a standby. Its own streams have their capacity beside that.
	guests int64
	// disk is the most that the disk has room for.
	disk     int64
	pinShare float64
	hold     cluster.Hold
	// pinsOut is set when the pins have run out, until all have cleared. Handing
	// each freed pin to the next frame would cut the held frames into many short gaps.
	pinsOut bool
	// crowdedSince is when the buffer, in its present spell of being crowded, first heard a store. See decidePinsDue.
	crowdedSince time.Time
	deadline     time.Duration
	pinsDue      bool

	frames list.List // of *entry, in order of arrival
	added  int64     // how many there have ever been
	byKey  map[frame.Key]*entry
	// A Step looks only at the frames that have changed. Once in each lookEvery it also looks at those
	// that are under way, for which the passing of time may change something.
	changed, underWay []*entry
	looked            time.Time

	stores  map[*cluster.Node]*store
	routes  [2]route
	ordered uint64 // how many orders there have ever been
	// bytesAt counts the frames' bytes by which sites have them.
	// pooledAt is the part of that which has waited for a group.
	bytesAt, pooledAt [bothSites + 1]int64
	uplink            uplink
	gaps              map[string]gap // by stream

	moved time.Time // when a store last read a piece of a frame or acknowledged a copy, or a site came back
	// asked is the bytes that have ever asked for room, and cleared those that the sites have dealt with.
	asked, cleared int64
	level          tally // when the sites last kept pace, or were away
}

// An entry is a frame that the buffer has.
type entry struct {
	frame.Copy
	since  time.Time
	number int64         // in order of arrival
	place  *list.Element // nil once it is forgotten
	// primary and extra are the frame's two possible copies at each site.
	primary, extra [2]slot
	sites          siteSet // under which bytesAt counts it
	saved          bool    // already announced
	relayed        bool
	once           bool  // it leaves the buffer for one site, and the other fetches it from there
	cleared        int64 // its part of Custody's

	groups   [2]*Group // its latest at each site
	waitsOn  [2]*store // see joinRow
	pooled   time.Time // when it first waited for one
	copyOnly bool      // parity has been given up for it

	changed, underWay bool // it is in Custody's list of that name
}

func (e *entry) slots() [4]*slot {
	return [4]*slot{&e.primary[0], &e.primary[1], &e.extra[0], &e.extra[1]}
}

func (e *entry) guestSize() int64 {
	if e.Origin&frame.ByStandby == 0 {
		return 0
	}
	return e.Size
}

// A siteSet has a bit for each site.
type siteSet uint8

const noSite, bothSites siteSet = 0, 3

func only(site int) siteSet { return 1 << site }

// Crossing is how long a frame's bytes may take to reach a site, with nothing wrong.
func Crossing(size int64) time.Duration { return time.Duration(size) * time.Second / modestSpeed }

// New makes the custody of an empty buffer.
func New(config *cluster.Config, self *cluster.Node) *Custody {
	c := &Custody{
		sites: config.Sites, placement: config.Placement(), capacity: int64(self.Capacity), disk: math.MaxInt64,
		stores: map[*cluster.Node]*store{}, byKey: map[frame.Key]*entry{}, gaps: map[string]gap{},
	}
	for site := range c.routes {
		c.routes[site].detours = map[string]detour{}
	}
	c.SetConfig(config, self)
	return c
}

// SetConfig takes up a new map of the cluster. The word of a store that has left it no longer holds.
func (c *Custody) SetConfig(config *cluster.Config, self *cluster.Node) {
	c.streams, c.pinShare = config.Entry(self).Streams, config.PinShare
	c.deadline, c.hold = config.Deadline, config.Hold
	for n, known := range c.stores {
		if config.Node(n.Name) != n {
			known.boot = 0
		}
	}
}

// SetPlacement follows SetConfig, once the new map's placement is ready. Until then frames go to their old homes.
func (c *Custody) SetPlacement(p *cluster.Placement) { c.placement = p }

// Usage is the bytes in the buffer, and those of them that are pinned.
func (c *Custody) Usage() (used, pinned int64) { return c.used, c.pinned }

// Limit is the usage at which its own streams find no room: the capacity, plus what it has as a standby.
func (c *Custody) Limit() int64 { return c.capacity + c.guests }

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
	return c.used-c.pinned <= c.capacity/spareShare && c.Reserve(size)
}

// Grant is Reserve for a guest, whose stream the buffer only stands by for. Its own streams get room up to Limit.
func (c *Custody) Grant(size int64, guest bool) bool {
	if (guest || c.used+size > c.Limit()) && !c.fitsBesidePins(size) {
		return c.Reserve(size)
	}
	c.used += size
	return true
}

// fitsBesidePins reports whether only saved pins stand in a frame's way. No wait would make room then, since they stay
// for as long as a site is away. So one frame at a time may go beyond the capacity.
func (c *Custody) fitsBesidePins(size int64) bool {
	return c.used == c.pinned && max(size, c.pinned) <= c.capacity && c.bytesAt[noSite] == 0
}

// DiskHas says how many bytes the disk has free. On one that is smaller than it should be,
// or that something else is filling, pins must still leave room for frames to pass through.
func (c *Custody) DiskHas(free int64) { c.disk = c.used + min(free, math.MaxInt64-c.used) }

// Retake keeps the room of a frame whose relay has just ended, for its write to the disk. A buffer that
// has found frames on its disk may be over its capacity, and would not give that room again.
func (c *Custody) Retake(size int64) { c.used += size }

// Unreserve gives back room that no frame took.
func (c *Custody) Unreserve(size int64) { c.used -= size }

// Pin decides the mark of a frame that is about to be made durable. The mark is
// written with it, so a pin outlives a restart. If the write fails, call Unpin.
func (c *Custody) Pin(size int64) frame.Mark {
	if c.pinned+size > int64(float64(c.room())*c.pinShare) {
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
func (c *Custody) Add(now time.Time, copy frame.Copy) { c.add(&entry{Copy: copy, since: now}) }

// Relay takes charge of an unpinned frame that is only in memory, and for whose release the detector waits.
func (c *Custody) Relay(now time.Time, copy frame.Copy) {
	c.add(&entry{Copy: copy, since: now, relayed: true})
}

func (c *Custody) add(e *entry) {
	c.added++
	e.number, e.place, c.byKey[e.Key] = c.added, c.frames.PushBack(e), e
	for site := range c.sites {
		e.primary[site], e.extra[site] = slot{frame: e, site: site}, slot{frame: e, site: site}
	}
	c.bytesAt[noSite] += e.Size
	c.guests += e.guestSize()
	c.uplink.add(e)
	c.touch(e)
}

// all yields the frames, oldest first. The caller may forget each as it comes.
func (c *Custody) all() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for next := c.frames.Front(); next != nil; {
			e := next.Value.(*entry)
			if next = next.Next(); !yield(e) {
				return
			}
		}
	}
}

// touch has the next Step look at a frame.
func (c *Custody) touch(e *entry) {
	if !e.changed {
		e.changed, c.changed = true, append(c.changed, e)
	}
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
	for e := range c.all() {
		if match(e) {
			e.copyOnly = true // its group cannot count on it
			c.forget(e, &actions)
		}
	}
	return actions.Cancel
}

// Unsaved lists the copies that have not been seen to make their frames saved.
func (c *Custody) Unsaved() (copies []frame.Copy) {
	for e := range c.all() {
		if !e.saved {
			copies = append(copies, e.Copy)
		}
	}
	return copies
}

// Actions are what the buffer must do after a Step.
type Actions struct {
	Order  []*Order // send these, and report each one's end to Taken or Refused
	Cancel []*Order // stop waiting for these
	Saved  []frame.Key
	// Encode are groups whose parities are to be made, and given to Encoded. Those of Ended groups may go.
	Encode, Ended []*Group
	// Release are frames whose bytes may go. Their room is already counted as free.
	Release []frame.Copy
}

// Step decides what to do next. It is called after every event, and a few times a second.
func (c *Custody) Step(now time.Time) Actions {
	var actions Actions
	changes := []bool{c.countStores(now), c.measureUplink(now), c.decidePinsDue(now), c.decideParity(now)}
	if slices.Contains(changes, true) {
		for e := range c.all() {
			c.touch(e)
		}
	}
	c.tend(now, &c.routes[0], &actions)
	c.tend(now, &c.routes[1], &actions)
	looks := now.Sub(c.looked) >= lookEvery
	if looks {
		for _, e := range c.underWay {
			e.underWay = false
			c.touch(e)
		}
		c.underWay, c.looked = nil, now
	}
	for _, e := range c.changed {
		if e.changed = false; e.place != nil {
			c.step(now, e, &actions)
		}
	}
	c.changed = nil
	for site := range c.sites {
		if c.fill(now, site, &actions); looks {
			c.gather(now, site, &actions)
		}
	}
	return actions
}

// step decides for one frame.
func (c *Custody) step(now time.Time, e *entry, actions *Actions) {
	c.recount(e)
	c.decideOnce(now, e)
	if !e.saved && c.saved(e) {
		e.saved = true
		actions.Saved = append(actions.Saved, e.Key)
	}
	if c.mayRelease(e) && !c.awaits(now, &e.primary[0]) && !c.awaits(now, &e.primary[1]) {
		c.assertSafeWithoutBuffer(e)
		c.forget(e, actions)
		actions.Release = append(actions.Release, e.Copy)
		return
	}
	c.noteSkip(now, &e.primary[0], &e.primary[1])
	c.noteSkip(now, &e.primary[1], &e.primary[0])
	for site := range c.sites {
		c.want(now, &e.primary[site], c.primaryWanted(now, e, site), actions)
		c.want(now, &e.extra[site], c.extraWanted(now, e, site), actions)
	}
}

// watch counts a frame as under way, until it has been looked at again.
func (c *Custody) watch(e *entry) {
	if !e.underWay {
		e.underWay, c.underWay = true, append(c.underWay, e)
	}
}

func (c *Custody) count(e *entry, bytes int64) {
	if c.bytesAt[e.sites] += bytes; !e.pooled.IsZero() {
		c.pooledAt[e.sites] += bytes
	}
}

// recount brings a frame's part in bytesAt up to date.
func (c *Custody) recount(e *entry) {
	c.count(e, -e.Size)
	e.sites = noSite
	for site := range c.sites {
		if c.at(e, site) {
			e.sites |= only(site)
		}
	}
	c.count(e, e.Size)
	if e.sites != noSite {
		c.credit(e, e.Size/2)
	}
}

// has reports whether a slot's copy can be counted on. A store that has stopped
// answering or has restarted may have lost its disk, so its word no longer holds.
// Nor does it for a copy that the store has since found corrupt.
func (c *Custody) has(s *slot) bool {
	if s.store == nil {
		return false
	}
	known := c.stores[s.store]
	return known != nil && known.boot == s.boot && known.withdrawn[s.frame.Key] < s.answered
}

func (c *Custody) at(e *entry, site int) bool { return c.has(&e.primary[site]) }

// held reports whether a site has the frame, and would still have it without any one of its machines.
func (c *Custody) held(e *entry, site int) bool {
	twice := c.has(&e.extra[site]) && e.extra[site].store != e.primary[site].store
	return c.at(e, site) && (twice || c.complete(e.groups[site]))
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
	for _, s := range e.slots() {
		if c.has(s) {
			machines[s.store], sites[s.store.Location] = true, true
		}
	}
	withParity := len(machines) == 1 && max(c.survives(e.groups[0]), c.survives(e.groups[1])) > 0
	assert.That(len(machines) >= 2 || withParity, "a buffer lets go only of a frame that outlasts any store", &e.Key)
	assert.That(!e.saved || len(sites) == 2, "a saved frame stays in two locations", &e.Key)
}

// Crowded reports whether a buffer is so full that freeing room comes before all else.
func Crowded(used, capacity int64) bool { return used > capacity/2 }

func (c *Custody) crowded() bool { return Crowded(c.used, c.room()) }

// room is as much of the capacity as the disk has room for.
func (c *Custody) room() int64 { return min(c.capacity, c.disk) }

func (c *Custody) forget(e *entry, actions *Actions) {
	c.used -= e.Size
	c.credit(e, e.Size)
	c.guests -= e.guestSize()
	c.Unpin(e.Mark, e.Size)
	c.count(e, -e.Size)
	c.frames.Remove(e.place)
	if e.place = nil; c.byKey[e.Key] == e {
		delete(c.byKey, e.Key)
	}
	for _, s := range e.slots() {
		s.leaveLine()
		e.leaveRow(s.site)
		c.cancel(s, actions)
	}
}
