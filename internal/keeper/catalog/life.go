package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// QuietAfter is how long a stream with the given period may go without a frame before it counts
// as silent. One or two may be skipped or late. The period is zero for a run that nobody opened.
func QuietAfter(period time.Duration) time.Duration {
	const longestPeriod = 24 * time.Hour
	return max(timing.StreamSilence, 3*min(period, longestPeriod))
}

// Growing reports whether a stream of a run has lately been heard to get longer.
func (v *View) Growing(id uint64, now time.Time) bool {
	r := v.runs[id]
	return r != nil && !r.grew.IsZero() && now.Sub(r.grew) < QuietAfter(r.record.Period)
}

// Receiving is Growing, but also counts frames that make no stream longer: those that fill a gap, and late ones under a deleted run's names.
func (v *View) Receiving(id uint64, now time.Time) bool {
	r := v.runs[id]
	return v.Growing(id, now) || r != nil && !r.received.IsZero() && now.Sub(r.received) < QuietAfter(r.record.Period)
}

// UnsureFor is how much longer Receiving may be wrongly false. A machine's first answer
// does not say when its frames came, so the last of them may have come just before it.
func (v *View) UnsureFor(id uint64, now time.Time) time.Duration {
	r := v.runs[id]
	if r == nil || r.undated.IsZero() {
		return 0
	}
	return QuietAfter(r.record.Period) - now.Sub(r.undated)
}

// Filling reports whether a frame that was recorded as lost has lately turned up in a run that has ended.
func (v *View) Filling(id uint64, now time.Time) bool {
	r := v.runs[id]
	return r != nil && !r.filled.IsZero() && now.Sub(r.filled) < QuietAfter(r.record.Period)
}

// A rank is what orders a run among the others, but for whether it is receiving frames.
type rank struct {
	id, sequence  uint64
	placed, ended bool
}

func rankOf(id uint64, record inventory.RunRecord) rank {
	return rank{id, record.Sequence, record.Opened != 0 || record.Ended, record.Ended}
}

func (a rank) compare(b rank) int {
	return cmp.Or(
		inventory.CompareBools(a.placed, b.placed),
		cmp.Compare(a.sequence, b.sequence),
		cmp.Compare(a.id, b.id),
	)
}

// rerank keeps the runs that are not deleted in order, the oldest first, as one's record is replaced.
func (v *View) rerank(id uint64, was, now inventory.RunRecord) {
	if at, found := slices.BinarySearchFunc(v.ranked, rankOf(id, was), rank.compare); found {
		v.ranked = slices.Delete(v.ranked, at, at+1)
	}
	if id != frame.FileRun && !now.Deleted() {
		at, _ := slices.BinarySearchFunc(v.ranked, rankOf(id, now), rank.compare)
		v.ranked = slices.Insert(v.ranked, at, rankOf(id, now))
	}
}

// NewestFirst lists the runs that are not deleted: those that are receiving frames, then the
// others by when they began. A run that nobody opened or ended may be one stray frame, and comes
// last of either kind.
func (v *View) NewestFirst(now time.Time) []uint64 {
	var growing []uint64
	rest := make([]uint64, 0, len(v.ranked))
	for _, r := range slices.Backward(v.ranked) {
		if !r.ended && v.Growing(r.id, now) {
			growing = append(growing, r.id)
		} else {
			rest = append(rest, r.id)
		}
	}
	return slices.Insert(rest, 0, growing...)
}

// Live is the run that the detector is taking, or else took last.
func (v *View) Live(now time.Time) (id uint64, ok bool) {
	for _, r := range slices.Backward(v.ranked) {
		if !r.ended && v.Growing(r.id, now) {
			return r.id, true
		}
	}
	if len(v.ranked) == 0 {
		return 0, false
	}
	return v.ranked[len(v.ranked)-1].id, true
}

// Begin gives a record that has no place among the runs the last one, and the cluster's streams of today.
func (v *View) Begin(record inventory.RunRecord) inventory.RunRecord {
	if record.Sequence != 0 {
		return record
	}
	record.Sequence, record.JoinersOweAll = v.NextSequence(), true
	if len(record.Streams) == 0 {
		record.Patterns = []string{inventory.EveryStream}
		record.Streams = slices.Sorted(slices.Values(v.config.Streams()))
	}
	return record
}

// NextSequence is the Sequence of a run that begins now.
func (v *View) NextSequence() uint64 { return v.lastSequence + 1 }

// PlaceQueued is the Sequence of a run whose queued opening the ledger is taking. The opening's own is too low if its
// keeper was cut off while other runs were opened. The run then comes where its first frame did, which is at seen, or
// last of all if its frames are still to come.
func (v *View) PlaceQueued(opened inventory.RunRecord, seen uint64) uint64 {
	if seen != 0 || opened.Ended {
		return max(seen, opened.Sequence)
	}
	for _, r := range v.runs {
		if r.record.Opened != 0 && !r.record.Unconfirmed && r.record.Sequence >= opened.Sequence {
			return v.NextSequence()
		}
	}
	return opened.Sequence
}

// Longest is the length of a run's longest stream, going by the frames that were taken or refused.
func (v *Facts) Longest(id uint64) (frames uint32) {
	for _, name := range v.Series(id, "") {
		frames = max(frames, v.Record(name).Offered().End())
	}
	return frames
}

