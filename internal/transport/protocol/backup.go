package protocol

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// BackupPartSize is well below the limit on a message. A full backup is as large as the ledger's keys.
const BackupPartSize = 16 * frame.MiB

// BackupParts reads the first of the named parts: as many as fit an answer, and up to one that is gone.
// Its limit is that of the backups which f8cda1f stored, in one part each.
var BackupParts = wire.Method[[]string, [][]byte]{
	Name: "backup-parts", Callers: []cluster.Role{cluster.Keeper}, Limit: 1 << 30,
}

// An Enlistment tells a store that no backup which it took before a boot, and may have lost, went beyond some marks.
type Enlistment struct {
	Boot  uint64
	Marks []byte
}

// A BackupPart is some of a backup of the ledger. With its last part, the backup replaces the keeper's earlier one of
// the same number.
type BackupPart struct {
	Number      int
	Sum         frame.Sum // of the whole backup, if it has several parts
	Part, Parts int
	Data        []byte
	// Marks are those in the backup. They are kept apart too, since Shown is asked for often.
	Marks []byte
}

// BackupList is all that a store has of the ledger.
type BackupList struct {
	// Backups has the names of each backup's parts, in order.
	Backups [][]string
	// Enlisted is the marks that the store was enlisted with, if it was.
	Enlisted []byte
}

// PutBackup gives a store a backup of any size.
func PutBackup(ctx context.Context, c *wire.Client, store *cluster.Node, number int, data, marks []byte) error {
	parts := slices.Collect(slices.Chunk(data, BackupPartSize))
	part := BackupPart{Number: number, Parts: len(parts), Marks: marks}
	if len(parts) > 1 {
		part.Sum = frame.SumOf(data)
	}
	for part.Part, part.Data = range parts {
		if _, err := BackUp.Call(ctx, c, store, part); err != nil {
			return err
		}
	}
	return nil
}

// GetBackups reads all of a store's backups, and the marks that it was enlisted with.
func GetBackups(ctx context.Context, c *wire.Client, store *cluster.Node) (backups [][]byte, enlisted []byte, _ error) {
	list, err := Backups.Call(ctx, c, store, Done{})
	if err != nil {
		return nil, nil, err
	}
	var parts [][]byte
	for names := slices.Concat(list.Backups...); len(parts) < len(names); {
		page, err := BackupParts.Call(ctx, c, store, names[len(parts):])
		if err != nil {
			return nil, nil, err
		}
		if len(page) == 0 {
			return nil, nil, errors.New("a backup was replaced while it was read")
		}
		parts = append(parts, page...)
	}
	for _, names := range list.Backups {
		backups, parts = append(backups, bytes.Join(parts[:len(names)], nil)), parts[len(names):]
	}
	return backups, list.Enlisted, nil
}

// BackupRoom is the free space without which a store takes no backup. Backups
// never cease, and would use up the room that a full disk keeps for records.
const BackupRoom = 8 << 20
