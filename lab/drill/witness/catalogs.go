package witness

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
)

// askCatalog records one answer, unless the drill itself broke it off.
func (o *Observer) askCatalog(ctx context.Context, keeper int, run uint64) bool {
	var answer client.Catalog
	c := history.Catalog{Source: o.source(keeper), Run: run, Observer: o.share.Index}
	c.Exchange = o.get(ctx, askTimeout, fmt.Sprintf("%s/v1/runs/%d/catalog", o.keepers[keeper], run), decodeInto(&answer))
	if c.Status == 200 && (answer.Site != o.site || answer.Run != run) {
		c.Status, c.Error = 0, fmt.Sprintf("got the catalog of run %d at %q", answer.Run, answer.Site)
	}
	if !answer.AsOf.IsZero() {
		c.AsOf = history.FromWall(answer.AsOf)
	}
	if ctx.Err() == nil {
		o.catalogs.record(c, answer.Streams)
	}
	return c.Answered()
}

// catalogs keeps each keeper's last answer, so as to record only what changed.
type catalogs struct {
	*Session
	mu   sync.Mutex
	last map[keeperRun]*lastCatalog
	// ids are those of the entries lately spelt out, by their text.
	ids    map[string]int
	lastID int
}

// maxIDs is several seconds' worth. Forgetting them only costs room in the history.
const maxIDs = 1 << 15

type keeperRun struct {
	keeper int
	run    uint64
}

type lastCatalog struct {
	entries map[string]history.Entry // by stream
	failed  bool                     // a later request got no answer
}

func newCatalogs(s *Session) *catalogs {
	return &catalogs{Session: s, last: map[keeperRun]*lastCatalog{}, ids: map[string]int{}}
}

func (cs *catalogs) of(keeper int, run uint64) *lastCatalog {
	if cs.last[keeperRun{keeper, run}] == nil {
		cs.last[keeperRun{keeper, run}] = &lastCatalog{failed: true}
	}
	return cs.last[keeperRun{keeper, run}]
}

// record holds the lock while it writes, since differences must stay in order.
func (cs *catalogs) record(c history.Catalog, streams []client.StreamCatalog) {
	entries := make(map[string]history.Entry, len(streams))
	for _, s := range streams {
		entries[s.Stream] = history.Entry{
			Known: s.Known, SavedPrefix: s.SavedPrefix, SettledPrefix: s.SettledPrefix,
			Unsaved: gaps(s.Unsaved), Missing: gaps(s.Missing), Conflicts: s.Conflicts,
		}
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	last := cs.of(c.Keeper, c.Run)
	if last.failed = !c.Answered(); !last.failed {
		c.Changes, last.entries = cs.changes(last.entries, entries), entries
	}
	cs.Record(history.Event{Catalog: &c})
}

func gaps(in []client.Gap) []history.Gap {
	out := make([]history.Gap, len(in))
	for i, g := range in {
		out[i] = history.Gap{From: g.From, To: g.To, State: g.State, Reason: g.Reason}
	}
	return out
}

// changes takes a stream that is left out as one of which nothing is known.
func (cs *catalogs) changes(before, after map[string]history.Entry) []history.Change {
	streams := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(streams)
	var out []history.Change
	if len(cs.ids) > maxIDs {
		clear(cs.ids)
	}
	place := map[int]int{} // in out, by ID
	for _, stream := range slices.Compact(streams) {
		entry := after[stream]
		if equal(entry, before[stream]) {
			continue
		}
		text, _ := json.Marshal(entry) // numbers and strings: it cannot fail
		change := history.Change{Streams: stream, ID: cs.ids[string(text)]}
		if change.ID == 0 {
			cs.lastID++
			cs.ids[string(text)], change.ID, change.Entry = cs.lastID, cs.lastID, &entry
		}
		if i, ok := place[change.ID]; ok {
			out[i].Streams += " " + stream
		} else {
			place[change.ID], out = len(out), append(out, change)
		}
	}
	return out
}

func equal(a, b history.Entry) bool {
	return a.Known == b.Known && a.SavedPrefix == b.SavedPrefix && a.SettledPrefix == b.SettledPrefix &&
		slices.Equal(a.Unsaved, b.Unsaved) && slices.Equal(a.Missing, b.Missing) && slices.Equal(a.Conflicts, b.Conflicts)
}

func (cs *catalogs) silent(keeper int, run uint64) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.of(keeper, run).failed
}

// here is the frames that a keeper has just said are at its site.
func (cs *catalogs) here(keeper int, s frame.Series) frame.Set {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if last := cs.of(keeper, s.Run); !last.failed {
		return last.entries[s.Stream].Here()
	}
	return nil
}

// finished reports whether a keeper says that each of a run's frames is saved
// and at its site, or lost. If so, it gives the former, by stream.
func (cs *catalogs) finished(keeper int, run workload.Run) (map[string]frame.Set, bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	last := cs.of(keeper, run.Number)
	here := map[string]frame.Set{}
	for _, stream := range cs.Plan.Streams {
		e := last.entries[stream]
		if last.failed || int(e.SettledPrefix) < run.Frames || !e.Saved().Equal(e.Here()) {
			return nil, false
		}
		here[stream] = e.Here()
	}
	return here, true
}
