package sim

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// Locations are numbered: the two sites, and then the readout.
const readout = 2

func locationName(location int) string {
	if location == readout {
		return cluster.Readout
	}
	return Sites[location]
}

// A machine is a node, with what outlives its process.
type machine struct {
	*cluster.Node
	world           *world
	location, index int
	disk            *disk
	life            *process // nil while it is down

	// Faults may overlap, so each of these counts the ones in force.
	down, dark, paused, isolated, full, slow int

	// ableSince is since when each site alone, and then the two together, could have
	// taken all of a buffer's frames.
	ableSince [3]time.Duration
}

// A process is one life of a node. Exactly one of its roles is set.
type process struct {
	*machine
	boot    uint64
	woke    time.Duration // when it started, or was last resumed
	backlog []func()      // what fell due while it was paused

	holder *holder // of a buffer or a store
	buffer *buffer
	store  *store
	keeper *keeper
	worker *worker
}

func (m *machine) start() {
	m.world.serial++
	p := &process{machine: m, boot: m.world.serial, woke: m.world.t}
	m.life = p
	switch m.Role {
	case cluster.Buffer:
		startBuffer(p)
	case cluster.Store:
		startStore(p)
	case cluster.Keeper:
		startKeeper(p)
	case cluster.Worker:
		startWorker(p)
	}
}

func (m *machine) running() bool { return m.life != nil && m.paused == 0 }

func (p *process) alive() bool { return p.life == p }

// do runs something in the process: now, when it is resumed, or never.
func (p *process) do(f func()) {
	switch {
	case !p.alive():
	case p.paused > 0:
		p.backlog = append(p.backlog, f)
	default:
		f()
	}
}

// resume runs the backlog in a random order, as the scheduler of a real process would.
func (p *process) resume() {
	p.woke = p.world.t
	for _, f := range p.backlog {
		p.after(p.world.about(10*time.Millisecond), f)
	}
	p.backlog = nil
}

func (p *process) after(d time.Duration, f func()) { p.world.add(d, p, f) }

func (p *process) every(d time.Duration, f func()) {
	var again func()
	again = func() {
		f()
		p.after(d, again)
	}
	p.after(p.world.about(d), again)
}

// soon returns a function that has f run once after d, however often it is called meanwhile.
func (p *process) soon(d time.Duration, f func()) func() {
	due := false
	run := func() {
		due = false
		f()
	}
	return func() {
		if !due {
			due = true
			p.after(d, run)
		}
	}
}

// sync runs f when a write has become durable. A process that dies first has written nothing.
func (p *process) sync(f func()) {
	took := 10 * time.Millisecond
	if p.slow > 0 {
		took = 2 * time.Second
	}
	p.after(p.world.about(took), f)
}
