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

func backupPrefix(keeper string) string { return "ledger/" + keeper + "/" }

// putBackup keeps a keeper's backup of the ledger as a note, in place of its last one of that number.
func (s *store) putBackup(_ context.Context, from wire.Peer, b protocol.Backup) (protocol.Done, error) {
	if _, free := s.storage.Disk.Usage(); free < backupRoom+2*int64(len(b.Data)) {
		return protocol.Done{}, wire.Errorf(http.StatusInsufficientStorage, "%s has no room for a backup of the ledger", s.Self.Name)
	}
	return protocol.Done{}, s.storage.Disk.PutNotes(map[string][]byte{fmt.Sprint(backupPrefix(from.Name), b.Number): b.Data})
}

// backups returns all of one keeper's backups. The disks may have different ones of a number.
func (s *store) backups(_ context.Context, _ wire.Peer, keeper string) (all [][]byte, _ error) {
	sent := map[string]bool{}
	for name, note := range s.storage.Disk.Notes() {
		if strings.HasPrefix(name, backupPrefix(keeper)) && !sent[string(note)] {
			all, sent[string(note)] = append(all, note), true
		}
	}
	return all, s.storage.Disk.Problem()
}
