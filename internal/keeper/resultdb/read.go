package resultdb

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Done is the frames that have a result, and those of them that failed.
func (db *DB) Done(s frame.Series) (done, failed frame.Set) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return db.core.Done(s)
}

// Used is the total of a pass's results.
func (db *DB) Used(run uint64, pass string) work.Usage {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return db.core.Used(run, pass)
}

// Late counts the results of a run's prompt pass that missed their deadline.
func (db *DB) Late(run uint64) int { return read(db, func(c *results.Core) int { return c.Late(run) }) }

// Claims is the unfinished frames that this keeper has claimed, and those that
// others have. While cut off, it is what was last heard.
func (db *DB) Claims(s frame.Series) (mine, others frame.Set) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return db.core.Claims(s)
}

// Claimant names the keeper that has claimed an unfinished frame, if any has.
func (db *DB) Claimant(key frame.Key) string {
	return read(db, func(c *results.Core) string { return c.Claimant(key) })
}

// OtherSiteLive reports whether a keeper of the other site reaches the ledger. While cut off, it is what was last heard.
func (db *DB) OtherSiteLive() bool { return read(db, (*results.Core).OtherSiteLive) }

// Live is OtherSiteLive for one keeper, of either site.
func (db *DB) Live(keeper string) bool {
	return read(db, func(c *results.Core) bool { return c.Live(keeper) })
}

// CatchUp returns nil once the mirror has all that the ledger had at the call. What the mirror has is final,
// but what it lacks another keeper may have shown. So this comes before telling a client that something does not exist.
func (db *DB) CatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	mirrored := read(db, (*results.Core).Revision)
	latest, err := db.ledger.Latest(ctx)
	if err == nil && latest < mirrored {
		err = results.ErrBackwards
	}
	if err == nil {
		err = db.until(ctx, func(c *results.Core) bool { return c.Revision() >= latest })
	}
	db.mu.RLock()
	defer db.mu.RUnlock()
	if err = cmp.Or(db.mirrorProblem(), err); err != nil {
		return fmt.Errorf("this keeper cannot catch up with the ledger: %w", err)
	}
	return nil
}

// LookupInLedger is a Lookup that fails rather than miss a result which the mirror does not have yet.
func (db *DB) LookupInLedger(ctx context.Context, key frame.Key) (results.Result, bool, error) {
	if r, ok, err := db.Lookup(ctx, key); ok || err != nil {
		return r, ok, err
	}
	if err := db.CatchUp(ctx); err != nil {
		return results.Result{}, false, err
	}
	return db.Lookup(ctx, key)
}

// Lookup returns a frame's result, if the mirror has one. Only an old one needs I/O.
func (db *DB) Lookup(ctx context.Context, key frame.Key) (r results.Result, ok bool, err error) {
	identity := db.Identity()
	if r, ok, err = db.find(ctx, key); ok {
		err = db.awaitShowable(ctx, identity, key)
	}
	return r, ok && err == nil, err
}

// find is Lookup for a result that will not be shown, and so need not be in a backup yet.
func (db *DB) find(ctx context.Context, key frame.Key) (_ results.Result, ok bool, err error) {
	db.mu.RLock()
	r, packSet, done := db.core.Find(key)
	loaded := db.core.Loaded()
	db.mu.RUnlock()
	switch {
	case !loaded:
		return results.Result{}, false, results.ErrNotLoaded
	case !done:
		return results.Result{}, false, nil
	case r == nil:
		if r, err = db.packLoader.Lookup(ctx, packSet, key); err != nil {
			return results.Result{}, false, err
		}
	}
	return *r, true, nil
}

// List calls each for a pass's results in commit order, which is the same at
// every keeper. A result's cursor, given as after to any keeper, resumes behind
// it. List returns after the last result that it knew of when it was called or,
// to follow, when ctx ends.
func (db *DB) List(ctx context.Context, run uint64, pass, after string, follow bool, each func(r results.Result, cursor string) error) error {
	position, err := strconv.ParseUint(cmp.Or(after, "0"), 10, 64) // how many results the listing has given
	if err != nil {
		return results.ErrCursor
	}
	db.mu.RLock()
	_, _, end := db.core.From(run, pass, position)
	db.mu.RUnlock()
	for {
		identity := db.Identity()
		page, news, err := db.from(ctx, run, pass, position)
		if err == nil && len(page) > 0 {
			err = db.awaitShowable(ctx, identity, page[len(page)-1].Key)
		}
		if err != nil {
			return err
		}
		for _, r := range page {
			position++
			if err := each(*r, strconv.FormatUint(position, 10)); err != nil {
				return err
			}
		}
		if !follow && position >= end {
			return nil
		}
		if len(page) == 0 {
			clock.Await(ctx, news)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}

// from returns some of the results after a position, and a channel that is closed once there may be more.
func (db *DB) from(ctx context.Context, run uint64, pass string, position uint64) (_ []*results.Result, _ <-chan struct{}, err error) {
	db.mu.RLock()
	page, packSet, count := db.core.From(run, pass, position)
	news, loaded, gone := db.news, db.core.Loaded(), db.core.Forgotten(run)
	db.mu.RUnlock()
	switch {
	case !loaded:
		err = results.ErrNotLoaded
	case gone:
		err = results.ErrForgotten
	case len(page) == 0 && position < count:
		page, err = db.packLoader.From(ctx, packSet, position)
	}
	return page, news, err
}

// Latest is up to n of a pass's newest results, oldest first: as many as are in memory.
func (db *DB) Latest(run uint64, pass string, n int) []results.Result {
	return read(db, func(c *results.Core) []results.Result { return c.Latest(run, pass, n) })
}

// Count is the number of a pass's results.
func (db *DB) Count(run uint64, pass string) uint64 {
	return read(db, func(c *results.Core) uint64 {
		_, _, count := c.From(run, pass, 0)
		return count
	})
}

// Pass finds a pass that has begun. Callers must not change it.
func (db *DB) Pass(run uint64, name string) (_ results.Pass, begun bool) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return db.core.Pass(run, name)
}

// BegunAt is the revision at which a pass began, or 0.
func (db *DB) BegunAt(run uint64, name string) int64 {
	return read(db, func(c *results.Core) int64 { return c.BegunAt(run, name) })
}

// Passes lists a run's passes by name. Callers must not change them.
func (db *DB) Passes(run uint64) []results.Pass {
	return read(db, func(c *results.Core) []results.Pass { return c.Passes(run) })
}

// Runs lists, in rising order, the runs that have a pass.
func (db *DB) Runs() []uint64 { return read(db, (*results.Core).Runs) }

// Guardians lists what each keeper's cluster file demands of a deletion.
func (db *DB) Guardians() results.Guardians { return read(db, (*results.Core).Guardians) }

// Control is a pass's Control. A prompt pass can have one before it has begun.
func (db *DB) Control(run uint64, pass string) results.Control {
	return read(db, func(c *results.Core) results.Control { return c.Control(run, pass) })
}

// Discarded lists the passes whose outputs are discarded, by their runs.
func (db *DB) Discarded() map[uint64][]string { return read(db, (*results.Core).Discarded) }

// read asks the Core one question, under the lock.
func read[T any](db *DB, ask func(*results.Core) T) T {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return ask(db.core)
}
