package load

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// Whole says whether every keeper lists each stream's frames as lost, or as saved and at its site,
// from the first up to the number that upTo gives for the stream.
// It excuses a frame that was sent before strandedAt, if it is listed as unknown, or if it is saved and no keeper
// knows of a copy. The zero time excuses none.
func (l *Load) Whole(ctx context.Context, upTo func(record.Stream) int, strandedAt time.Time) bool {
	views := map[string][]record.Stream{} // each keeper's, by stream
	for _, keeper := range l.Client.Keepers() {
		c := l.catalog(ctx, keeper, false)
		if len(c.Streams) != len(l.Client.Streams) {
			return false
		}
		for _, s := range c.Streams {
			views[s.Stream] = append(views[s.Stream], s)
		}
	}
	for _, all := range views {
		if slices.ContainsFunc(all, func(s record.Stream) bool { return !l.wholeStream(s, all, upTo(s), strandedAt) }) {
			return false
		}
	}
	return true
}

// nowhere says whether every keeper lists a frame as missing, and knows of no copy.
func nowhere(views []record.Stream, frame int) bool {
	return !slices.ContainsFunc(views, func(s record.Stream) bool {
		r, _ := s.Missing.Find(frame)
		return r.Reason != "unknown"
	})
}

// wholeStream judges one keeper's view of a stream, among all the keepers' views.
func (l *Load) wholeStream(s record.Stream, views []record.Stream, frames int, strandedAt time.Time) bool {
	stranded := func(n int) bool {
		sent, ok := l.firstSent.Load(record.Key{Stream: s.Stream, Frame: n})
		unknown := s.State(n) == "unknown" || s.State(n) == "saved" && nowhere(views, n)
		return ok && sent.(time.Time).Before(strandedAt) && unknown
	}
	if s.SettledPrefix < frames && !stranded(s.SettledPrefix) {
		return false
	}
	for n := range frames {
		state := s.State(n)
		r, missing := s.Missing.Find(n)
		owed := state != "saved" && state != "lost" || missing && r.Reason != "lost"
		if owed && !stranded(n) {
			return false
		}
	}
	return true
}

// Sweep reads a sample of all the frames that each keeper lists as present, from its site's own disks.
func (l *Load) Sweep(ctx context.Context) {
	const samples = 25 // of each stream
	var keepers sync.WaitGroup
	for _, keeper := range l.Client.Keepers() {
		keepers.Go(func() {
			for _, s := range l.catalog(ctx, keeper, false).Streams {
				for _, n := range rand.Perm(s.Known)[:min(samples, s.Known)] {
					if s.Has(n) {
						l.read(ctx, record.Read{Key: record.Key{Stream: s.Stream, Frame: n}, Keeper: keeper, Local: true})
					}
				}
			}
		})
	}
	keepers.Wait()
}

func (l *Load) processed(ctx context.Context) bool {
	for _, keeper := range l.Client.Keepers() {
		for _, pass := range l.passes() {
			var state struct{ Complete bool }
			if json.Unmarshal(l.Client.Get(ctx, l.url(keeper, "/passes/"+pass)).Body, &state) != nil || !state.Complete {
				return false
			}
		}
	}
	return true
}

// awaitSettled takes the sites' word for when to audit, and for nothing else.
func (l *Load) awaitSettled(ctx context.Context, frames int) {
	ctx, cancel := context.WithTimeout(ctx, l.Settle)
	defer cancel()
	for api.Sleep(ctx, time.Second) {
		if l.Whole(ctx, func(record.Stream) int { return frames }, time.Time{}) && l.processed(ctx) {
			return
		}
	}
}

// audit reads every frame from each site's own disks, even those said to be lost, and every output.
// Then it asks every keeper for its catalog and its results.
func (l *Load) audit(ctx context.Context, frames int) {
	giveUp := time.Now().Add(min(l.Settle, 2*time.Minute))
	// insist tries again after a 503 or no answer, since those say nothing. Every try is on record.
	insist := func(try func() bool) {
		for !try() && time.Now().Before(giveUp) && api.Sleep(ctx, time.Second) {
		}
	}
	if l.Events {
		l.auditEvents(ctx, insist)
		giveUp = time.Now().Add(min(l.Settle, 2*time.Minute))
	}
	var sites sync.WaitGroup
	for _, keepers := range l.Client.Sites {
		sites.Go(func() {
			var readers errgroup.Group
			readers.SetLimit(48)
			for i, r := range l.auditReads(ctx, keepers[0], frames, insist) {
				r.Keeper, r.Final = keepers[i%len(keepers)], true
				readers.Go(func() error {
					insist(func() bool { status := l.read(ctx, r); return status != 0 && status != http.StatusServiceUnavailable })
					return nil
				})
			}
			_ = readers.Wait() // they return no errors
		})
	}
	sites.Wait()
	giveUp = time.Now().Add(30 * time.Second)
	for _, keeper := range l.Client.Keepers() {
		insist(func() bool { return l.catalog(ctx, keeper, true).Status == http.StatusOK })
		for _, pass := range l.passes() {
			insist(func() bool {
				_, ok := l.list(ctx, record.Listing{Keeper: keeper, Pass: pass, Final: true}, "")
				return ok
			})
		}
	}
}

func (l *Load) auditReads(ctx context.Context, keeper string, frames int, insist func(func() bool)) []record.Read {
	var reads []record.Read
	for _, stream := range l.Client.StreamNames() {
		for n := range frames {
			reads = append(reads, record.Read{Key: record.Key{Stream: stream, Frame: n}, Local: true})
		}
	}
	for _, pass := range l.passes() {
		insist(func() bool {
			results, ok := l.list(ctx, record.Listing{Keeper: keeper, Pass: pass}, "")
			for _, r := range results {
				if r.Status == "ok" {
					reads = append(reads, record.Read{Key: r.Key, Pass: pass})
				}
				if r.ReplacedIn != "" {
					reads = append(reads, record.Read{Key: r.Key, Pass: pass, Redo: r.ReplacedIn})
				}
			}
			return ok
		})
	}
	return reads
}
