package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A candidate is frames of one series that are due for one kind of request.
type candidate struct {
	series frame.Series
	frames frame.Set
}

// requests begins at most limit requests of one kind, for the oldest frames first.
func (p *Planner) requests(now time.Time, kind Kind, due []candidate, limit int) []Request {
	if limit <= 0 || len(due) == 0 {
		return nil
	}
	var requests []Request
	if kind == Drop || kind == Decide {
		slices.SortStableFunc(due, func(a, b candidate) int {
			return a.series.At(a.frames[0].From).Compare(b.series.At(b.frames[0].From))
		})
		for _, c := range due {
			for _, r := range p.batches(kind, c.series, c.frames.Lowest(batchSize)) {
				if requests = append(requests, p.begin(now, r)); len(requests) == limit {
					return requests
				}
			}
		}
		return requests
	}

	var keys []frame.Key
	for _, c := range due {
		first := frame.Set.Lowest
		if kind == Rebuild {
			first = newest
		}
		for n := range first(c.frames, limit/len(due)+1).All() {
			keys = append(keys, c.series.At(n))
		}
	}
	if slices.SortFunc(keys, frame.Key.Compare); kind == Rebuild {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		for _, r := range p.forFrame(now, kind, key) {
			requests = append(requests, p.begin(now, r))
		}
		if len(requests) >= limit {
			break
		}
	}
	return requests
}

func (p *Planner) forFrame(now time.Time, kind Kind, key frame.Key) []Request {
	switch kind {
	case Rebuild:
		return p.rebuild(now, key)
	case DropParity:
		return p.dropParities(now, key)
	}
	if r, ok := p.copy(now, kind, key); ok {
		return []Request{r}
	}
	return nil
}

// copy chooses where one frame is copied from and to. Both are chosen anew at every try.
func (p *Planner) copy(now time.Time, kind Kind, key frame.Key) (Request, bool) {
	name := key.Series()
	r := Request{Kind: kind, Series: name, Frames: frame.SetOf(key.N), Mark: frame.Primary, Size: p.view.Summary(name).MeanSize}
	r.From = p.source(now, key, !kind.Fetches())
	if r.From == nil {
		return r, false
	}
	if kind == Restore && !r.From.Now().Draining {
		r.To = r.From // an extra copy becomes the primary where it lies
		return r, true
	}
	if (kind == Double || kind == Redouble) && name.Stream != frame.PackStream { // a pack's second copy stays
		r.Mark = frame.Extra
	}

	r.To, r.Insist = p.targetApart(now, r, p.view.ToStrengthen(key)...)
	return r, r.To != nil
}

// source chooses a node that has the frame, at this site or away from it. One whose last request succeeded
// comes before one that failed, then a store before a buffer, one that keeps up before a slow one, and a primary
// copy before an extra one.
func (p *Planner) source(now time.Time, key frame.Key, here bool) (best *cluster.Node) {
	marks := []frame.Mark{frame.Primary, frame.Extra, frame.Pinned, frame.Unpinned}
	bestMark, bestFailed := 0, time.Time{}
	for _, h := range p.view.Holders(key.Series()) {
		if !h.Up || (h.Location == p.view.Site()) != here {
			continue
		}
		mark := slices.IndexFunc(marks, func(m frame.Mark) bool { return h.Marked[m].Has(key.N) })
		failed := p.failedFrom[h.Node]
		switch {
		case mark < 0:
			continue
		case h.Role == cluster.Buffer:
			// Its uplink is scarce, so it stands in only for stores that have just failed.
			if mark += len(marks); now.Sub(failed) > deliveryTime {
				failed = now.Add(-deliveryTime)
			}
		case p.laggards.avoids(now, h.Node):
			mark += len(marks) / 2
		}
		if best == nil || cmp.Or(failed.Compare(bestFailed), mark-bestMark) < 0 {
			best, bestMark, bestFailed = h.Node, mark, failed
		}
	}
	return best
}

// target chooses the first of the frame's homes that has room, has not just failed and is not slow, or else a slow one.
// If there is none, it insists on the one whose backoff ends first.
func (p *Planner) target(now time.Time, r Request, homes []*cluster.Node) (to *cluster.Node, insist bool) {
	if r.Kind.mendsExposure() {
		homes = p.leastMendingFirst(homes, r.Size)
	}
	var slow *cluster.Node
	for _, n := range homes {
		s := p.view.Source(n)
		if !s.Up || n == r.From || p.keepsRoomFrom(r, s.Gauges) {
			continue
		}
		full := s.Gauges.Capacity > 0 && s.Gauges.Capacity-s.Gauges.Used < r.Size
		if !full && now.After(p.failedTo[n].until) {
			if !p.laggards.avoids(now, n) {
				return n, false
			}
			slow = cmp.Or(slow, n)
		}
		if to == nil || p.failedTo[n].until.Before(p.failedTo[to].until) {
			to = n
		}
	}
	return cmp.Or(slow, to), slow == nil
}

