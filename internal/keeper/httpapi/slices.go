package httpapi

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/feed"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// feedTick is how often the view is looked at for the feed's readers, however many there are.
	feedTick = watch.Tick / 4
	// feedHold is how long a request waits for a slice. The reader then asks again.
	feedHold = 2 * time.Second
	// noRun stands for the run of a cluster that has had none.
	noRun = frame.FileRun
)

func (a *API) routeFeed() {
	inTouch := func(r *http.Request, _ request.Target) error {
		return a.watch.UpToDate(r.Context(), watch.InTouch(watch.OnFrames))
	}
	a.report("GET /v1/slices", watch.OnFrames, inTouch, a.nextSlice)
}

// A subscriber is one request to the feed.
type subscriber struct {
	*API
	feed.Reader
	streams []string // in order, or nil for all
}

// nextSlice answers with a reader's next time slice. The first request does not wait for one.
func (a *API) nextSlice(w http.ResponseWriter, r *http.Request, _ request.Target) error {
	s, err := a.subscribe(r.URL.Query())
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	if s.Named && a.watch.RunRecord(s.Run).Deleted() {
		return wire.Errorf(http.StatusGone, "run %d was deleted", s.Run)
	}
	ctx, cancel := context.WithTimeout(r.Context(), feedHold)
	defer cancel()
	step := s.step()
	for step.Slice == nil && !step.Ended && r.URL.Query().Get("after") != "" && clock.Sleep(ctx, feedTick) {
		step = s.step()
	}
	if step.Cursor = s.String(); step.Slice != nil && r.URL.Query().Get("sources") == "true" {
		step.Sources = a.sliceSources(r, *step.Slice)
	}
	w.Header().Set("Cache-Control", "no-store")
	return wire.WriteJSON(w, http.StatusOK, step)
}

// sliceSources gives an address at each store that has some of a slice's frames, at this site if it can. It leaves out
// stores that do not answer at once, and frames of which a store may have other bytes than those to be served.
func (a *API) sliceSources(r *http.Request, slice client.SliceNotice) (sources []string) {
	view, streams := a.feedRun(slice.Run).view, map[*cluster.Node][]string{}
	for _, stream := range slice.Streams {
		name := frame.Series{Run: slice.Run, Stream: stream}
		var store *cluster.Node
		for _, h := range view.Holders(name) {
			if serves(h) && h.Good().Has(slice.Frame) && (store == nil || h.Location == a.Self.Location) {
				store = h.Node
			}
		}
		here, there := view.Archived(name)
		doubtful := view.Summary(name).Conflicts.Union(here.Frames).Union(there.Frames)
		if store != nil && !doubtful.Has(slice.Frame) {
			streams[store] = append(streams[store], stream)
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), watch.Promptly)
	defer cancel()
	wanted := protocol.SliceRequest{Run: slice.Run, Frame: slice.Frame, Reader: wire.Bearer(r)}
	tickets, _ := watch.AskAll(ctx, a.Client, protocol.SliceTicket, slices.Collect(maps.Keys(streams)), wanted)
	for _, ticket := range tickets {
		query := url.Values{
			"streams": {strings.Join(streams[ticket.Node], ",")}, "reader": {wanted.Reader}, "ticket": {ticket.Value},
		}
		sources = append(sources, "https://"+ticket.Node.Now().Addr+wanted.Path()+"?"+query.Encode())
	}
	return sources
}

func serves(h catalog.Holder) bool { return h.Up && h.Role == cluster.Store }

func (a *API) subscribe(query url.Values) (s *subscriber, err error) {
	every, err := strconv.ParseUint(cmp.Or(query.Get("every"), "1"), 10, 32)
	if err != nil || every == 0 {
		return nil, wire.Errorf(http.StatusBadRequest, "every must be a whole number from 1 on")
	}
	s = &subscriber{API: a, Reader: feed.Reader{Every: uint32(every), Named: query.Has("run")}}
	if s.Run = noRun; s.Named {
		if s.Run, err = frame.ParseRun(query.Get("run")); err != nil {
			return nil, err
		}
	}
	if query.Has("streams") {
		known := slices.Concat(a.Config.Streams(), a.feedRun(s.Run).view.Streams(s.Run))
		if s.streams, err = task.MatchStreams(strings.Split(query.Get("streams"), ","), known); err != nil {
			return nil, err
		}
	}
	return s, s.resume(query.Get("after"))
}

