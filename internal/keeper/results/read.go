package results

import (
	"context"
	"slices"
	"strconv"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// Done is the frames that have a result, and those of them that failed.
func (b *Book) Done(s frame.Series) (done, failed frame.Set) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.clerk.Done(s)
}

// Claims is the unfinished frames that this keeper has claimed, and those that
// others have. While cut off, it is what was last heard.
func (b *Book) Claims(s frame.Series) (mine, others frame.Set) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.clerk.Claims(s)
}

// Claimant names the keeper that has claimed an unfinished frame, if any has.
func (b *Book) Claimant(key frame.Key) string {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.clerk.Claimant(key)
}

// Lookup returns a frame's result, if it has one. Only an old one needs I/O.
func (b *Book) Lookup(ctx context.Context, key frame.Key) (_ Result, ok bool, err error) {
	b.mu.RLock()
	r, shelf, done := b.clerk.Find(key)
	loaded := b.clerk.loaded
	b.mu.RUnlock()
	switch {
	case !loaded:
		return Result{}, false, errNotLoaded
	case !done:
		return Result{}, false, nil
	case r == nil:
		if r, err = b.library.Lookup(ctx, shelf, key); err != nil {
			return Result{}, false, err
		}
	}
	return *r, true, nil
}

// List calls each for a pass's results in commit order, which is the same at
// every keeper. A result's cursor, given as after to any keeper, resumes behind
// it. List returns after the last result that it knew of when it was called or,
// to follow, when ctx ends.
func (b *Book) List(ctx context.Context, run uint64, pass, after string, follow bool, each func(r Result, cursor string) error) error {
	position, err := parseCursor(after)
	if err != nil {
		return err
	}
	b.mu.RLock()
	_, _, end := b.clerk.From(run, pass, position)
	b.mu.RUnlock()
	for {
		results, news, err := b.from(ctx, run, pass, position)
		if err != nil {
			return err
		}
		for _, r := range results {
			position++
			if err := each(*r, strconv.FormatUint(position, 10)); err != nil {
				return err
			}
		}
		if !follow && position >= end {
			return nil
		}
		if len(results) == 0 {
			select {
			case <-news:
			case <-ctx.Done():
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}

// parseCursor reads how many results a listing has given.
func parseCursor(cursor string) (uint64, error) {
	if cursor == "" {
		return 0, nil
	}
	position, err := strconv.ParseUint(cursor, 10, 64)
	if err != nil {
		return 0, ErrCursor
	}
	return position, nil
}

// from returns some of the results after a position, and a channel that is closed once there may be more.
func (b *Book) from(ctx context.Context, run uint64, pass string, position uint64) (_ []*Result, _ <-chan struct{}, err error) {
	b.mu.RLock()
	results, shelf, count := b.clerk.From(run, pass, position)
	news, loaded, gone := b.news, b.clerk.loaded, b.clerk.gone[run]
	b.mu.RUnlock()
	switch {
	case !loaded:
		err = errNotLoaded
	case gone:
		err = ErrForgotten
	case len(results) == 0 && position < count:
		results, err = b.library.From(ctx, shelf, position)
	}
	return results, news, err
}

// Latest is up to n of a pass's newest results, oldest first: as many as are in memory.
func (b *Book) Latest(run uint64, pass string, n int) []Result {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if s := b.clerk.sheets[passID{run, pass}]; s != nil {
		return b.clerk.latest(s, n)
	}
	return nil
}

// Pass finds a pass that has begun. Callers must not change it.
func (b *Book) Pass(run uint64, name string) (_ Pass, begun bool) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.clerk.Pass(run, name)
}

// Passes lists a run's passes by name. Callers must not change them.
func (b *Book) Passes(run uint64) []Pass {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.clerk.Passes(run)
}

// Runs lists, in rising order, the runs that have a pass.
func (b *Book) Runs() []uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	var runs []uint64
	for id := range b.clerk.sheets {
		runs = append(runs, id.run)
	}
	slices.Sort(runs)
	return slices.Compact(runs)
}

// Announced is what each keeper that has a session, this one included, last announced.
func (b *Book) Announced() map[string][]byte {
	b.mu.RLock()
	defer b.mu.RUnlock()
	values := map[string][]byte{}
	for keeper, r := range b.clerk.live {
		if len(r.Value) > 0 {
			values[keeper] = slices.Clone(r.Value)
		}
	}
	return values
}
