package progress

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
)

// A runSummary is what clients are told of a run. It is kept until the view of the run changes, since hundreds of them
// ask the same.
type runSummary struct {
	version uint64 // 0 once its passes have changed
	run     *client.Run
	began   time.Time
	next    time.Time // the next is not made before this; see summed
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
	tr.watch.Lock()
	ids := tr.watch.View.NewestFirst(time.Now())
	tr.watch.Unlock()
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
	tr.watch.Lock()
	summed := tr.summed(id, tr.sumUp)
	if summed == nil {
		tr.watch.Unlock()
		return client.Run{}, tr.watch.UnheardOf(id)
	}
	run := *summed
	record, _ := tr.watch.View.Run(id)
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
	tr.watch.Unlock()

	run.Passes = slices.Clone(run.Passes)
	for i, pass := range run.Passes {
		run.Passes[i] = tr.WithWorkers(pass)
	}
	return run, nil
}

// summed is a summary that has all that the keeper knew when it was asked, or nil if there is no such run. The caller
// holds the view's lock, which this may let go meanwhile.
//
// That of a live run with many passes is slow to make, and out of date at once. So making it takes about a quarter
// of the time at most, however many ask, and all who have waited get the same.
func (tr *Tracker) summed(id uint64, sumUp func(uint64) *client.Run) *client.Run {
	for asked := time.Now(); ; {
		tr.watch.HearResults()
		_, version := tr.watch.View.Run(id)
		last, now := tr.runSummaries[id], time.Now()
		switch {
		case version == 0:
			return nil
		case last.version == version || last.began.After(asked):
			return last.run
		case now.Before(last.next):
			tr.watch.Unlock()
			time.Sleep(last.next.Sub(now))
			tr.watch.Lock()
			continue
		}
		made := runSummary{version: version, run: sumUp(id), began: now}
		if took := time.Since(now); took > slowSummary {
			made.next = time.Now().Add(min(3*took, time.Second))
		}
		tr.runSummaries[id] = made
		return made.run
	}
}

// Outdate notes that a run's passes have changed, which the view's version does not show. The caller holds the view's
// lock.
func (tr *Tracker) Outdate(run uint64) {
	if s, made := tr.runSummaries[run]; made {
		s.version = 0
		tr.runSummaries[run] = s
	}
}

// sumUp counts a run's frames. The caller holds the view's lock.
func (tr *Tracker) sumUp(id uint64) *client.Run {
	record, _ := tr.watch.View.Run(id)
	here, there := tr.Self.Location, tr.Config.OtherSite(tr.Self.Location)
	run := &client.Run{
		Run: id, Opened: watch.MilliTime(record.Opened), Ended: record.Ended, Frames: record.Frames,
		Settled: tr.watch.View.Settled(id),
		Owed:    map[string]int{here: 0, there: 0}, OwedBytes: map[string]int64{here: 0, there: 0},
		Passes: []client.Pass{}, OverruledEnds: record.Overruled,
		Queued: record.Awaits(inventory.Open) || record.Awaits(inventory.End),
	}
	if record.Deleted() {
		run.Deleted, run.Purged = watch.MilliTime(record.Deletion.At), record.Purged()
		run.Removed = record.Deletion.RemovedWithProof()
		run.Archive, run.LateFrames = record.Deletion.Archive, map[string]string{}
		for stream, frames := range tr.watch.View.Late(id) {
			run.Late, run.LateFrames[stream] = run.Late+frames.Len(), frames.String()
		}
	}
	tr.sumUpArchives(run, record)
	run.Tags = slices.Sorted(maps.Keys(record.Tags.ByName))
	if record.Period != 0 {
		run.Period = record.Period.String()
	}
	for _, name := range tr.watch.View.Series(id, "") {
		s := tr.watch.View.Summary(name)
		run.Known += s.Expected().Len()
		run.Saved += s.Saved.Minus(s.BeyondEnd).Len()
		run.Held += s.Held.Minus(s.BeyondEnd).Len()
		run.Buffered += s.Buffered.Minus(s.BeyondEnd).Len()
		run.Lost += s.Lost.Minus(s.BeyondEnd).Len()
		run.Destroyed += s.Lost.Intersect(tr.watch.View.Record(name).Saved).Len()
		run.BeyondEnd += s.BeyondEnd.Minus(s.Lost).Len()
		run.LostBeyondEnd += s.BeyondEnd.Intersect(s.Lost).Len()
		run.Vanished += s.Vanished.Len()
		run.Rejected += s.Rejected.Len()
		exists := tr.watch.View.Record(name).Seen.Minus(s.Lost)
		for site, has := range map[string]frame.Set{here: s.KeptHere(), there: tr.watch.View.NotOwedThere(name)} {
			owed := exists.Minus(has).Len()
			run.Owed[site] += owed
			run.OwedBytes[site] += int64(owed) * s.MeanSize
		}
	}
	if !record.Deleted() {
		for _, pass := range tr.db.PassesWithPrompt(id) {
			run.Passes = append(run.Passes, abridged(tr.Count(pass)))
		}
	}
	return run
}

// DeletedRuns sums up every run that is deleted.
func (tr *Tracker) DeletedRuns() []client.Run {
	tr.watch.Lock()
	deleted := slices.DeleteFunc(tr.watch.View.Runs(), func(id uint64) bool {
		record, _ := tr.watch.View.Run(id)
		return !record.Deleted()
	})
	tr.watch.Unlock()
	return tr.SummariesOf(deleted)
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
