package repair

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// A Kind is a kind of request. Each has a budget of its own, so that a million
// frames of backfill hold up neither an extra copy nor a frame that workers wait for.
type Kind uint8

// The kinds of request.
const (
	Fetch      Kind = iota // copy a frame from the other site, or from a buffer
	Stranded               // the same, and soon: nobody is processing it
	Recent                 // the same, and soon: it has only just missed its live copy
	Later                  // the same, and last: it is an output or an input of a later pass
	Restore                // make a primary copy from another in this site
	Double                 // make an extra copy of a frame that the other site has never had
	Drop                   // suggest dropping copies
	Decide                 // tell a store which outputs won
	Rebuild                // work out a frame from its parity
	DropParity             // suggest dropping a parity
	Redouble               // make an extra copy of a frame that the other site has had, and may have lost
	kinds
)

// Fetches reports whether requests of this kind bring a frame to the site.
func (k Kind) Fetches() bool { return k < Restore }

// budget is how many requests of each kind one of a site's live keepers has in flight.
//
// Most fetches wait for credit, which sets their pace, but there must be enough to fill
// the link's window with small frames. Nobody configures the link's capacity, but it is of no use beyond the stores'.
func budget(stores, keepers int) [kinds]int {
	const leastFetches, fetchesForAStore = 256, 128
	fetches := max(leastFetches, fetchesForAStore*stores/keepers)
	return [kinds]int{
		Fetch: fetches, Stranded: fetches, Recent: fetches, Later: fetches,
		Restore: 32, Double: 32, Redouble: 32,
		Drop: 16, Decide: 2048, Rebuild: max(2*stores/keepers, 1), DropParity: 16,
	}
}

const (
	// patience is how long a frame must look alone, or unclaimed, before it is
	// doubled or called stranded. Word from the other site takes a moment.
	patience = time.Second

	// deliveryTime is how long a buffer has to bring a frame to the site before the site fetches it.
	deliveryTime = 10 * time.Second

	// A silent store has one part in silentShare of the deadline to come back with the frames that workers wait for.
	silentShare = 8

	// A buffer lets go of a frame whose second copy is some seconds late, and it should not then wait for hours of
	// backfill. So it goes first, as do a stream's recentFrames newest, which may never have been seen in their buffer.
	recentFrames = 8

	// retryPause keeps a frame out of the plan after a request: a failure then blocks no
	// other frame, and a success has time to show in the catalog.
	retryPause = time.Second

	// batchSize bounds the frames of a Drop or a Decide.
	batchSize = 1024

	// decideEvery lets Decides gather, so that a store hears of many streams' winners
	// in one message and one sync. No reader waits for them.
	decideEvery = 250 * time.Millisecond

	// roomForExtras is the share of a disk that Redoubles leave free, unless all of them fit in half of the site's
	// room. When a site is destroyed, the other would otherwise double a year's frames and leave no room for new ones.
	roomForExtras = 0.1
)

// A Request is one message to one store.
type Request struct {
	Kind   Kind
	Series frame.Series
	Frames frame.Set // one frame, but for Drop and Decide
	To     *cluster.Node
	// From has the bytes. For a Drop, From and Witness are the primary copies' stores here and there.
	// There is no Witness if the other site has evicted the frames.
	From, Witness *cluster.Node
	Mark          frame.Mark // what the copy, or the winning output, is to become
	Size          int64      // an estimate
	Insist        bool
	Group         parity.Whereabouts // for a Rebuild or a DropParity

	mendsAt link.Rank // the rank of a Double or a Rebuild
	sent    time.Time
	serial  uint64
	flight  *flight // nil unless it fetches from the other site
}

// Rank is the request's claim on the link.
func (r Request) Rank() link.Rank {
	switch {
	case r.Series.File():
		return link.Prompt
	case r.Kind.mendsExposure():
		return r.mendsAt
	case r.Kind == Later:
		return link.Background
	case r.Kind == Stranded:
		return link.Stranded
	case r.Kind == Recent:
		return link.Late
	default:
		return link.Backfill
	}
}

// Processing is what the planner must know of the ledger and the workers.
type Processing interface {
	// Final is the frames of a pass's series that have a result, or will never get one because the pass was cancelled.
	Final(outputs frame.Series) frame.Set
	// Wanted is those of a raw series' frames that this site would process now if it had them.
	Wanted(raw frame.Series, frames frame.Set) frame.Set
	// WantedLater is the same for the other passes than the prompt one.
	WantedLater(raw frame.Series, frames frame.Set) frame.Set
}

