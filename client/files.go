package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// ParseName reads a path below /v1/: that of a frame, an output or a file.
func ParseName(path string) (Name, error) {
	key, err := frame.ParsePath(path)
	return nameOf(key), malformed(err)
}

func nameOf(key frame.Key) Name {
	return Name{Run: key.Run, Pass: key.Pass, Stream: key.Stream, Frame: key.N}
}

// IsOutput reports whether the name is that of an output, and not of a frame or a file.
func (n Name) IsOutput() bool { return n.Pass != "" && !n.key().Series().File() }

// File is the key under which the stores have one of the Files of a pass that has begun.
func (s PassSpec) File(name string) frame.Key {
	sum, _ := frame.ParseSum(s.FileChecksums[name]) // a keeper wrote it
	return frame.FileKey(sum)
}

// Upload stores a file, such as a calibration, for passes to name among their Files. It returns once the file
// is at both sites, or on two machines while one site is dark. The same bytes always get the same name.
func (c *Client) Upload(ctx context.Context, data []byte) (Name, error) {
	key := frame.FileKey(frame.FileKey(frame.Sum{}).SumOf(data))
	_, err := c.exchange(ctx, "/v1/"+key.String(), request{method: http.MethodPut, body: data})
	return nameOf(key), err
}

// RunBefore finds the run that was opened last before the given one, which need not have been opened yet.
// It goes by the ledger, and passes over restored runs. If the order is not certain, or that run was deleted, the status is 409.
func (c *Client) RunBefore(ctx context.Context, run uint64) (uint64, error) {
	before, err := get[Run](ctx, c, runPath(run)+"/before")
	if err != nil {
		return 0, err
	}
	return before.Run, nil
}

// OnlyOutput names the output of a pass that has one task, such as a run's calibration. The error is an ErrIncomplete while it is not ready, or awaits a redo.
func (c *Client) OnlyOutput(ctx context.Context, run uint64, pass string) (Name, error) {
	state, err := c.Pass(ctx, run, pass)
	if err != nil {
		return Name{}, err
	}
	if err := state.Check(); err != nil {
		return Name{}, fmt.Errorf("it is not ready: %w", err)
	}
	detail := fmt.Sprintf("pass %s of run %d has %d results, not one: give the path of one of its outputs", pass, run, state.Done)
	for r, err := range c.Results(ctx, run, pass, "") {
		name, _ := r.Output(run, pass) // a run must not wait for a dark site, and its pass records the path of a provisional replacement
		if state.Done == 1 && r.Redo != "" {
			return Name{}, fmt.Errorf("it is %w, since its inputs, or those further up its chain, have changed: run `%s`, or name %s to use it as it is", ErrIncomplete, r.Redo, name)
		}
		if err == nil && state.Done == 1 && r.ReplacedIn != "" {
			r, err = c.Outcome(ctx, name)
		}
		if err != nil || state.Done == 1 && r.Status == OK {
			return name, err
		}
		if state.Done == 1 {
			detail = fmt.Sprintf("pass %s of run %d failed: %s", pass, run, r.Error)
		}
		break
	}
	return Name{}, &Error{Status: http.StatusConflict, Detail: detail}
}
