package resultdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

var errNotBackedUp = errors.New("this keeper shows only what it has backed up in the stores")

// ErrBackupFailed is in the error for something that the ledger has, and that could not be backed up.
var ErrBackupFailed = errors.New("the last backup failed")

// fullBackupGap keeps the chain of incremental backups short, and replaces one that was lost with its stores.
const fullBackupGap = time.Minute

// Changes gather for backupGap while a reader waits for them, and otherwise for idleBackupGap.
const backupGap, idleBackupGap = 25 * time.Millisecond, 500 * time.Millisecond

// backUp puts each change of the mirror in the stores, until ctx ends. Readers wait for that, so every result
// that has been shown, be it a failure, outlives the loss of the ledger and of every keeper, as an output does.
func (db *DB) backUp(ctx context.Context) {
	kept, keptOf := map[frame.Key]bool{}, "" // the unarchived packs that the stores have, and their ledger's identity
	for stored := (time.Time{}); db.awaitBackupTurn(ctx, stored); {
		db.mu.Lock()
		if identity := db.core.Identity(); identity != keptOf { // a restored ledger may use a pack's number again
			kept, keptOf = map[frame.Key]bool{}, identity
		}
		b, unarchived := db.core.NextBackup()
		db.mu.Unlock()
		if b == nil {
			continue
		}
		err := db.storeBackup(ctx, b, unarchived, kept)
		if ctx.Err() != nil {
			return
		}
		db.backupEnded(b, err, &db.backupProblem)
		if err != nil {
			clock.Sleep(ctx, results.RetryGap)
		}
		stored = time.Now()
	}
}

// awaitBackupTurn waits until somebody needs a backup, or else for idleBackupGap.
func (db *DB) awaitBackupTurn(ctx context.Context, stored time.Time) bool {
	return clock.SleepUntil(ctx, db.hurry, clock.UntilTick(idleBackupGap)) && clock.Pace(ctx, stored, backupGap)
}

// backUpInFull replaces the chain of backups from time to time, while backUp goes on adding to it.
func (db *DB) backUpInFull(ctx context.Context) {
	for clock.Sleep(ctx, fullBackupGap) {
		db.storeInFull(ctx)
	}
}

// enlist tells each store that has started how far the backups have come, until ctx ends. Any backup that such a store
// has lost is then no newer than that, so a restore notices if it is missing.
func (db *DB) enlist(ctx context.Context) {
	for clock.Tick(ctx, results.RetryGap) {
		db.archive.Enlist(ctx, func() results.Marks { return db.storedByNow(ctx) })
	}
}

// storedByNow waits for a backup that has all that any keeper has shown so far, and returns its marks, or nil.
func (db *DB) storedByNow(ctx context.Context) (marks results.Marks) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if db.Problem() != nil {
		return nil
	}
	identity := db.Identity()
	isOurs, latest, _ := db.ledger.Write(ctx, results.CheckIdentity(identity))
	if !isOurs {
		return nil
	}
	_ = db.until(ctx, func(c *results.Core) bool { // the caller tries again
		if c.Identity() == identity {
			marks = c.StoredThrough(latest)
			clock.Wake(db.hurry)
		}
		return marks != nil
	})
	return marks
}

// StoreEmptied makes a full backup at once, since the incremental ones are of no use if the last was destroyed.
// Calls that come while one waits for its turn share that one.
func (db *DB) StoreEmptied(ctx context.Context) {
	db.packsDue.Store(true)
	if !db.fullDue.Swap(true) {
		db.storeInFull(ctx)
	}
}

func (db *DB) storeInFull(ctx context.Context) {
	db.fullTurn.Lock()
	db.fullDue.Store(false)
	b := read(db, (*results.Core).FullBackup)
	if b != nil {
		db.backupEnded(b, db.archive.PutBackup(ctx, b), &db.fullBackupProblem)
	}
	db.fullTurn.Unlock()
	if b != nil && db.packsDue.Swap(false) {
		if err := db.replacePacks(ctx); err != nil {
			db.packsDue.Store(true)
			db.log.Warn("cannot replace the packs that the ledger's backups need; the next full backup tries again", "error", err)
		}
	}
}

// replacePacks stores again the packs and indexes that only the ledger has.
// While a site is dark, all their other copies are at one site, and repair cannot replace them if that is emptied.
func (db *DB) replacePacks(ctx context.Context) error {
	unarchived := read(db, (*results.Core).Unarchived)
	for _, key := range slices.SortedFunc(maps.Keys(unarchived), frame.Key.Compare) {
		if !db.archive.Has(key) {
			if err := db.copyObject(ctx, unarchived[key], key, db.archive.PutHere); err != nil {
				return err
			}
		}
	}
	return nil
}

