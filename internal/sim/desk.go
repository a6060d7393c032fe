package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/gate"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// As in packages keeper and leasing.
const (
	promptly      = 500 * time.Millisecond
	claimTimeout  = 5 * time.Second
	commitTimeout = 10 * time.Second
)

// A desk is package leasing's shell around the production table.
type desk struct {
	*keeper
	table   *dispatch.Table
	stale   []bool // by stream
	polls   map[dispatch.WorkerID]*poll
	checked []frame.Set // the results that the checker has seen here, by stream
}

// A poll is a worker's heartbeat, and its answer.
type poll struct {
	id   dispatch.WorkerID
	beat dispatch.Heartbeat
	wait bool
	call *call

	start []job
	drop  []string
}

type job struct {
	dispatch.Lease
	holders, homes []*cluster.Node
}

func startDesk(k *keeper) *desk {
	w := k.world
	d := &desk{keeper: k, stale: make([]bool, len(w.streams)), polls: map[dispatch.WorkerID]*poll{}, checked: make([]frame.Set, len(w.streams))}
	d.table = dispatch.New(dispatch.Config{Name: fmt.Sprint("k", k.boot), Streams: w.config.Streams(), Deadline: w.Deadline, Facts: d.facts, MaxSlots: func(string) int { return w.Slots }})
	k.every(max(dispatch.Tick, w.News/4), d.step)
	return d
}

func (d *desk) changed(name frame.Series) {
	if s := d.world.byName[name.Stream]; s != nil {
		d.stale[s.index] = true
		return
	}
	for i := range d.stale {
		d.stale[i] = true
	}
}

func (d *desk) facts(name frame.Series) (f dispatch.Facts) {
	if len(d.book.Passes(run)) > 0 {
		f.Program, f.Due = frame.Prompt, d.view.Summary(name.InPass("")).Here
		f.Mine, f.Others = d.book.Claims(name)
		f.Done, f.Failed = d.book.Done(name)
	}
	return f
}

func (d *desk) step() {
	w := d.world
	if !d.book.loaded {
		return
	}
	for i, s := range w.streams {
		if d.stale[i] {
			d.stale[i] = false
			d.table.Changed(w.now, s.outputs())
		}
	}
	seat := dispatch.Seat{Site: d.location, Keeper: slices.Index(d.peers, d.machine), Keepers: len(d.peers), Ledger: d.book.working()}
	actions := d.table.Step(w.now, seat)
	for _, id := range actions.Wake {
		d.answer(d.polls[id])
	}
	if len(actions.Unclaim) > 0 {
		d.book.Unclaim(actions.Unclaim)
	}
	if len(actions.Claim) > 0 {
		ticket := d.book.Claim(actions.Claim)
		d.book.await(ticket, claimTimeout, func(bool) {
			d.book.Abandon(ticket, errNoLedger)
			d.table.Claimed(w.now, actions.Claim, ticket.Won)
		})
	}
	for _, c := range actions.Commit {
		d.commit(c)
	}
}

func (d *desk) poll(c *call, p *poll) {
	if !d.book.loaded || !d.table.Hear(d.world.now, p.id, p.beat) {
		c.answer(false)
		return
	}
	d.world.heard, p.beat.Reports = p.beat.Reports, nil
	d.answer(d.polls[p.id])
	p.call, d.polls[p.id] = c, p
	if _, urgent := d.table.Orders(p.id); urgent || !p.wait {
		d.answer(p)
	} else {
		d.after(dispatch.Beat, func() { d.answer(p) })
	}
}

func (d *desk) answer(p *poll) {
	if p == nil || d.polls[p.id] != p {
		return
	}
	delete(d.polls, p.id)
	orders, _ := d.table.Orders(p.id)
	for _, lease := range orders.Start {
		p.start = append(p.start, job{lease, d.holders(lease.Key.InPass("")), d.homes(lease.Key, d.location)})
	}
	p.drop = orders.Drop
	p.call.answer(true)
}

// commit has a second store take the output, the other site's if it is prompt, and then asks the ledger.
func (d *desk) commit(c dispatch.Commit) {
	w := d.world
	if c.State == dispatch.Failed {
		w.broken(4, "%s would commit a failure for %s, on which no program has failed: %s", d.Name, c.Key, c.Error)
		return
	}
	at := w.stores[d.location][slices.IndexFunc(w.stores[d.location], func(m *machine) bool { return m.Name == c.Store })]
	far := d.homes(c.Key, 1-d.location)
	near := slices.DeleteFunc(d.homes(c.Key, d.location), func(n *cluster.Node) bool { return n == at.Node })
	first := min(1, len(far))
	secure := func(store *machine, done func(bool)) {
		d.ask(store, take{Copy: *c.Output, from: at, class: gate.Output}, done)
	}
	d.hedge(slices.Concat(far[:first], near, far[first:]), promptly, secure, func(second *machine) {
		if second == nil {
			d.table.Committed(w.now, c, dispatch.Unsecured)
			return
		}
		result := results.Result{Key: c.Key, Attempt: c.Attempt, Site: d.Location, Sum: c.Output.Sum, Work: c.Work}
		if w.bug == commitAlone {
			w.checkResult(d.machine, result)
		}
		d.book.await(d.book.Commit(result), commitTimeout, func(answered bool) {
			if answered {
				d.table.Committed(w.now, c, dispatch.Decided)
			} else {
				d.table.Committed(w.now, c, dispatch.Undecided)
			}
		})
	})
}

// checkResults shows the checker each result as this keeper first has it. It goes
// by frame and not by stream, or after an outage each lookup would read a pack anew.
func (d *desk) checkResults(changed []frame.Series) {
	var keys []frame.Key
	for _, name := range changed {
		if s := d.world.byName[name.Stream]; s != nil {
			done, _ := d.book.Done(name)
			if withdrawn := d.checked[s.index].Minus(done); !withdrawn.Empty() {
				d.world.broken(4, "%s no longer has results %s of %s", d.Name, withdrawn, name)
			}
			for n := range done.Minus(d.checked[s.index]).All() {
				keys = append(keys, name.At(n))
			}
			d.checked[s.index] = done
		}
	}
	slices.SortFunc(keys, frame.Key.Compare)
	for _, key := range keys {
		d.world.checkResult(d.machine, d.book.lookup(key))
	}
}
