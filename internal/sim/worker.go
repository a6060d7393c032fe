package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
)

// As in package worker.
const (
	putPatience  = 300 * time.Millisecond
	compareEvery = 3 * time.Second
)

var programs = map[string]string{frame.Prompt: ""}

// A worker stands for package worker, with a program that sleeps and never fails.
// It goes round its site's keepers when one fails, and back to its first when it can.
type worker struct {
	*process
	id       dispatch.WorkerID
	seq      uint64
	held     []*dispatch.Report
	keeper   int      // the one that it polls
	last     *machine // the one that answered last
	waiting  *call    // a poll that news may break off
	news     bool
	goesHome bool
}

func startWorker(p *process) {
	k := &worker{process: p, id: dispatch.WorkerID{Node: p.Name, Process: fmt.Sprint("w", p.boot)}, news: true}
	p.worker, k.keeper = k, k.home()
	k.poll()
	p.every(compareEvery, func() {
		home := p.world.keepers[p.location][k.home()]
		k.goesHome = home.running() && home.life.keeper.book.working()
	})
}

func (k *worker) home() int { return k.index % k.world.Keepers }

func (k *worker) heartbeat() *poll {
	k.seq++
	beat := dispatch.Heartbeat{Seq: k.seq, Slots: k.world.Slots, Programs: programs, Reports: k.world.heard[:0]}
	k.world.heard = nil
	beat.Reports = slices.Grow(beat.Reports, len(k.held))
	for _, r := range k.held {
		beat.Reports = append(beat.Reports, *r)
	}
	return &poll{id: k.id, beat: beat}
}

func (k *worker) tell(keeper *machine, p *poll, done func(ok bool)) *call {
	return k.call(keeper, func(c *call) { c.server.keeper.desk.poll(c, p) }, done)
}

func (k *worker) poll() {
	keeper, p := k.world.keepers[k.location][k.keeper], k.heartbeat()
	p.wait, k.news = !k.news && keeper == k.last, false
	c := k.tell(keeper, p, func(ok bool) {
		k.waiting = nil
		if !ok {
			k.keeper = (k.keeper + 1) % k.world.Keepers
			k.after(redial/2, k.poll)
			return
		}
		k.obey(p)
		if k.last != nil && k.last != keeper {
			moved := k.heartbeat()
			moved.beat.Slots, moved.beat.Moved = 0, true
			k.tell(k.last, moved, func(bool) {})
		}
		if k.last = keeper; k.goesHome {
			k.keeper, k.goesHome = k.home(), false
		}
		k.poll()
	})
	if p.wait {
		k.waiting = c
	}
}

func (k *worker) obey(p *poll) {
	k.held = slices.DeleteFunc(k.held, func(r *dispatch.Report) bool { return slices.Contains(p.drop, r.Attempt) })
	running := 0
	for _, r := range k.held {
		if r.State == dispatch.Running {
			running++
		}
	}
	for _, j := range p.start {
		if running < k.world.Slots && !slices.ContainsFunc(k.held, func(r *dispatch.Report) bool { return r.Attempt == j.Attempt }) {
			running++
			k.attempt(j)
		}
	}
}

// attempt reads the frame from the first store that can give it, works, and stores the output.
func (k *worker) attempt(j job) {
	w, raw := k.world, j.Key.InPass("")
	r := &dispatch.Report{Lease: j.Lease, State: dispatch.Running}
	k.held = append(k.held, r)
	read := func(store *machine, done func(bool)) {
		k.call(store, func(c *call) {
			_, ok := store.read(raw, frame.Sum{})
			c.answer(ok)
		}, done)
	}
	k.hedge(j.holders, pingLimit, read, func(from *machine) {
		if from == nil {
			k.end(r, dispatch.Returned)
			return
		}
		w.figures.Attempts++
		r.Work = time.Duration(float64(w.Work) * pick(w.rng, spread[:]))
		k.after(r.Work+time.Duration(float64(w.size(raw))/lanSpeed*float64(time.Second)), func() {
			if slices.Contains(k.held, r) {
				k.put(r, j.homes)
			}
		})
	})
}

func (k *worker) put(r *dispatch.Report, homes []*cluster.Node) {
	w := k.world
	w.serial++
	output := frame.Copy{Key: r.Key, Sum: sumOf(w.serial), Size: w.size(r.Key), Mark: frame.Pending}
	for _, m := range w.stores[k.location] {
		if !slices.Contains(homes, m.Node) {
			homes = append(homes, m.Node)
		}
	}
	put := func(store *machine, done func(bool)) {
		k.call(store, func(c *call) { c.server.store.put(c, output) }, done)
	}
	k.hedge(homes, putPatience, put, func(at *machine) {
		if at == nil {
			k.end(r, dispatch.Returned)
			return
		}
		r.Output, r.Store = &output, at.Name
		k.end(r, dispatch.Finished)
	})
}

func (k *worker) end(r *dispatch.Report, state dispatch.State) {
	r.State, k.news = state, true
	if c := k.waiting; c != nil && !c.over {
		c.over, k.waiting = true, nil
		k.poll()
	}
}

// leave is what a worker does on SIGTERM: it hands the running leases back, and the outputs over.
func (k *worker) leave() {
	p := k.heartbeat()
	p.beat.Slots = 0
	p.beat.Reports = slices.DeleteFunc(p.beat.Reports, func(r dispatch.Report) bool { return r.State != dispatch.Finished })
	if k.last != nil {
		k.tell(k.last, p, func(bool) {})
	}
}
