package judge

import (
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// A history is a record, sorted by kind and by frame.
type history struct {
	record.Plan
	end                                              record.Event
	catalogs, listings, reads, faults, probes, loads []record.Event
	controls, knocks, replacements, logs             []record.Event
	taskListings, taskReads, bundles                 []record.Event
	began                                            time.Time
	keepers, sites                                   []string
	before                                           map[*record.Catalog]record.Event // each catalog's predecessor from the same keeper
	latestCatalogs, finalCatalogs                    map[string]record.Event          // by keeper
	frames                                           []*frame
	byStream                                         map[string][]*frame
}

type frame struct {
	record.Key
	puts    []record.Event
	saved   time.Time               // when any keeper first said so
	claimed time.Time               // when a site first said that it had a copy
	wasHeld bool                    // whether any keeper ever said so
	audit   map[string]record.Event // each site's last read from its own disks
	results map[string]result       // the first that was listed for each pass
}

type result struct {
	record.Result
	seen time.Time
}

func newHistory(events []record.Event) (*history, error) {
	h := &history{before: map[*record.Catalog]record.Event{}, latestCatalogs: map[string]record.Event{}, finalCatalogs: map[string]record.Event{}, byStream: map[string][]*frame{}}
	for _, e := range events {
		if e.Plan != nil {
			h.Plan, h.began = *e.Plan, e.To
		} else if e.End != nil {
			h.end = e
		}
	}
	if h.Streams == nil || h.end.End == nil {
		return nil, errors.New("the record has no plan, or its run did not end")
	}
	h.keepers = slices.Sorted(maps.Keys(h.Keepers))
	h.sites = slices.Compact(slices.Sorted(maps.Values(h.Keepers)))
	for n := range h.end.End.Frames {
		for _, stream := range slices.Sorted(maps.Keys(h.Streams)) {
			f := &frame{Key: record.Key{Stream: stream, Frame: n}, audit: map[string]record.Event{}, results: map[string]result{}}
			h.frames, h.byStream[stream] = append(h.frames, f), append(h.byStream[stream], f)
		}
	}
	for _, e := range events {
		h.add(e)
	}
	return h, nil
}

func (h *history) add(e record.Event) {
	switch {
	case e.Put != nil:
		f := h.frame(e.Put.Key)
		f.puts = append(f.puts, e)
	case e.Catalog != nil && e.Catalog.Status == http.StatusOK:
		h.addCatalog(e)
	case e.Listing != nil && h.gathers(e.Listing.Pass):
		h.taskListings = append(h.taskListings, e)
	case e.Read != nil && h.gathers(e.Read.Pass):
		h.taskReads = append(h.taskReads, e)
	case e.Bundle != nil:
		h.bundles = append(h.bundles, e)
	case e.Listing != nil:
		h.listings = append(h.listings, e)
		for _, r := range e.Listing.Results {
			if f := h.frame(r.Key); f.results[e.Listing.Pass].seen.IsZero() {
				f.results[e.Listing.Pass] = result{r, e.To}
			}
		}
	case e.Read != nil && e.Read.Redo != "":
		h.replacements = append(h.replacements, e)
	case e.Read != nil:
		h.reads = append(h.reads, e)
		if e.Read.Final && e.Read.Pass == "" {
			h.frame(e.Read.Key).audit[h.Keepers[e.Read.Keeper]] = e
		}
	case e.Log != nil:
		h.logs = append(h.logs, e)
	case e.Control != nil:
		h.controls = append(h.controls, e)
	case e.Knock != nil:
		h.knocks = append(h.knocks, e)
	case e.Fault != nil:
		h.faults = append(h.faults, e)
	case e.Probe != nil:
		h.probes = append(h.probes, e)
	case e.Load > 0:
		h.loads = append(h.loads, e)
	}
}

func (h *history) addCatalog(e record.Event) {
	h.catalogs = append(h.catalogs, e)
	if e.Catalog.Final {
		h.finalCatalogs[e.Catalog.Keeper] = e
	}
	h.before[e.Catalog], h.latestCatalogs[e.Catalog.Keeper] = h.latestCatalogs[e.Catalog.Keeper], e
	h.eachNew(e, func(s record.Stream, f *frame) {
		state := s.State(f.Frame)
		f.wasHeld = f.wasHeld || state == "held"
		if f.saved.IsZero() && state == "saved" {
			f.saved = e.To
		}
		if f.claimed.IsZero() && (s.Has(f.Frame) || state == "held") {
			f.claimed = e.To
		}
	})
}

// frame finds a frame. One that the run does not have is a frame that was never sent.
func (h *history) frame(k record.Key) *frame {
	if frames := h.byStream[k.Stream]; k.Frame >= 0 && k.Frame < len(frames) {
		return frames[k.Frame]
	}
	return &frame{Key: k, audit: map[string]record.Event{}, results: map[string]result{}}
}

// eachKnown visits the frames that a catalog speaks of.
func (h *history) eachKnown(e record.Event, visit func(record.Stream, *frame)) {
	for _, s := range e.Catalog.Streams {
		frames := h.byStream[s.Stream]
		for _, f := range frames[:max(0, min(s.Known, len(frames)))] {
			visit(s, f)
		}
	}
}

// eachNew is eachKnown without the first frames of a stream, as far as the keeper's last catalog said just the same of them.
// A long run could not be judged otherwise.
func (h *history) eachNew(e record.Event, visit func(record.Stream, *frame)) {
	for _, s := range e.Catalog.Streams {
		old, frames := streamOf(h.before[e.Catalog], s.Stream), h.byStream[s.Stream]
		same := min(old.Known, agreeUntil(old.Unsaved, s.Unsaved), agreeUntil(old.Missing, s.Missing))
		for n := max(0, same); n < min(s.Known, len(frames)); n++ {
			visit(s, frames[n])
		}
	}
}

func agreeUntil(a, b record.Ranges) int {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	until := math.MaxInt
	for _, rest := range []record.Ranges{a, b} {
		if len(rest) > 0 {
			until = min(until, rest[0].From)
		}
	}
	return until
}

// streamOf is one stream of a catalog. If it is left out, nothing is known of it.
func streamOf(e record.Event, name string) record.Stream {
	if e.Catalog != nil {
		for _, s := range e.Catalog.Streams {
			if s.Stream == name {
				return s
			}
		}
	}
	return record.Stream{Stream: name}
}

func (h *history) finalState(f *frame) string {
	s := streamOf(h.finalCatalogs[h.keepers[0]], f.Stream)
	if r, ok := s.Unsaved.Find(f.Frame); ok && r.Reason != "" {
		return r.State + ", " + r.Reason
	}
	return s.State(f.Frame)
}

func (h *history) loadAt(t time.Time) float64 {
	if i := slices.IndexFunc(h.loads, func(e record.Event) bool { return e.To.After(t) }); i >= 0 {
		return h.loads[i].Load
	}
	return 0
}

func (h *history) tooBusyAt(t time.Time) bool {
	return h.Cores > 0 && h.loadAt(t) > busyLoad*float64(h.Cores)
}

// undecided says whether an offer got no answer, or the one that says to send it again.
func undecided(put record.Event) bool {
	return put.Put.Status == 0 || put.Put.Status == http.StatusInternalServerError
}

func mayHaveBeenTaken(put record.Event) bool { return undecided(put) || acknowledged(put) }

func acknowledged(put record.Event) bool { return put.Put.Status/100 == 2 }

// first is the frame's first offer that passes a test.
func (f *frame) first(test func(record.Event) bool) (record.Event, bool) {
	if i := slices.IndexFunc(f.puts, test); i >= 0 {
		return f.puts[i], true
	}
	return record.Event{}, false
}

// sentBy says whether the buffer may have had the frame at some time before t.
func (f *frame) sentBy(t time.Time) bool {
	put, ok := f.first(mayHaveBeenTaken)
	return ok && put.From.Before(t)
}

// offered says whether the buffer may have taken bytes with this sum as the frame.
func (f *frame) offered(sum string) bool {
	_, ok := f.first(func(put record.Event) bool { return put.Put.Sum == sum && mayHaveBeenTaken(put) })
	return ok
}

// at is the sum of what the audit read from a site's own disks, if anything.
func (f *frame) at(site string) string {
	if e, ok := f.audit[site]; ok {
		return e.Read.Sum
	}
	return ""
}

func (h *history) survived(f *frame) bool {
	return slices.ContainsFunc(h.sites, func(site string) bool { return f.at(site) != "" })
}
