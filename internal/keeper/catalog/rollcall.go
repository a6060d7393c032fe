package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A frame that nobody has heard of adds to its run if its stream was left out or has a stated extent. To call a run
// whole is to deny that there is one, and silence is no denial. So the buffers of those streams must answer once they
// know of the run's end. So must every store, unless those buffers are witnesses.

// A rollCall is for one end of a run.
type rollCall struct {
	since   uint64    // the first recordVersion with that end
	awaited string    // a machine that has yet to answer, if there is one
	silent  time.Time // since when all that have yet to answer have been silent
	overdue bool      // they have been silent for as long as a task waits for an unknown frame
}

// Awaited names a machine that may have frames which would add to an ended run. Until it is empty, the run does not
// settle, and none of its passes is complete. Once the machine is overdue, bundles and `wait` go on without it.
func (v *Facts) Awaited(id uint64) (machine string, overdue bool) {
	if r := v.runs[id]; r != nil {
		return r.rollCall.awaited, r.rollCall.overdue
	}
	return "", false
}

// beginRollCall is for a run whose record has just changed.
func (v *View) beginRollCall(id uint64, r *run, was inventory.RunRecord) {
	switch now := r.record; {
	case !now.Ended || now.Settled || now.Purged():
		r.rollCall = rollCall{}
	case !was.Ended || now.EndTag != was.EndTag || now.Corrections != was.Corrections:
		r.rollCall.since, v.calling[id] = r.recordVersion, r
		v.callRoll(id, r)
	}
}

func (v *View) continueRollCalls(now time.Time) {
	for id, r := range v.calling {
		call := &r.rollCall
		if call.awaited == "" {
			delete(v.calling, id)
			continue
		}
		if v.callRoll(id, r) {
			call.silent = cmp.Or(call.silent, now)
		} else {
			call.silent = time.Time{}
		}
		overdue := !call.silent.IsZero() && now.Sub(call.silent) >= timing.UnknownWait(v.config.Deadline)
		if overdue != call.overdue {
			call.overdue = overdue
			v.touchRun(r)
		}
	}
}

// callRoll finds a machine that has yet to answer, a silent one if it can. It reports whether all such are silent.
func (v *View) callRoll(id uint64, r *run) (onlySilent bool) {
	var silent, late string
	for _, s := range v.roll(id, r) {
		arriving := slices.ContainsFunc(s.Gauges.Arriving, func(key frame.Key) bool { return key.Run == id })
		switch {
		case s.recordVersions[id] >= r.rollCall.since && !s.paging && !s.Gauges.Unread && !arriving:
		case !s.Up || s.Gauges.Unread:
			silent = cmp.Or(silent, s.Name)
		default:
			late = cmp.Or(late, s.Name)
		}
	}
	if awaited := cmp.Or(silent, late); awaited != r.rollCall.awaited {
		r.rollCall.awaited = awaited
		v.touchRun(r)
	}
	return silent != "" && late == ""
}

// roll lists the machines that must answer. All the others answer for a silent standby that is fenced.
func (v *View) roll(id uint64, r *run) []*Source {
	var buffers []*Source
	for _, b := range v.sources {
		streams := v.mayAddStreams(b, r.record)
		if len(streams) == 0 {
			continue
		}
		unspoken := func(stream string) bool { return !v.spokenFor(b, frame.Series{Run: id, Stream: stream}) }
		if !b.Up && !slices.ContainsFunc(streams, unspoken) {
			return v.allBut(b)
		}
		buffers = append(buffers, b)
	}
	if slices.ContainsFunc(buffers, func(b *Source) bool { return !v.isWitness(b) }) {
		return append(buffers, v.stores()...)
	}
	return buffers
}

// mayAddStreams lists the streams of which a machine may be taking frames that would add to a run.
func (v *View) mayAddStreams(s *Source, record inventory.RunRecord) []string {
	if s.Role != cluster.Buffer {
		return nil
	}
	return slices.DeleteFunc(v.StreamsOf(s.Name), func(stream string) bool {
		_, bounded := record.Bounds[stream]
		gaveItUp := s.Map.Serial == v.config.Origin().Serial && !slices.Contains(v.Takers(stream), s)
		return gaveItUp || !bounded && !record.Joins(stream)
	})
}
