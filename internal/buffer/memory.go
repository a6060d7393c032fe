package buffer

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// askFor bounds how long an upload waits for what the sites know. Past it the
	// frame is taken as new: two copies under one name can be sorted out later, and
	// a refused frame cannot be taken again.
	askFor = time.Second

	tidyEvery = 2 * time.Second

	// keepGap is the least time between two writes of what is saved.
	keepGap = 20 * time.Millisecond

	// runsRemembered is how many of the latest runs keep their checksums here even
	// once settled. A repeat comes soon if at all, and is then judged with no keeper.
	runsRemembered = 2
	// relaysRemembered is how many relayed frames keep their checksums here. It is a run of three streams.
	relaysRemembered = 1 << 17
)

// announce tells keepers of saved frames.
func (b *buffer) announce(saved []frame.Key) {
	if len(saved) == 0 {
		return
	}
	var records inventory.Records
	for _, key := range saved {
		record := inventory.SavedSomehow(frame.SetOf(key.N))
		records.Series = append(records.Series, inventory.SeriesRecord{Series: key.Series(), Record: record})
	}
	b.storage.Remember(records)
	b.keepLater(records.Series)
}

// keepLater has keepSaved write down records that so far are only in memory.
func (b *buffer) keepLater(records []inventory.SeriesRecord) {
	b.mu.Lock()
	for _, r := range records {
		b.unkept[r.Series] = struct{}{}
	}
	b.mu.Unlock()
	clock.Wake(b.saved)
}

// keepSaved writes down what is saved. One site may show it before the other has heard, and if that site
// is then emptied as the buffer restarts, nobody else knows. Nothing waits for this, and it leaves the disk to frames.
func (b *buffer) keepSaved(ctx context.Context) {
	for took := time.Duration(0); clock.Sleep(ctx, min(max(keepGap, 4*took), tidyEvery)); {
		if !clock.Await(ctx, b.saved) {
			return
		}
		began := time.Now()
		b.mu.Lock()
		unkept := b.unkept
		b.unkept = map[frame.Series]struct{}{}
		b.mu.Unlock()
		if _, free := b.storage.Disk.Usage(); free > 0 { // a full disk's last room is for loss records
			if err := b.storage.Keep(maps.Keys(unkept)); err != nil {
				b.Log.Warn("cannot write down which frames are saved", "error", err)
			}
		}
		took = time.Since(began)
	}
}

// A past is what was sent before under a frame's name.
type past struct {
	copies []frame.Copy
	// kept says that their bytes are here or at a store, and lost that they have a
	// loss record. With a site or its keepers away, it may be neither.
	kept, lost bool
	stored     bool // it is a store that keeps them
	// doubt is the flags for the origin of a frame that is now taken under the name.
	doubt frame.Origin
}

func (b *buffer) earlier(ctx context.Context, key frame.Key) (past, error) {
	copies, err := b.storage.Disk.Stat(key)
	if err != nil || slices.ContainsFunc(copies, func(c frame.Copy) bool { return c.Mark != frame.Released }) {
		return past{copies: copies, kept: true, doubt: frame.Unvouched | frame.Again}, err
	}
	if !clock.Await(ctx, b.recalled) {
		return past{}, ctx.Err()
	}
	var doubt frame.Origin
	if !b.witness().Informed {
		doubt = frame.Unvouched
	}
	if len(copies) == 0 && !b.storage.Record(key.Series()).Seen.Has(key.N) {
		b.relayedSums.Remove(key) // it would be from a run that has been purged
		return past{doubt: doubt}, nil
	}
	if relayed, ok := b.relayedSums.Peek(key); ok && !b.storage.Run(key.Run).Deleted() {
		copies = append(copies, relayed)
	}
	atSites, lost := b.lookup(ctx, key)
	copies, stored := append(copies, atSites...), len(atSites) > 0
	return past{copies: copies, kept: stored, stored: stored, lost: lost, doubt: frame.Unvouched | frame.Again}, nil
}

// list gives the copies of some frames, of which most are only remembered.
func (b *buffer) list(_ context.Context, _ wire.Peer, req protocol.Selection) ([]frame.Copy, error) {
	return b.storage.Disk.Select(req.Series, req.Frames)
}