// LongestUnbounded is Longest, among the streams that have no end of their own.
func (v *Facts) LongestUnbounded(id uint64) (stream string, frames uint32) {
	record, _ := v.Run(id)
	for _, name := range v.Series(id, "") {
		bounds := record.Bounds[name.Stream]
		if end := v.Record(name).Offered().Minus(bounds.Strays).End(); bounds.To == nil && end > frames {
			stream, frames = name.Stream, end
		}
	}
	return stream, frames
}

// NextRecord is what the ledger should make of a run's record, if anything is due. A run begins once its first frame
// has been seen. No keeper looks again for conflicts in a settled run, so that waits until its checksums are compared.
func (v *View) NextRecord(id uint64, compared func(run uint64) bool) (next inventory.RunRecord, due bool) {
	next = v.RunCopy(id)
	switch {
	case len(next.Queued) > 0:
		return next, false
	case next.Sequence == 0:
		return v.Begin(next), v.CheckRoomToBegin() == nil
	case next.Stall < inventory.NumberUsedAgain && v.numberUsedAgain(id, next):
		next.Stall = inventory.NumberUsedAgain
		return next, true
	case next.Settled:
		return next, false
	}
	if next.Settled = v.Settled(id) && compared(id); next.Settled {
		next.Unheard = inventory.Union(next.Unheard, v.unheardStores())
	}
	return next, next.Settled
}

// unheardStores names, in order, the stores that cannot now say all that they have.
func (v *View) unheardStores() (names []string) {
	for _, s := range v.sources {
		if s.Role == cluster.Store && (!s.Up || len(s.Gauges.DisksOut) > 0) {
			names = append(names, s.Name)
		}
	}
	slices.Sort(names)
	return names
}

// numberUsedAgain reports whether two runs seem to have had one number. A detector that uses a number again has frames
// rejected on every stream, and a stray frame must not stop a sound run. But where history was lost, nothing could
// reject them, so there one conflict is enough.
func (v *View) numberUsedAgain(id uint64, record inventory.RunRecord) bool {
	conflicted := func(stream string) bool {
		return !v.Record(frame.Series{Run: id, Stream: stream}).Lost(inventory.Conflicted).Empty()
	}
	if record.Forked && slices.ContainsFunc(record.Streams, conflicted) {
		return true
	}
	return len(record.Streams) > 0 && !slices.ContainsFunc(record.Streams, func(stream string) bool {
		return v.Record(frame.Series{Run: id, Stream: stream}).Lost(inventory.Rejected).Empty()
	})
}

// CheckNoNamesakes says where there may be unseen bytes that a deletion of these frames would name too, or is nil.
// Only the operator can vouch that no disk is out of its machine.
func (v *View) CheckNoNamesakes(frames []inventory.Extent, vouched bool) error {
	unseen := slices.IndexFunc(v.sources, func(s *Source) bool { return !s.Up || len(s.Gauges.DisksOut) > 0 })
	switch {
	case !slices.ContainsFunc(frames, inventory.Extent.Vague):
		return nil
	case unseen >= 0:
		return fmt.Errorf("%s is silent or has a disk out of service: "+
			"bring that back, or apply a cluster file without it", v.sources[unseen].Name)
	case !vouched:
		return errors.New("a disk that is out of its machine may have such: if none is to return, force the deletion")
	}
	return nil
}

// LossesWouldReturn reports whether a run's next end, or its reopening, would bring frames into the run that already
// have loss records which no correction withdraws. An earlier version wrote those for frames beyond a stream's last.
func (v *Facts) LossesWouldReturn(id uint64, next inventory.RunRecord) bool {
	record, _ := v.Run(id)
	added := frame.Span(0, frame.MaxN)
	if next.Ended {
		added = frame.Span(record.Frames, next.Frames)
	}
	return record.Ended && slices.ContainsFunc(v.Series(id, ""), func(name frame.Series) bool {
		stream := v.Record(name)
		passed := frame.Span(0, max(stream.Offered().End(), stream.Saved.End()))
		return !stream.Lost(inventory.NeverReceived).Minus(passed).Intersect(added).Empty()
	})
}

// Late is, by stream, the frames of a deleted run that its deletion does not name.
func (v *Facts) Late(id uint64) map[string]frame.Set {
	late := map[string]frame.Set{}
	r := cmp.Or(v.runs[id], &run{})
	for name, s := range r.series.all {
		if frames := r.late(name, s); !frames.Empty() {
			late[name.Stream] = frames
		}
	}
	return late
}

// late is Late for one of the run's series.
func (r *run) late(name frame.Series, s *series) (frames frame.Set) {
	if !r.record.Deleted() || !name.Raw() {
		return nil
	}
	if r.frozenLate != nil {
		return r.frozenLate[name.Stream]
	}
	for _, h := range s.holders {
		// Until a machine has heard of the purge, it lists the deleted frames too.
		if !r.record.Purged() || h.recordVersions[name.Run] == r.recordVersion {
			frames = frames.Union(r.record.Deletion.Late(name.Stream, *h.Holding))
		}
	}
	return frames
}
