package store

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// backupRoom is the free space without which a store takes no backup. Backups
// never cease, and would use up the room that a full disk keeps for records.
const backupRoom = 8 << 20

const marksPrefix = "ledger-marks/"

func backupPrefix(keeper string) string { return "ledger/" + keeper + "/" }

// putBackup keeps a keeper's backup of the ledger as a note, in place of its last one of that number.
func (s *store) putBackup(_ context.Context, from wire.Peer, b protocol.Backup) (protocol.Done, error) {
	if _, free := s.storage.Disk.Usage(); free < backupRoom+2*int64(len(b.Data)) {
		return protocol.Done{}, wire.Errorf(http.StatusInsufficientStorage, "%s has no room for a backup of the ledger", s.Self.Name)
	}
	// A full backup may arrive after newer incremental ones, so its marks must not replace theirs.
	marks := fmt.Sprint(marksPrefix, from.Name, "/", min(b.Number, 1))
	return protocol.Done{}, s.storage.Disk.PutNotes(map[string][]byte{fmt.Sprint(backupPrefix(from.Name), b.Number): b.Data, marks: b.Marks})
}

// backups returns all of one keeper's backups.
func (s *store) backups(_ context.Context, _ wire.Peer, keeper string) ([][]byte, error) {
	return s.notesUnder(backupPrefix(keeper)), s.storage.Disk.Problem()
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
