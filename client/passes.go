package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"time"
	"unicode/utf8"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func passPath(run uint64, pass string) (string, error) {
	if err := frame.CheckName(pass); err != nil {
		return "", malformed(fmt.Errorf("pass: %w", err))
	}
	return runPath(run) + "/passes/" + pass, nil
}

// checkParameters refuses bytes that JSON would replace with others.
func checkParameters(parameters map[string]string) error {
	for name, value := range parameters {
		if !utf8.ValidString(name) || !utf8.ValidString(value) {
			return malformed(fmt.Errorf("parameter %q is not UTF-8", name))
		}
	}
	return nil
}

// BeginPass processes a run again. Beginning the same pass twice is a success;
// beginning another under the same name is a 409.
func (c *Client) BeginPass(ctx context.Context, run uint64, pass string, spec PassSpec) error {
	if err := checkParameters(spec.Parameters); err != nil {
		return err
	}
	_, err := c.callPass(ctx, http.MethodPut, run, pass, "", spec)
	return err
}

// Pass says how far a pass has got.
func (c *Client) Pass(ctx context.Context, run uint64, pass string) (Pass, error) {
	return c.callPass(ctx, http.MethodGet, run, pass, "", nil)
}

// PausePass stops a pass's attempts. Once it has returned, the pass gets no result until ResumePass.
func (c *Client) PausePass(ctx context.Context, run uint64, pass string) (Pass, error) {
	return c.callPass(ctx, http.MethodPost, run, pass, "/pause", nil)
}

// ResumePass lets a paused pass go on. For a cancelled one it is a 409.
func (c *Client) ResumePass(ctx context.Context, run uint64, pass string) (Pass, error) {
	return c.callPass(ctx, http.MethodPost, run, pass, "/resume", nil)
}

// CancelPass stops a pass for good, unless it is complete. Its results stay.
func (c *Client) CancelPass(ctx context.Context, run uint64, pass string) (Pass, error) {
	return c.callPass(ctx, http.MethodPost, run, pass, "/cancel", nil)
}

// DiscardPass cancels a later pass, and deletes its outputs for good. Its results stay.
// Only its owner or an admin may do that.
func (c *Client) DiscardPass(ctx context.Context, run uint64, pass string) (Pass, error) {
	return c.callPass(ctx, http.MethodPost, run, pass, "/discard", nil)
}

// AcceptFailures has a pass's failures committed even if most of its frames fail.
func (c *Client) AcceptFailures(ctx context.Context, run uint64, pass string) (Pass, error) {
	return c.callPass(ctx, http.MethodPost, run, pass, "/accept-failures", nil)
}

// AcceptParameters lets a prompt pass with a Conflict go on as it began.
func (c *Client) AcceptParameters(ctx context.Context, run uint64, pass string) (Pass, error) {
	return c.callPass(ctx, http.MethodPost, run, pass, "/accept-parameters", nil)
}

// AcceptDoubt lets a pass's results, and all that is made of them, count as whole despite each Doubt that it has now.
func (c *Client) AcceptDoubt(ctx context.Context, run uint64, pass string) (Pass, error) {
	return c.callPass(ctx, http.MethodPost, run, pass, "/accept-doubt", nil)
}

// SwitchBuild has the rest of a pass processed by another of its Builds.
func (c *Client) SwitchBuild(ctx context.Context, run uint64, pass, programID string) (Pass, error) {
	return c.callPass(ctx, http.MethodPost, run, pass, "/switch-build", BuildSwitch{programID})
}

// callPass sends a request to a pass's address, or to an action below it. Each is answered with the pass.
func (c *Client) callPass(ctx context.Context, method string, run uint64, pass, action string, body any) (after Pass, _ error) {
	path, err := passPath(run, pass)
	if err != nil {
		return after, err
	}
	err = c.call(ctx, method, path+action, body, &after)
	return after, err
}

// Results yields the results committed so far, each once, behind the one whose
// Cursor is `after`, or from the first if that is empty. An error is yielded last.
func (c *Client) Results(ctx context.Context, run uint64, pass, after string) iter.Seq2[Result, error] {
	return c.results(ctx, run, pass, after, "")
}

