package client

import (
	"context"
	"net/url"
	"strconv"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// OpenContent begins to read the bytes with a given checksum, of those that were sent under a frame's name.
// It is for a conflict: Open fails with the status 409 if nothing shows which bytes came first.
// After At, it reads only that site's own copy.
func (c *Client) OpenContent(ctx context.Context, name Name, checksum string) (*Reader, error) {
	sum, err := frame.ParseSum(checksum)
	if err != nil {
		return nil, malformed(err)
	}
	return c.open(ctx, name, url.Values{"checksum": {sum.String()}, "local": {strconv.FormatBool(c.oneSite)}})
}