// keepsRoomFrom reports whether a store's last room is for better copies than a request's.
func (p *Planner) keepsRoomFrom(r Request, g inventory.Gauges) bool {
	reserve, capacity := p.config.Reserve(r.Series), float64(g.Capacity)
	cramped := float64(g.Used) > capacity*(1-roomForExtras)
	// The store would refuse it, and such requests would use up the budget that frames need.
	reserved := reserve > 0 && capacity > 0 && float64(g.Capacity-g.Used-2*r.Size) < reserve*capacity
	return reserved || r.Kind == Redouble && cramped && !p.redoublesFit
}

// fitInHalf reports whether copies of some frames, and as many for each other keeper, would leave half of the site's
// room.
func (p *Planner) fitInHalf(due []candidate) bool {
	var room int64
	for _, c := range due {
		room -= 2 * int64(p.keepers) * int64(c.frames.Len()) * p.view.Summary(c.series).MeanSize
	}
	for _, s := range p.view.Sources() {
		if s.Up && s.Location == p.view.Site() && !s.Now().Draining {
			room += s.Gauges.Capacity - s.Gauges.Used
		}
	}
	return room >= 0
}

// batches makes a Drop or a Decide for each store that has some of the frames.
func (p *Planner) batches(kind Kind, name frame.Series, frames frame.Set) []Request {
	var requests []Request
	add := func(r Request) {
		r.Kind, r.Series = kind, name
		if !r.Frames.Empty() {
			requests = append(requests, r)
		}
	}
	here, there := p.stores(name, true), p.stores(name, false)

	if kind == Decide {
		// The home's copy becomes the primary. If a neighbour's did whenever both were
		// seen at once, the two would hold every other output, and their sets stay ragged for good.
		homes := p.placement.Homes(p.view.Site(), name.At(frames[0].From))
		if i := slices.IndexFunc(here, func(h catalog.Holder) bool { return len(homes) > 0 && h.Node == homes[0] }); i > 0 {
			here[0], here[i] = here[i], here[0]
		}
		var primary frame.Set // the frames that have a primary copy here, or are about to
		for _, h := range here {
			primary = primary.Union(h.Marked[frame.Primary].Intersect(frames))
		}
		for _, h := range here {
			pending := h.Marked[frame.Pending].Intersect(frames)
			add(Request{To: h.Node, Frames: pending.Minus(primary), Mark: frame.Primary})
			add(Request{To: h.Node, Frames: pending.Intersect(primary), Mark: frame.Extra})
			primary = primary.Union(pending)
		}
		return requests
	}

	surplus := p.surplus(name, frames, here)
	for _, h := range here {
		left := spare(h).Intersect(frames).Union(surplus[h.Node])
		for _, near := range here {
			witnessed := left.Intersect(near.Marked[frame.Primary]).Minus(surplus[near.Node])
			if witnessed.Empty() || near.Node == h.Node || near.Now().Draining {
				continue
			}
			archived := witnessed.Intersect(p.view.Evicted(name, p.view.OtherSite()))
			add(Request{To: h.Node, From: near.Node, Frames: archived})
			left = left.Minus(archived)
			for _, far := range there {
				if both := witnessed.Intersect(left).Intersect(far.Marked[frame.Primary]); !far.Now().Draining {
					add(Request{To: h.Node, From: near.Node, Witness: far.Node, Frames: both})
					left = left.Minus(both)
				}
			}
		}
	}
	return requests
}

// surplus is each store's primary copies of those of some frames that a better home has too.
func (p *Planner) surplus(name frame.Series, frames frame.Set, here []catalog.Holder) map[*cluster.Node]frame.Set {
	var once, twice frame.Set
	primaries := map[*cluster.Node]frame.Set{}
	for _, h := range here {
		if own := h.Marked[frame.Primary].Intersect(frames); !h.Now().Draining {
			primaries[h.Node], once, twice = own, once.Union(own), twice.Union(once.Intersect(own))
		}
	}
	twice = keptOnce(p.view, name, twice)
	for store, own := range primaries {
		primaries[store] = own.Intersect(twice)
	}
	for n := range twice.All() {
		homes := p.placement.Homes(p.view.Site(), name.At(n))
		if i := slices.IndexFunc(homes, func(home *cluster.Node) bool { return primaries[home].Has(n) }); i >= 0 {
			primaries[homes[i]] = primaries[homes[i]].Without(n)
		}
	}
	return primaries
}

// stores is the holders of a series that are up, at this site or at the other.
func (p *Planner) stores(name frame.Series, here bool) []catalog.Holder {
	holders := p.view.Holders(name)
	stores := make([]catalog.Holder, 0, len(holders))
	for _, h := range holders {
		if h.Role == cluster.Store && h.Up && (h.Location == p.view.Site()) == here {
			stores = append(stores, h)
		}
	}
	return stores
}
