package disk

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Most calls about a new copy can be answered from memory. They cannot hang, so a Volume makes them without
// a goroutine of their own, which would cost more than they do.

// entriesInMemory gives a frame's entries, unless their page would have to be read. The caller holds mu.
func (d *Disk) entriesInMemory(key frame.Key) (_ []entry, known bool) {
	id := pageOf(key)
	page, known := d.index.loaded[id], true
	if at, unloaded := d.index.unloaded(id); unloaded {
		page, known = d.inMemory(at)
	}
	return within(page, frame.Range{From: key.N, To: key.N + 1}), known
}

// statInMemory lists the copies under a key, unless that would need the device.
func (d *Disk) statInMemory(key frame.Key) (copies []frame.Copy, known bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	entries, known := d.entriesInMemory(key)
	for _, e := range entries {
		copies = append(copies, e.copy(key.Series()))
	}
	return copies, known
}

// readInMemory opens a copy whose byte at an offset is recent, or gives nil.
func (d *Disk) readInMemory(key frame.Key, sum frame.Sum, offset int64) *Reader {
	d.mu.Lock()
	defer d.mu.Unlock()
	entries, _ := d.entriesInMemory(key)
	i := slices.IndexFunc(entries, func(e entry) bool { return e.Sum == sum && e.hasBytes() })
	if i < 0 || offset >= entries[i].Size || d.recents[entries[i].At].from(offset, entries[i].Size) == nil {
		return nil
	}
	d.space.use(entries[i].At)
	return d.readerOf(key, entries[i])
}

// takesAtOnce reports whether Append would return without waiting for the device.
func (w *Writer) takesAtOnce(p Piece) bool {
	isChunk, isEnd := w.takesOver(p)
	return isEnd || w.filled+len(p.Bytes) < w.window.room() || isChunk && w.spilled > chunkSize && w.behind.hasRoom()
}

// staysInMemory reports whether the copy is so small that none of it goes to the device before Commit.
func (w *Writer) staysInMemory() bool { return 0 <= w.declared && w.declared < minRecent }
