package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A RunFilter chooses runs. The zero value chooses all.
type RunFilter struct {
	// A run must have all these Tags.
	Tags []string
	// From is the lowest number, and all are below Before.
	From, Before uint64
	// A run must have been opened at Since or later, and before Until.
	Since, Until time.Time
	// WithoutPasses leaves the passes out. Unless there are Tags, the answer then does not need the ledger.
	WithoutPasses bool
}

func (f RunFilter) path() string {
	query := url.Values{"passes": {fmt.Sprint(!f.WithoutPasses)}, "tag": f.Tags}
	for name, run := range map[string]uint64{"from": f.From, "before": f.Before} {
		if run != 0 {
			query.Set(name, fmt.Sprint(run))
		}
	}
	for name, at := range map[string]time.Time{"since": f.Since, "until": f.Until} {
		if !at.IsZero() {
			query.Set(name, at.Format(time.RFC3339Nano))
		}
	}
	return "/v1/runs?" + query.Encode()
}

// FindRuns sums up the runs that a filter chooses, the highest number first.
func (c *Client) FindRuns(ctx context.Context, filter RunFilter) ([]Run, error) {
	for runs := []Run{}; ; {
		page, err := get[[]Run](ctx, c, filter.path())
		if runs = append(runs, page...); err != nil || len(page) == 0 {
			return runs, err
		}
		if filter.Before = page[len(page)-1].Run; filter.Before <= filter.From {
			return runs, nil
		}
	}
}

// TagRun marks a run. It needs the ledger's majority.
func (c *Client) TagRun(ctx context.Context, run uint64, tag string) error {
	return c.changeTag(ctx, http.MethodPost, run, tag)
}

// UntagRun undoes TagRun. Only whoever gave the tag, or an admin, may.
func (c *Client) UntagRun(ctx context.Context, run uint64, tag string) error {
	return c.changeTag(ctx, http.MethodDelete, run, tag)
}

func (c *Client) changeTag(ctx context.Context, method string, run uint64, tag string) error {
	if err := frame.CheckName(tag); err != nil {
		return malformed(err)
	}
	return c.call(ctx, method, runPath(run)+"/tags/"+tag, nil, nil)
}
