package archiving

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// The scrub asks for the archive's word on every file. A file can rot under its checksum, so it also reads runs back.
// An archive grows for ever, so in each scrub_period it reads about as many bytes as the site's stores hold, of the
// runs that have gone unread the longest.

// toScrub lists the runs whose last whole check began a scrub_period ago, or by a clock that is as far ahead.
// The longest overdue comes first. A run in its grace is among them, since it may yet be undeleted.
func (s *Service) toScrub(now site) (due []run) {
	if !now.hasArchive {
		return nil
	}
	ages := map[uint64]time.Duration{}
	for _, id := range s.watch.Runs() {
		record := s.watch.RunRecord(id)
		age := clock.Now().Sub(time.UnixMilli(record.Retention.Scrubbed[s.Self.Location])).Abs()
		if record.Retention.Archived[s.Self.Location] != nil && !record.Purged() && age >= s.Config.Now().ScrubPeriod {
			due, ages[id] = append(due, run{id: id}), age
		}
	}
	slices.SortStableFunc(due, func(a, b run) int { return cmp.Compare(ages[b.id], ages[a.id]) })
	return due
}

// scrubRun checks all that the archive should have of a run. What it finds lost goes on record, for other chores.
func (s *Service) scrubRun(ctx context.Context, j *job, r run) error {
	began := clock.Now().UnixMilli()
	v, err := s.claimedVisit(ctx, j)
	if err != nil {
		return err
	}
	d := v.scrubDepth(r.id)
	v.verifies = d >= thorough
	streams := slices.Sorted(maps.Keys(s.watch.RunRecord(r.id).Retention.Archived[s.Self.Location]))
	for part := range slices.Chunk(streams, streamsAtOnce) {
		err = gravest(err, inParallel(part, func(stream string) error {
			return v.scrubOnce(fmt.Sprint(d, stream), func() error {
				_, err := v.audit(ctx, frame.Series{Run: r.id, Stream: stream}, d)
				return err
			})
		}))
	}
	outputs := func() error { return v.checkOutputs(ctx, r.id) }
	if err := gravest(err, v.scrubOnce(fmt.Sprint(d), outputs)); err != nil {
		return err
	}
	return s.amend(ctx, j.place, r.id, func(record inventory.RunRecord) (inventory.Retention, error) {
		record.Retention.Scrubbed = with(record.Retention.Scrubbed, s.Self.Location, began)
		if d >= thorough {
			record.Retention.Reread = with(record.Retention.Reread, s.Self.Location, began)
		}
		return record.Retention, nil
	})
}

// scrubOnce checks a part of a run once in a scrub_period, however often the scrub is tried for another part's sake.
func (v *visit) scrubOnce(part string, check func() error) error {
	if at, ok := v.notes.finished.Load(part); ok && time.Since(at.(time.Time)) < v.Config.Now().ScrubPeriod {
		return nil
	}
	err := check()
	if err == nil {
		v.notes.finished.Store(part, time.Now())
	}
	return err
}

// An unreadRun is how long ago a run was last read back, and its size in the archive.
type unreadRun struct {
	id     uint64
	age    time.Duration
	bytes  int64
	reread bool // by a scrub
}

// scrubDepth says how much of a run its scrub is to read.
func (v *visit) scrubDepth(id uint64) depth {
	capacity, now := v.survey().capacity, clock.Now()
	var runs []unreadRun
	for _, id := range v.watch.Runs() {
		if record := v.watch.RunRecord(id); !record.Purged() {
			last, reread := record.Retention.Reread[v.Self.Location]
			if !reread { // it was read back when it was copied, which was after it was opened
				last = record.Opened
			}
			r := unreadRun{id: id, age: now.Sub(time.UnixMilli(last)).Abs(), reread: reread}
			for _, a := range record.Retention.Archived[v.Self.Location] {
				r.bytes += int64(a.Has().Len()) * a.FrameSize
			}
			runs = append(runs, r)
		}
	}
	switch {
	case !slices.Contains(toReread(runs, v.Config.Now().ScrubPeriod, capacity), id):
		return unproven
	case v.archive.Settings().TrustTape:
		return thorough
	}
	return exhaustive
}

// toReread picks the longest unread runs, until the last period's budget of bytes is spent.
func toReread(runs []unreadRun, period time.Duration, budget int64) (picked []uint64) {
	slices.SortStableFunc(runs, func(a, b unreadRun) int { return cmp.Compare(b.age, a.age) })
	for _, r := range runs {
		if r.reread && r.age < period {
			budget -= r.bytes
		}
	}
	for _, r := range runs {
		if r.age >= period && budget > 0 {
			picked, budget = append(picked, r.id), budget-r.bytes
		}
	}
	return picked
}
