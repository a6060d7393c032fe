package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// This is the one rule for denials. A frame gets a loss record, a 404 or a 410 only once every machine that could
// have it has said that it does not. Silence is no answer, however long it lasts.
//
// Those machines are the buffers that may have taken it, and every store. But every frame enters through a buffer.
// So if those buffers are witnesses, and none has ever had it, the stores need not be asked. The ledger must then
// confirm that no newer map has named other buffers. fence.go says when the others can answer for a silent standby.

// Deniers lists the stores and the buffers that must deny a frame or an output. neverCame says that its buffers are
// witnesses, and have never had it. Nothing can be denied unless known is true: some machine may be missing here.
func (v *View) Deniers(name frame.Series, neverCame bool) (stores, buffers []*Source, known bool) {
	stores, buffers = v.knownDeniers(name, neverCame)
	return stores, buffers, !v.MayLackMachines()
}

func (v *View) knownDeniers(name frame.Series, neverCame bool) (stores, buffers []*Source) {
	buffers = v.MayHaveTaken(name)
	neverCame = neverCame && !slices.ContainsFunc(buffers, v.missedARemoval)
	if len(buffers) == 0 { // it is an output, or its stream has been removed, or there never was such a stream
		run, _ := v.Run(name.Run)
		_, bounded := run.Bounds[name.Stream]
		neverCame = name.Raw() && len(run.Streams) > 0 && !slices.Contains(run.Streams, name.Stream) &&
			!bounded && v.Record(name).Offered().Empty()
	}
	if !neverCame {
		stores = v.stores()
	}
	return stores, buffers
}

// stores lists every store. They come first among the sources.
func (v *Facts) stores() []*Source {
	if i := slices.IndexFunc(v.sources, func(s *Source) bool { return s.Role != cluster.Store }); i >= 0 {
		return v.sources[:i:i]
	}
	return v.sources
}

// neverCame picks those of some missing frames that their buffers can deny alone, going by their inventories.
func (v *View) neverCame(s *series, frames frame.Set) frame.Set {
	// A relay that failed may have left a copy at a store.
	frames = frames.Minus(s.record.Seen).Minus(s.record.Saved).Minus(s.record.Lost(inventory.BufferFailed))
	if frames.Empty() {
		return nil
	}
	for _, b := range v.MayHaveTaken(s.name) {
		// A buffer is told the history only of the streams that it takes now.
		if !v.isWitness(b) || !slices.Contains(v.Takers(s.name.Stream), b) {
			return nil
		}
	}
	return frames
}

// answeredBy is the time up to which all of some machines have answered for all their disks. It is zero while one of
// them is silent, and otherwise at most now.
func answeredBy(now time.Time, machines []*Source) time.Time {
	for _, s := range machines {
		if !s.Up || s.Gauges.Unread { // a disk that could not be opened may have any frame
			return time.Time{}
		}
		now = earlier(now, s.Asked)
	}
	return now
}

// HeardStoresSince reports whether every store has listed all that it had, or had begun to take, by a time.
func (v *View) HeardStoresSince(since time.Time) bool {
	unheard := func(s *Source) bool { return s.listedUpTo.Before(since) }
	return !v.MayLackMachines() && !slices.ContainsFunc(v.stores(), unheard)
}

// refusedForGood is the frames that a buffer has refused, and that no other can have taken. Where there is a standby,
// a search must have shown that.
func (v *Facts) refusedForGood(s *series, run inventory.RunRecord) frame.Set {
	refused := s.record.Refused()
	if refused.Empty() || run.Settled || len(v.takers[s.name.Stream]) <= 1 {
		return refused
	}
	return refused.Intersect(s.record.Lost(inventory.NeverReceived).Union(s.record.Lost(run.NeverReceivedByEnd())))
}

// RecordFor is a series' record as a machine is to keep it. A refusal binds only the buffer that made it, so buffers
// that share a stream are told of none.
func (v *View) RecordFor(role cluster.Role, name frame.Series) inventory.Record {
	record := v.Record(name)
	if role == cluster.Buffer && len(v.Takers(name.Stream)) > 1 {
		refusal := func(l inventory.Loss) bool { return l.Reason == inventory.Throttled }
		record.Losses = slices.DeleteFunc(slices.Clone(record.Losses), refusal)
	}
	return record
}

// MayLackFrames reports whether a stream may have frames that only a silent site knows of. A listing denies all that
// it leaves out, so none can be given then. That is so if a buffer is silent too, or may have forgotten what it passed
// on to that site.
func (v *View) MayLackFrames(name frame.Series) bool {
	run, _ := v.Run(name.Run)
	sum := v.Summary(name)
	if run.Ended && sum.Expected().Minus(v.Record(name).Seen).Minus(sum.Lost).Empty() || run.Settled {
		return false
	}
	silentSince, silent := v.siteSilentSince()
	return silent && slices.ContainsFunc(v.MayHaveTaken(name), func(b *Source) bool {
		// An earlier life will do, if this keeper heard it when the site had already fallen silent.
		return !b.Up || !b.Gauges.Witness.Informed && !b.askedInformed.After(silentSince)
	})
}

// siteSilentSince reports whether a site's records are out of reach, and by when its stores had fallen silent.
func (v *View) siteSilentSince() (since time.Time, silent bool) {
	for _, site := range v.config.Sites {
		if v.coversRecords(site, func(s *Source) bool { return s.Up }) {
			continue
		}
		silent = true
		for _, s := range v.stores() {
			if s.Location == site && !s.Up && s.Asked.After(since) {
				since = s.Asked
			}
		}
	}
	return since.Add(timing.KeeperLag), silent
}
