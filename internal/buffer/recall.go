package buffer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// recall asks the keepers what became of the earlier frames of this buffer's streams. The disk cannot say: it may be
// empty or old, and look no different. That makes the buffer a witness.
func (b *buffer) recall(ctx context.Context) {
	started, done := time.Now(), sync.OnceFunc(func() { close(b.recalled) })
	defer time.AfterFunc(askFor, done).Stop()
	var sites sync.WaitGroup
	for _, site := range b.Config.Sites {
		sites.Go(func() { b.recallFrom(ctx, b.Config.Select(site, cluster.Keeper), time.Time{}) })
	}
	sites.Wait()
	b.witness.Store(&inventory.Witness{Informed: ctx.Err() == nil})
	done()

	b.newRuns.Store(b.recallFrom(ctx, b.Config.Select("", cluster.Keeper), started))
	if ctx.Err() == nil {
		b.witness.Store(&inventory.Witness{Informed: true, KnowsAll: true})
	}
}

// recallFrom learns the history from any of some keepers, and returns a number above all of its runs.
// Unless since is zero, it waits for a keeper that has heard every store since then.
func (b *buffer) recallFrom(ctx context.Context, keepers []*cluster.Node, since time.Time) (newRuns uint64) {
	var req protocol.RecallRequest
	pause := protocol.Redial
	for i := rand.IntN(len(keepers)); ctx.Err() == nil; i++ {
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
	witness := b.witness.Load().KnowsAll // read first, since the records come before it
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
