package sim

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
)

// A buffer is package buffer's shell around the production custody.
type buffer struct {
	*process
	custody  *custody.Custody
	orders   map[*custody.Order]*call
	followed map[*cluster.Node]bool
	stepSoon func()
}

func startBuffer(p *process) {
	w := p.world
	b := &buffer{process: p, custody: custody.New(w.config, p.Node), orders: map[*custody.Order]*call{}, followed: map[*cluster.Node]bool{}}
	p.buffer, b.stepSoon = b, p.soon(w.Step/5, b.step)
	startHolder(p)

	var found []frame.Copy
	for _, name := range p.Node.Streams {
		raw := w.byName[name].raw()
		found = append(found, p.list(raw, p.shelf(raw).Good())...)
		for _, site := range Sites {
			for _, store := range w.placement.Near(site, name, func(*cluster.Node) bool { return false }) {
				b.followStore(store)
			}
		}
	}
	slices.SortFunc(found, func(x, y frame.Copy) int { return x.Key.Compare(y.Key) })
	for _, c := range found {
		b.custody.Recover(w.now, c)
	}
	for site := range Sites {
		b.recall(site)
	}
	p.every(max(100*time.Millisecond, w.News), b.step)
}

func (b *buffer) put(key frame.Key) {
	w, gauges := b.world, &b.holder.gauges
	c := frame.Copy{Key: key, Sum: w.trueSum(key), Size: w.size(key)}
	gauges.Arriving = append(slices.Clip(gauges.Arriving), key)
	leave := func() {
		gauges.Arriving = slices.DeleteFunc(slices.Clone(gauges.Arriving), func(k frame.Key) bool { return k == key })
	}
	if w.onPut != nil {
		w.onPut(b.machine, c.Size)
	}
	b.keep(c, w.t+b.custody.Patience(w.now), leave)
}

// keep makes a frame durable if there is room by the deadline, and otherwise refuses it.
func (b *buffer) keep(c frame.Copy, deadline time.Duration, leave func()) {
	w, key := b.world, c.Key
	if b.full > 0 || !b.custody.Reserve(c.Size) {
		if b.full == 0 && w.t < deadline {
			b.after(w.Step, func() { b.keep(c, deadline, leave) })
			return
		}
		if w.onRefusal != nil {
			w.onRefusal(b.machine)
		}
		w.checkRefusalNeeded(b.machine, key)
		loss := recordOf(key.Series(), catalog.Record{Losses: catalog.Losses(frame.SetOf(key.N), catalog.Throttled, w.now)})
		if w.bug == refuseSilently {
			loss = catalog.Records{}
		}
		b.holder.note(loss, func() {
			leave()
			w.refused(b.machine, key)
		})
		return
	}
	c.Mark = b.custody.Pin(c.Size)
	b.sync(func() {
		b.write(c)
		if w.bug == releasePins {
			c.Mark = frame.Unpinned
		}
		b.custody.Add(w.now, c)
		b.stepSoon()
		leave()
	})
}

func (b *buffer) step() {
	actions := b.custody.Step(b.world.now)
	for _, o := range actions.Order {
		b.send(o)
	}
	b.cancel(actions.Cancel)
	for _, key := range actions.Saved {
		b.holder.remember(recordOf(key.Series(), catalog.Record{Saved: frame.SetOf(key.N)}))
		b.keepSaved(key.Series())
	}
	for _, c := range actions.Release {
		b.world.checkRelease(b.process, c.Key)
		c.Mark = frame.Released
		b.sync(func() {
			if _, ok := b.find(c.Key, c.Sum); ok {
				b.write(c)
			}
		})
	}
}

// keepSaved takes a gap between two writes, and a sync.
func (b *buffer) keepSaved(name frame.Series) {
	took := 30 * time.Millisecond
	if b.slow > 0 {
		took = 4 * time.Second
	}
	b.after(took, func() {
		if b.full == 0 {
			b.shelf(name).record = b.holder.inventory.Entry(name).Record
		}
	})
}

func (b *buffer) send(o *custody.Order) {
	w := b.world
	b.followStore(o.To)
	req := take{Copy: o.Copy, from: b.machine, class: o.Class, insist: o.Insist}
	if o.From != nil {
		if req.from = w.byNode[o.From]; w.bug == noExtraCopies {
			return
		}
	}
	b.orders[o] = b.ask(w.byNode[o.To], req, func(ok bool) {
		if ok && w.bug == trustOldBoot {
			b.custody.Taken(w.now, o, 1)
		} else if ok {
			b.custody.Taken(w.now, o, b.orders[o].server.boot)
		} else {
			b.custody.Refused(w.now, o)
		}
		delete(b.orders, o)
		b.stepSoon()
	})
}

func (b *buffer) cancel(orders []*custody.Order) {
	for _, o := range orders {
		if c := b.orders[o]; c != nil {
			c.end(false)
		}
	}
}

func (b *buffer) discard(key frame.Key) {
	b.cancel(b.custody.Discard(func(c frame.Copy) bool { return c.Key == key }))
}

func (b *buffer) followStore(store *cluster.Node) {
	if b.followed[store] {
		return
	}
	b.followed[store] = true
	b.follow(b.world.byNode[store], 0, func(boot uint64) {
		if b.world.bug == trustOldBoot {
			boot = 1
		}
		b.custody.StoreIs(store, boot)
		b.stepSoon()
	})
}

// recall asks a site what became of this buffer's earlier frames.
func (b *buffer) recall(site int) {
	var records catalog.Records
	b.call(pick(b.world.rng, b.world.keepers[site]), func(c *call) {
		k := c.server.keeper
		for _, name := range b.Node.Streams {
			raw := b.world.byName[name].raw()
			records.Series = append(records.Series, catalog.SeriesRecord{Series: raw, Record: k.view.Record(raw)})
		}
		c.answer(k.current())
	}, func(ok bool) {
		if ok {
			b.holder.remember(records)
		} else {
			b.after(redial, func() { b.recall(site) })
		}
	})
}
