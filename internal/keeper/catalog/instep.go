package catalog

import (
	"cmp"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// Nobody says which frames an open run's stream has closed, and a frame may be misnumbered. So a gap counts only as far
// as the frames beyond it confirm it. Time confirms nothing, since the detector may have paused.

// confirming is how many later frames confirm a gap, and also how many of the gap's numbers each of them answers for.
const confirming = 20

// closedBy is how many frames of an open run's stream have closed. Those that no machine has are then lost.
func closedBy(counted frame.Set) uint32 {
	return upToGap(counted, func(gap, beyond uint64) bool { return beyond < confirming || gap > confirming*beyond })
}

// InStep is how many of a stream's numbers are taken for the detector's own count, so that tasks begin to wait for the
// other streams' frames of those numbers. It only starts timers, and so asks less than closedBy: a near stray's frames
// will close well within that wait. A long gap counts once the stream has gone on for half of the wait, since the
// deadline leaves no time for more proof.
func (v *Facts) InStep(name frame.Series) uint32 {
	r := v.runs[name.Run]
	if r == nil || r.record.Ended {
		return v.Summary(name).Known
	}
	period := cmp.Or(r.record.Period, time.Second)
	framesIn := func(d time.Duration) uint64 { return uint64(min(max(d/period, 1), frame.MaxN)) }
	half := timing.UnknownWait(v.config.Deadline) / 2
	each, proof := framesIn(min(half, timing.UnseenLoss)), framesIn(half)
	return upToGap(
		r.counted(v.series(name)),
		func(gap, beyond uint64) bool { return gap > each*beyond && beyond < proof },
	)
}

// counted is a stream's frames but for known strays, and the numbers below its extent, which are no gap.
func (r *run) counted(s *series) frame.Set {
	frames := s.offered().Minus(r.record.Bounds[s.name.Stream].Strays)
	if frames.Empty() {
		return nil
	}
	return frames.Union(frame.Span(0, frames[0].From).Minus(r.owed(s)))
}

// upToGap is the end of some frames before their first gap that is unconfirmed, given the number of frames beyond it.
func upToGap(frames frame.Set, unconfirmed func(gap, beyond uint64) bool) (end uint32) {
	beyond := uint64(frames.Len())
	for _, r := range frames {
		if r.From > end && unconfirmed(uint64(r.From-end), beyond) {
			break
		}
		end, beyond = r.To, beyond-uint64(r.To-r.From)
	}
	return end
}
