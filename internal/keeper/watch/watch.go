package watch

import (
	"context"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

const (
	// watchPace bounds the answers that a keeper takes in, however many buffers and
	// stores have news. Each waits this long for every other before it answers again.
	watchPace = 500 * time.Microsecond
	entryPace = time.Millisecond
	// With thousands of series, even hearEvery is too often for one lock.
	bulkPace, maxBulkWait = 300 * time.Microsecond, 500 * time.Millisecond
	// hearEvery is how often a keeper hears what no work waits for. All machines answer at the same moment, so that
	// the keeper wakes once for them, and sums a series up once.
	hearEvery = 2 * Tick

	// maxPaging bounds the inventories of several pages that are on their way at once.
	// Decoding a year's from every store together would leave readers no processor.
	maxPaging = 4
	// pieceSize is how many entries are taken in without letting go of the lock: a millisecond's worth.
	pieceSize = 512
)

// watch keeps the view of one buffer or store up to date.
func (w *Watcher) watch(ctx context.Context, source *catalog.Source) {
	go w.Placement().Homes(source.Location, frame.Key{}) // the first call is slow, and a run should not wait for it
	for last := (protocol.WatchRequest{}); ctx.Err() == nil; {
		asked := time.Now()
		if next, err := w.hear(ctx, source, last); err != nil {
			w.change(func() {
				w.view.Miss(asked, source)
				w.news.postUp(source.Node, false)
			})
			clock.Sleep(ctx, protocol.Redial)
		} else {
			last = next
		}
	}
}

// pace has the site's own stores and the buffers hurry, since leases and claims wait for their frames. But one whose
// last answer had many entries lets more gather, since a series costs the same however many frames it has gained.
func (w *Watcher) pace(source *catalog.Source, entries int) inventory.Pace {
	turn := watchPace * time.Duration(len(w.view.Sources()))
	other := clock.UntilTick(hearEvery + (turn + min(bulkPace*time.Duration(entries), maxBulkWait)).Truncate(Tick))
	if source.Role == cluster.Store && source.Location != w.Self.Location {
		return inventory.Pace{Urgent: other, Other: other}
	}
	return inventory.Pace{Urgent: min(turn+entryPace*time.Duration(entries), other), Other: other}
}

// hear takes in all the pages of an update. It returns the question to ask next.
func (w *Watcher) hear(
	ctx context.Context, source *catalog.Source, req protocol.WatchRequest,
) (protocol.WatchRequest, error) {
	for first := true; ; first = false {
		asked := time.Now()
		if source.Role == cluster.Store && source.Location == w.Self.Location {
			req.Permits = new(w.listeners.PermitKey())
		}
		offer := AskFounding(w, (*catalog.Founding).Offer)
		req.Terms.Incarnation, req.Terms.Certain = offer.Incarnation, offer.Certain
		page, err := protocol.Watch.Call(ctx, w.Client, source.Node, req)
		if err != nil {
			w.TellFounding(func(f *catalog.Founding) { f.Miss(source.Node) })
			return req, err
		}
		if err := w.checkIncarnation(ctx, source.Node, page); err != nil {
			return req, err
		}
		if page.Machine != "" {
			w.news.postMachine(source.Node, page.Machine)
		}
		if page.More && first {
			w.paging <- struct{}{}
			defer func() { <-w.paging }()
		}
		if page.Emptied && source.Role == cluster.Store && req.Boot != 0 {
			defer w.Background.Go(func() { w.db.StoreEmptied(ctx) }) // once the view has every page
		}
		for _, piece := range page.Pieces(pieceSize) {
			w.takeIn(asked, source, piece)
		}
		req = protocol.WatchRequest{Boot: page.Boot, Version: page.Version}
		if !page.More {
			req.Terms.Pace = w.pace(source, len(page.Entries))
			return req, nil
		}
	}
}

// takeIn gives the view a piece of an update. Sources queue for that among themselves, or whoever else wants the view's
// lock would wait behind a thousand of them.
func (w *Watcher) takeIn(asked time.Time, source *catalog.Source, piece inventory.Update) {
	w.hearing.Lock()
	defer w.hearing.Unlock()
	w.change(func() {
		if w.view.Source(source.Node) == source { // or else it has just been removed
			w.view.Hear(asked, source, piece)
			w.news.postUp(source.Node, source.Up)
		}
	})
}
