package disk

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// limits say how much work may wait for the next Open. Tests lower them.
type limits struct {
	logBytes    int64 // of changes, or the snapshot's size if that is more
	loadedPages int
}

// With these, Open replays some 25,000 changes, and loaded pages take up to 40 MB.
var defaultLimits = limits{logBytes: 4 << 20, loadedPages: 8192}

func (l limits) due(snapshotSize int64) int64 { return snapshotSize + max(l.logBytes, snapshotSize) }

// A snapshot is the index, but for the content of its pages.
type snapshot struct {
	Version  int               `cbor:"1,keyasint"`
	LastFile uint64            `cbor:"2,keyasint"`
	Damaged  bool              `cbor:"3,keyasint"`
	Series   []seriesSnapshot  `cbor:"4,keyasint"`
	Files    map[uint64]int    `cbor:"5,keyasint"`
	Notes    map[string][]byte `cbor:"6,keyasint"`
	Open     accounts          `cbor:"7,keyasint"` // the data files that were still being written
	Missing  []uint64          `cbor:"8,keyasint"`
	Secret   secret            `cbor:"9,keyasint"`
	Suspects []suspect         `cbor:"10,keyasint"`
	Cluster  string            `cbor:"11,keyasint,omitempty"`
}

type seriesSnapshot struct {
	_       struct{} `cbor:",toarray"`
	Series  frame.Series
	Holding frame.Holding
	Pages   map[uint32]extent
}

// snapshot describes the index, all of whose pages must have been stored.
func (x *index) snapshot(lastFile uint64, open accounts) snapshot {
	s := snapshot{Version: formatVersion, LastFile: lastFile, Damaged: x.damaged, Files: maps.Clone(x.files), Notes: x.notes, Open: open, Missing: x.missing}
	s.Suspects = x.listSuspects()
	for _, at := range x.retired {
		decrement(s.Files, at.File)
	}
	for _, series := range slices.SortedFunc(maps.Keys(x.stored), frame.Series.Compare) {
		s.Series = append(s.Series, seriesSnapshot{Series: series, Holding: x.holdings[series], Pages: x.stored[series]})
	}
	return s
}

func decodeSnapshot(payload []byte) (x *index, s snapshot, err error) {
	if err := decoder.Unmarshal(payload, &s); err != nil {
		return nil, s, err
	}
	if s.Version != formatVersion {
		return nil, s, formatError(s.Version)
	}
	x = newIndex()
	x.damaged, x.missing = s.Damaged, s.Missing
	maps.Copy(x.files, s.Files)
	maps.Copy(x.notes, s.Notes)
	for _, suspect := range s.Suspects {
		x.suspects[suspect.id()] = suspect
	}
	for _, series := range s.Series {
		x.hold(series.Series, series.Holding)
		x.stored[series.Series] = series.Pages
	}
	return x, s, nil
}

// prepareLog makes a checkpoint if one is due, and fails only if there is no log to append to.
func (d *Disk) prepareLog() error {
	d.mu.Lock()
	closed, abandoned := d.closed, d.space.abandoned
	d.mu.Unlock()
	if closed {
		return errClosed
	}
	if err := d.failure(); err != nil {
		return err
	}
	if l := d.log; l != nil && (l.end < l.retry || !abandoned && l.end < l.due && len(d.index.loaded) < d.limits.loadedPages) {
		return nil
	}
	err := d.checkpoint()
	if err != nil && d.log != nil {
		d.logger.Warn("checkpoint put off", "error", err)
		d.log.retry = d.log.end + d.limits.logBytes/16
		return nil
	}
	return err
}

// checkpoint stores the loaded pages, and replaces the log with one that
// begins with a snapshot. It needs the turn of commits.
func (d *Disk) checkpoint() error {
	places, s, err := d.writePages()
	if err != nil {
		return fmt.Errorf("writing index pages: %w", err)
	}
	d.mu.Lock()
	d.lastWritten = lastWritten{pages: map[extent][]entry{}}
	if len(places) > manyPages {
		for id, at := range places {
			d.lastWritten.pages[at] = d.index.loaded[id]
		}
	}
	d.index.store(places)
	d.mu.Unlock()
	s.letGo()

	d.mu.Lock()
	lastFile, open, abandoned := d.space.lastFile, d.space.openFiles(), d.space.abandoned
	d.space.abandoned = false
	d.mu.Unlock()
	snapshot := d.index.snapshot(lastFile, open)
	snapshot.Secret, snapshot.Cluster = d.secret, d.cluster
	err = d.replaceLog(encode(snapshot))
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil {
		d.space.abandoned = d.space.abandoned || abandoned
		return fmt.Errorf("writing a new log: %w", err)
	}
	d.index.freeRetired()
	return nil
}

// writePages makes the loaded pages durable in a new data file, which the caller must let go of.
func (d *Disk) writePages() (map[pageID]extent, *segment, error) {
	s, err := d.newSegment(0, false)
	if err != nil {
		return nil, nil, err
	}
	places := map[pageID]extent{}
	var pending []byte
	var payload bytes.Buffer
	ids := slices.SortedFunc(maps.Keys(d.index.loaded), pageID.compare)
	for i := 0; i < len(ids) && err == nil; i++ {
		if page := d.index.loaded[ids[i]]; len(page) > 0 {
			payload.Reset()
			err = cbor.MarshalToBuffer(page, &payload)
			at := s.take(envelopeSize(payload.Len(), mirrored))
			places[ids[i]], pending = at, d.secret.appendEnvelope(pending, payload.Bytes(), at.start(), mirrored)
		}
		if err == nil && (len(pending) >= chunkSize || i == len(ids)-1) {
			_, err = s.file.WriteAt(pending, s.end-int64(len(pending)))
			pending = pending[:0]
		}
	}
	if err == nil {
		err = s.sync()
	}
	if err != nil {
		s.letGo()
		return nil, nil, err
	}
	return places, s, nil
}

// replaceLog writes a new log that begins with a snapshot, and renames it over the old one.
func (d *Disk) replaceLog(snapshot []byte) error {
	_ = d.fs.Remove(newLogName) // left by a crash
	f, err := d.fs.Create(newLogName, false)
	if err != nil {
		return err
	}
	size := envelopeSize(len(snapshot), mirrored)
	l := &logFile{file: f, secret: d.secret, due: d.limits.due(size)}
	if err = l.makeRoom(size, reserve); err == nil {
		err = l.append(snapshot)
	}
	if err != nil {
		return errors.Join(err, f.Close(), d.fs.Remove(newLogName))
	}
	// From here a crash may leave either log, so after a failure neither may be appended to.
	_ = d.closeLog() // all that counts in it is synced
	if err = d.fs.Rename(newLogName, logName); err == nil {
		err = d.fs.SyncDir(".")
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	d.log = l
	return nil
}
