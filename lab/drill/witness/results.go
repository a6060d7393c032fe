package witness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
)

// silenceLimit is how long a listing may give no byte. Keepers send blank lines more often.
const silenceLimit = 15 * time.Second

// follow is a client that stays with one keeper, and resumes where it was cut off.
func (o *Observer) follow(ctx context.Context, keeper int, run workload.Run, pass string) {
	begins := o.Plan.Closes(run.First - 1)
	for _, r := range o.Plan.Reprocessings {
		if r.Pass == pass {
			begins = r.At
		}
	}
	l := o.newListing(keeper, run.Number, pass)
	l.Followed = true
	cursor, pause := "", begins-o.elapsed()
	for clock.Sleep(ctx, pause) {
		l.Exchange = o.list(ctx, l, "?follow=true&after="+url.QueryEscape(cursor), &cursor)
		if pause = 200 * time.Millisecond; l.OK() { // the pass is complete, unless a lost frame turns up
			pause = time.Second
		}
	}
	o.Record(history.Event{Listing: l})
}

func (o *Observer) newListing(keeper int, run uint64, pass string) *history.Listing {
	return &history.Listing{Source: o.source(keeper), Run: run, Pass: pass, Frames: map[string]frame.Set{}}
}

// list adds one answer to a listing.
func (o *Observer) list(ctx context.Context, l *history.Listing, query string, cursor *string) history.Exchange {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(silenceLimit, cancel)
	defer watchdog.Stop()
	address := fmt.Sprintf("%s/v1/runs/%d/passes/%s/results%s", o.keepers[l.Keeper], l.Run, l.Pass, query)
	return o.do(ctx, http.MethodGet, address, nil, func(body io.Reader) error {
		lines := json.NewDecoder(watched{body, watchdog})
		for {
			var r client.Result
			if err := lines.Decode(&r); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			*cursor = r.Cursor
			o.results.add(l, r)
		}
	})
}

type watched struct {
	io.Reader
	watchdog *time.Timer
}

func (w watched) Read(p []byte) (int, error) {
	w.watchdog.Reset(silenceLimit)
	return w.Reader.Read(p)
}

// results remembers the lines that were recorded, so as to record each once.
type results struct {
	*Session
	mu       sync.Mutex
	recorded map[uint64]struct{} // sums of lines
	done     map[frame.Series]frame.Set
	failed   map[frame.Series]frame.Set
}

// maxTwice bounds the evidence against a listing that repeats itself.
const maxTwice = 100

func newResults(s *Session) *results {
	return &results{Session: s, recorded: map[uint64]struct{}{}, done: map[frame.Series]frame.Set{}, failed: map[frame.Series]frame.Set{}}
}

func (rs *results) add(l *history.Listing, r client.Result) {
	series := frame.Series{Run: l.Run, Pass: l.Pass, Stream: r.Stream}
	key := history.Key(series.At(r.Frame))
	if l.Frames[r.Stream].Has(r.Frame) && len(l.Twice) < maxTwice {
		l.Twice = append(l.Twice, key)
	}
	l.Frames[r.Stream] = l.Frames[r.Stream].With(r.Frame)

	line := workload.Sum(fmt.Appendln(nil, key, r.Status, r.Attempt, r.Site, r.OutputLost))
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if _, again := rs.recorded[line]; again {
		return
	}
	rs.recorded[line] = struct{}{}
	rs.done[series] = rs.done[series].With(r.Frame)
	if r.Status != client.OK {
		rs.failed[series] = rs.failed[series].With(r.Frame)
	}
	rs.Record(history.Event{Result: &history.Result{
		Source: l.Source, Key: key, Got: history.Now(), Status: r.Status, Attempt: r.Attempt, By: r.Site, OutputLost: r.OutputLost,
	}})
}

// outputs is the frames that were listed with a successful result.
func (rs *results) outputs(s frame.Series) frame.Set {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.done[s].Minus(rs.failed[s])
}

// cover reports whether the frames, by stream, have a result in every pass of their run.
func (rs *results) cover(run uint64, frames map[string]frame.Set) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, pass := range rs.Plan.Passes(run) {
		for stream, set := range frames {
			if !set.Minus(rs.done[frame.Series{Run: run, Pass: pass, Stream: stream}]).Empty() {
				return false
			}
		}
	}
	return true
}
