package sim

import (
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
)

// A disk is what is durable on one machine. A decided output is checked against
// the winner as it is written, so only pending ones need their sums kept.
type disk struct {
	shelves []shelf // for each stream, its frames and then its outputs
	pending map[frame.Key][]frame.Sum
	run     catalog.RunRecord
}

type shelf struct {
	frame.Holding
	record catalog.Record
	rotten frame.Set // corrupt, and not yet read
}

func newDisk(streams int) *disk {
	return &disk{shelves: make([]shelf, 2*streams), pending: map[frame.Key][]frame.Sum{}}
}

// clone is shallow, since no set and no list of sums is ever changed.
func (d *disk) clone() *disk {
	return &disk{shelves: slices.Clone(d.shelves), pending: maps.Clone(d.pending), run: d.run}
}

func (s *stream) shelf(d *disk, pass string) *shelf {
	if pass == "" {
		return &d.shelves[2*s.index]
	}
	return &d.shelves[2*s.index+1]
}

func (m *machine) shelf(name frame.Series) *shelf {
	return m.world.byName[name.Stream].shelf(m.disk, name.Pass)
}

// decided is the mark of a copy that has bytes and is not pending.
func (s *shelf) decided(n uint32) (frame.Mark, bool) {
	for _, mark := range [...]frame.Mark{frame.Primary, frame.Extra, frame.Pinned, frame.Unpinned} {
		if s.Marked[mark].Has(n) {
			return mark, true
		}
	}
	return 0, false
}

// stat lists the copies of a key that have bytes.
func (m *machine) stat(key frame.Key) (copies []frame.Copy) {
	w := m.world
	if mark, ok := m.shelf(key.Series()).decided(key.N); ok {
		copies = append(copies, frame.Copy{Key: key, Sum: w.trueSum(key), Size: w.size(key), Mark: mark})
	}
	for _, sum := range m.disk.pending[key] {
		copies = append(copies, frame.Copy{Key: key, Sum: sum, Size: w.size(key), Mark: frame.Pending})
	}
	return copies
}

func (m *machine) list(name frame.Series, frames frame.Set) (copies []frame.Copy) {
	for n := range frames.All() {
		copies = append(copies, m.stat(name.At(n))...)
	}
	return copies
}

// find is holder.Find.
func (m *machine) find(key frame.Key, sum frame.Sum) (frame.Copy, bool) {
	w, shelf := m.world, m.shelf(key.Series())
	if mark, ok := shelf.decided(key.N); ok && (sum == frame.Sum{} || sum == w.trueSum(key)) {
		return frame.Copy{Key: key, Sum: w.trueSum(key), Size: w.size(key), Mark: mark}, true
	}
	if shelf.Marked[frame.Pending].Has(key.N) && slices.Contains(m.disk.pending[key], sum) {
		return frame.Copy{Key: key, Sum: sum, Size: w.size(key), Mark: frame.Pending}, true
	}
	return frame.Copy{}, false
}

// write makes a copy durable with its mark, in place of the same bytes with another.
func (m *machine) write(c frame.Copy) {
	if old, ok := m.find(c.Key, c.Sum); ok {
		m.remove(old)
	}
	s := m.shelf(c.Key.Series())
	s.Marked[c.Mark] = s.Marked[c.Mark].With(c.Key.N)
	if c.Mark == frame.Pending {
		m.disk.pending[c.Key] = append(slices.Clip(m.disk.pending[c.Key]), c.Sum)
	}
	if c.Mark != frame.Released {
		s.Bytes += c.Size
	}
	m.changed(c.Key.Series())
	m.world.written(m, c)
}

// erase deletes a copy, if it still has the given mark.
func (m *machine) erase(c frame.Copy) {
	if old, ok := m.find(c.Key, c.Sum); ok && old.Mark == c.Mark {
		m.remove(c)
		s := m.shelf(c.Key.Series())
		s.rotten = s.rotten.Without(c.Key.N)
		m.changed(c.Key.Series())
		m.world.erased(m, c)
	}
}

func (m *machine) remove(c frame.Copy) {
	s := m.shelf(c.Key.Series())
	s.Bytes -= c.Size
	if c.Mark == frame.Pending {
		left := slices.DeleteFunc(slices.Clone(m.disk.pending[c.Key]), func(sum frame.Sum) bool { return sum == c.Sum })
		if m.disk.pending[c.Key] = left; len(left) > 0 {
			return
		}
		delete(m.disk.pending, c.Key)
	}
	s.Marked[c.Mark] = s.Marked[c.Mark].Without(c.Key.N)
}

func (m *machine) changed(name frame.Series) {
	m.life.holder.inventory.Hold(name, m.shelf(name).Holding)
	m.life.holder.publish()
}

// read finds a copy and verifies it. A corrupt one leaves the disk, as in package disk.
func (m *machine) read(key frame.Key, sum frame.Sum) (frame.Copy, bool) {
	c, ok := m.find(key, sum)
	if ok && c.Mark != frame.Pending && m.shelf(key.Series()).rotten.Has(key.N) {
		m.erase(c)
		ok = false
	}
	if b := m.life.buffer; b != nil && !ok {
		b.discard(key)
	}
	return c, ok
}
