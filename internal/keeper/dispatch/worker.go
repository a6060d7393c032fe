package dispatch

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A worker is one process, with any number of slots.
type worker struct {
	id         WorkerID
	machine    string
	seq        uint64
	joined     time.Time
	heard      time.Time
	connection Connection        // the one on which it was last heard, if known
	programs   map[string]string // see Heartbeat

	has, inUse work.Amounts // see fit.go
	kept       work.Amounts // the part of inUse that is only kept free for one Step; see keepFor
	loaded     uint64       // see Heartbeat

	slots, busy int
	allotted    int           // its share of Table.allotted
	refused     int           // the slots that it offers in vain
	inReady     *list.Element // its place in Table.ready, while it has a free slot

	attempts []*attempt
	byName   map[string]*attempt
	// revoked are attempts that it was told to stop. One that it reports once
	// more, before it has heard, must not be adopted.
	revoked map[string]bool

	returns     int // attempts returned in a row
	overdue     int // prompt attempts that have become overdue since it last finished one
	slowness    slowness
	delay       time.Duration // that it adds to a result, as of the last sweep; see pace.go
	pausedUntil time.Time
	// later has the same for each owner's background passes alone.
	later      map[*owner]*pause
	probations map[*pass]*probation
	// succeededAt is when it began the attempt that last succeeded, and succeededIn in which pass.
	succeededAt time.Time
	succeededIn *pass
	// uncopied says that its last output could not be copied, however often that was tried.
	uncopied bool
	// offersAsOf is the serial of the map by which it offers its programs.
	offersAsOf int64
}

// A pause keeps a worker from the passes whose attempts it has returned.
type pause struct {
	returns int
	until   time.Time
}

// maxForged bounds the made-up attempts that a keeper remembers of one process. A key can pose as any number of processes.
const maxForged = 16

// Hear takes in a heartbeat, which must have passed its Check. It reports false
// for one that was overtaken by a later one.
func (t *Table) Hear(now time.Time, id WorkerID, beat work.Heartbeat) bool {
	t.now = now
	w := t.workers[id]
	if w == nil {
		w = &worker{id: id, joined: now, byName: map[string]*attempt{}, revoked: map[string]bool{}, probations: map[*pass]*probation{}}
		w.later, w.inUse, w.kept = map[*owner]*pause{}, work.Amounts{}, work.Amounts{}
		w.machine = beat.Machine
		t.workers[id], t.roster = w, append(t.roster, w)
	} else if beat.Seq <= w.seq {
		return false
	}
	w.seq, w.heard, w.programs, w.offersAsOf = beat.Seq, now, beat.Programs, beat.Map
	w.has, w.loaded = beat.Has, beat.Loaded
	t.dropOldOffers(w)
	t.resize(w, min(beat.Slots, t.room(w)), w.busy)
	w.refused = beat.Slots - w.slots

	var unwanted []string
	for _, r := range beat.Reports {
		if len(unwanted) >= maxForged && w.byName[r.Attempt] == nil && r.MAC != macOf(r.Lease, t.config.LeaseKey, id) {
			continue
		}
		// A worker that is moving away may name leases that this keeper never had, and the worker may come back with them.
		if !t.hearReport(w, r, beat.Moved) && (!beat.Moved || w.revoked[r.Attempt]) {
			unwanted = append(unwanted, r.Attempt)
		}
	}
	for _, a := range slices.Clone(w.attempts) {
		switch reported := a.beat == w.seq; {
		case !a.running():
		case reported && beat.Moved:
			// The worker's new keeper is waiting to claim it.
			t.endAs(a, work.Returned, "the worker moved to another keeper")
			if a.item != nil && !a.extra {
				t.giveBack(a.item)
			}
		case a.ProgramID != w.programs[a.pass.program]:
			// Its output would be thrown away, and it may be the hang that the new build mends.
			t.stop(a, work.Returned, "the program was changed on the worker")
			unwanted = append(unwanted, a.Attempt)
		case !reported && a.State == work.Running:
			t.endAs(a, work.Returned, "the worker handed it back")
		case !reported && w.busy > w.slots:
			// It is leaving, or has filled the slot at another keeper since the grant.
			t.endAs(a, work.Returned, "the worker had no slot for it")
		}
	}
	unwanted = append(unwanted, t.stopExcess(w)...)
	t.charge(w, max(w.slots, w.busy))
	clear(w.revoked) // what it still reports is put back
	for _, name := range unwanted {
		w.revoked[name] = true
	}
	return true
}

