package sim

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
)

const heartbeat = time.Second

// A holder is package holder: it publishes a buffer's or a store's disk.
type holder struct {
	*process
	inventory *catalog.Inventory
	published uint64
	watchers  []func()
	publish   func()
	gauges    catalog.Gauges
}

func startHolder(p *process) {
	h := &holder{process: p, inventory: catalog.NewInventory()}
	p.holder, h.publish = h, p.soon(p.world.News, h.wake)
	var records catalog.Records
	if p.disk.run.Ended {
		records.Runs = map[uint64]catalog.RunRecord{run: p.disk.run}
	}
	for _, s := range p.world.streams {
		for _, name := range []frame.Series{s.raw(), s.outputs()} {
			shelf := p.shelf(name)
			records.Series = append(records.Series, catalog.SeriesRecord{Series: name, Record: shelf.record})
			if shelf.Bytes > 0 || !shelf.Marked[frame.Released].Empty() {
				p.changed(name)
			}
		}
	}
	h.remember(records)
	p.every(heartbeat, h.wake)
}

func (h *holder) wake() {
	for _, answer := range h.watchers {
		answer()
	}
	h.watchers, h.published = h.watchers[:0], h.inventory.Version()
}

// watch answers a keeper with what has changed since its last update.
func (h *holder) watch(c *call, update *catalog.Update) {
	boot, version := update.Boot, update.Version
	answer := func() {
		*update = h.inventory.Since(version)
		update.Boot, update.Gauges = h.boot, h.gauges
		if h.Role == cluster.Buffer {
			update.Gauges.Used, _ = h.buffer.custody.Usage()
			update.Gauges.Capacity = int64(h.Capacity)
		}
		if w := h.world; w.lag > 0 && w.chance(0.25) {
			w.after(w.about(w.lag*2/3), func() { c.answer(true) })
		} else {
			c.answer(true)
		}
	}
	if boot != h.boot {
		version = 0
	} else if version >= h.published {
		h.watchers = append(h.watchers, answer)
		return
	}
	answer()
}

// note makes records durable, and then publishes them.
func (h *holder) note(records catalog.Records, done func()) {
	h.sync(func() {
		news := h.inventory.News(records)
		if record, ok := news.Runs[run]; ok {
			h.disk.run = record
		}
		for _, s := range news.Series {
			h.shelf(s.Series).record = s.Record
		}
		h.remember(news)
		done()
	})
}

func (h *holder) remember(records catalog.Records) {
	if h.inventory.Merge(records); h.inventory.Version() != h.published {
		h.publish()
	}
}

func recordOf(name frame.Series, record catalog.Record) catalog.Records {
	return catalog.Records{Series: []catalog.SeriesRecord{{Series: name, Record: record}}}
}
