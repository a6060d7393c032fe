package judge

import (
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// rightBytes: a read gives the bytes that were first acknowledged, unless those could be destroyed before others were.
func rightBytes(h *history, v *Verdict) {
	for _, e := range h.reads {
		if e.Read.Pass != "" || e.Read.Status != http.StatusOK {
			continue
		}
		f := h.frame(e.Read.Key)
		ok := f.offered(e.Read.Sum)
		if put, acked := f.first(acknowledged); acked && put.Put.Sum != e.Read.Sum {
			ok = ok && h.mayBeDestroyed(f, put)
		}
		v.require(ok, e.To, "%s gave %s for %s, which was sent otherwise", e.Read.Keeper, e.Read.Sum, f.Key)
	}
}

// bothSites: in the end, whatever one site has, both have, and every keeper calls it saved.
func bothSites(h *history, v *Verdict) {
	for _, f := range h.frames {
		if !h.survived(f) {
			continue
		}
		a, b := h.sites[0], h.sites[1]
		v.require(f.at(a) == f.at(b), h.end.To, "%s is %q at %s and %q at %s", f.Key, f.at(a), a, f.at(b), b)
		for _, keeper := range h.keepers {
			s := streamOf(h.finalCatalogs[keeper], f.Stream)
			v.require(s.State(f.Frame) == "saved" && s.Has(f.Frame), h.end.To,
				"%s survives, but %s calls it %s (present: %v)", f.Key, keeper, s.State(f.Frame), s.Has(f.Frame))
		}
	}
}

// sentWithin says whether a frame was first sent within a span.
func sentWithin(f *frame, span record.Span) bool {
	return len(f.puts) > 0 && f.puts[0].From.After(span.From) && f.puts[0].From.Before(span.To)
}

// twoLocations: during a cut, nobody speaks of a frame that could only have reached them across it.
func twoLocations(h *history, v *Verdict) {
	for _, cut := range h.cuts() {
		for _, e := range h.catalogs {
			if !cut.Firm.Contains(e.Span) || cut.Location != readout && cut.Location != h.Keepers[e.Catalog.Keeper] {
				continue
			}
			claims := 0
			h.eachKnown(e, func(s record.Stream, f *frame) {
				if sentWithin(f, cut.Firm) && (s.Has(f.Frame) || s.State(f.Frame) == "saved") {
					claims++
				}
			})
			v.require(claims == 0, e.To, "%s claims %d frames that were sent after %s was cut off", e.Catalog.Keeper, claims, cut.Location)
		}
	}
}

// pins: with one site dark, only pinned frames can be saved, and pins have a share of the buffer.
// Each stream may overshoot by the frame that it was sending.
func pins(h *history, v *Verdict) {
	for _, cut := range h.cuts() {
		if cut.Location == readout {
			continue
		}
		span := h.until(cut.Firm, func(f record.Fault) bool { return f.Destroys() && f.Strikes("buffer") })
		saved := map[string]int{}
		for stream, frames := range h.byStream {
			largest := 0
			for _, f := range frames {
				if sentWithin(f, span) && !f.saved.IsZero() && f.saved.Before(span.To) {
					saved[h.Streams[stream]] += f.puts[0].Put.Size
					largest = max(largest, f.puts[0].Put.Size)
				}
			}
			saved[h.Streams[stream]] -= largest
		}
		for buffer, bytes := range saved {
			v.require(float64(bytes) <= pinShare*float64(h.Capacity), span.To, "%d bytes of %s were called saved while %s was dark", bytes, buffer, cut.Location)
		}
	}
}

// until ends a span at the first fault of some sort.
func (h *history) until(span record.Span, is func(record.Fault) bool) record.Span {
	for _, e := range h.during(span, is) {
		if e.From.Before(span.To) {
			span.To = e.From
		}
	}
	return span
}

// immutable: a second offer gets 200 for the same bytes (201 if they are needed again), 409 for others and 410 after a refusal.
// Only a buffer that has lost its disk may answer otherwise, and if it takes other bytes, the catalogs flag that.
func immutable(h *history, v *Verdict) {
	for _, f := range h.frames {
		if len(f.puts) < 2 || undecided(f.puts[0]) || undecided(f.puts[1]) {
			continue
		}
		first, second := f.puts[0], f.puts[1]
		want := http.StatusOK
		if !acknowledged(first) {
			want = http.StatusGone
		} else if first.Put.Sum != second.Put.Sum {
			want = http.StatusConflict
		} else if second.Put.Status == http.StatusCreated && h.revived(f) {
			want = http.StatusCreated
		}
		v.require(second.Put.Status == want || h.forgot(f, first.From, second.To), second.To,
			"%s got %d and then %d, not %d", f.Key, first.Put.Status, second.Put.Status, want)
		if want != http.StatusConflict || !acknowledged(second) || h.mayBeDestroyed(f, first) || h.mayBeDestroyed(f, second) && h.forgot(f, second.To, h.end.To) {
			continue
		}
		for _, keeper := range h.keepers {
			_, flagged := streamOf(h.finalCatalogs[keeper], f.Stream).Conflicts.Find(f.Frame)
			v.require(flagged, second.To, "%s was acknowledged with two contents, and %s lists no conflict", f.Key, keeper)
		}
	}
}

// revived says whether a frame was destroyed with a site, before it was ever saved, and its second offer made up for that.
func (h *history) revived(f *frame) bool {
	first, second := f.puts[0], f.puts[1]
	destroyed := h.exposed(first.Span, h.destroysSite) && h.faulty(record.Span{From: first.From, To: second.To}, h.destroysSite)
	return destroyed && f.saved.After(second.From) && h.survived(f)
}

// savedSurvives makes no allowance: the faults must destroy only one location at a time.
func savedSurvives(h *history, v *Verdict) {
	for _, f := range h.frames {
		if !f.saved.IsZero() {
			v.require(h.survived(f), f.saved, "%s was called saved, and is at neither site", f.Key)
		}
	}
}

// unsavedSurvives: a buffered frame goes only with its buffer's disk, and one that a site has only with that site.
func unsavedSurvives(h *history, v *Verdict) {
	for _, f := range h.frames {
		put, acked := f.first(acknowledged)
		if !acked {
			continue
		}
		excused := h.exposed(put.Span, h.destroysSite) || f.claimed.IsZero() && h.mayBeDestroyed(f, put)
		v.require(h.survived(f) || excused, put.To, "%s was acknowledged (held: %v), and is at neither site", f.Key, f.wasHeld)
	}
}

// notWithdrawn: once a keeper has said saved, it never says otherwise, and nor does its peer.
func notWithdrawn(h *history, v *Verdict) {
	said := map[string]map[string][]time.Time{} // by keeper, stream and frame
	top := map[string]int{}                     // no frame from here on has been called saved yet
	for _, keeper := range h.keepers {
		said[keeper] = map[string][]time.Time{}
		for stream, frames := range h.byStream {
			said[keeper][stream] = make([]time.Time, len(frames))
		}
	}
	for _, e := range h.catalogs {
		keeper, denial := e.Catalog.Keeper, ""
		h.eachNew(e, func(s record.Stream, f *frame) {
			if first := &said[keeper][s.Stream][f.Frame]; first.IsZero() && s.State(f.Frame) == "saved" {
				*first, top[s.Stream] = e.To, max(top[s.Stream], f.Frame+1)
			}
		})
		for stream, frames := range h.byStream {
			s := streamOf(e, stream)
			for _, r := range append(slices.Clone(s.Unsaved), record.Range{From: s.Known, To: top[stream]}) {
				for n := max(0, r.From); n < min(r.To, top[stream]); n++ {
					if f := frames[n]; !f.saved.IsZero() {
						if who := h.contradicted(said, e, f); who != "" {
							denial = f.Key.String() + " " + s.State(n) + ", which " + who + " called saved at " + clock(said[who][stream][n])
						}
					}
				}
			}
		}
		v.require(denial == "", e.To, "%s calls %s", keeper, denial)
	}
}

// contradicted names a keeper whose word a catalog should not have gone back on.
func (h *history) contradicted(said map[string]map[string][]time.Time, e record.Event, f *frame) string {
	keeper := e.Catalog.Keeper
	i := slices.IndexFunc(h.keepers, func(who string) bool {
		at := said[who][f.Stream][f.Frame]
		ok := !at.IsZero()
		if ok && who != keeper && h.peerMayLag(record.Span{From: at, To: e.To}) {
			at = at.Add(peerLag)
		}
		return ok && h.Keepers[who] == h.Keepers[keeper] && at.Before(e.From)
	})
	if i < 0 {
		return ""
	}
	return h.keepers[i]
}
