package disk

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A log whose last sector is lost looks like one that a crash tore. So the log's
// silence proves nothing: Open looks at every recent part of a data file that the
// log does not account for, and takes the intact records there into the index.

// accounts says which bytes the log has spoken for, in the data files that were
// open at its snapshot or begun since. In older files it has spoken for them all.
type accounts map[uint64]frame.Set

// add accounts for a record, whether it is live, deleted or was given up.
func (a accounts) add(at extent) {
	end := min(at.end(), math.MaxUint32)
	if at.Length > maxSegment || at.Offset == 0 && at.Length > chunkSize+2*alignment {
		end = math.MaxUint32 // it has the file to itself
	}
	a[at.File] = a[at.File].Union(frame.Span(uint32(at.Offset), uint32(end)))
}

// salvage recovers the records that the log does not account for. The snapshot knew of files up to lastKnown.
func (d *Disk) salvage(files []uint64, lastKnown uint64) error {
	var found []change
	for _, id := range files {
		accounted, recent := d.space.accounts[id]
		gaps := frame.Span(0, math.MaxUint32).Minus(accounted)
		if !recent && id <= lastKnown || gaps.Empty() {
			continue
		}
		puts, err := d.salvageFile(id, gaps)
		if errors.Is(err, ErrCorrupt) {
			d.index.damaged = true
		} else if err != nil {
			return err
		}
		found = append(found, puts...)
	}
	if len(found) == 0 {
		return nil
	}
	d.logger.Warn("recovered copies that the log did not name", "copies", len(found))
	// A checkpoint closes the accounts, so there must be none before all of these are in the log.
	log := d.log
	log.retry = math.MaxInt64
	defer func() { log.retry = 0 }()
	return d.amend(found)
}

// salvageFile lists a put for each intact record in some parts of a data file, and makes those records durable.
func (d *Disk) salvageFile(id uint64, gaps frame.Set) (puts []change, err error) {
	f, err := d.fs.Open(dataName(id), false)
	if errors.Is(err, os.ErrNotExist) { // set aside since it was listed
		return nil, nil
	} else if err != nil {
		return nil, unreadable(err)
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	for _, gap := range gaps {
		from, to := int64(gap.From), min(int64(gap.To), size)
		if size > maxSegment {
			from, to = longFileTail(size), size
		}
		data, holes, err := readAround(f, from, to)
		if err != nil {
			return nil, err
		} else if holes {
			return nil, ErrCorrupt
		}
		for _, c := range d.secret.records(data, place{id, from}) {
			if intact, err := rewriteIfIntact(f, c.Series.At(c.Entry.N), c.Entry); err != nil {
				return nil, err
			} else if intact {
				puts = append(puts, c)
			}
		}
	}
	if len(puts) == 0 {
		return nil, nil
	}
	return puts, errors.Join(f.Sync(), d.fs.SyncDir(dataDir))
}

// rewriteIfIntact verifies a record, and writes its bytes over themselves. They may be
// only in the page cache, marked clean by a sync that failed, and another sync would skip them.
func rewriteIfIntact(f file, key frame.Key, e entry) (bool, error) {
	hash, want := key.Hasher(), e.Attributes.Mix(e.Sum)
	if _, err := io.Copy(hash, io.NewSectionReader(f, e.At.Offset, e.Size)); err != nil || hash.Sum() != want {
		return false, unreadable(err)
	}
	_, err := io.Copy(io.NewOffsetWriter(f, e.At.Offset), io.NewSectionReader(f, e.At.Offset, e.At.Length))
	return err == nil, err
}

// setAsideLog keeps a damaged log, which the next checkpoint replaces.
func (d *Disk) setAsideLog() {
	if d.readOnly {
		return
	}
	name := fmt.Sprintf("%s/log.%d", damagedDir, d.space.lastFile)
	err := errors.Join(d.fs.Link(logName, name), d.fs.SyncDir(damagedDir))
	d.logger.Error("damaged log set aside", "in", name, "error", err)
}

func asideName(id uint64) string { return fmt.Sprintf("%s/data.%d", damagedDir, id) }

// keepUnread keeps a data file that a rebuild could not read whole. It may have more copies than were found.
func (d *Disk) keepUnread(id uint64) error {
	if err := d.fs.Link(dataName(id), asideName(id)); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}

// keepCorrupt keeps the bytes of a corrupt record that a rebuild has found, unless the index knows its copy.
func (d *Disk) keepCorrupt(s suspect) {
	if known, _ := d.find(s.id().key, s.Entry.Sum); known != (entry{}) || d.readOnly {
		return
	}
	if f, err := d.fs.Open(s.name(), false); err == nil { // it was set aside before
		_ = f.Close()
		return
	}
	err := d.copyOut(s.Entry.At, s.name())
	d.logger.Error("corrupt record set aside", "key", s.id().key, "in", s.name(), "error", err)
}

// setAsideUnused keeps the data files in which a rebuild found nothing. It may only have failed to read them.
func (d *Disk) setAsideUnused(files []uint64) error {
	for _, id := range files {
		if d.index.files[id] > 0 {
			continue
		}
		err := d.fs.Rename(dataName(id), asideName(id))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return errors.Join(d.fs.SyncDir(damagedDir), d.fs.SyncDir(dataDir))
}
