package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A disk knows nothing of ranks either. If the disks are slower than the link, copies would wait there in the order
// in which they came. So a store asks for no more than keeps its disks busy, and the rest waits in the Queue.
const (
	// A disk is given what it writes in diskTime, and at least leastForADisk, so that small copies share their syncs.
	diskTime, leastForADisk = 500 * time.Millisecond, 2 * frame.MiB
	// On a crawling disk that is cut to longestQueue, since what a disk has been given cannot be called off.
	longestQueue = 4 * time.Second
	// Copies from a neighbour need no credit and are there at once, so they would always get in first. They wait
	// until a disk is down to one part in nearbyShare of that, which it is not while better copies keep it busy.
	nearbyShare = 2
	// These are the shares of the time from which a store's disks or its network count as busy, and as full.
	busyUse, fullUse = 2.0 / 3, 0.8
	// A store that takes fewer bytes a second leaves its spare network to extra copies and workers' reads.
	// The line is drawn between two measurements: see journal/the-long-tail.md.
	quickIntake = 8 * frame.MiB
)

// A Disk is what the Queue knows of one of the store's.
type Disk struct {
	Name    string
	Backlog int64   // the bytes that it has been given and has yet to write
	Rate    float64 // in bytes a second
}

// A Network is what the Queue knows of the store's own: the bytes a second that it moves within its site, and how many
// more it could move.
type Network struct{ Nearby, Spare float64 }

func (d Disk) fill() int64 {
	return max(int64(d.Rate*diskTime.Seconds()), min(leastForADisk, int64(d.Rate*longestQueue.Seconds())))
}

// heldUp reports whether so much of a copy waits for its disk that no more should be asked for.
// That must last the disk until further pieces can have come, and leave memory for the next copy and the other disks.
func (q *Queue[T]) heldUp(t *Transfer[T]) bool {
	if t.queued < leastQueued {
		return false
	}
	i := slices.IndexFunc(q.Disks, func(d Disk) bool { return d.Name == t.Disk })
	return i < 0 || t.queued >= min(q.Disks[i].fill(), q.memory()/int64(2*len(q.Disks)))
}

// room is how many more bytes the disks should be given, if each is to have one part in so many of its fill.
func (q *Queue[T]) room(share int64) (room int64) {
	if len(q.Disks) == 0 {
		return math.MaxInt32 * frame.MiB // every copy is about to fail, and should not wait for that
	}
	for _, d := range q.Disks {
		left := d.fill()/share - d.Backlog
		for _, t := range q.transfers {
			if t.queued > 0 && t.Disk == d.Name {
				left -= t.queued
			}
		}
		room += max(left, 0)
	}
	return room
}

// appetite is the most of the site's window that the store can use. More would be lacking to other stores,
// and the window, which follows what arrives, would shrink until it served this store alone.
func (q *Queue[T]) appetite() (bytes int64) {
	const lasts = horizon / 2
	for _, d := range q.Disks {
		bytes += max(int64(d.Rate*lasts.Seconds()), leastForADisk)
	}
	if q.Network != (Network{}) {
		// The copies under way want a horizon of the intake. With no more than that, a store could never begin another.
		network := q.intake*horizon.Seconds() + (q.intake+q.Network.Spare)*lasts.Seconds()
		// Those of slow sources want up to a wantTime of it, and must not keep others from a network that has room.
		if q.intake > quickIntake {
			network += min(q.intake, q.Network.Spare) * (wantTime - lasts).Seconds()
		}
		bytes = min(bytes, max(int64(network), minWindow))
	}
	return cmp.Or(bytes, math.MaxInt32*frame.MiB)
}

// mayTake is the bytes a second for which the store's own network has room. More connections than carry that would
// only take the network from extra copies and workers' reads, which have one each.
func (q *Queue[T]) mayTake() float64 {
	if q.Network == (Network{}) {
		return math.MaxFloat32
	}
	return q.intake + q.Network.Spare
}

