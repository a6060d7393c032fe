package client

import (
	"context"
	"net/http"
	"net/url"
)

// Archived is why a site has no copy of a saved frame, if its archive has. Recall brings it back.
const Archived = "archived"

// WhyVanished is said of an archived frame of which no copy is known. It is Unknown or Lost, until it turns up again.
const WhyVanished = "no store has it, and no archive does any more; " +
	"it is lost unless its bundle is put back in an archive"

// An ArchiveStatus is how one site's archiving stands.
type ArchiveStatus struct {
	Site string `json:"site"`
	// UnarchivedBytes are the frames in its stores that it has yet to copy, and EvictableBytes those that it may drop.
	UnarchivedBytes int64 `json:"unarchived_bytes"`
	EvictableBytes  int64 `json:"evictable_bytes"`
	// UnprovenBytes are those that it has copied, and keeps until the archive's tape has given them back.
	UnprovenBytes int64 `json:"unproven_bytes,omitempty"`
	// TapeBehind says that so many wait for the tape that the stores are on their way to filling.
	TapeBehind bool `json:"tape_behind,omitempty"`
	// Problem says why copying or eviction is stuck.
	Problem string `json:"problem,omitempty"`
}

// A Recall is how far one site has come with bringing frames back.
type Recall struct {
	Site string `json:"site"`
	// Missing counts the frames that the site's stores still lack, and Unreadable those that the other's lack too.
	Missing    int `json:"missing"`
	Unreadable int `json:"unreadable"`
	// Problem says why the last try failed. The site goes on trying.
	Problem string `json:"problem,omitempty"`
	// Waiting says what a recall that has not failed is waiting for, such as the tape or an eviction.
	Waiting string `json:"waiting,omitempty"`
}

// An ArchiveCheck is what a site has just found of a run's evicted frames in its archive.
type ArchiveCheck struct {
	Site string `json:"site"`
	// Intact and Problems are by stream.
	Intact   map[string]Ranges `json:"intact"`
	Problems map[string]string `json:"problems"`
	// OutputsProblem says why the outputs that the archive was given were neither found there nor copied again.
	OutputsProblem string `json:"outputs_problem,omitempty"`
}

func recallPath(run uint64, streams []string) string {
	return runPath(run) + "/recall?" + url.Values{"stream": streams}.Encode()
}

// Recall asks both sites to bring back a run's evicted frames, and returns at once.
// Streams may have * as in a shell. None means all.
func (c *Client) Recall(ctx context.Context, run uint64, streams ...string) (progress Recall, err error) {
	err = c.call(ctx, http.MethodPut, recallPath(run, streams), nil, &progress)
	return progress, err
}

// RecallProgress says how far that has come. Use At to choose the site.
func (c *Client) RecallProgress(ctx context.Context, run uint64, streams ...string) (Recall, error) {
	return get[Recall](ctx, c, recallPath(run, streams))
}

// PinRun keeps a run's frames on the stores of both sites, and brings back those that were evicted.
func (c *Client) PinRun(ctx context.Context, run uint64) error {
	return c.call(ctx, http.MethodPost, runPath(run)+"/pin", nil, nil)
}

// UnpinRun undoes PinRun.
func (c *Client) UnpinRun(ctx context.Context, run uint64) error {
	return c.call(ctx, http.MethodPost, runPath(run)+"/unpin", nil, nil)
}

// CheckArchive has a site check a run's evicted frames in its archive. Use At to choose the site.
func (c *Client) CheckArchive(ctx context.Context, run uint64) (ArchiveCheck, error) {
	return get[ArchiveCheck](ctx, c, runPath(run)+"/archive")
}
