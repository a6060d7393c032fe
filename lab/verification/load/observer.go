package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// observe starts clients that each take a step every so often. Once audited is closed, each takes one more.
func (l *Load) observe(ctx context.Context, observers *sync.WaitGroup, audited <-chan struct{}) {
	every := func(gap time.Duration, step func()) {
		observers.Go(func() {
			for last := false; !last; step() {
				select {
				case <-ctx.Done():
					return
				case <-audited:
					last = true
				case <-time.After(gap):
				}
			}
		})
	}
	every(2*time.Second, l.recordLoadAverage)
	keepers := l.Client.Keepers()
	for _, keeper := range keepers {
		every(250*time.Millisecond, func() { l.catalog(ctx, keeper, false) })
		every(200*time.Millisecond, func() { l.spotCheck(ctx, keeper) })
		every(30*time.Second, func() { l.list(ctx, record.Listing{Keeper: keeper, Pass: "prompt"}, "") })
	}
	if l.Events {
		every(300*time.Millisecond, l.eventFollower(ctx, keepers))
	}
	for _, pass := range l.passes() {
		every(300*time.Millisecond, l.follower(ctx, "roaming", pass, keepers...))
		for _, keeper := range keepers {
			every(300*time.Millisecond, l.follower(ctx, keeper, pass, keeper))
		}
	}
}

func (l *Load) catalog(ctx context.Context, keeper string, final bool) record.Catalog {
	from := time.Now()
	a := l.Client.Get(ctx, l.url(keeper, "/catalog"))
	c := record.Catalog{Keeper: keeper, Status: a.Status, Final: final}
	if a.OK() && json.Unmarshal(a.Body, &c) != nil {
		l.unreadable(from, keeper, a)
		c = record.Catalog{Keeper: keeper}
	}
	l.Record.Add(record.Event{Span: record.Since(from), Catalog: &c})
	return c
}

func (l *Load) unreadable(from time.Time, keeper string, a api.Answer) {
	l.Record.Add(record.Event{Span: record.Since(from), Probe: &record.Probe{Check: "contract", What: keeper + " gave an unreadable answer: " + a.String()}})
}

// spotCheck reads one of the newest frames that a site has just claimed from its own disks, and any older one from anywhere.
func (l *Load) spotCheck(ctx context.Context, keeper string) {
	c := l.catalog(ctx, keeper, false)
	if len(c.Streams) == 0 {
		return
	}
	s := c.Streams[rand.IntN(len(c.Streams))]
	if s.Known == 0 {
		return
	}
	if n := max(0, s.Known-1-rand.IntN(3)); s.Has(n) {
		l.read(ctx, record.Read{Key: record.Key{Stream: s.Stream, Frame: n}, Keeper: keeper, Local: true})
	}
	l.read(ctx, record.Read{Key: record.Key{Stream: s.Stream, Frame: rand.IntN(s.Known)}, Keeper: keeper})
}

// follower returns a step that resumes from its last cursor at the next of the keepers, and reads the newest output.
func (l *Load) follower(ctx context.Context, name, pass string, keepers ...string) func() {
	cursor, turn := "", 0
	return func() {
		turn++
		keeper := keepers[turn%len(keepers)]
		results, _ := l.list(ctx, record.Listing{Keeper: keeper, Pass: pass, Follower: name}, cursor)
		if len(results) == 0 {
			return
		}
		newest := results[len(results)-1]
		if cursor = newest.Cursor; newest.Status == "ok" {
			l.read(ctx, record.Read{Key: newest.Key, Keeper: keeper, Pass: pass})
		}
	}
}

func (l *Load) list(ctx context.Context, listing record.Listing, after string) ([]record.Result, bool) {
	path := "/passes/" + listing.Pass + "/results"
	if after != "" {
		path += "?after=" + url.QueryEscape(after)
	}
	from := time.Now()
	a := l.Client.Get(ctx, l.url(listing.Keeper, path))
	if !a.OK() {
		return nil, false
	}
	for lines := json.NewDecoder(bytes.NewReader(a.Body)); lines.More(); {
		var r record.Result
		if lines.Decode(&r) != nil {
			l.unreadable(from, listing.Keeper, a)
			return nil, false
		}
		listing.Results = append(listing.Results, r)
	}
	if len(listing.Results) > 0 || listing.Follower == "" {
		l.Record.Add(record.Event{Span: record.Since(from), Listing: &listing})
	}
	return listing.Results, true
}

func (l *Load) read(ctx context.Context, r record.Read) int {
	path := framePath(r.Key)
	if r.Pass != "" {
		path = "/passes/" + cmp.Or(r.Redo, r.Pass) + path
	}
	if r.Local {
		path += "?local=true"
	}
	from := time.Now()
	a := l.Client.Get(ctx, l.url(r.Keeper, path))
	if r.Status = a.Status; r.Status == http.StatusOK {
		r.Sum = record.Sum(a.Body)
		if r.Pass != "" && json.Unmarshal(a.Body, &r.Output) != nil {
			r.Output = nil // which the judge takes for a wrong output
		}
	}
	l.Record.Add(record.Event{Span: record.Since(from), Read: &r})
	return r.Status
}
