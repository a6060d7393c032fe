package resultdb

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

const (
	// fullBackupGap keeps the chain of incremental backups short, and replaces one that was lost with its stores.
	fullBackupGap = time.Minute
	// backupTimeout is the longest that stores which do not answer hold up a reader.
	backupTimeout = 5 * time.Second
)

// backUp puts each change of the mirror in the stores, until ctx ends. Readers wait for that, so every result
// that has been shown, be it a failure, outlives the loss of the ledger and of every keeper, as an output does.
func (db *DB) backUp(ctx context.Context) {
	kept := map[frame.Key]bool{} // the unarchived packs that this site's stores have
	for fullAt := time.Now(); ctx.Err() == nil; {
		db.mu.Lock()
		b, unarchived := db.core.NextBackup(time.Since(fullAt) >= fullBackupGap)
		news := db.news
		db.mu.Unlock()
		if b == nil {
			clock.SleepUntil(ctx, news, fullBackupGap)
			continue
		}
		if b.Number == 0 {
			fullAt = time.Now()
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
		clock.Sleep(ctx, results.WriteGap) // so that many changes share a backup
	}
}

// storeBackup stores a backup, and before it the packs that it would be of no use without.
func (db *DB) storeBackup(ctx context.Context, b *results.Backup, unarchived map[frame.Key]string, kept map[frame.Key]bool) error {
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	maps.DeleteFunc(unarchived, func(key frame.Key, _ string) bool { return kept[key] })
	for _, key := range slices.SortedFunc(maps.Keys(unarchived), frame.Key.Compare) {
		data, err := db.readObject(ctx, unarchived[key])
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
	return db.backupProblem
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
