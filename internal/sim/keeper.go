package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/gate"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
)

// As in package keeper.
const (
	asleepAfter = 3 * time.Second
	farPause    = 200 * time.Millisecond
	planEvery   = 200 * time.Millisecond
	tendEvery   = 500 * time.Millisecond
)

// A keeper is package keeper's shell around the production view, planner and gate.
type keeper struct {
	*process
	view    *catalog.View
	planner *repair.Planner
	gate    gate.Gate
	book    *book
	desk    *desk

	peers         []*machine // the site's keepers that are up, this one included
	awake, ticked time.Time
	unrecorded    map[frame.Series]struct{}
	writing       map[*cluster.Node]bool
	planSoon      func()
	shown         []frame.Set // as saved, by stream: by this keeper, or by its site before it started
}

func startKeeper(p *process) {
	w := p.world
	k := &keeper{
		process: p, view: catalog.NewView(w.config, p.Location), peers: []*machine{p.machine}, awake: w.now, ticked: w.now,
		unrecorded: map[frame.Series]struct{}{}, writing: map[*cluster.Node]bool{}, shown: make([]frame.Set, len(w.streams)),
	}
	p.keeper, k.planner, k.planSoon = k, repair.NewPlanner(k.view, w.config, k), p.soon(max(w.Step, w.News/4), k.plan)
	k.book, k.desk = startBook(k), startDesk(k)
	for i, s := range w.streams {
		k.shown[i] = s.savedAt[p.location]
	}
	for _, source := range k.view.Sources() {
		k.watch(source, catalog.Update{})
	}
	for _, peer := range w.keepers[p.location] {
		if peer != p.machine {
			p.follow(peer, 0, func(boot uint64) { k.peerIs(peer, boot != 0) })
		}
	}
	p.every(max(100*time.Millisecond, w.News), k.conclude)
	p.every(max(planEvery, w.News), k.planSoon)
	p.every(tendEvery, k.tendRun)
}

func (k *keeper) watch(source *catalog.Source, last catalog.Update) {
	asked, update := k.world.now, catalog.Update{Boot: last.Boot, Version: last.Version}
	k.call(k.world.byNode[source.Node], func(c *call) { c.server.holder.watch(c, &update) }, func(ok bool) {
		var pause time.Duration
		if !ok {
			k.view.Miss(asked, source)
			pause = redial
		} else if k.view.Hear(asked, source, update); source.Location != k.Location {
			last, pause = update, farPause
		} else {
			last = update
		}
		k.spread()
		k.after(pause, func() { k.watch(source, last) })
	})
}

// spread tells all who work from the view what has changed in it.
func (k *keeper) spread() {
	for _, name := range k.view.Changed() {
		if k.mine(name) {
			k.planner.Changed(name)
			k.unrecorded[name] = struct{}{}
		}
		if name.Raw() {
			k.desk.changed(name)
		}
	}
}

func (k *keeper) mine(name frame.Series) bool {
	return k.peers[k.world.placement.Index(name.Stream)%len(k.peers)] == k.machine
}

func (k *keeper) peerIs(peer *machine, up bool) {
	if slices.Contains(k.peers, peer) == up {
		return
	}
	k.peers = slices.DeleteFunc(slices.Clone(k.world.keepers[k.location]), func(m *machine) bool {
		return m == peer && !up || m != peer && !slices.Contains(k.peers, m)
	})
	k.planner.Keepers(len(k.peers))
	k.view.ChangeAll()
	k.spread()
}

func (k *keeper) current() bool {
	now := k.world.now
	if now.Sub(k.ticked) > asleepAfter {
		k.awake = now
	}
	k.ticked = now
	return k.view.Current(now, k.awake)
}

func (k *keeper) conclude() {
	if k.current() {
		k.view.Conclude(k.world.now, k.world.now)
		k.record()
		k.spread()
		if k.view.Vouches(run) {
			k.world.checkCatalog(k)
		}
	}
}

func (k *keeper) record() {
	if len(k.unrecorded) == 0 {
		return
	}
	stores := k.up(k.world.config.Select(k.Location, cluster.Store))
	if len(stores) == 0 {
		stores = k.up(k.world.config.Select(Sites[1-k.location], cluster.Store))
	}
	batches := map[*cluster.Node][]catalog.SeriesRecord{}
	for _, name := range slices.SortedFunc(maps.Keys(k.unrecorded), frame.Series.Compare) {
		lacking := k.view.Lacking(name, stores)
		for _, store := range lacking {
			batches[store] = append(batches[store], catalog.SeriesRecord{Series: name, Record: k.view.Record(name)})
		}
		if len(lacking) == 0 || !k.mine(name) {
			delete(k.unrecorded, name)
		}
	}
	for _, source := range k.view.Sources() {
		k.note(source.Node, catalog.Records{Series: batches[source.Node]})
	}
}

