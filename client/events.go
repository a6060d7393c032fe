package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// The kinds of Event. A later release may add others.
const (
	RunOpened      = "run_opened"
	RunEnded       = "run_ended"
	RunReopened    = "run_reopened"
	RunSettled     = "run_settled"
	RunDeleted     = "run_deleted"
	RunUndeleted   = "run_undeleted"
	PassComplete   = "pass_complete"
	FramesLost     = "frames_lost"
	ResultsLate    = "results_late"
	VerdictChanged = "verdict_changed"
	KeeperStarted  = "keeper_started"
	LedgerRestored = "ledger_restored"
)

// ErrCursorGone says that the log no longer has a cursor's event, so events may have been missed. The cursor is too
// old, or the ledger has been restored without that event. Begin again with no cursor.
var ErrCursorGone = errors.New("events may have been missed")

// An Event is something that has happened in the cluster. docs/events.md says which keys each kind has.
type Event struct {
	// Cursor resumes a listing behind this event, at any keeper.
	Cursor string `json:"cursor"`
	// Time is when it happened. What happened during an outage is logged afterwards, so times need not rise.
	Time time.Time `json:"time"`
	Kind string    `json:"kind"`
	// Text says it in a sentence.
	Text string `json:"text"`
	// Run is nil if the event is not about a run.
	Run  *uint64 `json:"run,omitempty"`
	Pass string  `json:"pass,omitempty"`
	// Frames is the length of each stream in RunEnded, and all that the run has lost in FramesLost and RunSettled.
	Frames int `json:"frames,omitempty"`
	// Results counts the pass's results in PassComplete, of which some may have Failed. In ResultsLate it counts all
	// the run's late ones.
	Results int `json:"results,omitempty"`
	Failed  int `json:"failed,omitempty"`

	// Site and Keeper say who has seen a verdict change, or has started.
	Site   string `json:"site,omitempty"`
	Keeper string `json:"keeper,omitempty"`
	// Topic, Level and Details are a Verdict's, whose headline is the Text. Previous is the level before.
	Topic    string   `json:"topic,omitempty"`
	Level    string   `json:"level,omitempty"`
	Previous string   `json:"previous,omitempty"`
	Details  []string `json:"details,omitempty"`
	// LastRunning is, to within a minute, when a keeper that has started stopped. It is zero if its disk does not say.
	LastRunning time.Time `json:"last_running,omitzero"`
}

// An EventQuery selects events. The zero one selects all that the log has.
type EventQuery struct {
	// After is the Cursor of the last event that the caller has.
	After string
	// Since leaves out the events with an earlier Time.
	Since time.Time
	// Follow goes on with each new event, until the context ends.
	Follow bool
}

func (q EventQuery) path() string {
	query := url.Values{"after": {q.After}, "follow": {fmt.Sprint(q.Follow)}}
	if !q.Since.IsZero() {
		query.Set("since", q.Since.Format(time.RFC3339Nano))
	}
	return "/v1/events?" + query.Encode()
}

// Events lists the cluster's log of events. When its keeper fails it resumes at another, and neither skips nor repeats
// one. A follower waits out an outage of the ledger, for as long as a keeper answers.
func (c *Client) Events(ctx context.Context, q EventQuery) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		q := q
		var b backoff
		err := c.ask(ctx, &b, func(k *keeper) error {
			err := lines(ctx, c, k.at(q.path(), request{method: http.MethodGet}), &b, func(e Event) bool {
				q.After = e.Cursor
				return yield(e, nil)
			})
			switch {
			case q.Follow && errors.Is(err, ErrBehind):
				b.first = time.Time{}
			case q.Follow && err == nil:
				return transient{errors.New("the keeper has ended the listing")}
			}
			return err
		})
		if StatusOf(err) == http.StatusGone {
			err = fmt.Errorf("%w: %w", ErrCursorGone, err)
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(Event{}, err)
		}
	}
}
