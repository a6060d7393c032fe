// Package dispatch decides how one keeper gets frames processed: which frames to claim,
// which worker is to try each, and what to commit. It does no I/O and reads no clock.
// Package leasing tells a Table what happens, and carries out the Actions that it returns.
//
// Where this package says frame, any task is meant: one of many inputs differs only in its lease's Scope.
//
// A frame goes through these stages:
//
//  1. It waits in its pass's backlog, as a member of a set of numbers (backlog.go).
//     Passes take turns by priority (pass.go).
//  2. When a slot is free for it, it becomes an item, and is claimed in the ledger (item.go).
//     A live frame is claimed while it is still in transit, so that it need not wait for the ledger.
//  3. It is leased to one of the workers that talk to this keeper (worker.go). Each
//     lease is an attempt, and a speculative one starts beside one that is overdue (attempt.go).
//  4. The output of a finished attempt is committed.
//
// Nothing here makes a result unique: the commit in the ledger does that alone. Claims
// and leases only save effort, so a mistake about time or about another node costs an
// attempt, never a wrong result. The one decision that cannot be undone is to commit a
// frame's failure, and blame.go has the rule for that. builds.go chooses a pass's build.
package dispatch

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

const (
	// Tick is the longest that a Table should go without a Step.
	Tick = 50 * time.Millisecond

	// A worker that has missed one beat gets nothing new.
	lateAfter = timing.WorkerBeat * 3 / 2

	// patience is a first-choice keeper's head start: long enough for its claim
	// to cross the ledger (two round trips of 50 ms) and reach the other keepers.
	patience = 250 * time.Millisecond
	// giveBackAfter is how long a claim may wait for a worker, or for a frame that the other site has.
	giveBackAfter = time.Second
	// maxTransit is how long a claim may wait for its frame while no site is known to have it.
	maxTransit = 3 * time.Second
	// giveBackPause is how long a keeper leaves a frame alone that it has given back,
	// so that even a keeper that is not its first choice gets a turn.
	giveBackPause = 6 * patience
	// retryAfter paces commits that did not go through.
	retryAfter = 500 * time.Millisecond

	sweepEvery = 250 * time.Millisecond
	// forgetAfter is how long an idle pass's work times and probations are kept.
	forgetAfter = 30 * time.Second

	// maxClaim bounds the frames of one pass that one Step claims.
	maxClaim = 256
	// One slot in headroom is left free by other passes, for the next frames of the most urgent pass.
	headroom = 10
)

// Config is what a Table is told of its keeper and its cluster.
type Config struct {
	// Name must differ between keepers, and between starts of one. It ends up in attempts' names.
	Name string
	// LeaseKey is the key of each lease's MAC. A site's keepers share it, and no worker has it.
	LeaseKey []byte
	// MaxSlots bounds the slots of all the processes of one worker node.
	MaxSlots func(node string) int
	// JobSlots bounds those of all the processes of one of its jobs.
	JobSlots func(node string) int
	// Widths has the slots that one attempt of a program takes, if that is more than one.
	Widths map[string]int
	// Needs has all else that one attempt of a program takes of its worker, if anything.
	Needs map[string]work.Amounts
	// Timeouts has the time that a program's tasks are allowed, if it names one. Workers enforce it.
	Timeouts map[string]time.Duration
	// Builds has the ID of the build that a program's new passes take, if the cluster file names one.
	Builds map[string]string
	// Map is the serial of the cluster's map. Redefined has that of the last which gave a program other files.
	Map       int64
	Redefined map[string]int64
	// Held names the programs that wait for a cluster file to be applied after an upgrade.
	Held []string
	// Weight is an owner's part of the slots that prompt passes leave. It is at least 1.
	Weight func(owner string) int
	// Streams is every stream, in the same order at every keeper.
	Streams []string
	// Workers and Programs are those that the cluster file lists. The workers are in the same order at every keeper.
	Workers, Programs []string
	// Deadline is how long after its close a frame's prompt result is due.
	Deadline time.Duration
	// Facts must answer from memory.
	Facts func(frame.Series) Facts
	// Calibrates reports whether a later pass goes into a calibration. It is asked once for each.
	Calibrates func(PassID) bool
	// Machines names the hosts that have a raw frame. It too must answer from memory.
	Machines func(frame.Key) []string
}

