package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// listResults writes a line for each result, but for those beyond the run's end. With follow, it goes on until the pass
// is over.
func (a *API) listResults(w http.ResponseWriter, r *http.Request, t request.Target) error {
	follow := r.URL.Query().Get("follow") == "true"
	// A follower of the prompt pass may come before its run.
	if _, err := a.Progress.Pass(r.Context(), t); err != nil &&
		(t.Pass != frame.Prompt || !follow && errors.Is(err, watch.ErrNoRun)) {
		return err
	}
	after, err := parseCursor(listingID(a.Config.Name, t.Run, t.Pass), r.URL.Query().Get("after"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "after: %w", err)
	}
	w.Header().Set("Content-Type", "application/jsonl")
	l := &listing{
		API: a, target: t, w: w, cursor: after, inputs: r.URL.Query().Get("inputs") == "true",
		beyondEnd: r.URL.Query().Get("beyond_end") == "true", written: make(chan struct{}, 1),
		allowed: func() error { return a.Server.Allows(r, auth.Read, r.URL.Path) },
	}
	if err := l.list(r.Context(), false); err != nil || !follow {
		return err
	}

	ctx, stop := context.WithCancel(r.Context())
	var flushing sync.WaitGroup
	flushing.Go(func() {
		defer stop()
		l.flushUntilOver(ctx)
	})
	err = l.list(ctx, true)
	stop()
	flushing.Wait()
	if !l.over {
		return errors.Join(err, r.Context().Err()) // an orderly end would say that the pass is over
	}
	return l.list(r.Context(), false)
}

// A listing is results on their way to one reader.
type listing struct {
	*API
	target request.Target
	cursor cursor
	inputs bool // each result is to list them
	over   bool
	end    uint32 // the run's, when it was last looked up
	// owed is set if the run has ended and its streams may have extents. The plan then says which tasks it has.
	owed task.Owed
	plan task.Plan
	// beyondEnd has the run listed as if it had no end. That lets `butterfly redo` find the results which a corrected
	// end would bring back. It is off because they are no part of the pass. Turn it on to audit a worker. See
	// journal/bugs/bug-879-redo-passes-over-hidden-results.md.
	beyondEnd bool
	// allowed checks the reader's token again, since a followed listing can outlast it.
	allowed func() error

	writing sync.Mutex
	w       http.ResponseWriter
	unsent  bool
	written chan struct{}
}

func (l *listing) list(ctx context.Context, follow bool) error {
	if err := l.checkEnd(); err != nil {
		return err
	}
	// A follower is mostly idle, and reads results that are in memory anyway.
	var page int64
	if !follow {
		page = pageMemory
	}
	if err := wire.Reserve(ctx, page); err != nil {
		return err
	}
	lines := json.NewEncoder(l.w)
	judge := inquirer{API: l.API, run: l.target.Run, pass: l.target.Pass, follow: follow}
	write := func(r results.Result, position string) error {
		next, listed, err := l.advance(r, position)
		if err != nil || !listed {
			return err
		}
		inquiry := judge.about(position)
		if err := l.reserveForResult(ctx, r, l.inputs, page+int64(len(inquiry.Judged))*entryMemory); err != nil {
			return err
		}
		if follow {
			defer func() { inquiry.Forget(); _ = wire.Reserve(ctx, 0) }() // giving back cannot fail
		}
		result, err := inquiry.Public(ctx, r)
		if err != nil {
			return err
		}
		if l.inputs {
			result.Inputs, _ = l.Lineage.InputsOf(ctx, r)
		}
		result.Cursor, l.cursor = next.String(), next
		l.writing.Lock()
		defer l.writing.Unlock()
		l.unsent = true
		defer clock.Wake(l.written)
		return lines.Encode(result)
	}
	err := l.db.List(ctx, l.target.Run, l.target.Pass, l.cursor.position, follow, write)
	if err != nil {
		return l.explain(err)
	}
	return l.checkEnd()
}

// advance gives the cursor that follows a result. It moves the listing there at once if the result is not to be listed.
func (l *listing) advance(r results.Result, position string) (next cursor, listed bool, _ error) {
	first := l.db.Plan(r.Key.Run, r.Key.Pass).First(r.Key.N)
	inRun := func() bool {
		if l.owed == nil {
			return first < l.end
		}
		return l.plan.Tasks(r.Key.Stream, l.owed).Has(r.Key.N)
	}
	if !inRun() { // the end may have been corrected since
		if err := l.checkEnd(); err != nil {
			return next, false, err
		}
	}
	next = l.cursor
	if listed = inRun(); listed == (first < l.end) {
		next.pass(position, first, l.end)
	} else { // the stream's own extent has decided, so the run's end may move
		next.position = position
	}
	if !listed {
		l.cursor = next
	}
	return next, listed, nil
}

// An inquirer renews a listing's inquiry, since a follower must not go by old news, nor a long listing remember all.
// Each new one takes a snapshot, so results that came together share one.
type inquirer struct {
	*API
	run    uint64
	pass   string
	follow bool

	inquiry    *lineage.Inquiry
	known      uint64 // how many results the pass had when that began
	filesAsked time.Time
}