// ResultsWithInputs is Results, each with the paths of its Inputs.
func (c *Client) ResultsWithInputs(ctx context.Context, run uint64, pass, after string) iter.Seq2[Result, error] {
	return c.results(ctx, run, pass, after, "inputs")
}

// ResultsWithThoseBeyondEnd is Results, and also those that are no part of the pass unless its run's end is corrected.
func (c *Client) ResultsWithThoseBeyondEnd(ctx context.Context, run uint64, pass string) iter.Seq2[Result, error] {
	return c.results(ctx, run, pass, "", "beyond_end")
}

// Result is the result that an output's name stands for, with its Inputs and their checksums.
func (c *Client) Result(ctx context.Context, output Name) (Result, error) {
	path, err := output.path()
	if err != nil {
		return Result{}, err
	}
	return get[Result](ctx, c, path+"/result")
}

// Follow is Results, and goes on with each new result until the pass is over. When its keeper fails
// it resumes at another, and neither skips nor repeats one. It ends with ErrIncomplete unless the pass is
// Whole, and the caller has been given just the results that it has in the end, each with its replacement.
func (c *Client) Follow(ctx context.Context, run uint64, pass, after string) iter.Seq2[Result, error] {
	return c.results(ctx, run, pass, after, "follow")
}

// errStopped unwinds a listing whose caller has left the loop.
var errStopped = errors.New("stopped")

// results lists with one option of the query set, or none.
func (c *Client) results(ctx context.Context, run uint64, pass, after, option string) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		path, err := passPath(run, pass)
		if err != nil {
			yield(Result{}, err)
			return
		}
		cursor, yielded, given := after, 0, replacements{}
		var b backoff
		err = c.ask(ctx, &b, func(k *keeper) error {
			query := url.Values{}
			if cursor != "" {
				query.Set("after", cursor)
			}
			if option != "" {
				query.Set(option, "true")
			}
			if option == "follow" && k.lastResort { // it would never end
				query.Del(option)
			}
			err := lines(ctx, c, k.at(path+"/results?"+query.Encode(), request{method: http.MethodGet}), &b, func(r Result) bool {
				cursor, yielded = r.Cursor, yielded+1
				given.note(r)
				return yield(r, nil)
			})
			if option != "follow" || k.lastResort {
				return err
			}
			var state Pass
			if err == nil {
				state, err = c.Pass(ctx, run, pass)
			}
			switch {
			case errors.Is(err, ErrBehind): // a follower waits out an outage of the ledger, for as long as a keeper answers
				b.first = time.Time{}
				return transient{err}
			case err != nil:
				return err
			case !state.Over(): // it was, for the keeper that ended the listing
				return transient{state.Check()}
			case state.Complete && after == "" && yielded != state.Done:
				return fmt.Errorf("the listing is %w: it gave %d results, but the end of run %d was changed, and pass %s has %d; list them again",
					ErrIncomplete, yielded, run, pass, state.Done)
			}
			return c.whole(ctx, state, given.check)
		})
		if StatusOf(err) == http.StatusConflict {
			err = fmt.Errorf("the listing is %w: %w", ErrIncomplete, err)
		} else if err == nil && yielded == 0 {
			err = c.checkExists(ctx, run, "")
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(Result{}, err)
		}
	}
}

// lines makes one attempt at a listing with a JSON value on each line. Every
// whole line, even the blank ones that keep it alive, restores b's patience.
func lines[T any](ctx context.Context, c *Client, req request, b *backoff, each func(T) bool) error {
	resp, err := c.do(ctx, req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	for r := bufio.NewReader(resp.Body); ; {
		line, err := r.ReadBytes('\n')
		switch {
		case errors.Is(err, io.EOF) && len(line) == 0:
			return nil
		case err != nil:
			return transient{fmt.Errorf("the listing broke off: %w", err)}
		}
		*b = backoff{}
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var value T
		if err := json.Unmarshal(line, &value); err != nil {
			return fmt.Errorf("reading a listing: %w", err)
		}
		if !each(value) {
			return errStopped
		}
	}
}
