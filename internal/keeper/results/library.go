package results

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

const (
	cachedPacks   = 32  // about 1.2 MB each, decoded
	cachedIndexes = 128 // about 0.1 MB each
	readTimeout   = 5 * time.Second
)

// A Library reads packed results, from the ledger or the archive. It is safe for concurrent use.
type Library struct {
	ledger  Reader
	archive Archive
	packs   *lru.Cache[objectID, *openPack]
	indexes *lru.Cache[objectID, []span]
}

// An objectID has the sum too, because a restored ledger may use a number again.
type objectID struct {
	key frame.Key
	sum frame.Sum
}

type openPack struct {
	results []*Result
	byKey   map[frame.Key]*Result
}

// NewLibrary starts with empty caches.
func NewLibrary(ledger Reader, archive Archive) *Library {
	return &Library{
		ledger: ledger, archive: archive,
		packs: must(lru.New[objectID, *openPack](cachedPacks)), indexes: must(lru.New[objectID, []span](cachedIndexes)),
	}
}

// Lookup finds a result that is on the shelf. It reads one pack, and before that
// one index, or two where volumes meet, unless they are cached.
func (l *Library) Lookup(ctx context.Context, shelf Shelf, k frame.Key) (*Result, error) {
	if r, err := l.search(ctx, shelf, shelf.loose, k); r != nil || err != nil {
		return r, err
	}
	var failures error // one unreadable index need not hide another's results
	for _, v := range slices.Backward(shelf.volumes) {
		if !v.Frames.Has(k.N) {
			continue
		}
		summaries, err := l.index(ctx, shelf, v)
		if err != nil {
			failures = errors.Join(failures, err)
		} else if r, err := l.search(ctx, shelf, summaries, k); r != nil || err != nil {
			return r, err
		}
	}
	return nil, errors.Join(fmt.Errorf("no pack that can be read has the result of %s", k), failures)
}

func (l *Library) search(ctx context.Context, shelf Shelf, summaries []span, k frame.Key) (*Result, error) {
	var unopened []span
	for _, s := range summaries {
		if !s.Frames.Has(k.N) {
			continue
		}
		if p, ok := l.packs.Get(objectID{shelf.pass.object(s.Object), s.Sum}); !ok {
			unopened = append(unopened, s)
		} else if r := p.byKey[k]; r != nil {
			return r, nil
		}
	}
	for _, s := range unopened {
		covered, err := inflate[cover](s.Cover)
		if err != nil {
			return nil, err
		}
		if covered.has(k) {
			p, err := l.pack(ctx, shelf, s)
			if err != nil {
				return nil, err
			}
			return p.byKey[k], nil
		}
	}
	return nil, nil
}

// From returns the results from a position on the shelf to the end of its pack.
func (l *Library) From(ctx context.Context, shelf Shelf, position uint64) (_ []*Result, err error) {
	summaries := shelf.loose
	if v, ok := spanAt(shelf.volumes, position); ok {
		if summaries, err = l.index(ctx, shelf, v); err != nil {
			return nil, err
		}
	}
	s, ok := spanAt(summaries, position)
	if !ok {
		return nil, fmt.Errorf("no pack has result %d", position)
	}
	p, err := l.pack(ctx, shelf, s)
	if err != nil {
		return nil, err
	}
	if s.End-position > uint64(len(p.results)) {
		return nil, fmt.Errorf("%s: %w: too few results", shelf.pass.object(s.Object), errMalformed)
	}
	return p.results[uint64(len(p.results))-(s.End-position):], nil
}

func (l *Library) pack(ctx context.Context, shelf Shelf, summary span) (*openPack, error) {
	return cached(ctx, l, l.packs, shelf, summary, func(data []byte) (*openPack, error) {
		results, err := decodeResults(shelf.pass, data)
		p := &openPack{results: results, byKey: make(map[frame.Key]*Result, len(results))}
		for _, r := range results {
			p.byKey[r.Key] = r
		}
		return p, err
	})
}

func (l *Library) index(ctx context.Context, shelf Shelf, volume span) ([]span, error) {
	return cached(ctx, l, l.indexes, shelf, volume, decode[[]span])
}

func cached[T any](ctx context.Context, l *Library, cache *lru.Cache[objectID, T], shelf Shelf, s span, parse func([]byte) (T, error)) (T, error) {
	key := shelf.pass.object(s.Object)
	v, ok := cache.Get(objectID{key, s.Sum})
	if ok {
		return v, nil
	}
	data, err := l.fetch(ctx, key, s.Sum, s.Object < shelf.archived)
	if err == nil {
		v, err = parse(data)
	}
	if err != nil {
		return v, fmt.Errorf("reading %s: %w", key, err)
	}
	cache.Add(objectID{key, s.Sum}, v)
	return v, nil
}

// fetch tries the ledger first, because an object only ever moves from there to the archive.
func (l *Library) fetch(ctx context.Context, key frame.Key, sum frame.Sum, archived bool) ([]byte, error) {
	if !archived {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		if data, err := l.ledger.Read(ctx, objectKey(key)); err == nil && frame.SumOf(data) == sum {
			return data, nil
		}
	}
	return l.archive.Get(ctx, key, sum)
}
