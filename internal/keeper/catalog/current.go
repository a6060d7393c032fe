package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// Current reports whether the view has caught up since the keeper started, or woke,
// at the given time. Every source must have been asked. And one of the site's stores
// must have answered: after a power cut a keeper may be up before them, and would
// take their silence for an empty site.
func (v *View) Current(now, since time.Time) bool {
	if slices.ContainsFunc(v.sources, func(s *Source) bool { return s.tried.Before(since) }) {
		return false
	}
	stores, unheard, _ := v.countStores()
	heardAll := !slices.ContainsFunc(v.sources, func(s *Source) bool { return s.Asked.IsZero() })
	return heardAll || unheard < stores && now.Sub(v.firstMiss) > timing.KeeperStart
}

// Vouches reports whether a current view's catalog of a run withdraws nothing that
// the site showed before this keeper started.
//
// It vouches for nothing until it is Informed. Even then it may withdraw something, if every store that kept a record is among those that it has never heard.
// The other site's records usually make up for them, but an empty or old disk there looks
// no different. So it asks of them what it can check: they must leave no frame from before
// its start unsettled. Stores that stay silent beyond their grace count as destroyed.
func (v *View) Vouches(id uint64) bool {
	if !v.informed {
		return false
	}
	r := v.runs[id]
	if _, unheard, gone := v.countStores(); unheard < recordCopies || gone == unheard || r == nil || r.record.Purged() {
		return true
	}
	if !r.record.Ended && v.Heard().IsZero() {
		return false // only its buffer knows how long a stream is
	}
	for name := range r.series.all {
		if s := v.Summary(name); name.Raw() && s.settledPrefix() < min(s.Known, r.inherited) {
			return false
		}
	}
	return true
}

// Informed reports whether the view has heard from machines that cannot all have forgotten what the site has shown:
// those of remembersAll, or the other site's stores. Only one location is assumed to be destroyed at a time.
func (v *View) Informed() bool { return v.informed }

// remembersAll reports whether the view has every record of what its site has shown as saved. A store that has
// restarted may have an empty or an old disk, and looks no different. So that takes the site's own records, from stores
// that have caught up since, or else those of all the buffers. The other site's are not enough, since it may have been
// dark.
func (v *View) remembersAll() bool {
	return v.coversRecords(v.site, func(s *Source) bool { return s.CaughtUp }) || !v.Heard().IsZero()
}

// MayHaveForgotten names a buffer that may be the only machine to know that the site has shown frames of a run as
// saved, or is empty. That cannot be so of a run that has settled, or that was opened after the keeper had started.
func (v *View) MayHaveForgotten(id uint64) (buffer string) {
	run, _ := v.Run(id)
	if v.remembers || run.Settled || run.Deleted() || run.Opened > v.started.UnixMilli() {
		return ""
	}
	for _, s := range v.sources {
		if s.Role == cluster.Buffer && s.askedInFull.IsZero() {
			return s.Name
		}
	}
	return ""
}

// heardOtherSite reports whether the other site's records have been heard. Stores that have no incarnation may just have been
// added, in any number, and then the silent ones have every record. So they speak for their site only if all its stores have answered.
func (v *View) heardOtherSite() bool {
	site := v.config.OtherSite(v.site)
	heard := func(s *Source) bool { return !s.Asked.IsZero() && !s.Gauges.Diskless() }
	var anySilent, anyJoined bool
	for _, s := range v.sources {
		if s.Role == cluster.Store && s.Location == site {
			anySilent, anyJoined = anySilent || !heard(s), anyJoined || heard(s) && s.joined
		}
	}
	return v.coversRecords(site, heard) && (anyJoined || !anySilent)
}

// coversRecords reports whether so many of a site's stores pass a test that each record is on one of them.
func (v *View) coversRecords(site string, test func(*Source) bool) bool {
	passed, failed := 0, 0
	for _, s := range v.sources {
		switch {
		case s.Role != cluster.Store || s.Location != site:
		case test(s):
			passed++
		default:
			failed++
		}
	}
	return passed > 0 && failed < recordCopies
}

// catchUp is the boot in which one of the site's stores should now be told that it has caught up, or 0.
func (v *View) catchUp(s *Source) uint64 {
	if !v.remembers || !v.recorded || !v.isOwnStore(s) || s.CaughtUp {
		return 0
	}
	return s.boot
}

// storesRecall reports whether the site's answering stores have recorded all that is shown of a raw series.
func (v *View) storesRecall(s *series) bool {
	unrecorded := s.shown
	for _, h := range s.holders {
		if v.isOwnStore(h.Source) && h.Up {
			unrecorded = unrecorded.Minus(h.record.Saved)
		}
	}
	return unrecorded.Empty() || !s.name.Raw()
}

func (v *View) isOwnStore(s *Source) bool { return s.Role == cluster.Store && s.Location == v.site }

// AsOf is the time of a run's catalog: Heard, or zero while the catalog may be behind
// what the site once showed. The sign is a frame from before this keeper's start that
// it can find nowhere, while there is a store, at either site, that it has never heard.
func (v *View) AsOf(id uint64) time.Time {
	unheard := func(s *Source) bool { return s.Role == cluster.Store && s.Asked.IsZero() && !s.Gone }
	if r := v.runs[id]; r != nil && r.inherited > 0 && slices.ContainsFunc(v.sources, unheard) {
		for name, s := range r.series.all {
			if !name.Raw() {
				continue
			}
			sum := v.summary(name, s)
			if !sum.unexplained.Minus(sum.Saved).Intersect(s.record.Seen).Intersect(frame.Span(0, r.inherited)).Empty() {
				return time.Time{}
			}
		}
	}
	return v.Heard()
}

func (v *View) inherit(id uint64, frames uint32) {
	v.runs[id].inherited = max(v.runs[id].inherited, frames)
}

// countStores counts the site's stores, those of them that have never answered, and those of these that are gone.
func (v *View) countStores() (stores, unheard, gone int) {
	for _, s := range v.sources {
		if !v.isOwnStore(s) {
			continue
		}
		stores++
		if s.Asked.IsZero() {
			unheard++
			if s.Gone {
				gone++
			}
		}
	}
	return stores, unheard, gone
}
