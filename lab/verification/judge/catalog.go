package judge

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// addsUp: a catalog's prefixes and lists agree with each other.
func addsUp(h *history, v *Verdict) {
	for _, e := range h.catalogs {
		for _, s := range e.Catalog.Streams {
			flaw := flawIn(s)
			v.require(flaw == "", e.To, "%s, %s: %s", e.Catalog.Keeper, s.Stream, flaw)
		}
	}
}

func flawIn(s record.Stream) string {
	if !ordered(s.Unsaved, s.Known) || !ordered(s.Missing, s.Known) {
		return fmt.Sprintf("ranges out of order, or beyond %d: %v %v", s.Known, s.Unsaved, s.Missing)
	}
	saved, settled := s.Known, s.Known
	for _, r := range s.Unsaved {
		saved = min(saved, r.From)
		switch r.State {
		case "buffered", "held", "unknown":
			settled = min(settled, r.From)
		case "lost":
			if !slices.Contains([]string{"throttled", "never_received", "buffer_failed", "destroyed", "unreadable"}, r.Reason) || r.LostAt.IsZero() {
				return fmt.Sprintf("a loss record lacks its reason or time: %v", r)
			}
			for n := r.From; n < r.To; n++ {
				if s.Has(n) {
					return fmt.Sprintf("frame %d is lost, and not missing", n)
				}
			}
		default:
			return fmt.Sprintf("no such state: %v", r)
		}
	}
	if s.SavedPrefix != saved || s.SettledPrefix != settled {
		return fmt.Sprintf("the prefixes are %d and %d, but the list gives %d and %d", s.SavedPrefix, s.SettledPrefix, saved, settled)
	}
	return ""
}

func ordered(ranges record.Ranges, known int) bool {
	next := 0
	for _, r := range ranges {
		if r.From < next || r.To <= r.From {
			return false
		}
		next = r.To
	}
	return next <= known
}

// known: a catalog covers every frame that was acknowledged before its as_of, and in the end the whole run.
func known(h *history, v *Verdict) {
	acked := map[string][]time.Time{} // for each frame, when it or a later one was first acknowledged
	for stream, frames := range h.byStream {
		acked[stream] = make([]time.Time, len(frames))
		first := h.end.To.Add(time.Hour)
		for n, f := range slices.Backward(frames) {
			if put, ok := f.first(acknowledged); ok && put.To.Before(first) {
				first = put.To
			}
			acked[stream][n] = first
		}
	}
	for _, e := range h.catalogs {
		v.require(e.Catalog.AsOf.Before(e.To.Add(clocksAgree)), e.To, "%s is as of the future: %s", e.Catalog.Keeper, clock(e.Catalog.AsOf))
		asOf := e.Catalog.AsOf.Add(-clocksAgree)
		for stream, frames := range h.byStream {
			s := streamOf(e, stream)
			sent, _ := slices.BinarySearchFunc(acked[stream], asOf, time.Time.Compare)
			i := slices.IndexFunc(frames[max(0, min(s.Known, sent)):sent], func(f *frame) bool {
				put, acked := f.first(acknowledged)
				return acked && put.To.Before(asOf) && !h.forgot(f, put.From, e.To)
			})
			v.require(i < 0, e.To, "%s, as of %s, does not know of %s/%d", e.Catalog.Keeper, clock(e.Catalog.AsOf), stream, s.Known+i)
		}
	}
	for _, keeper := range h.keepers {
		for stream := range h.byStream {
			s := streamOf(h.finalCatalogs[keeper], stream)
			v.require(s.Known == h.end.End.Frames, h.end.To, "in the end %s knows %d frames of %s, not %d", keeper, s.Known, stream, h.end.End.Frames)
		}
	}
}

// fresh: away from faults as_of keeps up. One that stayed at zero would excuse a catalog from knowing anything.
func fresh(h *history, v *Verdict) {
	for _, e := range h.catalogs {
		if e.From.Sub(h.catalogs[0].From) > silence && !h.faulty(e.Widen(silence, 0), anyFault) {
			v.requireInTime(e.From.Sub(e.Catalog.AsOf) <= silence, e.To, "%s is as of %v", e.Catalog.Keeper, e.Catalog.AsOf)
		}
	}
}

// readable: what a site does not list as missing, it can serve from its own disks, unless a fault has just struck its nodes.
// A bad disk is an excuse only until it must have left service.
func readable(h *history, v *Verdict) {
	for _, e := range h.reads {
		if r := e.Read; r.Local && !r.Final {
			site := h.Keepers[r.Keeper]
			here := func(f record.Fault) bool { return storesStruck(f, site) > 0 || strikes(r.Keeper)(f) }
			struck := h.diskJustSpoilt(e.Span, here) || h.faulty(e.Widen(silence, 0), func(f record.Fault) bool { return here(f) && !f.BadDisk() })
			v.require(r.Status == http.StatusOK || struck, e.To, "%s listed %s as present, and answered %d for it", r.Keeper, r.Key, r.Status)
		}
	}
	for _, f := range h.frames {
		for _, keeper := range h.keepers {
			if streamOf(h.finalCatalogs[keeper], f.Stream).Has(f.Frame) {
				v.require(f.at(h.Keepers[keeper]) != "", h.end.To, "%s lists %s as present, and the audit could not read it", keeper, f.Key)
			}
		}
	}
}

// answers: a keeper gives catalogs, cut off or not. One that was struck has until some time after the faults end.
func answers(h *history, v *Verdict) {
	last := map[string]time.Time{}
	for _, e := range h.catalogs {
		keeper := e.Catalog.Keeper
		gap := record.Span{From: last[keeper], To: e.To}
		last[keeper] = e.To
		if gap.From.IsZero() {
			continue
		}
		if h.faulty(gap, strikes(keeper)) {
			faults := h.during(gap, anyFault)
			gap.From = faults[len(faults)-1].To
		}
		v.requireInTime(gap.To.Sub(gap.From) <= silence, e.To, "%s gave no catalog since %s", keeper, clock(gap.From))
	}
}