// A Connection is what a worker's heartbeats come on.
type Connection interface {
	// Closed must answer from memory.
	Closed() bool
	// Serial is that of the node's certificate on which the connection was admitted.
	Serial() int64
}

// SerialOf is a connection's Serial, or 0 if there is no connection.
func SerialOf(c Connection) int64 {
	if c == nil {
		return 0
	}
	return c.Serial()
}

// Connected says on which connection a heartbeat came that Hear has just taken.
// If that closes and no heartbeat comes on another, the worker is expired without waiting.
func (t *Table) Connected(id WorkerID, c Connection) { t.workers[id].connection = c }

func (w *worker) disconnected() bool { return w.connection != nil && w.connection.Closed() }

// hearReport applies one report of a heartbeat, and reports whether the worker should keep that attempt.
func (t *Table) hearReport(w *worker, r work.Report, moved bool) (wanted bool) {
	a := w.byName[r.Attempt]
	if a == nil && !moved {
		a = t.adopt(w, r)
	}
	if a != nil && a.Key == r.Key && a.Canary == r.Canary {
		a.beat = w.seq
		if a.running() {
			t.progress(a, r)
		}
	}
	return a != nil && !a.ended
}

// Orders is what a worker should change about its last heartbeat. Urgent says
// that it should not wait for the next.
func (t *Table) Orders(id WorkerID) (orders work.Orders, urgent bool) {
	w := t.workers[id]
	if w == nil {
		return work.Orders{}, true
	}
	for _, a := range w.attempts {
		if a.State == work.Granted {
			orders.Start = append(orders.Start, a.Lease)
		}
	}
	orders.Drop = slices.Sorted(maps.Keys(w.revoked))
	return orders, len(orders.Start)+len(orders.Drop) > 0
}

// resize keeps the counts and the list of ready workers true to a worker's slots.
func (t *Table) resize(w *worker, slots, busy int) {
	t.counts.Slots += slots - w.slots
	t.counts.Busy += min(busy, slots) - min(w.busy, w.slots)
	w.slots, w.busy = slots, busy
	if free := busy < slots; free && w.inReady == nil {
		t.listReady(w)
	} else if !free && w.inReady != nil {
		t.unlistReady(w)
	}
}

// expireWorkers forgets the workers that have disconnected or fallen silent, and counts the rest.
// A silent worker's finished attempts stay, since their outputs are already in a store.
func (t *Table) expireWorkers() {
	t.counts.Workers, t.counts.Quarantined, t.counts.Refused = 0, 0, 0
	t.roster = slices.DeleteFunc(t.roster, func(w *worker) bool {
		if t.since(w.heard) > lateAfter || w.disconnected() {
			t.charge(w, 0) // it gets nothing new, and its successor may be waiting
			t.doubtGrants(w)
		}
		if t.since(w.heard) <= timing.LeaseExpiry && !w.disconnected() {
			t.count(w)
			return false
		}
		var lostWithIt []*attempt
		for _, a := range slices.Clone(w.attempts) {
			if a.running() && a.item != nil && !a.extra {
				lostWithIt = append(lostWithIt, a)
			}
			if a.running() || !a.item.exists {
				t.endAs(a, work.Expired, "")
			}
		}
		if saidFarewell := w.slots == 0; !saidFarewell {
			t.recordDeath(lostWithIt)
		}
		t.resize(w, 0, w.busy)
		delete(t.workers, w.id)
		return true
	})
}

// doubtGrants stops counting on the leases that a late worker has never reported. It has hardly begun those.
func (t *Table) doubtGrants(w *worker) {
	for _, a := range w.attempts {
		if a.State == work.Granted && a.item != nil {
			a.overdue = true
			a.item.wake()
		}
	}
}

