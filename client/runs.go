package client

import (
	"context"
	"fmt"
	"net/http"
)

// Prompt is the pass that every run gets.
const Prompt = "prompt"

func runPath(run uint64) string { return fmt.Sprintf("/v1/runs/%d", run) }

func get[T any](ctx context.Context, c *Client, path string) (T, error) {
	var out T
	err := c.call(ctx, http.MethodGet, path, nil, &out)
	return out, err
}

// Status is the whole cluster as one keeper sees it.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return get[Status](ctx, c, "/v1/status")
}

// Runs sums up every run.
func (c *Client) Runs(ctx context.Context) ([]Run, error) {
	return get[[]Run](ctx, c, "/v1/runs")
}

// Run sums up one run.
func (c *Client) Run(ctx context.Context, run uint64) (Run, error) {
	return get[Run](ctx, c, runPath(run))
}

// Catalog is a site's catalog of a run. Use At to choose the site.
func (c *Client) Catalog(ctx context.Context, run uint64) (Catalog, error) {
	return get[Catalog](ctx, c, runPath(run)+"/catalog")
}

// StartRun opens a run, and fixes its prompt pass's parameters.
func (c *Client) StartRun(ctx context.Context, run uint64, spec RunSpec) error {
	return c.call(ctx, http.MethodPut, runPath(run), spec, nil)
}

// EndRun says that every stream should have frames 0 to frames-1.
func (c *Client) EndRun(ctx context.Context, run uint64, frames uint32) error {
	return c.call(ctx, http.MethodPost, runPath(run)+"/end", map[string]uint32{"frames": frames}, nil)
}

// DeleteRun frees an ended and processed run at both sites, for good.
func (c *Client) DeleteRun(ctx context.Context, run uint64) error {
	return c.call(ctx, http.MethodDelete, runPath(run), nil, nil)
}

// Story is all that a site knows of one frame. The name's pass is ignored.
func (c *Client) Story(ctx context.Context, name Name) (Story, error) {
	name.Pass = ""
	path, err := name.path()
	if err != nil {
		return Story{}, err
	}
	return get[Story](ctx, c, path+"/story")
}
