package client

import (
	"context"
	"net/http"
)

// A Distrust names a worker, as NODE or NODE/JOB, whose results are not to be believed.
type Distrust struct {
	Worker string `json:"worker"`
	// Run, if it is set, is the only run that is meant. Otherwise all are, deleted and purged ones too.
	Run *uint64 `json:"run,omitempty"`
}

// Distrust marks as incomplete the results that a worker has made so far, and any more that its revoked credentials
// have made. Each mark lasts until a redo has made that result again. It needs the admin token.
func (c *Client) Distrust(ctx context.Context, d Distrust) error {
	return c.call(ctx, http.MethodPost, "/v1/distrusts", d, new(Distrust))
}
