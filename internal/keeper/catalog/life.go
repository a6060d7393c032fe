package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// QuietAfter is how long a stream with the given period may go without a frame before it counts
// as silent. One or two may be skipped or late. The period is zero for a run that nobody opened.
func QuietAfter(period time.Duration) time.Duration {
	const longestPeriod = 24 * time.Hour
	return max(timing.StreamSilence, 3*min(period, longestPeriod))
}

// Receiving reports whether a run has not ended, and new frames of it have lately been heard of.
func (v *View) Receiving(id uint64, now time.Time) bool {
	r := v.runs[id]
	return r != nil && !r.record.Ended && !r.grew.IsZero() && now.Sub(r.grew) < QuietAfter(r.record.Period)
}

// Quiet reports whether every buffer has lately said that a run has had no new frame for some time.
// The keeper has been listening since the given time. A run that is not Receiving may only be out of its hearing.
func (v *View) Quiet(id uint64, now, since time.Time) bool {
	r := v.runs[id]
	if r == nil {
		return false
	}
	heard, while := v.Heard(), QuietAfter(r.record.Period)
	return now.Sub(heard) < while && heard.Sub(since) >= while && heard.Sub(r.grew) >= while
}

// NewestFirst lists the runs that are not deleted: those that are receiving frames, then the
// others by when they began. A run that nobody opened or ended may be one stray frame, and comes
// last of either kind.
func (v *View) NewestFirst(now time.Time) []uint64 {
	ids := slices.DeleteFunc(v.Runs(), func(id uint64) bool { return v.runs[id].record.Deleted() })
	slices.SortFunc(ids, func(a, b uint64) int {
		x, y := &v.runs[a].record, &v.runs[b].record
		return -cmp.Or(inventory.CompareBools(v.Receiving(a, now), v.Receiving(b, now)),
			inventory.CompareBools(x.Opened != 0 || x.Ended, y.Opened != 0 || y.Ended), cmp.Compare(x.Sequence, y.Sequence), cmp.Compare(a, b))
	})
	return ids
}

// Live is the run that the detector is taking, or else took last.
func (v *View) Live(now time.Time) (id uint64, ok bool) {
	ids := v.NewestFirst(now)
	if len(ids) == 0 {
		return 0, false
	}
	return ids[0], true
}

// Begun is a run's record with an identity, a place among the runs, and its streams. If it has
// none yet, they are the given random number, the last place, and the cluster's streams of today.
func (v *View) Begun(id, random uint64) inventory.RunRecord {
	record, _ := v.Run(id)
	if len(record.IDs) > 0 {
		return record
	}
	record.IDs = []uint64{random}
	record.Sequence = v.NextSequence()
	record.Layouts = []uint64{v.layout}
	if len(record.Streams) == 0 {
		record.Streams = slices.Sorted(slices.Values(v.config.Streams()))
	}
	return record
}

// NextSequence is the Sequence of a run that begins now.
func (v *View) NextSequence() (next uint64) {
	for _, r := range v.runs {
		next = max(next, r.record.Sequence)
	}
	return next + 1
}

// Streams lists a run's streams in order: those that it began with, and any other that has frames in it.
func (v *View) Streams(id uint64) (streams []string) {
	for _, name := range v.Series(id, "") {
		streams = append(streams, name.Stream)
	}
	return streams
}

// Longest is the length of a run's longest stream, going by the frames that were taken or refused.
func (v *View) Longest(id uint64) (frames uint32) {
	for _, name := range v.Series(id, "") {
		frames = max(frames, v.Record(name).Offered().End())
	}
	return frames
}

// TendRuns moves every run's record on in its life: it begins when its frames are first seen, it
// settles, and once deleted it waits out its grace and is purged. It draws IDs from random.
func (v *View) TendRuns(now time.Time, random func() uint64) {
	for _, id := range v.Runs() {
		r := v.runs[id]
		record := r.record
		switch {
		case len(record.IDs) == 0:
			record = v.Begun(id, random())
		case record.Purged():
			continue
		case record.Deleted():
			record = v.waitOutGrace(now, r)
		case !record.Settled && v.Settled(id):
			record.Settled = true
		default:
			continue
		}
		v.MergeRun(id, record)
	}
}

// waitOutGrace is the record of a deleted run, one step further if a step's time has passed.
func (v *View) waitOutGrace(now time.Time, r *run) inventory.RunRecord {
	record := r.record
	if r.stepVersion != r.recordVersion {
		r.stepVersion, r.stepBegan = r.recordVersion, now
	}
	due := r.stepBegan.Add(record.Deletion.Step())
	switch {
	case now.Before(due):
	case record.Deletion.GraceLeft() > 0:
		record.Deletion.Steps++
	case v.locationsHeard(due) >= 2:
		// An undoing is recorded in two of the three locations, so one of these would have told of it.
		record = record.WithPurge()
	}
	return record
}

// locationsHeard counts the locations in which a source has answered a question sent after a time.
func (v *View) locationsHeard(askedAfter time.Time) (count int) {
	for _, location := range []string{cluster.Readout, v.config.Sites[0], v.config.Sites[1]} {
		if slices.ContainsFunc(v.sources, func(s *Source) bool { return s.Location == location && s.Asked.After(askedAfter) }) {
			count++
		}
	}
	return count
}
