package store

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// The names of notes. A backup is ledger/KEEPER/NUMBER, or if it has several parts ledger/KEEPER/NUMBER/SUM/PART/PARTS.
const (
	backupPrefix = "ledger/"
	marksPrefix  = "ledger-marks/"
)

// partNames is the notes of a backup that has several parts.
func partNames(backup string, parts int) (names []string) {
	for part := range parts {
		names = append(names, fmt.Sprint(backup, "/", part, "/", parts))
	}
	return names
}

// putBackup keeps a part of a keeper's backup of the ledger as a note.
func (s *store) putBackup(_ context.Context, from wire.Peer, b protocol.BackupPart) (done protocol.Done, _ error) {
	if b.Part < 0 || b.Part >= b.Parts {
		return done, wire.Errorf(http.StatusBadRequest, "a backup of %d parts has no part %d", b.Parts, b.Part)
	}
	name := fmt.Sprint(backupPrefix, from.Name, "/", b.Number)
	// A full backup may arrive after newer incremental ones, so its marks must not replace theirs.
	marks := fmt.Sprint(marksPrefix, from.Name, "/", min(b.Number, 1))
	if _, free := s.storage.Disk.Usage(); free < protocol.BackupRoom+2*int64(len(b.Data)*(b.Parts-b.Part)) {
		return done, wire.Errorf(http.StatusInsufficientStorage, "%s has no room for a backup of the ledger",
			s.Self.Name)
	}
	if b.Parts > 1 {
		return done, s.putBackupPart(name, marks, b)
	}
	notes := map[string][]byte{name: b.Data, marks: b.Marks}
	if b.Number == 0 { // others are too many to look, and hardly ever have parts
		maps.Copy(notes, s.deletionsUnder(name+"/"))
	}
	return done, s.storage.Disk.PutNotes(notes)
}

// putBackupPart leaves the earlier backup in place until the new one is whole. It removes the parts of any other try.
func (s *store) putBackupPart(name, marks string, b protocol.BackupPart) error {
	s.backupParts.Lock()
	defer s.backupParts.Unlock()
	notes, parts := s.deletionsUnder(name+"/"), partNames(fmt.Sprint(name, "/", b.Sum), b.Parts)
	for i, part := range parts {
		if _, here := notes[part]; !here && i < b.Part {
			return wire.Errorf(http.StatusConflict, "%s has lost an earlier part of this backup", s.Self.Name)
		}
		delete(notes, part)
	}
	if b.Part == b.Parts-1 {
		notes[name], notes[marks] = nil, b.Marks
	} else {
		for _, part := range slices.Concat(wholeBackups(notes)...) {
			delete(notes, part)
		}
	}
	notes[parts[b.Part]] = b.Data
	return s.storage.Disk.PutNotes(notes)
}

// deletionsUnder is what PutNotes needs to remove the notes whose names have a prefix.
func (s *store) deletionsUnder(prefix string) map[string][]byte {
	deletions := map[string][]byte{}
	for name := range s.storage.Disk.Notes() {
		if strings.HasPrefix(name, prefix) {
			deletions[name] = nil
		}
	}
	return deletions
}

// wholeBackups groups the names of backups' notes by backup, and leaves out those that lack a part.
func wholeBackups(notes map[string][]byte) (backups [][]string) {
	missing := func(name string) bool { _, here := notes[name]; return !here }
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		switch fields := strings.Split(name, "/"); {
		case len(fields) != 6:
			backups = append(backups, []string{name})
		case fields[4] == "0":
			count, _ := strconv.Atoi(fields[5]) // partNames wrote it
			if parts := partNames(strings.Join(fields[:4], "/"), count); !slices.ContainsFunc(parts, missing) {
				backups = append(backups, parts)
			}
		}
	}
	return backups
}

// backupNotes is the notes of all backups. Disks may have different ones of a number, so each name includes a checksum.
func (s *store) backupNotes() map[string][]byte {
	notes := map[string][]byte{}
	for name, note := range s.storage.Disk.Notes() {
		switch {
		case !strings.HasPrefix(name, backupPrefix):
		case strings.Count(name, "/") == 2:
			notes[fmt.Sprint(name, "/", frame.SumOf(note))] = note
		default:
			notes[name] = note
		}
	}
	return notes
}

// backups lists all that the store has of the ledger.
func (s *store) backups(context.Context, wire.Peer, protocol.Done) (protocol.BackupList, error) {
	return protocol.BackupList{Backups: wholeBackups(s.backupNotes()), Enlisted: s.enlisted()}, s.storage.Disk.Problem()
}

// readBackupParts answers protocol.BackupParts.
func (s *store) readBackupParts(_ context.Context, _ wire.Peer, names []string) (parts [][]byte, _ error) {
	notes, size := s.backupNotes(), 0
	for _, name := range names {
		if notes[name] == nil || size >= protocol.BackupPartSize {
			break
		}
		parts, size = append(parts, notes[name]), size+len(notes[name])
	}
	return parts, nil
}

// enlist notes the marks from which on the store keeps every backup that it takes. They stay in memory, and last for
// one boot, because a store that restarts cannot tell whether its disks are old.
func (s *store) enlist(_ context.Context, _ wire.Peer, e protocol.Enlistment) (protocol.Done, error) {
	if e.Boot != s.storage.Boot() {
		return protocol.Done{}, wire.Errorf(http.StatusConflict, "%s has restarted meanwhile", s.Self.Name)
	}
	s.enlistment.Store(&e)
	return protocol.Done{}, nil
}

func (s *store) enlisted() []byte {
	if e := s.enlistment.Load(); e != nil && e.Boot == s.storage.Boot() {
		return e.Marks
	}
	return nil
}

// shown returns the marks of each keeper's last backup. Few stores have those, so one
// with outputs adds an empty note: they too prove that there has been a ledger.
func (s *store) shown(context.Context, wire.Peer, protocol.Done) ([][]byte, error) {
	notes := s.notesUnder(marksPrefix)
	for series := range s.storage.Disk.Holdings() {
		if !series.Raw() && !series.File() {
			notes = append(notes, nil)
			break
		}
	}
	return notes, s.storage.Disk.Problem()
}

// notesUnder returns the notes whose names have a prefix. The disks may have different ones of a name.
// It is never nil, which a keeper would take for silence.
func (s *store) notesUnder(prefix string) [][]byte {
	all, sent := [][]byte{}, map[string]bool{}
	for name, note := range s.storage.Disk.Notes() {
		if strings.HasPrefix(name, prefix) && !sent[string(note)] {
			all, sent[string(note)] = append(all, note), true
		}
	}
	return all
}
