package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// Prompt is the pass that every run gets.
const Prompt = "prompt"

// NoProgram stands for the prompt program of a run that was taken with `processing: false`.
const NoProgram = "(none)"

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

// Runs sums up every run, the highest number first.
func (c *Client) Runs(ctx context.Context) ([]Run, error) { return c.FindRuns(ctx, RunFilter{}) }

// RunsWithoutPasses is Runs for those who want only their frames. It does not need the ledger.
func (c *Client) RunsWithoutPasses(ctx context.Context) ([]Run, error) {
	return c.FindRuns(ctx, RunFilter{WithoutPasses: true})
}

// Run sums up one run.
func (c *Client) Run(ctx context.Context, run uint64) (Run, error) {
	return get[Run](ctx, c, runPath(run))
}

// RunWithoutPasses is Run for those who want only its frames. It does not need the ledger.
func (c *Client) RunWithoutPasses(ctx context.Context, run uint64) (Run, error) {
	return get[Run](ctx, c, runPath(run)+"?passes=false")
}

// Catalog is a site's catalog of a run. Use At to choose the site.
func (c *Client) Catalog(ctx context.Context, run uint64) (Catalog, error) {
	return get[Catalog](ctx, c, runPath(run)+"/catalog")
}

// changeRun is call for a request that even a site which is cut off would take, though the other would not hear of it.
// Unless a site was chosen, each keeper is first asked to take it only if it is connected.
func (c *Client) changeRun(ctx context.Context, method, path string, in, out any) error {
	cmd := new(command)
	if c.anySite {
		once := *c
		once.Patience = 0
		err := once.callAs(ctx, cmd, method, path+"?connected=true", in, out)
		if !errors.Is(err, ErrUnreachable) && StatusOf(err) != http.StatusNotFound {
			return err
		}
	}
	return c.callAs(ctx, cmd, method, path, in, out)
}

// StartRun opens a run, and fixes its prompt pass's program and parameters. It is a 409 if that
// pass has begun otherwise. It succeeds without the ledger too, but the pass is then Waiting, and
// stalls with a Conflict if it turns out to have begun otherwise.
// A site that reaches no other location opens a run only with the defaults, and otherwise gives ErrUnheard.
func (c *Client) StartRun(ctx context.Context, run uint64, spec RunSpec) error {
	_, err := c.RequestStart(ctx, run, spec)
	return err
}

// RequestStart is StartRun, and returns the run, which says whether the opening is only Queued.
func (c *Client) RequestStart(ctx context.Context, run uint64, spec RunSpec) (Run, error) {
	if err := checkParameters(spec.Parameters); err != nil {
		return Run{}, err
	}
	var opened Run
	err := c.changeRun(ctx, http.MethodPut, runPath(run), spec, &opened)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Detail == ErrUnheard.Error() {
		return opened, ErrUnheard
	}
	return opened, err
}

// ErrUnheard refuses an opening that asks for more than the defaults, at a site that reaches no other location.
var ErrUnheard = errors.New("the run was not opened, since this site is cut off, and the other would process it " +
	"with the default streams, period, program and parameters: open it there")

// EndRun says that every stream should have frames 0 to frames-1. It is for the detector, which
// knows: it fails only if a later frame has been seen, or the run has ended with another length.
func (c *Client) EndRun(ctx context.Context, run uint64, frames uint32) error {
	return c.EndRunWith(ctx, run, RunEnd{Frames: frames})
}

// A RunEnd ends a run.
type RunEnd struct {
	// Frames is the length of every stream.
	Frames uint32 `json:"frames"`
	// Check is for a length that somebody typed. It must be that of the longest stream
	// that the site has seen. If it is, it replaces the length of a run that has ended.
	// That catches a typo; there is no gain to measure. It is off because a detector knows its length, also when its last frames have not come.
	// Turn it on for a person's figure. See journal/run-life.md.
	Check bool `json:"check,omitempty"`
	// Force takes the length whatever has been seen, also in place of an earlier one.
	// That ends a run whose last frames never came; there is no gain to measure. It is off because a wrong length calls frames lost, or leaves
	// them out. Turn it on to correct an end. See journal/run-life.md.
	Force bool `json:"force,omitempty"`
}

// EndRunWith ends a run, or corrects its length. Losses beyond the new end are withdrawn.
// Without the ledger's majority a first end is queued, and a correction fails.
func (c *Client) EndRunWith(ctx context.Context, run uint64, end RunEnd) error {
	return c.changeRun(ctx, http.MethodPost, runPath(run)+"/end", end, nil)
}

// RequestEnd is EndRunWith, and returns the run, which says whether the end is only Queued.
func (c *Client) RequestEnd(ctx context.Context, run uint64, end RunEnd) (ended Run, err error) {
	err = c.changeRun(ctx, http.MethodPost, runPath(run)+"/end", end, &ended)
	return ended, err
}

// ReopenRun withdraws the end of a run. It needs the ledger's majority.
func (c *Client) ReopenRun(ctx context.Context, run uint64) error {
	return c.changeRun(ctx, http.MethodPost, runPath(run)+"/reopen", nil, nil)
}

// Bundles lists the bundles of a settled run.
func (c *Client) Bundles(ctx context.Context, run uint64) ([]Bundle, error) {
	return get[[]Bundle](ctx, c, runPath(run)+"/bundles")
}

// OutputBundles lists the bundles of a complete pass's outputs.
func (c *Client) OutputBundles(ctx context.Context, run uint64, pass string) ([]Bundle, error) {
	path, err := passPath(run, pass)
	if err != nil {
		return nil, err
	}
	return get[[]Bundle](ctx, c, path+"/bundles")
}

// DeleteOptions widen what DeleteRun does.
// Each is off because it gives up a guard against losing data, and gains only that the room is freed sooner, which was not measured. Turn on
// Force for a run that was abandoned, Now when the stores are full and the deletion is certain, and SkipArchiveCheck for a run that nobody
// will want. See journal/run-life.md and journal/deletion.md. journal/archive.md is about the check, but not about skipping it.
type DeleteOptions struct {
	// Force deletes a run that has not ended, settled or been processed, unless it is receiving frames.
	// For a run that is already deleted, it deletes the late frames.
	Force bool
	// Now cuts short the grace of a run that has already been deleted.
	Now bool
	// SkipArchiveCheck deletes frames that the archive may not have. The run's record says who did so.
	SkipArchiveCheck bool
}

// DeleteRun hides an ended and processed run at both sites. After the cluster's
// delete_grace its frames and outputs are removed for good. It needs the
// ledger's majority, and spares any frame that it did not see.
func (c *Client) DeleteRun(ctx context.Context, run uint64, options DeleteOptions) (deleted Run, err error) {
	path := fmt.Sprintf("%s?force=%t&now=%t&skip_archive_check=%t", runPath(run), options.Force, options.Now, options.SkipArchiveCheck)
	err = c.call(ctx, http.MethodDelete, path, nil, &deleted)
	return deleted, err
}

// UndeleteRun undoes DeleteRun, while its grace lasts.
func (c *Client) UndeleteRun(ctx context.Context, run uint64) error {
	return c.call(ctx, http.MethodPost, runPath(run)+"/undelete", nil, nil)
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