// A KeeperState is what a Table must know of its own keeper at each Step.
type KeeperState struct {
	// Site is 0 or 1, and Keeper counts from 0 among the site's live Keepers.
	Site, Keeper, Keepers int
	// Ledger says that the keeper can reach the ledger, so that claims and commits may succeed.
	Ledger bool
	// Repairing says that its repair of exposed frames needs all that the site's stores can spare; see hold.go.
	Repairing bool
	// Urgent is the runs whose prompt passes go first; see the function Urgent.
	Urgent []uint64
	// Load is the run for which workers are told to load a program, or 0; see loading.go.
	Load uint64
	// Votes has the commonest build of each program, among the workers of all keepers.
	Votes map[string]Vote
	// Reports are the latest of the other keepers that answer, and this keeper's own from before its restart.
	Reports []Report
}

// A Table is one keeper's claims, leases and workers. It is not safe for concurrent use.
//
// Its owner reports what happens (Changed, Hear, Claimed, Committed), calls Step
// soon after and at least every Tick, and carries out the Actions. Times must
// come from a monotonic clock.
type Table struct {
	config  Config
	streams map[string]int    // each stream's place in config.Streams
	places  map[string]uint32 // and each worker node's in config.Workers
	self    KeeperState
	now     time.Time
	awake   time.Time // since when Steps have come regularly
	stepped time.Time
	swept   time.Time
	evicted time.Time // when an attempt was last stopped for a more urgent pass
	serial  uint64

	passes []*pass // by run and name
	order  []*pass // the same, as of the last Step, by priority
	savers []*pass // those that are saving up a worker's slots
	series map[frame.Series]*series

	// owners are those of the passes, and weights is the sum for those that compete; see shares.go.
	owners  map[string]*owner
	weights float64
	front   float64 // the lead of the owner that claimed last
	granted int     // slots, to background passes, since the owners were last weighed

	workers map[WorkerID]*worker
	roster  []*worker            // the same, in order of arrival
	ready   list.List            // those with a free slot; the longest without a grant first
	readyOn map[string][]*worker // the same, by machine
	// allotted is the slots that the processes of each worker node, and of each NODE/JOB, use up; see slots.go.
	allotted map[string]int
	// kept is the free slots of each worker that no further pass may take in this Step; see keepFor.
	kept map[*worker]int

	// adoptions says until when a further adoption of a frame is extra. It outlasts the frame's item, which a worker can have closed.
	adoptions map[frame.Key]time.Time

	hold hold

	lost int // workers that died on no deadly frame; see blame.go

	counts  Counts
	conduct Conduct       // but for Sitting
	history []pastAttempt // the latest, oldest first
	actions Actions
}

// New makes an empty table.
func New(config Config) *Table {
	t := &Table{
		series:   map[frame.Series]*series{},
		owners:   map[string]*owner{},
		workers:  map[WorkerID]*worker{},
		allotted: map[string]int{},
		readyOn:  map[string][]*worker{},
		kept:     map[*worker]int{},

		adoptions: map[frame.Key]time.Time{},
	}
	t.Configure(config)
	return t
}

// Step makes every decision that is due.
func (t *Table) Step(now time.Time, self KeeperState) Actions {
	t.now, t.self = now, self
	if now.Sub(t.stepped) > timing.WorkerBeat {
		// This keeper was paused or starved. The silence was its own, not the workers'.
		t.awake = now
	}
	t.reviewHold()
	t.stepped = now
	for _, p := range t.passes {
		t.chooseBuild(p)
		t.reviewLoading(p)
	}
	t.prioritize()
	if now.Sub(t.swept) >= sweepEvery {
		t.swept = now
		t.sweep()
	}
	t.saveUp()
	var slots budget
	var later []*pass
	for _, p := range t.order {
		slots.next(t, p)
		t.serveWaiting(p, &slots)
		t.checkSuspects(p, &slots)
		if p.priority < background {
			t.claim(p, &slots, maxClaim)
		} else {
			p.claiming, p.queued, later = slots.own, slots.queued, append(later, p)
		}
		t.sendCanaries(p, &slots)
		if p.priority < background {
			t.keepFor(p)
		}
	}
	t.share(later, &slots)
	t.releaseKept()
	actions := t.actions
	t.actions = Actions{}
	return actions
}

