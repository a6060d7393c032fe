package load

import (
	"bytes"
	"context"
	"encoding/json"
	"net/url"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// eventFollower returns a step that resumes the log of events from its last cursor, at the next of the keepers.
func (l *Load) eventFollower(ctx context.Context, keepers []string) func() {
	cursor, turn := "", 0
	return func() {
		turn++
		from := time.Now()
		log := l.events(ctx, keepers[turn%len(keepers)], cursor)
		if n := len(log.Entries); n > 0 {
			cursor = log.Entries[n-1].Cursor
		}
		l.Record.Add(record.Event{Span: record.Since(from), Log: &log})
	}
}

func (l *Load) events(ctx context.Context, keeper, after string) record.Log {
	address := keeper + "/v1/events"
	if after != "" {
		address += "?after=" + url.QueryEscape(after)
	}
	from := time.Now()
	a := l.Client.Get(ctx, address)
	log := record.Log{Keeper: keeper, Status: a.Status}
	for lines := json.NewDecoder(bytes.NewReader(a.Body)); a.OK() && lines.More(); {
		var e record.Entry
		if lines.Decode(&e) != nil {
			l.unreadable(from, keeper, a)
			return record.Log{Keeper: keeper}
		}
		log.Entries = append(log.Entries, e)
	}
	return log
}

// auditEvents records each keeper's whole log, once that has all of the run's milestones or insist has given up.
func (l *Load) auditEvents(ctx context.Context, insist func(func() bool)) {
	for _, keeper := range l.Client.Keepers() {
		from := time.Now()
		var log record.Log
		lacks := func(milestone record.Entry) bool {
			return !slices.ContainsFunc(log.Entries, func(e record.Entry) bool { return e.Marks(l.Run, milestone) })
		}
		insist(func() bool {
			log = l.events(ctx, keeper, "")
			return !slices.ContainsFunc(record.Milestones(passes), lacks)
		})
		log.Final = true
		l.Record.Add(record.Event{Span: record.Since(from), Log: &log})
	}
}