func (i *inquirer) about(position string) *lineage.Inquiry {
	place, _ := strconv.ParseUint(position, 10, 64) // the DB has just written it
	last, old := i.inquiry, time.Since(i.filesAsked) >= keepAlive
	if last != nil && len(last.Judged) <= task.MaxInputs && (!i.follow || place <= i.known) {
		return last
	}
	i.known = i.db.Count(i.run, i.pass)
	if i.inquiry = i.Lineage.Inquire(i.run); old {
		i.filesAsked = time.Now()
	} else {
		i.inquiry.Files = last.Files // a file of this run would be judged anew for every result
	}
	return i.inquiry
}

// explain gives a status to what ended a listing.
func (l *listing) explain(err error) error {
	var gap results.GapError
	switch {
	case errors.As(err, &gap):
		rest := l.cursor
		rest.position = strconv.FormatUint(gap.To, 10)
		const text = "%w; list the rest after the cursor %s, and reprocess the run under a new name"
		return wire.Errorf(http.StatusGone, text, gap, rest)
	case errors.Is(err, results.ErrCursor):
		return wire.Errorf(http.StatusBadRequest, "after: %w", err)
	case wire.Status(err) == http.StatusConflict, wire.Status(err) == http.StatusTooManyRequests:
		return err
	default:
		return wire.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
}

// checkEnd looks up the run's end, and fails if the reader has been given other results than that calls for.
func (l *listing) checkEnd() error {
	l.end, l.owed = noEnd, nil
	if run := l.watch.RunRecord(l.target.Run); run.Ended && !l.beyondEnd {
		if l.end = run.Frames; len(run.Bounds) > 0 || !run.JoinersOweAll {
			l.owed = l.Lineage.OwedTo(l.target.Run)
			l.plan = l.db.Plan(l.target.Run, l.target.Pass).WithStreams(l.watch.StreamsOf(l.target.Run))
		}
	}
	if err := l.cursor.check(l.end); err != nil {
		return wire.Errorf(http.StatusConflict, "%w", err)
	}
	return nil
}

// flushUntilOver flushes a followed listing until its pass is over, its reader has gone, its token has expired, its run
// is deleted, or the keeper has fallen behind.
func (l *listing) flushUntilOver(ctx context.Context) {
	var checked time.Time
	marked := l.w.Header().Get(client.BehindHeader) != ""
	for ok := true; ok && !l.over; ok = l.awaitFlush(ctx, checked) {
		due := time.Since(checked) >= keepAlive
		if due {
			pass, _ := l.Progress.Pass(ctx, l.target)
			// The header has gone, so breaking off is the only way left to refuse. The reader asks again, and is told
			// why.
			if l.watch.RunRecord(l.target.Run).Deleted() || l.allowed() != nil {
				return
			}
			if !marked &&
				(l.watch.UpToDate(ctx, watch.InTouch(watch.OnResults)) != nil ||
					pass.Over() && l.watch.UpToDate(ctx, watch.Confirmed(watch.OnResults, l.target.Run)) != nil) {
				return
			}
			l.over, checked = pass.Over(), time.Now()
		}
		if l.flush(due) != nil {
			return
		}
	}
}

// awaitFlush waits until a line has been written, or the pass is to be checked again.
func (l *listing) awaitFlush(ctx context.Context, checked time.Time) bool {
	flushed := time.Now()
	return clock.SleepUntil(ctx, l.written, keepAlive-time.Since(checked)) && clock.Pace(ctx, flushed, flushGap)
}

func (l *listing) flush(evenIfIdle bool) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if !l.unsent {
		if !evenIfIdle {
			return nil
		}
		if _, err := fmt.Fprintln(l.w); err != nil {
			return err
		}
	}
	l.unsent = false
	return http.NewResponseController(l.w).Flush()
}

const (
	// A followed listing is flushed at most every flushGap, and gets a blank line every
	// keepAlive, so that its reader can tell a quiet pass from a dead keeper.
	flushGap  = 5 * time.Millisecond
	keepAlive = time.Second
)

// describedAtOnce bounds the inputs of one result that a keeper is looking up.
const describedAtOnce = 16

// getResult answers with one result, its inputs, and their checksums.
func (a *API) getResult(w http.ResponseWriter, r *http.Request, key request.Target) error {
	committed, err := a.committed(r.Context(), key)
	if err != nil {
		return err
	}
	listed := r.URL.Query().Get("inputs") != "false"
	if err := a.reserveForResult(r.Context(), committed, listed, 0); err != nil {
		return err
	}
	result, err := a.Lineage.PublicResult(r.Context(), committed)
	if err != nil {
		return err
	}
	var keys []frame.Key
	if listed {
		result.Inputs, keys = a.Lineage.InputsOf(r.Context(), committed)
	}
	var lookups errgroup.Group
	lookups.SetLimit(describedAtOnce)
	for i, key := range keys {
		if !result.Inputs[i].Missing && r.Context().Err() == nil {
			lookups.Go(func() error { result.Inputs[i].Checksum = a.Lineage.ChecksumOf(r.Context(), key); return nil })
		}
	}
	_ = lookups.Wait() // none fails
	return wire.WriteJSON(w, http.StatusOK, result)
}
