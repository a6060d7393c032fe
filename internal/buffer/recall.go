package buffer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// recall asks the keepers what became of the earlier frames of this buffer's streams. The disk cannot say: it may be
// empty or old, and look no different. That makes the buffer a witness.
func (b *buffer) recall(ctx context.Context) {
	left := b.Config.Now().Origin().BufferLeft
	started, done := time.Now(), sync.OnceFunc(func() { close(b.recalled) })
	defer time.AfterFunc(askFor, done).Stop()
	var sites sync.WaitGroup
	for _, site := range b.Config.Sites {
		sites.Go(func() { b.recallFrom(ctx, site, time.Time{}) })
	}
	sites.Wait()
	b.informed.Store(ctx.Err() == nil)
	done()

	// Keepers no longer ask a buffer that has left, so the others must learn what the stores have from it.
	b.Config.Follow(ctx, func(config *cluster.Config) {
		if now := config.Origin().BufferLeft; now != left {
			left, started = now, time.Now()
		} else if b.knowsAllSince.Load() != nil {
			return
		}
		if newRuns := b.recallFrom(ctx, "", started); ctx.Err() == nil {
			b.newRuns.Store(newRuns)
			b.knowsAllSince.Store(new(left))
		}
	})
}

// witness says how much the buffer knows. Read it first, since the records come before it.
func (b *buffer) witness() inventory.Witness {
	since := b.knowsAllSince.Load()
	knowsAll := since != nil && *since == b.Config.Now().Origin().BufferLeft
	return inventory.Witness{Informed: b.informed.Load(), KnowsAll: knowsAll}
}

// recallFrom learns the history from any keeper of a site, or of either, and returns a number above all of its runs.
// Unless since is zero, it waits for a keeper that has heard every store since then.
func (b *buffer) recallFrom(ctx context.Context, site string, since time.Time) (newRuns uint64) {
	var req protocol.RecallRequest
	pause := protocol.Redial
	for i := rand.IntN(len(b.Config.Select(site, cluster.Keeper))); ctx.Err() == nil; i++ {
		keepers := b.Config.Select(site, cluster.Keeper) // dead ones may have been replaced
		if req.Incarnation = b.storage.Incarnation(); !since.IsZero() {
			req.HeardWithin, pause = max(time.Since(since), 1), timing.Heartbeat
		}
		page, err := protocol.Recall.Call(ctx, b.Client, keepers[i%len(keepers)], req)
		if err != nil {
			clock.Sleep(ctx, pause)
			continue
		}
		b.storage.Remember(page.Records)
		b.noteRetaken()
		for run := range page.Records.Runs {
			newRuns = max(newRuns, run+1)
		}
		if req.Before = page.Before; page.Before == 0 {
			break
		}
	}
	return newRuns
}

// neverCame reports whether the buffer can prove that no store has had a frame from it. In a deleted run, that
// leaves out what the deletion saw.
func (b *buffer) neverCame(key frame.Key) bool {
	witness := b.witness().KnowsAll
	run, record := b.storage.Run(key.Run), b.storage.Record(key.Series())
	if run.Deleted() { // it has no records, so only what this process remembers counts
		witness, record = witness && key.Run >= b.newRuns.Load(), inventory.Record{}
	}
	if !witness || !slices.Contains(*b.streams.Load(), key.Stream) ||
		record.Seen.Has(key.N) || record.Lost(inventory.BufferFailed).Has(key.N) {
		return false
	}
	life := b.storage.Boot()
	b.mu.Lock()
	defer b.mu.Unlock()
	for before, taken := range b.takings[key.Series()] {
		if taken.Has(key.N) && !run.Deletion.Saw(key, frame.OriginIn(life+uint64(before))) {
			return false
		}
	}
	return true
}