// resume takes up a cursor, or with none finds where a new reader begins.
func (s *subscriber) resume(after string) error {
	if after == "" {
		s.Level = clock.Now().UnixMilli()
		if live, found := s.watch.LiveRun(); found && !s.Named {
			s.join(live)
		}
		return nil
	}
	cursor, err := feed.ParseCursor(after)
	if err == nil && s.Named && cursor.Run != s.Run {
		return wire.Errorf(http.StatusBadRequest, "the cursor is one of run %d", cursor.Run)
	}
	s.Cursor = cursor
	return err
}

// join begins with the live run, or else the newest that has begun. So those that were opened early are still to come.
func (s *subscriber) join(live uint64) {
	for _, id := range append([]uint64{live}, s.watch.NewestFirst()...) {
		if run := s.look(id); run.Begun() {
			s.Join(run, clock.Now())
			return
		}
	}
}

func (s *subscriber) step() client.FeedStep {
	run := s.look(s.Run)
	if slice := s.Step(run, clock.Now()); slice != nil {
		return client.FeedStep{Slice: slice}
	}
	if s.Named {
		return client.FeedStep{Ended: s.Finished(run)}
	}
	if live := s.feedRun(s.Run).live; live != noRun && live != s.Run && (s.Finished(run) || s.Idle(run)) {
		if next := s.look(s.successor(live)); next.Begun() {
			s.Enter(next)
		}
	}
	return client.FeedStep{}
}

// successor is the first of the runs after the reader's that has begun, or else the live one.
func (s *subscriber) successor(live uint64) uint64 {
	next := live
	for _, id := range s.watch.NewestFirst() {
		if record := s.watch.RunRecord(id); record.Sequence <= s.Sequence && record.Ended {
			break
		} else if record.Sequence > s.Sequence && s.look(id).Begun() {
			next = id
		}
	}
	return next
}

// look is a run as the reader wants it.
func (s *subscriber) look(id uint64) feed.Run {
	found := s.feedRun(id)
	run := found.Run
	if found.restored && !s.Named { // it is not being taken
		run.Streams = nil
	} else if s.streams != nil {
		run.Streams = slices.DeleteFunc(slices.Clone(run.Streams), func(stream feed.Stream) bool {
			_, wanted := slices.BinarySearch(s.streams, stream.Name)
			return !wanted
		})
	}
	return run
}

// A fedRun is one look at a run, which all its readers share.
type fedRun struct {
	feed.Run
	view     *catalog.Facts
	restored bool
	live     uint64 // the run that was being taken then
}

// fedRuns has the looks of the present feedTick.
type fedRuns struct {
	sync.Mutex
	since time.Time
	runs  map[uint64]fedRun
}

func (a *API) feedRun(id uint64) fedRun {
	a.fed.Lock()
	defer a.fed.Unlock()
	if a.fed.runs == nil || time.Since(a.fed.since) >= feedTick {
		a.fed.since, a.fed.runs = time.Now(), map[uint64]fedRun{}
	}
	run, known := a.fed.runs[id]
	if !known {
		run = a.lookForFeed(id)
		a.fed.runs[id] = run
	}
	return run
}

func (a *API) lookForFeed(id uint64) fedRun {
	view := a.watch.Snapshot(id)
	record, _ := view.Run(id)
	run := fedRun{Run: feed.Run{Number: id, Sequence: record.Sequence, Ended: record.Ended || record.Deleted()}}
	run.view, run.live = view, noRun
	if live, found := a.watch.LiveRun(); found {
		run.live = live
	}
	_, run.restored = record.Parameters[client.RestoredFrom]
	if id == noRun || record.Deleted() {
		return run
	}
	owed := view.Owed(id)
	for _, name := range view.RawSeries(id) {
		s, summary := feed.Stream{Name: name.Stream, Owed: owed(name.Stream)}, view.Summary(name)
		for _, h := range view.Holders(name) {
			if serves(h) {
				s.Readable = s.Readable.Union(h.Good())
			}
		}
		s.Readable, s.Lost = s.Readable.Intersect(s.Owed), summary.Lost.Intersect(s.Owed)
		s.Archived = summary.ArchivedHere.Union(summary.ArchivedThere).Minus(s.Readable)
		run.Streams = append(run.Streams, s)
	}
	return run
}
