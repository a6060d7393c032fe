package judge

import (
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

func refused(put record.Event) bool { return put.Put.Status == http.StatusServiceUnavailable }

// lossRecords: each frame that neither site has in the end has a loss record at every keeper, with a true reason.
func lossRecords(h *history, v *Verdict) {
	for _, f := range h.frames {
		if h.survived(f) {
			continue
		}
		for _, keeper := range h.keepers {
			s := streamOf(h.finalCatalogs[keeper], f.Stream)
			r, _ := s.Unsaved.Find(f.Frame)
			v.require(r.State == "lost" && slices.Contains(h.trueReasons(f), r.Reason), h.end.To,
				"%s is at neither site, and %s calls it %s %q, not lost %v", f.Key, keeper, s.State(f.Frame), r.Reason, h.trueReasons(f))
		}
	}
}

func (h *history) trueReasons(f *frame) []string {
	if len(f.puts) == 0 {
		return []string{"never_received"}
	}
	// A refusal's record is durable before it is answered, so it goes only with the buffer's disk.
	if put := f.puts[0]; refused(put) && !h.exposed(put.Span, destroys(h.Streams[f.Stream])) {
		return []string{"throttled"}
	}
	reasons := []string{"never_received", "destroyed"}
	if slices.ContainsFunc(f.puts, func(put record.Event) bool { return !acknowledged(put) }) {
		reasons = append(reasons, "throttled")
	}
	if slices.ContainsFunc(f.puts, undecided) {
		reasons = append(reasons, "buffer_failed")
	}
	return reasons
}

// noFalseWord: no catalog, at any time, says that a frame is anywhere before a buffer took it,
// or that one is lost which had long been in safe keeping.
func noFalseWord(h *history, v *Verdict) {
	for _, e := range h.catalogs {
		lie := ""
		h.eachNew(e, func(s record.Stream, f *frame) {
			switch state := s.State(f.Frame); {
			case state == "lost":
				if r, _ := s.Unsaved.Find(f.Frame); h.safeAt(f, r.LostAt) {
					lie = f.Key.String() + " lost (" + r.Reason + "), long after it was acknowledged"
				}
			case (state != "unknown" || s.Has(f.Frame)) && !f.sentBy(e.To):
				lie = f.Key.String() + " " + state + ", which no buffer had taken"
			}
		})
		v.require(lie == "", e.To, "%s calls %s", e.Catalog.Keeper, lie)
	}
}

func (h *history) safeAt(f *frame, t time.Time) bool {
	// A range has one time for all its frames, so a frame that was sent late may share a later neighbour's.
	if len(f.puts) == 0 || !acknowledged(f.puts[0]) || h.sentLate(f) {
		return false
	}
	return f.puts[0].To.Add(inTransit).Before(t) && !h.mayBeDestroyed(f, f.puts[0])
}

func (h *history) sentLate(f *frame) bool {
	next := h.frame(record.Key{Stream: f.Stream, Frame: f.Frame + 1})
	return len(next.puts) == 0 || next.puts[0].From.Before(f.puts[0].From)
}

// refusals: a frame is refused only when neither site can take data, and its buffer has taken half its capacity since.
// One whose own disk is full need not have taken any.
func refusals(h *history, v *Verdict) {
	for _, f := range h.frames {
		for _, put := range f.puts {
			if !refused(put) {
				continue
			}
			since, out := h.outageAt(put.Span)
			if !out {
				v.requireInTime(false, put.To, "%s was refused while a site could take it: %s", f.Key, put.Put.Error)
				continue
			}
			taken := h.takenBy(h.Streams[f.Stream], record.Span{From: since, To: put.To})
			v.require(taken >= h.Capacity/2 || h.faulty(put.Span, fills(h.Streams[f.Stream])), put.To, "%s was refused only %d bytes into an outage: %s", f.Key, taken, put.Put.Error)
		}
	}
}

func (h *history) takenBy(buffer string, span record.Span) (bytes int) {
	for _, f := range h.frames {
		if put, ok := f.first(acknowledged); ok && h.Streams[f.Stream] == buffer && span.Overlaps(put.Span) {
			bytes += put.Put.Size
		}
	}
	return bytes
}

// answered: a buffer that is running gives each offer one of the documented answers. One that has lost its disk relays them.
func answered(h *history, v *Verdict) {
	for _, f := range h.frames {
		for i, put := range f.puts {
			documented := []int{http.StatusCreated, http.StatusServiceUnavailable}
			if i > 0 {
				documented = append(documented, http.StatusOK, http.StatusConflict, http.StatusGone)
			}
			buffer := h.Streams[f.Stream]
			if h.diskJustSpoilt(put.Span, strikes(buffer)) {
				documented = append(documented, http.StatusInternalServerError)
			}
			down := put.Put.Status == 0 && h.faulty(put.Widen(restart, 0), stops(buffer))
			require := v.require
			if undecided(put) {
				require = v.requireInTime
			}
			require(down || slices.Contains(documented, put.Put.Status), put.To, "%s got %d: %s", f.Key, put.Put.Status, put.Put.Error)
		}
	}
}
