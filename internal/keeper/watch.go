package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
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
func (k *keeper) watch(ctx context.Context, source *catalog.Source) {
	pause := watchPace * time.Duration(len(k.view.Sources()))
	if source.Location != k.Self.Location {
		pause += farPause
	}
	for last := (protocol.WatchRequest{}); ctx.Err() == nil; {
		asked := time.Now()
		if next, err := k.hear(ctx, source, last); err != nil {
			k.change(func() {
				k.view.Miss(asked, source)
				k.mailbox.postUp(source.Node, false)
			})
			clock.Sleep(ctx, protocol.Redial)
		} else {
			last = next
			clock.Sleep(ctx, pause)
		}
	}
}

// hear takes in all the pages of an update. It returns the question to ask next.
func (k *keeper) hear(ctx context.Context, source *catalog.Source, req protocol.WatchRequest) (protocol.WatchRequest, error) {
	for first := true; ; first = false {
		asked := time.Now()
		if source.Role == cluster.Store && source.Location == k.Self.Location {
			req.Permits = new(k.dispatcher.PermitKey())
		}
		offer := fromCensus(k, (*catalog.Census).Offer)
		req.Terms = protocol.WatchTerms{Incarnation: offer.Incarnation, Certain: offer.Certain}
		page, err := k.askForPage(ctx, source, req)
		if err != nil {
			k.missInCensus(source.Node)
			return req, err
		}
		if err := k.checkIncarnation(ctx, source.Node, page); err != nil {
			return req, err
		}
		if page.More && first {
			k.paging <- struct{}{}
			defer func() { <-k.paging }()
		}
		for _, piece := range page.Pieces(pieceSize) {
			k.change(func() {
				k.view.Hear(asked, source, piece)
				k.mailbox.postUp(source.Node, source.Up)
			})
		}
		if page.Setup != nil && page.Setup.Emptied {
			defer k.tasks.Go(func() { k.resultDB.StoreEmptied(ctx) }) // once the view has every page
		}
		req = protocol.WatchRequest{Boot: page.Boot, Version: page.Version}
		if !page.More {
			return req, nil
		}
	}
}

// askForPage asks once more if the source's cluster file has machines that this keeper's lacks, to learn which of those are running.
func (k *keeper) askForPage(ctx context.Context, source *catalog.Source, req protocol.WatchRequest) (inventory.Update, error) {
	page, err := protocol.Watch.Call(ctx, k.Client, source.Node, req)
	if err != nil || page.Setup == nil {
		return page, err
	}
	req.Terms.Strangers = slices.DeleteFunc(slices.Clone(page.Setup.Machines), func(name string) bool { return k.Config.Node(name) != nil })
	if len(req.Terms.Strangers) == 0 {
		return page, nil
	}
	return protocol.Watch.Call(ctx, k.Client, source.Node, req)
}
