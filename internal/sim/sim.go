// Package sim runs Butterfly's decisions in virtual time, from a seed.
//
// The state machines are the production ones: custody, gate, catalog, repair,
// dispatch and results. Around them, buffer.go, store.go, keeper.go, desk.go and
// worker.go do what the real shells do, over a model of disks (disk.go), calls
// (network.go) and capped links (link.go). Faults come first (faults.go), and then
// calm. The checkers (promises.go, calm.go) believe only the model's disks.
//
// A world is one goroutine, and its seed decides everything. See docs/simulation.md.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// Sites are the two sites' names.
var Sites = [2]string{"ridgeway", "corbel"}

const (
	run    = 1
	period = time.Second
)

// A Setup is all that decides what happens in a simulation.
type Setup struct {
	Seed uint64

	Buffers, Streams         int
	Stores, Keepers, Workers int // at each site
	Slots                    int // of each worker

	Frames    uint32  // of each stream, one a second
	FrameSize int64   // the mean over all streams
	Skew      float64 // the nth hottest stream's frames are n to the power of -Skew of the hottest's
	Work      time.Duration
	Buffer    time.Duration // how much of its own streams a buffer holds
	Link      float64       // each site's, as a multiple of the data rate

	PinShare   float64
	Deadline   time.Duration
	StoreGrace time.Duration
	Packing    results.Limits

	Faults []Fault
	// Settle is how long after the last frame and the last fault all must be in order.
	Settle time.Duration

	// Step is how often bytes move and gates are asked. News is how often
	// inventories are published and conclusions drawn, and four times how often the
	// ledger is written and read. Long ones save CPU, and add to every wait.
	Step, News time.Duration

	Trace io.Writer // if set, gets a line for all that happens to a copy or a machine
	// Progress, if set, is given the figures so far every ten minutes.
	Progress func(Figures)
	bug      bug
	// relearns demands that a destroyed site withdraws nothing: a buffer or the other site is there to tell it.
	relearns bool
	// strays is the share of frames that the detector sends late, and repeats that which it sends twice.
	strays, repeats float64
	// lag is the longest that an inventory may be held up on its way to a keeper, one time in four.
	lag time.Duration
	// refusalsByAmount judges a full buffer's refusals by their amount, not their time: see checkRefusalNeeded.
	refusalsByAmount bool
	// onPut, if set, sees every frame that reaches a buffer, and onRefusal each that it refuses.
	onPut     func(buffer *machine, size int64)
	onRefusal func(buffer *machine)
}

// A bug is planted in a shell, to show that the checkers can fail.
type bug int

const (
	noBug bug = iota
	ackBeforeSync
	releasePins
	trustOldBoot
	hideGap
	commitAlone
	refuseSilently
	noExtraCopies
)

// A Violation is a broken promise.
type Violation struct {
	Promise int
	At      time.Duration
	What    string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("promise %d is broken at %s: %s", v.Promise, v.At, v.What)
}

type world struct {
	Setup
	clock
	network
	rng       *rand.Rand
	config    *cluster.Config
	placement *cluster.Placement

	machines []*machine
	byNode   map[*cluster.Node]*machine
	stores   [2][]*machine
	keepers  [2][]*machine
	streams  []*stream
	byName   map[string]*stream
	rate     float64 // of all streams, in bytes a second
	ledger   ledger
	serial   uint64            // names boots and attempts
	heard    []dispatch.Report // a heartbeat's, for the next to reuse

	damage    damage
	calmAt    time.Duration // when the last fault ends
	violation *Violation
	figures   Figures
	waits     []time.Duration
}

// Run plays a setup until all is in order after its last fault, or a promise is broken.
func Run(setup Setup) (Figures, *Violation) {
	w := &world{Setup: setup, rng: rand.New(rand.NewPCG(setup.Seed, 1))}
	w.now = epoch
	w.build()
	w.every(w.Step, w.moveBytes)
	w.every(sweepEvery, w.sweepCalls)
	w.every(sweepEvery, w.expireSessions)
	w.every(sweepEvery, w.noteAbility)
	w.every(period, w.measure)
	if w.Progress != nil {
		w.every(10*time.Minute, func() { w.Progress(w.sumUp()) })
	}
	for _, m := range w.machines {
		m.start()
	}
	w.detect(0)
	w.schedule()

	quiet := max(w.calmAt, closeOf(w.Frames))
	w.runUntil(quiet)
	for w.violation == nil {
		w.runUntil(w.t + period)
		if unfinished := w.unfinished(); unfinished == nil {
			break
		} else if w.violation == nil && w.t > quiet+w.Settle {
			w.violation = unfinished
		}
	}
	w.figures.Recovery = w.t - quiet
	return w.sumUp(), w.violation
}

func (w *world) runUntil(end time.Duration) {
	for w.violation == nil && w.next(end) {
	}
}

// build makes the cluster file, and a machine for each of its nodes.
func (w *world) build() {
	w.config = cluster.Defaults()
	w.config.Sites, w.config.PinShare, w.config.Deadline, w.config.StoreGrace = Sites, w.PinShare, w.Deadline, w.StoreGrace
	w.byNode = map[*cluster.Node]*machine{}
	w.makeStreams()
	add := func(location int, role cluster.Role, count int) (added []*machine) {
		for i := range count {
			name := locationName(location)
			m := &machine{world: w, location: location, index: i, disk: newDisk(len(w.streams))}
			m.Node = &cluster.Node{Name: fmt.Sprintf("%s-%s-%d", name, role, i), Location: name, Role: role}
			w.config.Nodes, w.machines, w.byNode[m.Node] = append(w.config.Nodes, m.Node), append(w.machines, m), m
			added = append(added, m)
		}
		return added
	}
	buffers := add(readout, cluster.Buffer, w.Buffers)
	for i, s := range w.streams {
		s.buffer = buffers[i%len(buffers)]
		s.buffer.Node.Streams = append(s.buffer.Node.Streams, s.name)
		s.buffer.Capacity += cluster.Size(s.meanSize * w.Buffer.Seconds())
	}
	for site := range Sites {
		w.stores[site] = add(site, cluster.Store, w.Stores)
		w.keepers[site] = add(site, cluster.Keeper, w.Keepers)
		add(site, cluster.Worker, w.Workers)
	}
	w.placement = w.config.Placement()
}

// broken records the first violation, which ends the simulation.
func (w *world) broken(promise int, format string, args ...any) {
	if w.violation == nil {
		w.violation = &Violation{promise, w.t, fmt.Sprintf(format, args...)}
	}
}

func (w *world) trace(who *machine, what string, detail fmt.Stringer) {
	if w.Trace == nil {
		return
	}
	fmt.Fprintf(w.Trace, "%9.3f %-18s %s %s\n", w.t.Seconds(), who.Name, what, detail)
}

// about is d, give or take a half.
func (w *world) about(d time.Duration) time.Duration {
	return d/2 + time.Duration(w.rng.Int64N(int64(d)+1))
}