// measureUse takes in the time since the last report, and the bytes that have arrived in it.
func (q *Queue[T]) measureUse(took time.Duration, arrived map[string]int64) {
	kept := math.Exp(-took.Seconds())
	q.intake *= kept
	for _, s := range q.sources {
		q.intake += float64(arrived[s.node.Name])
	}
	var use, queued float64
	for _, d := range q.Disks {
		if d.Backlog > 0 {
			use += 1 / float64(len(q.Disks))
		}
		if float64(d.Backlog) > d.Rate*diskTime.Seconds()/2 {
			queued = 1
		}
	}
	q.diskUse += (use - q.diskUse) * (1 - kept)
	q.diskQueued += (queued - q.diskQueued) * (1 - kept)
}

// Behind reports whether bytes that have already arrived mostly wait for a disk, and the buffer has not been seen to be
// slower than other sources. Unlike Full, that cannot only seem so.
func (q *Queue[T]) Behind(buffer *cluster.Node) bool {
	s := q.byNode[buffer]
	return q.diskQueued > 0.5 && (s == nil || !s.outpaced)
}

// Busy reports whether the store's disks or its own network have little time to spare.
func (q *Queue[T]) Busy() bool { return q.usesOver(busyUse) }

// Full reports whether they have so little that copies wait for the store.
func (q *Queue[T]) Full() bool { return q.usesOver(fullUse) }

func (q *Queue[T]) usesOver(share float64) bool {
	used := q.intake + q.Network.Nearby
	return q.diskUse > share || used > share*(used+q.Network.Spare)
}

// A Nearby is a copy from a store of the same site. It crosses no link, and waits only for the disks.
type Nearby[T any] struct {
	Owner T
	place Place
	began time.Time
}

// AddNearby queues such a copy. It may begin when NextNearby returns it.
func (q *Queue[T]) AddNearby(owner T, rank Rank, key frame.Key, size int64) *Nearby[T] {
	n := &Nearby[T]{Owner: owner, place: PlaceOf(rank, key, size)}
	q.insertNearby(n)
	return n
}

func (q *Queue[T]) insertNearby(n *Nearby[T]) {
	i, _ := slices.BinarySearchFunc(q.nearby, n, func(a, b *Nearby[T]) int { return a.place.Compare(b.place) })
	q.nearby = slices.Insert(q.nearby, i, n)
}

// RerankNearby gives it another rank.
func (q *Queue[T]) RerankNearby(n *Nearby[T], rank Rank) {
	if i := slices.Index(q.nearby, n); i >= 0 {
		q.nearby, n.place.Rank = slices.Delete(q.nearby, i, i+1), rank
		q.insertNearby(n)
	}
}

// RemoveNearby says that it has been read, or is no longer wanted.
func (q *Queue[T]) RemoveNearby(n *Nearby[T]) {
	is := func(o *Nearby[T]) bool { return o == n }
	q.nearby, q.reading = slices.DeleteFunc(q.nearby, is), slices.DeleteFunc(q.reading, is)
}

// NextNearby returns the copies from neighbours that may begin now.
func (q *Queue[T]) NextNearby(now time.Time) (begun []*Nearby[T]) {
	if len(q.nearby) == 0 {
		return nil
	}
	// After diskTime a copy shows in its disk's backlog, or else its source is stuck, and must hold up no other.
	q.reading = slices.DeleteFunc(q.reading, func(n *Nearby[T]) bool { return now.Sub(n.began) > diskTime })
	room := q.room(nearbyShare)
	for _, n := range q.reading {
		room -= n.place.Size
	}
	for len(q.nearby) > 0 && (q.nearby[0].place.Rank == Output || room > 0 && !q.owesRoom(now, q.nearby[0])) {
		n := q.nearby[0]
		n.began, room = now, room-n.place.Size
		q.nearby, q.reading, begun = q.nearby[1:], append(q.reading, n), append(begun, n)
	}
	return begun
}

// owesRoom reports whether a better copy has just been kept waiting by the disks. Its bytes take
// a moment to come, and a neighbour's would otherwise fill the room that has been made for them.
func (q *Queue[T]) owesRoom(now time.Time, n *Nearby[T]) bool {
	return now.Sub(q.roomless) < 2*diskTime && slices.ContainsFunc(q.transfers, func(t *Transfer[T]) bool {
		return t.place.Compare(n.place) < 0 && !t.added.After(q.roomless)
	})
}

// behindNearby reports whether a better copy from a neighbour is waiting for the disks.
func (q *Queue[T]) behindNearby(t *Transfer[T]) bool {
	return len(q.nearby) > 0 && q.nearby[0].place.Compare(t.place) < 0
}
