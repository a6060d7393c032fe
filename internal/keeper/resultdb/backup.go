package resultdb

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// fullBackupGap keeps the chain of incremental backups short, and replaces one that was lost with its stores.
const fullBackupGap = time.Minute

// backUp puts each change of the mirror in the stores, until ctx ends. Readers wait for that, so every result
// that has been shown, be it a failure, outlives the loss of the ledger and of every keeper, as an output does.
func (db *DB) backUp(ctx context.Context) {
	kept := map[frame.Key]bool{} // the unarchived packs that this site's stores have
	for ctx.Err() == nil {
		db.mu.Lock()
		b, unarchived := db.core.NextBackup()
		news := db.news
		db.mu.Unlock()
		if b == nil {
			clock.SleepUntil(ctx, news, fullBackupGap)
			continue
		}
		maps.DeleteFunc(kept, func(key frame.Key, _ bool) bool { return unarchived[key] == "" })
		err := db.storeBackup(ctx, b, unarchived, kept)
		if ctx.Err() != nil {
			return
		}
		_ = db.update(func() ([]frame.Series, error) {
			if err != nil && db.backupProblem == nil {
				db.log.Warn("cannot back up the ledger in the stores", "error", err)
			}
			db.backupProblem = err
			db.core.BackupEnded(b, err == nil)
			return nil, nil
		})
		if err != nil {
			clock.Sleep(ctx, results.RetryGap)
		}
		clock.SleepUntil(ctx, db.hurry, results.WriteGap) // so that many results share a backup
	}
}

// backUpInFull replaces the chain of backups from time to time, while backUp goes on adding to it.
func (db *DB) backUpInFull(ctx context.Context) {
	for clock.Sleep(ctx, fullBackupGap) {
		db.fullTurn.Lock()
		db.mu.Lock()
		b := db.core.FullBackup()
		db.mu.Unlock()
		if b != nil {
			err := db.archive.PutBackup(ctx, b)
			db.mu.Lock()
			db.fullBackupProblem = err
			db.core.BackupEnded(b, err == nil)
			db.mu.Unlock()
		}
		db.fullTurn.Unlock()
	}
}

// storeBackup stores a backup, and before it the packs that it would be of no use without.
func (db *DB) storeBackup(ctx context.Context, b *results.Backup, unarchived map[frame.Key]string, kept map[frame.Key]bool) error {
	if b.Number == 0 {
		db.fullTurn.Lock()
		defer db.fullTurn.Unlock()
	}
	maps.DeleteFunc(unarchived, func(key frame.Key, _ string) bool { return kept[key] })
	for _, key := range slices.SortedFunc(maps.Keys(unarchived), frame.Key.Compare) {
		reading, cancel := context.WithTimeout(ctx, compactionTimeout) // the ledger's client would wait for a member for ever
		data, err := db.readObject(reading, unarchived[key])
		cancel()
		if err == nil {
			err = db.archive.PutHere(ctx, key, data)
		}
		if err != nil {
			return err
		}
		kept[key] = true
	}
	return db.archive.PutBackup(ctx, b)
}

// until waits for something to be true of the Core.
func (db *DB) until(ctx context.Context, holds func(*results.Core) bool) error {
	for {
		db.mu.RLock()
		held, news := holds(db.core), db.news
		db.mu.RUnlock()
		if held {
			return nil
		}
		select {
		case <-news:
		case <-db.stopped:
			return errStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitBackup waits until the mirror has reached a revision, and that is in a backup.
func (db *DB) awaitBackup(ctx context.Context, revision int64) error {
	clock.Wake(db.hurry)
	return db.until(ctx, func(c *results.Core) bool { return c.Revision() >= revision && c.BackedUp(revision) })
}

// awaitShowable waits until a frame's result is in a backup.
func (db *DB) awaitShowable(ctx context.Context, key frame.Key) error {
	return db.until(ctx, func(c *results.Core) bool { return c.ResultBackedUp(key) })
}

// BackupProblem says why the stores did not take the last backup, or is nil.
func (db *DB) BackupProblem() error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return cmp.Or(db.backupProblem, db.fullBackupProblem)
}

// A Standing is what a restore must know of each keeper.
type Standing struct {
	Seen results.Marks
	// Working says that the keeper can commit, so that its ledger is not lost.
	Working bool
	// NotBackedUp says that the stores did not take its last backup, so that it may have shown more than they have.
	NotBackedUp bool
}

// Standing is this keeper's.
func (db *DB) Standing() Standing {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return Standing{Seen: db.core.Seen(), Working: db.problem() == nil, NotBackedUp: db.backupProblem != nil}
}