// A Planner turns one site's needs into requests.
type Planner struct {
	view       *catalog.View
	config     *cluster.Config
	placement  *cluster.Placement
	processing Processing
	siteStores int
	budget     [kinds]int

	series    map[frame.Series]*work    // only those with something to do
	stale     map[frame.Series]struct{} // their needs must be worked out again
	inFlight  [kinds]int
	decided   time.Time
	overtaken []frame.Key
	// keepers is how many share the site's repair, and redoublesFit is as in roomForExtras.
	keepers      int
	redoublesFit bool
	serial       uint64 // of the latest request
	laggards     laggards
	exposure     exposure
	mending      []Request // the Doubles and Rebuilds that are under way
	// failedTo and failedFrom are the nodes whose latest request failed, as its target and as its source.
	failedTo   map[*cluster.Node]backoff
	failedFrom map[*cluster.Node]time.Time
}

// A backoff keeps a store from being given copies until a time. The pause grows while the store goes on
// failing. With a fixed pause, a few bad stores would take turns for ever, and no good one would be reached.
type backoff struct {
	until time.Time
	pause time.Duration
}

// work is the planner's state for one series.
type work struct {
	needs
	underWay                                                        int // requests; several may be for the same frames
	alone, unclaimed, orphaned, overdue, unsent, outOfReach, missed lasting
	inFlight                                                        [kinds]frame.Set
	paused                                                          [kinds]frame.Set
	pausedUntil                                                     time.Time

	// wasAwaited is the frames that a buffer still had at the last Plan.
	wasAwaited frame.Set

	// wasSilent is the frames that were silent when later passes were last asked, and forLater those that they wanted.
	wasSilent, forLater frame.Set
	askedLater          time.Time

	// oldestUnplaced has been that since stuckSince, or the frames before it have left only by this keeper's fetches.
	oldestUnplaced uint32
	stuckSince     time.Time
}

// NewPlanner makes a planner for the view's site, whose other keepers have yet to be heard.
func NewPlanner(view *catalog.View, config *cluster.Config, processing Processing) *Planner {
	stores := len(config.Select(view.Site(), cluster.Store))
	return &Planner{
		view: view, config: config, placement: config.Placement(), processing: processing, siteStores: stores, budget: budget(stores, 1),
		keepers: 1, laggards: laggards{machines: map[*cluster.Node]*record{}},

		series: map[frame.Series]*work{}, stale: map[frame.Series]struct{}{},
		failedTo: map[*cluster.Node]backoff{}, failedFrom: map[*cluster.Node]time.Time{},
	}
}

// SetMap has the planner go by another map. Keepers must be called next.
func (p *Planner) SetMap(config *cluster.Config) {
	p.config, p.placement, p.siteStores = config, config.Placement(), len(config.Select(p.view.Site(), cluster.Store))
}

// Keepers says how many of the site's keepers are up, this one included.
func (p *Planner) Keepers(up int) { p.budget, p.keepers = budget(p.siteStores, up), up }

// Changed says that the view of a series has changed.
func (p *Planner) Changed(name frame.Series) { p.stale[name] = struct{}{} }

// Plan returns the requests to start now, for the series that are this keeper's to
// look after. Each must be reported to Finished. The planner forgets other series:
// call Changed when one becomes this keeper's.
func (p *Planner) Plan(now time.Time, mine func(frame.Series) bool) []Request {
	deciding := now.Sub(p.decided) >= decideEvery
	if deciding {
		p.decided = now
	}
	p.refresh(mine)
	hasOtherSource := func(f *flight) bool {
		from := p.source(now, f.key, false)
		return from != nil && from.Role == cluster.Store && !p.laggards.avoids(now, from)
	}
	p.overtaken = append(
		p.overtaken,
		p.laggards.review(now, float64(p.siteStores)/float64(p.keepers), hasOtherSource)...)
	heard := now // every store here that is up has answered a question sent since
	for _, s := range p.view.Sources() {
		if s.Up && s.Location == p.view.Site() && s.Asked.Before(heard) {
			heard = s.Asked
		}
	}
	var due [kinds][]candidate // in no order: requests sorts them
	exposed := false
	for name, w := range p.series {
		if !mine(name) {
			w.needs = needs{}
		}
		if w.needs.empty() && w.underWay == 0 {
			delete(p.series, name)
			continue
		}
		for kind, frames := range p.due(now, heard, name, w, deciding) {
			exposed = exposed || Kind(kind).mendsExposure() && name.Raw() && !frames.Empty()
			if frames = frames.Minus(w.inFlight[kind]).Minus(w.paused[kind]); !frames.Empty() {
				due[kind] = append(due[kind], candidate{name, frames})
			}
		}
	}

	p.noteExposure(now, exposed)
	p.redoublesFit = p.fitInHalf(due[Redouble])
	var requests []Request
	for kind := range kinds {
		requests = append(requests, p.requests(now, kind, due[kind], p.budget[kind]-p.inFlight[kind])...)
	}
	return requests
}

