package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// To call a run whole is to deny that any other stream has joined it, and silence is no denial. So the buffers of
// those streams must answer once they know of the end. So must every store, unless those buffers are witnesses.

// A rollCall is for one end of a run.
type rollCall struct {
	since   uint64 // the first recordVersion with that end
	awaited string // a machine that has yet to answer, if there is one
}

// Awaited names a machine that may have frames of a stream which an ended run does not know to have joined it.
// Until it is empty, the run does not settle, and none of its passes is complete.
func (v *View) Awaited(id uint64) string {
	if r := v.runs[id]; r != nil {
		return r.rollCall.awaited
	}
	return ""
}

// beginRollCall is for a run whose record has just changed.
func (v *View) beginRollCall(id uint64, r *run, endChanged bool) {
	switch {
	case !r.record.Ended || r.record.Settled || r.record.Purged():
		r.rollCall = rollCall{}
	case endChanged:
		r.rollCall.since = r.recordVersion
		v.callRoll(id, r)
	}
}

func (v *View) continueRollCalls() {
	for id, r := range v.runs {
		if r.rollCall.awaited != "" {
			v.callRoll(id, r)
		}
	}
}

func (v *View) callRoll(id uint64, r *run) {
	machines := slices.DeleteFunc(slices.Clone(v.sources), func(s *Source) bool { return !v.mayBringStream(s, r) })
	if slices.ContainsFunc(machines, func(b *Source) bool { return !v.isWitness(b) }) {
		machines = append(machines, v.stores()...)
	}
	for _, b := range machines {
		unspoken := func(stream string) bool {
			return r.record.Joins(stream) && !v.spokenFor(b, frame.Series{Run: id, Stream: stream})
		}
		if !b.Up && b.Role == cluster.Buffer && !slices.ContainsFunc(v.StreamsOf(b.Name), unspoken) {
			machines = v.allBut(b)
			break
		}
	}
	awaited := ""
	for _, s := range slices.Backward(machines) {
		arriving := slices.ContainsFunc(s.Gauges.Arriving, func(key frame.Key) bool { return key.Run == id })
		if s.recordVersions[id] < r.rollCall.since || s.paging || s.Gauges.Unread || arriving {
			awaited = s.Name
		}
	}
	if awaited != r.rollCall.awaited {
		r.rollCall.awaited = awaited
		r.version++
	}
}

// mayBringStream reports whether a machine may be taking a stream that is not one of a run's own.
func (v *View) mayBringStream(s *Source, r *run) bool {
	return s.Role == cluster.Buffer && slices.ContainsFunc(v.StreamsOf(s.Name), func(stream string) bool {
		gaveItUp := s.Map.Serial == v.config.Origin().Serial && !slices.Contains(v.Takers(stream), s)
		return r.record.Joins(stream) && !gaveItUp
	})
}
