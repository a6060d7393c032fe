package disk

import (
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// Every change waits while the log is written, and a checkpoint writes all of the log's notes again. So a large
// note, such as a backup of the ledger, gets a file of its own, and the log has only the name of that file.
const (
	largeNote = 256 << 10
	// noteFilePrefix begins the names of those files. They are part of the log, and are set aside with it.
	noteFilePrefix = logName + ".note."
	// apartPrefix and a large note's name are the name of the note in the log that says which file it has.
	apartPrefix = "\x00"
	// noteStep is how much of a file is written before each sync, so that other writes get their turn.
	noteStep = 4 * chunkSize
)

// PutNotes durably sets values, all or none. A nil value deletes its note.
// The disk keeps the values, so the caller must not change them afterwards.
func (d *Disk) PutNotes(notes map[string][]byte) error {
	if len(notes) == 0 {
		return nil
	}
	d.noting.Lock()
	defer d.noting.Unlock()
	logged, written := maps.Clone(notes), []string{}
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		assert.That(!strings.HasPrefix(name, apartPrefix), "a note's name is the owner's own", name)
		if len(notes[name]) < largeNote {
			if d.noteFile(name) != "" {
				logged[apartPrefix+name] = nil
			}
			continue
		}
		file := noteFilePrefix + rand.Text()
		switch err := d.writeNoteFile(file, notes[name]); {
		case err == nil:
			logged[name], logged[apartPrefix+name], written = nil, []byte(file), append(written, file)
		case errors.Is(err, ErrFull): // the log has a reserve
			d.removeNoteFiles([]string{file})
			logged[apartPrefix+name] = nil
		default:
			d.removeNoteFiles(append(written, file))
			return err
		}
	}
	return d.commitNotes(notes, logged)
}

// commitNotes logs notes whose files are durable, and then removes the files that they replace.
// After a failure the log may name either, so both stay until the next Open.
func (d *Disk) commitNotes(notes, logged map[string][]byte) error {
	var replaced []string
	for name := range notes {
		if file := d.noteFile(name); file != "" {
			replaced = append(replaced, file)
		}
	}
	d.mu.Lock()
	for name, note := range notes {
		if file := logged[apartPrefix+name]; file != nil {
			d.largeNotes[string(file)] = note // before the index names it
		}
	}
	d.mu.Unlock()
	err := d.commit(change{Op: opNotes, Notes: logged})
	if err == nil {
		d.removeNoteFiles(replaced)
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for name := range notes {
		delete(d.largeNotes, string(logged[apartPrefix+name]))
	}
	return err
}

// noteFile is the file that a note has, if any.
func (d *Disk) noteFile(name string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return string(d.index.notes[apartPrefix+name])
}

// namedNoteFiles are the files that the index names. It is only for Open.
func (d *Disk) namedNoteFiles() map[string]bool {
	named := map[string]bool{}
	for name, file := range d.index.notes {
		if strings.HasPrefix(name, apartPrefix) {
			named[string(file)] = true
		}
	}
	return named
}

func (d *Disk) writeNoteFile(name string, note []byte) error {
	f, err := d.fs.Create(name, false)
	if err != nil {
		return err
	}
	data := d.secret.appendEnvelope(nil, note, place{}, mirrored)
	for at := 0; at < len(data) && err == nil; at += noteStep {
		if _, err = f.WriteAt(data[at:min(at+noteStep, len(data))], int64(at)); err == nil {
			err = f.Sync()
		}
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return d.fs.SyncDir(".")
}

func (d *Disk) removeNoteFiles(files []string) {
	for _, file := range files {
		d.mu.Lock()
		delete(d.largeNotes, file)
		d.mu.Unlock()
		_ = d.fs.Remove(file) // or else the next Open does
	}
}

// loadLargeNotes reads the files that the log names, and removes the others. A note whose file is lost is absent, as on an older disk.
func (d *Disk) loadLargeNotes() error {
	names, err := d.fs.List(".")
	if err != nil {
		return err
	}
	named := d.namedNoteFiles()
	for _, name := range names {
		if !named[name] {
			if strings.HasPrefix(name, noteFilePrefix) && !d.index.damaged {
				d.removeNoteFiles([]string{name})
			}
			continue
		}
		if d.largeNotes[name], err = d.readNoteFile(name); errors.Is(err, ErrCorrupt) {
			d.logger.Error("a note is damaged", "file", name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (d *Disk) readNoteFile(name string) ([]byte, error) {
	f, err := d.fs.Open(name, false)
	if err != nil {
		return nil, unreadable(err)
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data, _, err := readAround(f, 0, size)
	if err != nil {
		return nil, err
	}
	note, ok := d.secret.openEnvelope(data, place{}, mirrored)
	if !ok {
		return nil, ErrCorrupt
	}
	return slices.Clone(note), nil
}

// note is one note, or nil. The caller holds mu.
func (d *Disk) note(name string) []byte {
	if file := d.index.notes[apartPrefix+name]; file != nil {
		return d.largeNotes[string(file)]
	}
	return d.index.notes[name]
}

// Notes is every note. The caller must not change the values.
func (d *Disk) Notes() map[string][]byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	notes := make(map[string][]byte, len(d.index.notes))
	for name, note := range d.index.notes {
		if name, apart := strings.CutPrefix(name, apartPrefix); !apart {
			notes[name] = note
		} else if note := d.note(name); note != nil {
			notes[name] = note
		}
	}
	return notes
}
