package results

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	cachedPacks   = 32  // about 1.2 MB each, decoded
	cachedIndexes = 128 // about 0.1 MB each
	readTimeout   = 5 * time.Second
)

// ErrPackLost is an Archive's answer for a pack or an index of which every copy was destroyed.
var ErrPackLost = errors.New("every copy of the pack of results was destroyed")

// A GapError says that a pass's results from one position up to another are lost with their pack.
type GapError struct{ From, To uint64 }

func (g GapError) Error() string {
	return fmt.Sprintf("%d results are lost, after the first %d: %v", g.To-g.From, g.From, ErrPackLost)
}

// asGap turns the loss of a section's object into the gap that it leaves from a position on.
func asGap(err error, position uint64, s section) error {
	if errors.Is(err, ErrPackLost) {
		return GapError{position, s.End}
	}
	return err
}

// A PackLoader reads packed results, from the ledger or the archive. It is safe for concurrent use.
type PackLoader struct {
	ledger  Reader
	archive Archive
	packs   *lru.Cache[objectID, *openPack]
	indexes *lru.Cache[objectID, []section]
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

// NewPackLoader starts with empty caches.
func NewPackLoader(ledger Reader, archive Archive) *PackLoader {
	return &PackLoader{
		ledger: ledger, archive: archive,
		packs: assert.Must(lru.New[objectID, *openPack](cachedPacks)), indexes: assert.Must(lru.New[objectID, []section](cachedIndexes)),
	}
}

// Lookup finds a result that is in the PackSet. It reads one pack, and before that
// one index, or two where indexes meet, unless they are cached.
func (l *PackLoader) Lookup(ctx context.Context, packSet PackSet, k frame.Key) (*Result, error) {
	if r, err := l.search(ctx, packSet, packSet.unindexed, k); r != nil || err != nil {
		return r, err
	}
	var failure error // one unreadable index need not hide another's results
	for _, v := range slices.Backward(packSet.indexes) {
		if !v.Frames.Has(k.N) {
			continue
		}
		summaries, err := l.index(ctx, packSet, v)
		if err != nil {
			if failure == nil || errors.Is(failure, ErrPackLost) { // the result is lost only if no index may yet answer
				failure = err
			}
		} else if r, err := l.search(ctx, packSet, summaries, k); r != nil || err != nil {
			return r, err
		}
	}
	return nil, errors.Join(fmt.Errorf("no pack that can be read has the result of %s", k), failure)
}

func (l *PackLoader) search(ctx context.Context, packSet PackSet, summaries []section, k frame.Key) (*Result, error) {
	var unopened []section
	for _, s := range summaries {
		if !s.Frames.Has(k.N) {
			continue
		}
		if p, ok := l.packs.Get(objectID{packSet.pass.object(s.Object), s.Sum}); !ok {
			unopened = append(unopened, s)
		} else if r := p.byKey[k]; r != nil {
			return r, nil
		}
	}
	for _, s := range unopened {
		done, err := inflate[doneSet](s.Done)
		if err != nil {
			return nil, err
		}
		if done.has(k) {
			p, err := l.pack(ctx, packSet, s)
			if err != nil {
				return nil, err
			}
			return p.byKey[k], nil
		}
	}
	return nil, nil
}

// From returns the results from a position in the PackSet to the end of its pack.
func (l *PackLoader) From(ctx context.Context, packSet PackSet, position uint64) (_ []*Result, err error) {
	summaries := packSet.unindexed
	if v, ok := sectionAt(packSet.indexes, position); ok {
		if summaries, err = l.index(ctx, packSet, v); err != nil {
			return nil, asGap(err, position, v)
		}
	}
	s, ok := sectionAt(summaries, position)
	if !ok {
		return nil, fmt.Errorf("no pack has result %d", position)
	}
	p, err := l.pack(ctx, packSet, s)
	if err != nil {
		return nil, asGap(err, position, s)
	}
	if s.End-position > uint64(len(p.results)) {
		return nil, fmt.Errorf("%s: %w: too few results", packSet.pass.object(s.Object), errMalformed)
	}
	return p.results[uint64(len(p.results))-(s.End-position):], nil
}

// LostPacks is the numbers of a pass's packs and indexes that the stores cannot give. It reads those that were still in the ledger,
// since a store may have had the only other copy, or have other bytes of that name. Both sites have had the rest, and there
// are too many to read, so a store need only list them.
func LostPacks(ctx context.Context, archive Archive, packSet PackSet) frame.Set {
	purged := archive.Purged(packSet.pass.run) // so that a pack which was lost long ago does not hold up every restore
	var lost []uint32
	for n := range packSet.archived {
		if !purged && !archive.Has(packSet.pass.object(n)) {
			lost = append(lost, n)
		}
	}
	read := func(s section) (data []byte) {
		if s.Object >= packSet.archived {
			var err error
			if data, err = archive.Get(ctx, packSet.pass.object(s.Object), s.Sum); err != nil {
				lost = append(lost, s.Object)
			}
		}
		return data
	}
	summaries := slices.Clone(packSet.unindexed)
	for _, index := range packSet.indexes {
		indexed, _ := decode[[]section](read(index)) // one that was not read gives none
		summaries = append(summaries, indexed...)
	}
	for _, summary := range summaries {
		read(summary)
	}
	return frame.SetOf(lost...)
}

func (l *PackLoader) pack(ctx context.Context, packSet PackSet, summary section) (*openPack, error) {
	return cached(ctx, l, l.packs, packSet, summary, func(data []byte) (*openPack, error) {
		results, err := decodeResults(packSet.pass, data)
		p := &openPack{results: results, byKey: make(map[frame.Key]*Result, len(results))}
		for _, r := range results {
			p.byKey[r.Key] = r
		}
		return p, err
	})
}

func (l *PackLoader) index(ctx context.Context, packSet PackSet, indexSection section) ([]section, error) {
	return cached(ctx, l, l.indexes, packSet, indexSection, decode[[]section])
}

func cached[T any](ctx context.Context, l *PackLoader, cache *lru.Cache[objectID, T], packSet PackSet, s section, parse func([]byte) (T, error)) (T, error) {
	key := packSet.pass.object(s.Object)
	v, ok := cache.Get(objectID{key, s.Sum})
	if ok {
		return v, nil
	}
	data, err := l.fetch(ctx, key, s.Sum, s.Object < packSet.archived)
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
func (l *PackLoader) fetch(ctx context.Context, key frame.Key, sum frame.Sum, archived bool) ([]byte, error) {
	if !archived {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		data, err := l.ledger.Read(ctx, objectKey(key))
		if archived = err == nil; archived && frame.SumOf(data) == sum {
			return data, nil
		}
	}
	if archived {
		l.archive.Expect(key)
	}
	return l.archive.Get(ctx, key, sum)
}
