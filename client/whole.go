package client

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Whole returns nil if a pass is complete, not in doubt, and none of its results awaits a redo. Otherwise the
// error is an ErrIncomplete that says what to do, unless the results could not be listed.
func (c *Client) Whole(ctx context.Context, pass Pass) error {
	return c.whole(ctx, pass, func(Result) error { return nil })
}

// whole has the caller check each result that it looks at, too.
func (c *Client) whole(ctx context.Context, pass Pass, check func(Result) error) error {
	if err := cmp.Or(pass.Check(), pass.CheckSuspect()); err != nil || !pass.MayAwaitRedo() {
		return cmp.Or(err, pass.CheckDoubt())
	}
	// One command redoes many tasks of a group, so the first is given the frames of all that differ from it only in those.
	const flag = " --frames "
	var objection error
	var first Result
	var command string
	var frames frame.Set
	for r, err := range c.Results(ctx, pass.Run, pass.Name, "") {
		if err != nil {
			return err
		}
		objection = cmp.Or(objection, check(r))
		head, tail, _ := strings.Cut(r.Redo, flag)
		if command == "" {
			first, command = r, head
		}
		if more, _ := frame.ParseSet(tail); head == command && len(frames) < rangesInCommand {
			frames = frames.Union(more)
		}
	}
	if !frames.Empty() {
		first.Redo = command + flag + frames.String()
	}
	return cmp.Or(first.Check(pass.Name), objection, pass.CheckDoubt())
}

// MayAwaitRedo reports whether any of the pass's results could be incomplete.
func (p Pass) MayAwaitRedo() bool {
	return p.Gathers() || p.Distrusted || p.FileIncomplete || p.Rolls() || p.Recovered > 0
}

// CheckSuspect returns an ErrIncomplete that says what to do, if the pass has suspect failures.
func (p Pass) CheckSuspect() error {
	if p.Suspect == 0 {
		return nil
	}
	return fmt.Errorf("pass %s of run %d is %w, since %d failures are suspect: they may be the program's fault, "+
		"and are redone once it works; if mending it makes a new build, run `butterfly pass switch-build`, "+
		"and if the frames are bad, `butterfly pass accept-failures %[2]d %[1]s`",
		p.Name, p.Run, ErrIncomplete, p.Suspect)
}

// CheckDoubt returns an ErrIncomplete that says what to do, if the pass has a Doubt.
func (p Pass) CheckDoubt() error {
	if p.Doubt == "" {
		return nil
	}
	return doubtError(fmt.Sprintf("the results of pass %s of run %d may be wrong: %s", p.Name, p.Run, p.Doubt))
}

// CheckDoubt returns an ErrIncomplete that says what to do, if the result, which is of the given pass, has a Doubt.
func (r Result) CheckDoubt(pass string) error {
	if r.Doubt == "" {
		return nil
	}
	const text = "results of pass %s, such as %s/%d, may be wrong: %s"
	return doubtError(fmt.Sprintf(text, pass, r.Stream, r.Frame, r.Doubt))
}

// A doubtError is an ErrIncomplete without that one's words, since the pass has all its results.
type doubtError string

func (e doubtError) Error() string { return string(e) }
func (doubtError) Unwrap() error   { return ErrIncomplete }

// replacements has the ReplacedIn that a follower was given for each result.
type replacements map[Name]string

func (given replacements) note(r Result) {
	if r.ReplacedIn != "" && r.Redo == "" {
		given[Name{Stream: r.Stream, Frame: r.Frame}] = r.ReplacedIn
	}
}

// check fails for a result that no longer stands, unless the follower was told so. An output that only cannot be read any more stands.
func (given replacements) check(r Result) error {
	told := given[Name{Stream: r.Stream, Frame: r.Frame}]
	if r.ReplacedIn == "" || r.Status == OK && !r.Incomplete || told == r.ReplacedIn {
		return nil
	}
	return fmt.Errorf("the listing is %w: the result of %s/%d has been replaced in pass %s; list them again from the first", ErrIncomplete, r.Stream, r.Frame, r.ReplacedIn)
}

// rangesInCommand keeps a command short enough to be copied.
const rangesInCommand = 100

// Check returns an ErrIncomplete if the result, which is of the given pass, awaits a redo.
func (r Result) Check(pass string) error {
	if r.Redo == "" {
		return nil
	}
	return fmt.Errorf("pass %s is %w, since its result of %s/%d is incomplete: run `%s`", pass, ErrIncomplete, r.Stream, r.Frame, r.Redo)
}

// Output names the bytes to read for a result of the given pass: its own output, or its replacement.
// If that is Provisional, a later call may name other bytes, so the error is an ErrIncomplete.
func (r Result) Output(run uint64, pass string) (Name, error) {
	name := Name{Run: run, Pass: cmp.Or(r.ReplacedIn, pass), Stream: r.Stream, Frame: r.Frame}
	if r.Provisional {
		return name, fmt.Errorf("pass %s is %w here, since its output of %s/%d is out of reach: ask again when its stores answer, or read the other bytes that pass %s has made of it",
			pass, ErrIncomplete, r.Stream, r.Frame, r.ReplacedIn)
	}
	return name, nil
}

// Outcome is Result without the Inputs, which can take long to describe.
func (c *Client) Outcome(ctx context.Context, output Name) (Result, error) {
	path, err := output.path()
	if err != nil {
		return Result{}, err
	}
	return get[Result](ctx, c, path+"/result?inputs=false")
}