// lookup asks every keeper for a frame's copies, and goes by the first that knows.
func (b *buffer) lookup(ctx context.Context, key frame.Key) (copies []frame.Copy, lost bool) {
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	var first sync.Once
	var calls sync.WaitGroup
	for _, keeper := range b.Config.Select("", cluster.Keeper) {
		calls.Go(func() {
			if found, err := protocol.Lookup.Call(ctx, b.Client, keeper, key); err == nil || wire.Status(err) == http.StatusGone {
				first.Do(func() { copies, lost = found, err != nil })
				cancel()
			}
		})
	}
	calls.Wait()
	return copies, lost
}

// tidy forgets the names and checksums of older settled runs, and all of deleted ones. It also keeps an eye on the disk, and on which stores to follow.
func (b *buffer) tidy(ctx context.Context) {
	for clock.Sleep(ctx, tidyEvery) {
		_, free := b.storage.Disk.Usage()
		sure := b.storage.Disk.SureRoom()
		if b.storage.Disk.Problem() != nil {
			free, sure = int64(b.Self.Capacity), int64(b.Self.Capacity) // relayed frames need no disk
		}
		b.tell(func(c *custody.Custody) {
			c.DiskHas(free)
			used, _ := c.Usage()
			b.diskFull = sure < (int64(b.Self.Capacity)-used)/10
			b.followContacts(ctx)
			b.cancel(c.Discard(b.noteIfDeleted))
		})
		b.noteRetaken()
		b.noteOutage()
		err := b.storage.Purge()
		holdings := b.storage.Disk.Holdings()
		oldest := oldestRemembered(holdings)
		for series, holding := range holdings {
			released := holding.Marked[frame.Released]
			if err == nil && series.Run < oldest && !released.Empty() && b.storage.Run(series.Run).Settled {
				err = b.forget(series, released)
			}
		}
		if err != nil {
			b.Log.Error("cannot forget finished runs", "error", err)
		}
	}
}

// noteRetaken records the frames that are known as saved, but not by the copy that is here. A buffer may learn that only after it has taken them.
func (b *buffer) noteRetaken() {
	b.mu.Lock()
	repeats := slices.DeleteFunc(b.custody.Unsaved(), func(c frame.Copy) bool {
		mayRepeat := c.Origin&frame.Again != 0 || c.Origin&frame.Unvouched != 0 && b.takings.has(c.Key)
		return !mayRepeat
	})
	b.mu.Unlock()
	for _, c := range repeats {
		if record := b.storage.Record(c.Key.Series()); record.Saved.Has(c.Key.N) && !record.Lost(inventory.Retaken).Has(c.Key.N) {
			news := lossOf(c.Key, inventory.Retaken)
			b.storage.Remember(news)
			b.keepLater(news.Series)
		}
	}
}

// doubtIfUnsaved has noteRetaken treat a copy from an earlier life as one from this, unless that life
// wrote down that the frame was saved. The caller holds mu.
func (b *buffer) doubtIfUnsaved(c frame.Copy) {
	if c.Origin&frame.Unvouched != 0 && !b.takings.has(c.Key) && !b.storage.Record(c.Key.Series()).Saved.Has(c.Key.N) {
		b.takings.take(c.Key)
	}
}

func oldestRemembered(holdings map[frame.Series]frame.Holding) uint64 {
	runs := []uint64{0}
	for series := range holdings {
		runs = append(runs, series.Run)
	}
	slices.Sort(runs)
	runs = slices.Compact(runs)
	return runs[max(len(runs)-runsRemembered, 0)]
}

// forget keeps only that the frames existed, which sends a repeat to the keepers.
func (b *buffer) forget(series frame.Series, released frame.Set) error {
	b.rememberSeen(series, released)
	copies, err := b.storage.Disk.Select(series, released)
	if err != nil {
		return err
	}
	for i := range copies {
		copies[i].Mark = frame.Released // Delete then passes over any that has bytes again
	}
	return b.storage.Disk.Delete(copies...)
}

// rememberSeen keeps that some frames have existed, of which the disk says nothing.
func (b *buffer) rememberSeen(series frame.Series, frames frame.Set) {
	seen := inventory.SeriesRecord{Series: series, Record: inventory.Record{Seen: frames}}
	b.storage.Remember(inventory.Records{Series: []inventory.SeriesRecord{seen}})
}