// count adds a worker to the table's Counts.
func (t *Table) count(w *worker) {
	if w.refused > 0 {
		t.counts.Refused, t.counts.LastRefused = t.counts.Refused+w.refused, w.id
	}
	if w.slots == 0 {
		return
	}
	t.counts.Workers++
	maps.DeleteFunc(w.later, func(o *owner, _ *pause) bool { return t.owners[o.name] != o })
	quarantined := false
	for p, d := range w.probations {
		if t.findPass(p.id) != p {
			delete(w.probations, p)
		} else if d.quarantined() {
			quarantined = true
		}
	}
	if quarantined {
		t.counts.Quarantined++
	}
}

// available reports whether a worker can be given an attempt now.
func (t *Table) available(w *worker) bool {
	return w.busy < w.slots && t.now.Sub(w.heard) <= lateAfter && !w.disconnected() && !t.now.Before(w.pausedUntil)
}

// suits reports whether a worker may be given a pass's frames.
func (w *worker) suits(p *pass) bool {
	d := w.probations[p]
	return w.isLargeEnough(p) && (d == nil || !d.quarantined()) && w.runs(p)
}

// readyFor reports whether a worker can be given one of a pass's frames now.
func (t *Table) readyFor(w *worker, p *pass) bool {
	d := w.probations[p]
	if later := w.later[p.owner]; later != nil && p.priority == background && t.now.Before(later.until) {
		return false
	}
	return t.available(w) && w.fit(p, t.free(w)) > 0 && w.runs(p) && !w.isLoading(p) &&
		(d == nil || !d.onlyCanaries()) && !t.savedFrom(w, p)
}

// runs reports whether a worker has a build of a pass's program that the pass takes.
func (w *worker) runs(p *pass) bool {
	build, installed := w.programs[p.program]
	return installed && p.takes(build)
}

// freeFor counts the attempts of a pass that would fit the free slots, up to a limit.
func (t *Table) freeFor(p *pass, limit int) int {
	if p.restrained() || p.contained {
		return 0
	}
	free := 0
	for e := t.ready.Front(); e != nil && free < limit; e = e.Next() {
		if w := e.Value.(*worker); t.readyFor(w, p) && w.worthClaiming(p) {
			free += w.fit(p, t.free(w))
		}
	}
	return min(free, limit)
}

// workerFor finds a free worker for an item, or nil. A slow one comes last. A worker gets the same frame
// again only if there is no other here, and other keepers have had their turn.
func (t *Table) workerFor(it *item) *worker {
	if t.ready.Len() == 0 || it.counted() >= maxAttempts || it.pass.restrained() || it.pass.contained {
		return nil
	}
	var slow, again *worker
	for w := range t.nearestFirst(it) {
		if !t.readyFor(w, it.pass) || it.deadly() && !t.fitForTrial(w, it) {
			continue
		}
		switch {
		case it.knows(w):
			again = cmp.Or(again, w)
		case !w.slow():
			return w
		case slow == nil || w.delay < slow.delay:
			slow = w
		}
	}
	if slow != nil {
		return slow
	}
	if again == nil || !it.offered || t.hasNewWorker(it) {
		return nil
	}
	return again
}

// hasNewWorker reports whether any worker, free or busy, is fit for a frame and has not had it.
func (t *Table) hasNewWorker(it *item) bool {
	return slices.ContainsFunc(t.roster, func(w *worker) bool { return w.suits(it.pass) && !it.knows(w) })
}

// knows reports whether a worker has tried the frame, or is trying it. All processes
// of one job count as one worker, or one credential could give a frame all its strikes.
func (it *item) knows(w *worker) bool {
	same := func(o *worker) bool {
		return o == w || w.id.Job != "" && o.id.Job == w.id.Job && o.id.Node == w.id.Node
	}
	return slices.ContainsFunc(it.tried, same) || slices.ContainsFunc(it.attempts, func(a *attempt) bool { return same(a.worker) })
}

// avoid notes a worker that could not process the frame.
func (it *item) avoid(w *worker) {
	const remembered = 2 * strikesToFail
	it.tried, it.offered = append(without(it.tried, w), w), false
	it.tried = it.tried[max(0, len(it.tried)-remembered):]
}
