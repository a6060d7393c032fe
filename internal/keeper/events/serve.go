package events

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// A follower's keeper looks for new events every followGap, and shows that it is alive every keepAlive.
	followGap, keepAlive = 100 * time.Millisecond, time.Second
	// pageMemory is what a reader reserves for one page of events.
	pageMemory = 256 << 10
)

// Confirm says why this keeper may lack an event that another has shown, or is nil.
func (l *Log) Confirm(r *http.Request, _ request.Target) error {
	if err := l.watch.UpToDate(r.Context(), watch.InTouch(watch.OnResults)); err != nil {
		return err
	}
	return l.db.CatchUp(r.Context())
}

// GetEvents writes a line for each event. With follow, it goes on for as long as the keeper is in touch.
func (l *Log) GetEvents(w http.ResponseWriter, r *http.Request, _ request.Target) error {
	query := r.URL.Query()
	out := &listing{db: l.db, w: w, cursor: query.Get("after"), behind: w.Header().Get(client.BehindHeader) != ""}
	if query.Has("since") {
		var err error
		if out.since, err = time.Parse(time.RFC3339, query.Get("since")); err != nil {
			return wire.Errorf(http.StatusBadRequest, "since: write a time such as 2027-03-01T14:00:00Z")
		}
	}
	w.Header().Set("Content-Type", "application/jsonl")
	if err := out.list(r.Context()); err != nil || query.Get("follow") != "true" || out.behind {
		return err
	}
	// Once the header has gone, an error breaks the listing off. The reader asks again, and is told why.
	for {
		inTouch := l.watch.UpToDate(r.Context(), watch.InTouch(watch.OnResults))
		err := cmp.Or(l.Server.Allows(r, auth.Read, r.URL.Path), inTouch)
		if err == nil {
			err = out.follow(r.Context())
		}
		if err != nil {
			return err
		}
	}
}

// A listing is events on their way to one reader.
type listing struct {
	db *resultdb.DB
	w  http.ResponseWriter
	// behind says that the keeper could not confirm that it has the whole log.
	behind bool
	since  time.Time
	cursor string                // of the last event that was written or passed over
	listed resultdb.EventVersion // the last that was listed to its end
}

// follow lists new events for a keepAlive, and then writes a blank line if there were none.
func (l *listing) follow(ctx context.Context) error {
	controller, before := http.NewResponseController(l.w), l.cursor
	err := controller.Flush()
	for began := time.Now(); err == nil && time.Since(began) < keepAlive; {
		if !clock.Tick(ctx, followGap) {
			return ctx.Err()
		}
		if l.db.EventVersion() != l.listed {
			err = errors.Join(l.list(ctx), controller.Flush())
		}
	}
	if err == nil && (l.cursor == before || !l.since.IsZero()) {
		_, err = fmt.Fprintln(l.w)
	}
	return err
}

// list writes the events that the log has after the cursor, once they are in a backup.
func (l *listing) list(ctx context.Context) error {
	s, err := newSnapshot(l.db.Events())
	if err != nil {
		return err
	}
	next, err := s.after(l.cursor)
	if err != nil {
		return l.refusal(err)
	}
	if next <= s.Last {
		if err := l.db.AwaitEventBackup(ctx, s.version); err != nil {
			return wire.Errorf(http.StatusServiceUnavailable, "%w", err)
		}
		if err := l.write(ctx, s, next); err != nil {
			return err
		}
	}
	l.listed = s.version
	return nil
}

func (l *listing) write(ctx context.Context, s snapshot, next uint64) error {
	if err := wire.Reserve(ctx, pageMemory); err != nil {
		return err
	}
	for lines := json.NewEncoder(l.w); next <= s.Last; {
		events, err := s.from(next)
		if err != nil {
			return err
		}
		for _, stored := range events {
			e := stored.public()
			if next, l.cursor = next+1, e.Cursor; e.Time.Before(l.since) {
				continue
			}
			if err := lines.Encode(e); err != nil {
				return err
			}
		}
	}
	return wire.Reserve(ctx, 0)
}

func (l *listing) refusal(err error) error {
	switch {
	case errors.Is(err, errMalformed):
		return wire.Errorf(http.StatusBadRequest, "after: %w", err)
	case errors.Is(err, errNoSuch) && l.behind:
		return wire.Errorf(http.StatusServiceUnavailable, "this keeper may be behind that cursor, so ask another")
	case errors.Is(err, errNoSuch), errors.Is(err, errTooOld):
		return wire.Errorf(http.StatusGone, "%w. Begin again with no cursor", err)
	}
	return err
}