// begin counts a request as under way.
func (p *Planner) begin(now time.Time, r Request) Request {
	w := p.series[r.Series]
	w.inFlight[r.Kind] = w.inFlight[r.Kind].Union(r.Frames)
	w.underWay++
	p.inFlight[r.Kind]++
	p.serial++
	r.sent, r.serial = now, p.serial
	if r.Kind.mendsExposure() {
		r.mendsAt = p.mendingRank(r.Series)
		p.mending = append(p.mending, r)
	}
	if r.Kind.Fetches() && r.From.Role == cluster.Store {
		r.flight = p.laggards.begin(now, r)
	}
	return r
}

// Overtaken is the frames whose fetches should be called off, as of the last Plan. Either they wait for a slow machine,
// or their buffer has brought them to another store, and a busy site would write them twice.
func (p *Planner) Overtaken() []frame.Key { return p.overtaken }

func (p *Planner) refresh(mine func(frame.Series) bool) {
	p.overtaken = nil
	for name := range p.stale {
		if !mine(name) {
			continue
		}
		n := needsOf(p.view, name)
		if p.siteStores < 2 {
			n.double = nil // or the packs of every pass would stay in the plan for ever
		}
		if w := p.series[name]; w != nil {
			w.needs = n
			for _, fetching := range w.inFlight[:Restore] {
				for number := range fetching.Intersect(n.arrived).All() {
					p.overtaken = append(p.overtaken, name.At(number))
				}
			}
		} else if !n.empty() {
			p.series[name] = &work{needs: n}
		}
	}
	clear(p.stale)
}

// due is a series' frames that each kind of request could take up now.
func (p *Planner) due(now, heard time.Time, name frame.Series, w *work, deciding bool) [kinds]frame.Set {
	if now.After(w.pausedUntil) {
		w.paused, w.pausedUntil = [kinds]frame.Set{}, now.Add(retryPause)
	}
	alone := w.alone.of(now, now, patience, w.double)
	due := [kinds]frame.Set{Double: alone.Minus(w.wasPaired), Redouble: alone.Intersect(w.wasPaired), Drop: w.drop}
	due[Double], due[Redouble] = due[Double].Minus(w.inFlight[Redouble]), due[Redouble].Minus(w.inFlight[Double])
	due[Rebuild], due[DropParity] = w.missed.of(now, now, patience, w.rebuild), w.dropParity
	// An extra copy may be heard of before its primary.
	due[Restore] = w.orphaned.of(now, heard, patience, w.restore)
	// A frame's time begins anew when the other site gets it. Its buffer is then about to bring it here too, perhaps
	// to another store than a fetch would.
	overdue := w.overdue.of(now, now, deliveryTime, w.undelivered.Minus(w.unplaced))
	if stuck := w.unsent.of(now, now, deliveryTime, w.unplaced); !p.leavesToBuffer(now, name, w) {
		overdue = overdue.Union(stuck)
	}
	fetch := w.fetch.Union(overdue)
	if name.Raw() {
		outOfReach := w.outOfReach.of(now, now, p.config.Deadline/silentShare, w.silent)
		due[Stranded] = w.unclaimed.of(now, now, patience, p.processing.Wanted(name, w.fetch.Union(outOfReach)))
		due[Later] = p.forLaterPasses(now, name, w).Minus(due[Stranded])
		if !w.fetch.Empty() {
			known := p.view.Summary(name).Known
			recent := w.wasAwaited.Union(frame.Span(known-min(known, recentFrames), known))
			due[Recent] = w.fetch.Intersect(recent).Minus(due[Stranded])
		}
		w.wasAwaited = w.awaited
	} else if name.File() {
		due[Stranded] = w.fetch
	} else if deciding && !w.pending.Empty() {
		due[Decide] = w.pending.Intersect(p.processing.Final(name))
	}
	if !name.Raw() && link.RankOfOutputs(p.config, name) == link.Background {
		due[Later], fetch = fetch, nil
	}
	due[Fetch] = fetch.Minus(due[Stranded]).Minus(due[Recent]).Minus(w.inFlight[Recent])
	return due
}

