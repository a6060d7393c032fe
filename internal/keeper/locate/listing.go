package locate

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// copyMemory is what a reader reserves for each copy in a page that stores are listing: see wire.Reserve.
const copyMemory = 768

// Stored is the frames of a stream that are saved, or that only stores have, whether or not those answer.
// A silent store may have taken more than it last said, so then that is every frame which was sent and is in no buffer.
func (l *Locator) Stored(name frame.Series) (stored frame.Set) {
	view := l.watch.Snapshot(name.Run)
	s := view.Summary(name)
	var offlineInBuffer frame.Set
	for _, h := range view.Holders(name) {
		if h.Role == cluster.Store {
			stored = stored.Union(h.Good()).Union(h.Offline)
		} else {
			stored, offlineInBuffer = stored.Union(h.Marked[frame.Released]), offlineInBuffer.Union(h.Offline)
		}
	}
	if view.LacksStores() {
		stored = stored.Union(view.Record(name).Seen.Minus(offlineInBuffer))
	}
	record := view.Record(name) // the other site may show as saved what this one has yet to record
	return stored.Minus(s.InBuffer).Union(s.Saved).Union(record.Saved.Minus(record.Forfeited())).Minus(s.Lost)
}

// A holding is what one store has of a series.
type holding struct {
	store  *cluster.Node
	frames frame.Set
}

// holdingsAt is what the stores that answer have of a series, at each of the given sites and in all.
func (l *Locator) holdingsAt(sites []string, name frame.Series) (bySite map[string][]holding, all frame.Set) {
	view := l.watch.Snapshot(name.Run)
	bySite = map[string][]holding{}
	for _, h := range view.Holders(name) {
		if slices.Contains(sites, h.Location) && h.Up {
			good := h.Good().Minus(view.Evicted(name, h.Location))
			bySite[h.Location], all = append(bySite[h.Location], holding{h.Node, good}), all.Union(good)
		}
	}
	return bySite, all
}

// EachCopy yields, in order, the served copy of each member of a series that the given sites have. A store is asked
// only for those that no store of an earlier site has listed. It fails if one that is due is left out.
// kept is the bytes that the caller keeps of each.
func (l *Locator) EachCopy(
	ctx context.Context, name frame.Series, sites []string, due frame.Set, kept int64, yield func(frame.Copy) error,
) error {
	if name.Raw() && len(sites) > 1 {
		if err := watch.Await(ctx, func() error { return l.unheardOf(name) }); err != nil {
			return err
		}
		due = due.Union(l.Stored(name)) // the keeper may only now have heard of them
	}
	archived, err := l.archivedCopies(ctx, name, due)
	if err != nil {
		return err
	}
	frames := bundle.Contents{Copies: archived}.Frames()
	archived = slices.CompactFunc(archived, func(a, b frame.Copy) bool { return a.Key == b.Key })
	yieldBelow := func(n uint32) (err error) {
		for ; err == nil && len(archived) > 0 && archived[0].Key.N < n; archived = archived[1:] {
			err = yield(archived[0])
		}
		return err
	}
	if err := l.eachStored(ctx, name, sites, due.Minus(frames), kept, func(c frame.Copy) error {
		if err := yieldBelow(c.Key.N); err != nil || frames.Has(c.Key.N) {
			return err
		}
		return yield(c)
	}); err != nil {
		return err
	}
	return yieldBelow(frame.MaxN + 1)
}

func (l *Locator) eachStored(
	ctx context.Context, name frame.Series, sites []string, due frame.Set, kept int64, yield func(frame.Copy) error,
) error {
	var holdings map[string][]holding
	var left frame.Set
	// A keeper may hear that a frame is saved, or an output committed, a moment before it hears of the copy.
	err := watch.Await(ctx, func() error {
		holdings, left = l.holdingsAt(sites, name)
		return l.unlisted(name, due.Minus(left))
	})
	if err != nil {
		return err
	}
	count := int64(left.Len())
	if err := wire.Reserve(ctx, min(count, protocol.MaxSelection)*copyMemory+count*kept); err != nil {
		return err
	}

	for !left.Empty() {
		page := left.Lowest(protocol.MaxSelection)
		left = left.Minus(page)
		var copies []frame.Copy
		var silent frame.Set // what stores that failed would have listed
		for _, site := range sites {
			var found []frame.Range
			for _, h := range holdings[site] {
				wanted := h.frames.Intersect(page)
				if wanted.Empty() {
					continue
				}
				listed, err := protocol.List.Call(
					ctx,
					l.Client,
					h.store,
					protocol.Selection{Series: name, Frames: wanted},
				)
				if err != nil {
					silent = silent.Union(wanted)
				}
				for _, c := range listed {
					if c.Mark != frame.Pending {
						copies, found = append(copies, c), append(found, frame.Range{From: c.Key.N, To: c.Key.N + 1})
					}
				}
			}
			slices.SortFunc(found, func(a, b frame.Range) int { return cmp.Compare(a.From, b.From) })
			page = page.Minus(frame.Join(found))
		}
		if err := l.unlisted(name, page.Intersect(due.Union(silent))); err != nil {
			return err
		}
		slices.SortFunc(copies, frame.Copy.Compare)
		slices.SortStableFunc(copies, func(a, b frame.Copy) int { return a.Key.Compare(b.Key) })
		for _, c := range slices.CompactFunc(copies, func(a, b frame.Copy) bool { return a.Key == b.Key }) {
			if err := yield(c); err != nil {
				return err
			}
		}
	}
	return nil
}

// unlisted is the error of a listing that would leave those frames out, or nil if there are none.
func (l *Locator) unlisted(name frame.Series, absent frame.Set) error {
	if absent.Empty() {
		return nil
	}
	return wire.Errorf(http.StatusServiceUnavailable,
		"the listing would be short: no store that answers has %s, or %d others",
		l.db.PublicKey(name.At(absent[0].From)), absent.Len()-1)
}

// unheardOf is the error of a listing of both sites that may leave out frames which this keeper cannot know of.
func (l *Locator) unheardOf(name frame.Series) error {
	if !watch.Read(l.watch, func(view *catalog.View) bool { return view.MayLackFrames(name) }) {
		return nil
	}
	return wire.Errorf(http.StatusServiceUnavailable, "the listing may be short: a site is silent, and a buffer of "+
		"%s is silent too, or cannot say what it passed on before it restarted. ?local=true lists what this site has",
		name.Stream)
}
