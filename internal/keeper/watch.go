package keeper

import (
	"context"
	"errors"
	"time"

	"github.com/halcyon-daq/butterfly/internal/catalog"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

const (
	// watchPace bounds the questions that a keeper asks, however many buffers and
	// stores have news. Each waits this long for every other before it is asked again.
	watchPace = 500 * time.Microsecond
	// farPause is added across the WAN. Nothing urgent waits for those answers, and each costs the link bytes.
	farPause = 200 * time.Millisecond

	// maxPaging bounds the inventories of several pages that are on their way at once.
	// A year's, from every store together, would be larger than the view itself.
	maxPaging = 4
)

// watch keeps the view of one buffer or store up to date.
func (k *keeper) watch(ctx context.Context, source *catalog.Source) {
	pause := watchPace * time.Duration(len(k.view.Sources()))
	if source.Location != k.Self.Location {
		pause += farPause
	}
	for last := (protocol.WatchRequest{}); ctx.Err() == nil; {
		asked := time.Now()
		if next, err := k.hear(ctx, asked, source, last); err != nil {
			k.change(func() {
				k.view.Miss(asked, source)
				k.bulletin.postUp(source.Node, false)
			})
			clock.Sleep(ctx, protocol.Redial)
		} else {
			last = next
			clock.Sleep(ctx, pause)
		}
	}
}

// hear gathers all the pages of an update, since half an inventory would look like
// a damaged disk, and takes them in. It returns the question to ask next.
func (k *keeper) hear(ctx context.Context, asked time.Time, source *catalog.Source, req protocol.WatchRequest) (protocol.WatchRequest, error) {
	update, err := protocol.Watch.Call(ctx, k.Client, source.Node, req)
	if err != nil {
		return req, err
	}
	if update.More {
		k.paging <- struct{}{}
		defer func() { <-k.paging }()
	}
	for update.More {
		page, err := protocol.Watch.Call(ctx, k.Client, source.Node, protocol.WatchRequest{Boot: update.Boot, Version: update.Version})
		if err != nil {
			return req, err
		}
		if page.Boot != update.Boot {
			return req, errors.New("restarted between two pages")
		}
		update = update.Then(page)
	}
	k.change(func() {
		k.view.Hear(asked, source, update)
		k.bulletin.postUp(source.Node, true)
	})
	return protocol.WatchRequest{Boot: update.Boot, Version: update.Version}, nil
}