// backupEnded tells the Core of a backup that is stored, or notes why it is not.
func (db *DB) backupEnded(b *results.Backup, err error, problem *error) {
	_ = db.update(func() ([]frame.Series, error) {
		if err == nil {
			db.core.BackupStored(b)
		} else if *problem == nil {
			db.log.Warn("cannot back up the ledger in the stores", "error", err)
		}
		*problem = err
		return nil, nil
	})
}

// storeBackup stores a backup, and before it the packs that it would be of no use without.
func (db *DB) storeBackup(ctx context.Context, b *results.Backup, unarchived map[frame.Key]string, kept map[frame.Key]bool) error {
	if b.Number == 0 {
		db.fullTurn.Lock()
		defer db.fullTurn.Unlock()
	}
	maps.DeleteFunc(kept, func(key frame.Key, _ bool) bool { return unarchived[key] == "" })
	maps.DeleteFunc(unarchived, func(key frame.Key, _ string) bool { return kept[key] })
	for _, key := range slices.SortedFunc(maps.Keys(unarchived), frame.Key.Compare) {
		storedBefore := read(db, func(c *results.Core) bool { return c.Identity() == b.Identity() && c.StoredBefore(key) })
		if !storedBefore || !db.archive.HasHere(key) {
			if err := db.copyObject(ctx, unarchived[key], key, db.archive.PutHere); err != nil {
				return err
			}
		}
		kept[key] = true
	}
	return db.archive.PutBackup(ctx, b)
}

// until waits for something to be true of the Core, for as long as a write may take.
func (db *DB) until(ctx context.Context, holds func(*results.Core) bool) error {
	if read(db, holds) { // as nearly always, so that needs no timer
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	for {
		db.mu.RLock()
		held, news := holds(db.core), db.news
		db.mu.RUnlock()
		if held {
			return nil
		}
		if !clock.Await(ctx, news) {
			return ctx.Err()
		}
	}
}

// awaitBackup waits until something that was read from the ledger with the given identity is in a backup.
// Slow stores make it wait for as long as they need. If backups fail, so does it, and the client is told to ask another keeper.
func (db *DB) awaitBackup(ctx context.Context, identity string, backedUp func(*results.Core) bool) error {
	hurried := func(c *results.Core) bool {
		if backedUp(c) {
			return true
		}
		clock.Wake(db.hurry)
		return false
	}
	for db.until(ctx, hurried) != nil {
		db.mu.RLock()
		err := cmp.Or(db.mirrorProblem(), ctx.Err())
		if db.backupProblem != nil {
			err = fmt.Errorf("%w: %w", ErrBackupFailed, db.backupProblem)
		}
		db.mu.RUnlock()
		if err != nil {
			return fmt.Errorf("%w: %w", errNotBackedUp, err)
		}
	}
	if identity != "" && db.Identity() != identity {
		return fmt.Errorf("%w: the ledger has just been restored", errNotBackedUp)
	}
	return nil
}

// awaitShowable is awaitBackup for a frame's result.
func (db *DB) awaitShowable(ctx context.Context, identity string, key frame.Key) error {
	return db.awaitBackup(ctx, identity, func(c *results.Core) bool { return c.ResultBackedUp(key) })
}

// AwaitPassBackup is awaitBackup for all of a pass's results.
func (db *DB) AwaitPassBackup(ctx context.Context, run uint64, pass string) error {
	return db.awaitBackup(ctx, "", func(c *results.Core) bool { return c.PassBackedUp(run, pass) })
}

// Identity tells the ledger from any that it has replaced, or that replaces it.
func (db *DB) Identity() string { return read(db, (*results.Core).Identity) }

// BackupProblem says why the last backup failed, or is nil.
func (db *DB) BackupProblem() error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return cmp.Or(db.backupProblem, db.fullBackupProblem)
}

// FirstBackupPending is true until a backup has been stored or has failed. Until then, readers of any new result wait.
func (db *DB) FirstBackupPending() bool {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return db.core.Stored() == nil && db.backupProblem == nil
}

// A Standing is what a restore must know of each keeper.
type Standing struct {
	Seen results.Marks
	// Stored is the marks of its last backup, if it has made one since it started.
	Stored results.Marks
	// Working says that the keeper follows a ledger, so that its ledger is not lost.
	Working bool
}

// PrepareRestore returns this keeper's Standing. Unless it is Working, it will show nothing that the stores do not have by now.
func (db *DB) PrepareRestore() Standing {
	db.mu.Lock()
	defer db.mu.Unlock()
	working := db.mirrorProblem() == nil
	if !working {
		db.core.Seal()
	}
	return Standing{Seen: db.core.Seen(), Stored: db.core.Stored(), Working: working}
}
