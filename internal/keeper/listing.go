package keeper

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// listFrames writes a line for each frame of a stream that the stores have, and fails rather than leave one out.
// With `local` it lists just those that this site's stores can serve now.
func (k *keeper) listFrames(w http.ResponseWriter, r *http.Request, t target) error {
	var due frame.Set
	if r.URL.Query().Get("local") != "true" {
		due = k.stored(t.Series())
	}
	w.Header().Set("Content-Type", "application/jsonl")
	lines := json.NewEncoder(w)
	return k.eachCopy(r.Context(), t.Series(), k.sitesToRead(r), due, 0, func(c frame.Copy) error {
		return lines.Encode(client.Frame{
			Frame: c.Key.N, Size: c.Size, Checksum: c.Sum.String(), Adler32: frame.FormatAdler(c.Adler), Closed: milliTime(c.Closed),
		})
	})
}

// stored is the frames of a stream that are saved, or that only stores have, whether or not those answer.
// A silent store may have taken more than it last said, so then that is every frame which was sent and is in no buffer.
func (k *keeper) stored(name frame.Series) (stored frame.Set) {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.view.Summary(name)
	var offlineInBuffer frame.Set
	for _, h := range k.view.Holders(name) {
		if h.Role == cluster.Store {
			stored = stored.Union(h.Good()).Union(h.Offline)
		} else {
			stored, offlineInBuffer = stored.Union(h.Marked[frame.Released]), offlineInBuffer.Union(h.Offline)
		}
	}
	if slices.ContainsFunc(k.view.Sources(), func(s *catalog.Source) bool { return s.Role == cluster.Store && !s.Up }) {
		stored = stored.Union(k.view.Record(name).Seen.Minus(offlineInBuffer))
	}
	return stored.Minus(s.InBuffer).Union(s.Saved).Minus(s.Lost)
}

// dueInTree is what a collection of the WebDAV tree must list. Its readers have no catalog to hold it to, so that is
// every committed output, and every frame of a run that has ended, unless it is lost.
func (k *keeper) dueInTree(name frame.Series) frame.Set {
	var due frame.Set
	if name.Raw() {
		due = k.stored(name)
	} else {
		done, failed := k.resultDB.Done(name)
		due = done.Minus(failed)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if run, _ := k.view.Run(name.Run); run.Ended && name.Raw() {
		due = due.Union(frame.Span(0, run.Frames))
	}
	return due.Minus(k.view.Summary(name).Lost)
}

// A holding is what one store has of a series.
type holding struct {
	store  *cluster.Node
	frames frame.Set
}

// holdingsAt is what the stores that answer have of a series, at each of the given sites and in all.
func (k *keeper) holdingsAt(sites []string, name frame.Series) (bySite map[string][]holding, all frame.Set) {
	k.mu.Lock()
	defer k.mu.Unlock()
	bySite = map[string][]holding{}
	for _, h := range k.view.Holders(name) {
		if slices.Contains(sites, h.Location) && h.Up {
			bySite[h.Location], all = append(bySite[h.Location], holding{h.Node, h.Good()}), all.Union(h.Good())
		}
	}
	return bySite, all
}

// eachCopy yields, in order, the served copy of each member of a series that the given sites have. A store is asked
// only for those that no store of an earlier site has listed. It fails if one that is due is left out.
// kept is the bytes that the caller keeps of each.
func (k *keeper) eachCopy(ctx context.Context, name frame.Series, sites []string, due frame.Set, kept int64, yield func(frame.Copy) error) error {
	var holdings map[string][]holding
	var left frame.Set
	// A keeper may hear that a frame is saved, or an output committed, a moment before it hears of the copy.
	err := await(ctx, func() error {
		holdings, left = k.holdingsAt(sites, name)
		return k.unlisted(name, due.Minus(left))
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
				listed, err := protocol.List.Call(ctx, k.Client, h.store, protocol.Selection{Series: name, Frames: wanted})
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
		if err := k.unlisted(name, page.Intersect(due.Union(silent))); err != nil {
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
func (k *keeper) unlisted(name frame.Series, absent frame.Set) error {
	if absent.Empty() {
		return nil
	}
	return wire.Errorf(http.StatusServiceUnavailable, "the listing would be short: no store that answers has %s, or %d others", k.public(name.At(absent[0].From)), absent.Len()-1)
}
