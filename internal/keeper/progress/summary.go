package progress

import (
	"encoding/json"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A runSummary is what clients are told of one version of a run. It never changes.
type runSummary struct {
	version uint64
	run     *client.Run
	next    time.Time // the next is not made before this; see summed
}

// A runCache keeps what has been worked out of a run until that changes, since hundreds of clients ask the same.
type runCache struct {
	summing chan struct{} // a semaphore: one summary is made at a time
	summary atomic.Pointer[runSummary]
	sizes   atomic.Pointer[outputSizes]
}

func (tr *Tracker) cacheOf(run uint64) *runCache {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if tr.caches[run] == nil {
		tr.caches[run] = &runCache{summing: make(chan struct{}, 1)}
		tr.caches[run].summary.Store(&runSummary{})
	}
	return tr.caches[run]
}

// slowSummary is the time from which making a run's summary is worth pacing.
const slowSummary = 20 * time.Millisecond

// FirstPage is as many runs as fit one answer, and at least one if there are any.
func FirstPage(runs []client.Run) []client.Run {
	room := inventory.PageBytes
	for i, run := range runs {
		if room <= 0 {
			return runs[:i]
		}
		text, _ := json.Marshal(run) // it is strings and numbers
		room -= len(text)
	}
	return runs
}

// Summaries sums up every run that is not deleted, the newest first.
func (tr *Tracker) Summaries() []client.Run {
	ids := tr.watch.NewestFirst()
	return tr.SummariesOf(ids)
}

// SummariesOf sums up those of some runs that the keeper has heard of.
func (tr *Tracker) SummariesOf(ids []uint64) []client.Run {
	live, _ := tr.watch.LiveRun()
	runs := []client.Run{}
	for _, id := range ids {
		if run, err := tr.Summary(id); err == nil {
			run.Live = id == live && run.Deleted.IsZero()
			runs = append(runs, run)
		}
	}
	return runs
}

// Summary sums up a run and its passes.
func (tr *Tracker) Summary(id uint64) (client.Run, error) {
	summed := tr.summed(id, tr.watch.SnapshotWithResults, tr.sumUp)
	if summed == nil {
		return client.Run{}, tr.watch.UnheardOf(id)
	}
	run := *summed
	if !run.Deleted.IsZero() {
		tr.noteGrace(&run)
	}
	run.Passes = slices.Clone(run.Passes)
	for i, pass := range run.Passes {
		run.Passes[i] = tr.WithWorkers(pass)
	}
	return run, nil
}

// noteGrace says for how long a deleted run can be undeleted, and what its purge waits for.
func (tr *Tracker) noteGrace(run *client.Run) {
	id := run.Run
	record := tr.watch.RunRecord(id)
	if record.Deletion.InGrace {
		run.GraceSeconds = tr.purger.GraceLeft(id, record.Deletion).Seconds()
		if site := tr.purger.LackingArchive(record); site != "" {
			run.Archive = site + "'s archive has lost frames of it, " +
				"so the run's room is not freed until they are copied again"
		} else if !tr.purger.MayPurge(record, tr.db.Guardians()) {
			run.Archive = "not checked as the keepers' files now demand, " +
				"so the run's room is not freed until it is deleted again"
		}
		run.PurgeWaits = tr.purger.WhyNotPurged(id, record.Deletion)
	}
}

// summed is a summary that has all that the keeper knew when it was asked, or nil if there is no such run.
//
// That of a live run with many passes is slow to make, and out of date at once. So making it takes about a quarter
// of the time at most, however many ask, and all who have waited get the same.
func (tr *Tracker) summed(
	id uint64, snapshot func(uint64) *catalog.Facts, sumUp func(*catalog.Facts, uint64) *client.Run,
) *client.Run {
	_, asked := snapshot(id).Run(id)
	if asked == 0 {
		return nil
	}
	cache := tr.cacheOf(id)
	if last := cache.summary.Load(); last.version >= asked {
		return last.run
	}
	cache.summing <- struct{}{}
	defer func() { <-cache.summing }()
	last := cache.summary.Load()
	if last.version >= asked {
		return last.run
	}
	time.Sleep(time.Until(last.next))

	view, began := snapshot(id), time.Now()
	made := &runSummary{run: sumUp(view, id)}
	_, made.version = view.Run(id)
	if took := time.Since(began); took > slowSummary {
		made.next = time.Now().Add(min(3*took, time.Second))
	}
	cache.summary.Store(made)
	return made.run
}

// sumUp counts a run's frames.
func (tr *Tracker) sumUp(view *catalog.Facts, id uint64) *client.Run {
	record, _ := view.Run(id)
	here, there := tr.Self.Location, tr.Config.OtherSite(tr.Self.Location)
	run := &client.Run{
		Run: id, Opened: watch.MilliTime(record.Opened), Ended: record.Ended, Frames: record.Frames,
		Settled: view.Settled(id),
		Owed:    map[string]int{here: 0, there: 0}, OwedBytes: map[string]int64{here: 0, there: 0},
		Passes: []client.Pass{}, OverruledEnds: record.Overruled,
		Queued: record.Awaits(inventory.Open) || record.Awaits(inventory.End),
	}
	if record.Deleted() {
		run.Deleted, run.Purged = watch.MilliTime(record.Deletion.At), record.Purged()
		run.Removed = record.Deletion.RemovedWithProof()
		run.Archive, run.LateFrames = record.Deletion.Archive, map[string]string{}
		for stream, frames := range view.Late(id) {
			run.Late, run.LateFrames[stream] = run.Late+frames.Len(), frames.String()
		}
	}
	tr.sumUpArchives(run, record)
	run.LateResults = tr.db.Late(id)
	run.Tags = slices.Sorted(maps.Keys(record.Tags.ByName))
	if record.Period != 0 {
		run.Period = record.Period.String()
	}
	for _, name := range view.Series(id, "") {
		s := view.Summary(name)
		run.Known += s.Expected().Len()
		run.Saved += s.Saved.Minus(s.BeyondEnd).Len()
		run.Held += s.Held.Minus(s.BeyondEnd).Len()
		run.Buffered += s.Buffered.Minus(s.BeyondEnd).Len()
		run.Lost += s.Lost.Minus(s.BeyondEnd).Len()
		run.Destroyed += s.Lost.Intersect(view.Record(name).Saved).Len()
		run.BeyondEnd += s.BeyondEnd.Minus(s.Lost).Len()
		run.LostBeyondEnd += s.BeyondEnd.Intersect(s.Lost).Len()
		run.Vanished += s.Vanished.Len()
		run.Rejected += s.Rejected.Len()
		exists := view.Record(name).Seen.Minus(s.Lost)
		for site, has := range map[string]frame.Set{here: s.KeptHere(), there: view.NotOwedThere(name)} {
			owed := exists.Minus(has).Len()
			run.Owed[site] += owed
			run.OwedBytes[site] += int64(owed) * s.MeanSize
		}
	}
	if !record.Deleted() {
		for _, pass := range tr.db.PassesWithPrompt(id) {
			if pass.Name != frame.Prompt || tr.tasks.HasPrompt(id, record) {
				run.Passes = append(run.Passes, abridged(tr.count(view, pass)))
			}
		}
	}
	return run
}

func (tr *Tracker) sumUpArchives(run *client.Run, record inventory.RunRecord) {
	run.Pinned = record.Retention.Pinned
	if record.Retention.Archived == nil {
		return
	}
	run.Archived, run.Evicted = map[string]int{}, map[string]int{}
	for site, streams := range record.Retention.Archived {
		if tr.Config.Now().Retention.Archives[site] == nil { // it has been given up
			continue
		}
		for _, a := range streams {
			run.Archived[site] += a.Has().Len()
			run.Evicted[site] += a.Dropped().Len()
		}
	}
}