func (k *keeper) note(to *cluster.Node, records catalog.Records) {
	if !k.writing[to] && !records.Empty() {
		k.writing[to] = true
		k.send(k.world.byNode[to], records, func(bool) { delete(k.writing, to) })
	}
}

func (k *keeper) send(to *machine, records catalog.Records, done func(ok bool)) {
	k.call(to, func(c *call) {
		if to.Role == cluster.Buffer {
			c.server.holder.remember(catalog.Records{Series: records.Series})
			records.Series = nil
		}
		c.server.holder.note(records, func() { c.answer(true) })
	}, done)
}

func (k *keeper) recordRun(record catalog.RunRecord, written func(at *machine)) {
	for _, source := range k.view.Sources() {
		m := k.world.byNode[source.Node]
		k.send(m, catalog.Records{Runs: map[uint64]catalog.RunRecord{run: record}}, func(ok bool) {
			if ok {
				written(m)
			}
		})
	}
}

// tendRun spreads the run's record.
func (k *keeper) tendRun() {
	if record, _ := k.view.Run(run); !record.Ended || !k.current() || k.peers[0] != k.machine {
		return
	}
	for _, s := range k.view.Sources() {
		if s.Up && (s.Role == cluster.Buffer || s.Location == k.Location) {
			k.note(s.Node, k.view.Unrecorded(s))
		}
	}
}

func (k *keeper) plan() {
	if k.current() {
		for _, t := range k.planner.Plan(k.world.now, k.mine) {
			k.perform(t)
		}
	}
}

func (k *keeper) perform(t repair.Task) {
	w := k.world
	to := w.byNode[t.To]
	done := func(ok bool) {
		k.planner.Finished(w.now, t, !ok)
		k.planSoon()
	}
	switch t.Kind {
	case repair.Decide:
		var winners []frame.Copy
		for n := range t.Frames.All() {
			result := k.book.lookup(t.Series.At(n))
			winners = append(winners, frame.Copy{Key: result.Key, Sum: result.Sum, Mark: t.Mark})
		}
		k.call(to, func(c *call) { c.server.store.decide(c, winners) }, done)
	case repair.Drop:
		k.call(to, func(c *call) { c.server.store.drop(c, t) }, done)
	default:
		wanted := frame.Copy{Key: t.Series.At(t.Frames[0].From), Size: t.Size, Mark: t.Mark}
		k.ask(to, take{Copy: wanted, from: w.byNode[t.From], class: t.Class(), insist: t.Insist}, done)
	}
}

// Committed is for repair.Processing.
func (k *keeper) Committed(outputs frame.Series) frame.Set {
	done, _ := k.book.Done(outputs)
	return done
}

// Wanted is for repair.Processing.
func (k *keeper) Wanted(raw frame.Series, frames frame.Set) frame.Set {
	hasWorkers := func(m *machine) bool { return m.life != nil && m.life.keeper.desk.table.Counts().Slots > 0 }
	if frames.Empty() {
		return nil
	}
	outputs := raw.InPass(frame.Prompt)
	if frames = frames.Minus(k.Committed(outputs)); frames.Empty() || !k.book.working() || !slices.ContainsFunc(k.peers, hasWorkers) {
		return nil
	}
	_, claimed := k.book.Claims(outputs)
	return frames.Minus(claimed)
}

func (k *keeper) up(stores []*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(stores, func(n *cluster.Node) bool { return !k.view.Source(n).Up })
}

func (k *keeper) homes(key frame.Key, site int) []*cluster.Node {
	return k.up(k.world.placement.Homes(Sites[site], key))
}

func (k *keeper) holders(key frame.Key) (stores []*cluster.Node) {
	for _, h := range k.view.Holders(key.Series()) {
		if h.Location == k.Location && h.Up && (h.Marked[frame.Primary].Has(key.N) || h.Marked[frame.Extra].Has(key.N)) {
			stores = append(stores, h.Node)
		}
	}
	return stores
}

// hedge tries stores in order until one succeeds. It moves on when one fails or
// is slow, without giving that one up.
func (p *process) hedge(stores []*cluster.Node, patience time.Duration, try func(*machine, func(ok bool)), done func(at *machine)) {
	started, ended, over := 0, 0, false
	var next func()
	next = func() {
		if over {
			return
		}
		if over = ended == len(stores); over {
			done(nil)
		}
		if started == len(stores) {
			return
		}
		store := p.world.byNode[stores[started]]
		started++
		turn := started
		p.after(patience, func() {
			if started == turn {
				next()
			}
		})
		try(store, func(ok bool) {
			if ended++; ok && !over {
				over = true
				done(store)
			}
			next()
		})
	}
	next()
}