// leavesToBuffer reports whether a series' unplaced frames should not be fetched. A buffer whose oldest ones keep
// reaching a site is only slow, and a fetch would take its uplink for a frame that it is about to send elsewhere.
// If they stay, one site fetches them. The other waits longer, and then sees them move.
func (p *Planner) leavesToBuffer(now time.Time, name frame.Series, w *work) bool {
	if w.unplaced.Empty() {
		w.stuckSince = time.Time{}
		return true
	}
	oldest := w.unplaced[0].From
	fetched := w.inFlight[Fetch].Has(w.oldestUnplaced) || w.paused[Fetch].Has(w.oldestUnplaced)
	if w.stuckSince.IsZero() || oldest != w.oldestUnplaced && !fetched {
		w.stuckSince = now
	}
	w.oldestUnplaced = oldest
	stuck := now.Sub(w.stuckSince)
	if stuck < deliveryTime || stuck >= 2*deliveryTime {
		return stuck < deliveryTime
	}
	first := p.config.Sites[p.placement.FirstSite(name.Stream)]
	return first != p.view.Site() &&
		slices.ContainsFunc(p.view.Sources(), func(s *catalog.Source) bool { return s.Up && s.Location == first })
}

// forLaterPasses is the frames that those wait for, and whose store has been silent for deliveryTime. They take only
// what the link has to spare, so they need not wait as long as the prompt pass's.
func (p *Planner) forLaterPasses(now time.Time, name frame.Series, w *work) frame.Set {
	if now.Sub(w.askedLater) >= deliveryTime {
		w.forLater = p.processing.WantedLater(name, w.wasSilent.Intersect(w.silent))
		w.wasSilent, w.askedLater = w.silent, now
	}
	return w.forLater.Intersect(w.silent)
}

// Finished reports the end of a request.
func (p *Planner) Finished(now time.Time, r Request, failed bool) {
	w := p.series[r.Series]
	w.inFlight[r.Kind] = w.inFlight[r.Kind].Minus(r.Frames)
	w.paused[r.Kind] = w.paused[r.Kind].Union(r.Frames)
	w.underWay--
	p.inFlight[r.Kind]--
	if r.flight != nil {
		p.laggards.end(now, r.flight, !failed)
	}
	if r.Kind.mendsExposure() {
		p.mending = slices.DeleteFunc(p.mending, func(other Request) bool { return other.serial == r.serial })
	}
	if r.Kind == DropParity { // its failure says nothing of the store's room or health
		return
	}
	if !failed {
		delete(p.failedTo, r.To)
		delete(p.failedFrom, r.From)
		return
	}
	p.failedFrom[r.From] = now
	// Requests that were under way together count as one failure. The longest pause leaves time to try every other store.
	if b := p.failedTo[r.To]; now.After(b.until) {
		b.pause = min(b.pause+2*retryPause, 2*retryPause*time.Duration(p.siteStores))
		b.until = now.Add(b.pause)
		p.failedTo[r.To] = b
	}
}

// lasting picks out the members of a changing set that have stayed in it for a while.
type lasting struct {
	young, old frame.Set
	since      time.Time
}

// of is given the set's current members, and returns those that have been in it for at least the given while.
// Time counts only up to heard, the moment up to which news of the set is complete.
func (l *lasting) of(now, heard time.Time, while time.Duration, current frame.Set) frame.Set {
	l.young, l.old = l.young.Intersect(current), l.old.Intersect(current)
	if l.young.Empty() || heard.Sub(l.since) >= while {
		l.old = l.old.Union(l.young)
		l.young, l.since = current.Minus(l.old), now
	}
	return l.old
}
