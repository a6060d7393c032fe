package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// An Extent says where one stream begins and ends in a run. The stream owes just those frames, whatever the run's
// length. An end that is nil is left as it is. A frame that is offered outside the extent widens it.
type Extent struct {
	// From is the stream's first frame, and To is one more than its last.
	From *uint32 `json:"from,omitempty"`
	To   *uint32 `json:"to,omitempty"`
	// Force takes the frames that have been offered outside the extent for misnumbered ones. They are still kept,
	// listed and processed, but the numbers between them and the extent are no longer owed. It is off because that
	// would hide a real gap. Only CorrectExtent takes it. See journal/extents.md.
	Force bool `json:"force,omitempty"`
}

// StateExtent states one end of a stream's extent, or both, and returns the extent that the stream has now. It is a 409
// if an end has been stated otherwise. It needs the ledger's majority, but no frame waits for it.
func (c *Client) StateExtent(ctx context.Context, run uint64, stream string, extent Extent) (Extent, error) {
	return c.putExtent(ctx, run, stream, extent, true)
}

// CorrectExtent is StateExtent for run control, and also changes ends that have been stated. The detector's token
// cannot do that.
func (c *Client) CorrectExtent(ctx context.Context, run uint64, stream string, extent Extent) (Extent, error) {
	return c.putExtent(ctx, run, stream, extent, false)
}

func (c *Client) putExtent(ctx context.Context, run uint64, stream string, e Extent, once bool) (now Extent, _ error) {
	if err := frame.CheckName(stream); err != nil {
		return now, fmt.Errorf("stream: %w", err)
	}
	path := fmt.Sprintf("%s/streams/%s/extent?once=%t", runPath(run), stream, once)
	err := c.call(ctx, http.MethodPut, path, e, &now)
	return now, err
}
