package disk

import (
	"errors"
	"os"
	"path"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// recount works out the holdings and the use of each file anew from the pages,
// and drops the copies whose files are not among the given, sorted ones.
func (d *Disk) recount(files []uint64) error {
	x := d.index
	counts, builders := map[uint64]int{}, map[frame.Series]*holdingBuilder{}
	var gone []change
	for _, id := range x.pageIDs() {
		page, err := d.tryEntries(id, id.frames())
		if errors.Is(err, ErrCorrupt) {
			x.lose(id)
		} else if err != nil {
			return err
		}
		if at, ok := x.stored[id.series][id.number]; ok {
			counts[at.File]++
		}
		if len(page) > 0 && builders[id.series] == nil {
			builders[id.series] = &holdingBuilder{}
		}
		for i, e := range page {
			t := builders[id.series]
			t.add(page[i : i+1])
			if !e.hasBytes() {
				continue
			}
			t.Bytes += e.Size
			counts[e.At.File]++
			if !listed(files, e.At.File) {
				gone = append(gone, change{Op: opDrop, Series: id.series, Entry: e})
			}
		}
	}
	for id, s := range x.suspects {
		if listed(files, s.Entry.At.File) {
			counts[s.Entry.At.File]++
		} else {
			delete(x.suspects, id)
		}
	}
	x.files = counts
	clear(x.holdings)
	x.used = 0
	for s, t := range builders {
		x.hold(s, t.Holding)
	}
	x.settle()
	if len(gone) == 0 {
		return nil
	}
	d.logger.Error("copies are gone with their data files", "copies", len(gone))
	if err := d.ifRoom(d.checkpoint); err != nil { // so that the files are on record as missing
		return err
	}
	return d.amend(gone)
}

// listed reports whether a data file is among some sorted ones.
func listed(files []uint64, id uint64) bool {
	_, found := slices.BinarySearch(files, id)
	return found
}

func (d *Disk) commitAll(changes []change) error {
	for some := range slices.Chunk(changes, maxChanges) {
		if err := d.commit(some...); err != nil {
			return err
		}
	}
	return nil
}

// rebuild gives the index every copy in the data files that it does not know.
// It must follow a checkpoint, so that it is begun again after a crash, and so
// that no replay frees a record that it brought back.
//
// A copy that was deleted but not yet reclaimed comes back too. That is what
// an older disk looks like, and owners are built for those.
func (d *Disk) rebuild(files []uint64) error {
	d.logger.Warn("the index is damaged; rebuilding it from the data files", "files", len(files))
	var found []change
	aside, err := d.fs.List(damagedDir)
	if err != nil {
		return err
	}
	// A buffer never pins a record later. But a frame that was sent again has two, so the latest must come first.
	for i, id := range slices.Backward(files) {
		puts, err := d.scan(id)
		if err != nil {
			return err
		}
		for _, c := range slices.Backward(puts) {
			// A scan does not verify a long copy, and must not bring back one that is known to be bad.
			if s := (suspect{Series: c.Series, Entry: c.Entry}); slices.Contains(aside, path.Base(s.name())) && d.verify(s) != nil {
				continue
			}
			if known, err := d.find(c.Series.At(c.Entry.N), c.Entry.Sum); err != nil {
				return err
			} else if known == (entry{}) {
				found = append(found, c)
			}
		}
		if len(found) >= maxChanges || i == 0 {
			if err := d.amend(found); err != nil {
				return err
			}
			found = nil
		}
	}
	if err := d.ifRoom(func() error { return d.setAsideUnused(files) }); err != nil {
		return err
	}
	clear(d.space.garbage)
	d.index.damaged, d.rebuilt = false, true
	d.index.missing = slices.DeleteFunc(d.index.missing, func(id uint64) bool { return listed(files, id) })
	return d.ifRoom(d.checkpoint)
}

// scan finds the records in a data file. Of a file too long to be a segment it
// reads only the end, and leaves the verifying to whoever reads the copy.
func (d *Disk) scan(id uint64) ([]change, error) {
	f, err := d.fs.Open(dataName(id), false)
	if errors.Is(err, os.ErrNotExist) { // set aside since it was listed
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	from := place{file: id}
	if size > maxSegment {
		from.offset = longFileTail(size)
	}
	data, holes, err := readAround(f, from.offset, size)
	if holes {
		err = d.keepUnread(id)
	}
	if err != nil {
		return nil, err
	}
	puts, corrupt := d.secret.allRecords(data, from)
	for _, c := range corrupt {
		d.keepCorrupt(suspect{Series: c.Series, Entry: c.Entry})
	}
	if len(puts) > 0 {
		// The writer may have been killed before its sync.
		return puts, errors.Join(f.Sync(), d.fs.SyncDir(dataDir))
	}
	return nil, nil
}

// longFileTail is an offset beyond which lies the trailer of a file with one record.
func longFileTail(size int64) int64 { return size - blockSumsSize(size) - 2*alignment }

// records lists a put for each intact record whose trailer is in data, which was read from p.
func (k secret) records(data []byte, p place) []change {
	intact, _ := k.allRecords(data, p)
	return intact
}

// allRecords is records, and also lists those of which only the trailer is intact.
func (k secret) allRecords(data []byte, p place) (intact, corrupt []change) {
	for offset, payload := range k.envelopes(data, p, single) {
		t, ok := decodeTrailer(payload)
		c := t.Copy
		if !ok || c.Size > offset {
			continue
		}
		at := extent{File: p.file, Offset: offset - c.Size, Length: recordSize(c.Size, payload)}
		put := change{Op: opPut, Series: c.Key.Series(), Entry: entryOf(c, at)}
		if at.Offset >= p.offset && c.Key.SumOf(data[at.Offset-p.offset:][:c.Size]) != c.Checksum() {
			corrupt = append(corrupt, put)
		} else {
			intact = append(intact, put)
		}
	}
	return intact, corrupt
}
