package disk

import (
	"errors"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// cachedPages is enough for a few passes through the frames of Halcyon's 240
// streams at once, in 5 MB.
const cachedPages = 1024

// find gives the entry of a copy, or the zero entry.
func (d *Disk) find(key frame.Key, sum frame.Sum) (entry, error) {
	if !d.holding(key.Series()).Has(key.N) {
		return entry{}, nil
	}
	entries, err := d.entries(pageOf(key), frame.Range{From: key.N, To: key.N + 1})
	for _, e := range entries {
		if e.Sum == sum {
			return e, nil
		}
	}
	return entry{}, err
}

// entries gives part of a page.
func (d *Disk) entries(id pageID, frames frame.Range) ([]entry, error) {
	page, err := d.tryEntries(id, frames)
	if errors.Is(err, ErrCorrupt) {
		if err := d.commit(id.change(opLoad)); err != nil {
			return nil, err
		}
		return d.tryEntries(id, frames)
	}
	return page, err
}

func (d *Disk) tryEntries(id pageID, frames frame.Range) ([]entry, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	at, unloaded := d.index.unloaded(id)
	if !unloaded {
		return within(d.index.loaded[id], frames), nil
	}
	page, cached := d.inMemory(at)
	if !cached {
		d.space.use(at) // against a checkpoint that retires the page
		d.mu.Unlock()
		read, err := d.readPage(at)
		d.mu.Lock()
		d.space.letGo(at)
		if err != nil {
			return nil, err
		}
		if len(d.cache) >= cachedPages {
			clear(d.cache)
		}
		page, d.cache[at] = read, read
	}
	return within(page, frames), nil
}

// manyPages take over ten milliseconds to read again, during which nothing can be committed.
const manyPages = 100

// lastWritten is the pages of the last checkpoint, if they were many. Most are about to be wanted again.
type lastWritten struct {
	pages map[extent][]entry
	age   int // in reclaim periods
}

func (l *lastWritten) expire() {
	if l.age++; l.age > 2*recentTicks {
		l.pages = nil
	}
}

// inMemory finds a stored page that need not be read. The caller holds mu.
func (d *Disk) inMemory(at extent) (page []entry, found bool) {
	if page, found = d.lastWritten.pages[at]; !found {
		page, found = d.cache[at]
	}
	return page, found
}

// reload loads a page from memory, if it is among the last written.
func (d *Disk) reload(id pageID, at extent) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	page, found := d.lastWritten.pages[at]
	if found {
		delete(d.lastWritten.pages, at)
		d.index.loaded[id] = page
	}
	return found
}

func (d *Disk) readPage(at extent) ([]entry, error) {
	return twice(func() ([]entry, error) {
		data, err := readRange(d.fs, dataName(at.File), at.Offset, at.Length)
		if err != nil {
			return nil, err
		}
		return d.secret.decodePage(data, at)
	})
}

// load brings a page into memory, so that it can be changed. It needs the turn of commits.
func (d *Disk) load(id pageID) error {
	at, unloaded := d.index.unloaded(id)
	if !unloaded {
		return nil
	}
	if d.reload(id, at) {
		return nil
	}
	page, err := d.readPage(at)
	err = d.explainReadError(err)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if err != nil {
		d.logger.Error("index page lost; its copies are missing until it reads right, repair, or the next start", "series", id.series, "from", id.frames().From, "error", err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.index.loaded[id] = page
	if err != nil {
		d.index.lose(id)
		d.lost[at] = id
		d.space.use(at)
	}
	return nil
}

func (d *Disk) loadFor(changes []change) error {
	for _, c := range changes {
		if c.Op != opNotes {
			if err := d.load(c.page()); err != nil {
				return err
			}
		}
	}
	return nil
}
