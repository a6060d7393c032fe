package watch

import (
	"context"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

const (
	// watchPace bounds the questions that a keeper asks, however many buffers and
	// stores have news. Each waits this long for every other before it is asked again.
	watchPace = 500 * time.Microsecond
	// farPause is added across the WAN. Nothing urgent waits for those answers, and each costs the link bytes.
	farPause = 200 * time.Millisecond

	// maxPaging bounds the inventories of several pages that are on their way at once.
	// Decoding a year's from every store together would leave readers no processor.
	maxPaging = 4
	// pieceSize is how many entries are taken in without letting go of the lock: a millisecond's worth.
	pieceSize = 512
)

// watch keeps the view of one buffer or store up to date.
func (w *Watcher) watch(ctx context.Context, source *catalog.Source) {
	pause := watchPace * time.Duration(len(w.View.Sources()))
	if source.Location != w.Self.Location {
		pause += farPause
	}
	for last := (protocol.WatchRequest{}); ctx.Err() == nil; {
		asked := time.Now()
		if next, err := w.hear(ctx, source, last); err != nil {
			w.Change(func() {
				w.View.Miss(asked, source)
				w.news.postUp(source.Node, false)
			})
			clock.Sleep(ctx, protocol.Redial)
		} else {
			last = next
			clock.Sleep(ctx, pause)
		}
	}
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
		req.Terms = protocol.WatchTerms{Incarnation: offer.Incarnation, Certain: offer.Certain}
		page, err := protocol.Watch.Call(ctx, w.Client, source.Node, req)
		if err != nil {
			w.TellFounding(func(f *catalog.Founding) { f.Miss(source.Node) })
			return req, err
		}
		if err := w.checkIncarnation(ctx, source.Node, page); err != nil {
			return req, err
		}
		if page.More && first {
			w.paging <- struct{}{}
			defer func() { <-w.paging }()
		}
		for _, piece := range page.Pieces(pieceSize) {
			w.Change(func() {
				if w.View.Source(source.Node) != source { // it has just been removed
					return
				}
				w.View.Hear(asked, source, piece)
				w.news.postUp(source.Node, source.Up)
			})
		}
		if page.Emptied {
			defer w.Background.Go(func() { w.db.StoreEmptied(ctx) }) // once the view has every page
		}
		req = protocol.WatchRequest{Boot: page.Boot, Version: page.Version}
		if !page.More {
			return req, nil
		}
	}
}