// since is how long ago something happened, not counting from before this keeper's last pause.
func (t *Table) since(then time.Time) time.Duration {
	return min(t.now.Sub(then), t.now.Sub(t.awake))
}

// sweep does what only the passing of time calls for.
func (t *Table) sweep() {
	t.expireWorkers()
	t.reviewPaces()
	t.conduct.forget(t.now)
	t.hearReports()
	maps.DeleteFunc(t.adoptions, func(_ frame.Key, until time.Time) bool { return t.now.After(until) })
	for _, p := range t.passes {
		t.findHung(p)
		t.findHungAdopted(p)
		t.dropStaleFailures(p)
		t.reviewProof(p)
		t.reviewTrusted(p)
		t.reviewOutbreak(p)
		t.reviewDeadly(p)
		t.reviewHeadroom(p)
		t.evictFor(p)
		t.reviewBreakdown(p)
		t.countWaits(p)
		t.timeProgram(p)
		t.reviewSuspects(p)
		p.stalled = t.whyStalled(p)
	}
	t.passes = slices.DeleteFunc(t.passes, func(p *pass) bool {
		return !p.busy() && t.now.Sub(p.touched) > forgetAfter && len(p.running)+len(p.overdue)+len(p.suspects) == 0
	})
	t.forgetOwners()
}

// A budget shares out the free slots during one Step, pass by pass.
type budget struct {
	// earlier and own wait for a claim to come back: slots of the passes
	// seen to before, and attempts of this one, which take width slots each.
	earlier, own, width int
	// ahead is how many of its own need no slot yet, and queued how many of those are claimed already; see turnover.
	ahead, queued int
	first         *pass // the one with the highest priority
	reserve       int   // the headroom that this pass must leave free
	borrows       bool  // it may claim for a slot that another pass is about to free
}

// next moves the budget on to the next pass, in order of priority.
func (b *budget) next(t *Table, p *pass) {
	b.earlier, b.own, b.width = b.earlier+b.kept()*b.width, 0, p.width
	b.ahead, b.queued = p.turnover.count(t.now), 0
	if b.first == nil {
		b.first = p
	}
	b.reserve = b.reserveOf(t, p)
}

func (b *budget) reserveOf(t *Table, p *pass) int {
	switch {
	case p.priority <= b.first.priority || p.relieved:
		return 0
	case p.priority == calibrating: // the frames that the headroom is for may be waiting for it
		return t.reserve() / 2
	}
	return t.reserve()
}

// resume moves the budget back to a pass that had its turn earlier in this Step.
func (b *budget) resume(t *Table, p *pass) {
	b.reserve = b.reserveOf(t, p)
	b.earlier += b.kept() * b.width
	b.own, b.width, b.ahead, b.queued = p.claiming, p.width, len(p.turnover), p.queued
	b.earlier -= b.kept() * b.width
}

// kept is for how many of the pass's attempts slots are kept free.
func (b *budget) kept() int { return max(b.own-b.ahead, 0) }

// spare is how many more attempts the pass has free slots for, if their workers suit it.
func (b *budget) spare(t *Table) int {
	return (t.counts.Slots-t.counts.Busy-b.earlier-b.reserve)/b.width - b.kept()
}

// claimable is how many more frames the pass may claim, if it is to take only so many of the free slots.
func (b *budget) claimable(t *Table, p *pass, limit int) int {
	room := min(b.spare(t), t.freeFor(p, b.kept()+limit)-b.kept())
	if b.ahead > 0 && !p.yields && !p.contained {
		room = min(room+max(b.ahead-b.own, 0)-b.queued, maxClaim)
	}
	if b.borrows {
		return max(room, 1)
	}
	return room
}
