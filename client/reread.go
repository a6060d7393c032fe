package client

import (
	"context"
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Rereading is what a site's stores found when they read a page of a stream's frames or outputs from their disks.
// It lists each copy, so a name may come twice. A copy that could not be reached is left out.
type Rereading struct {
	Sound   []Checked `json:"sound"`
	Corrupt []Checked `json:"corrupt"`
	// Next names the following page, or is 0 after the last.
	Next uint32 `json:"next"`
}

// Checked is one copy in a Rereading.
type Checked struct {
	Frame    uint32 `json:"frame"`
	Size     int64  `json:"size"`
	Checksum string `json:"checksum"`
}

// Reread has a site check a page of a stream's frames, or of its outputs in a pass. The first page is 0.
// No frame leaves its store.
func (c *Client) Reread(
	ctx context.Context, site string, run uint64, pass, stream string, page uint32,
) (Rereading, error) {
	series := frame.Series{Run: run, Pass: pass, Stream: stream}
	if err := series.Check(); err != nil {
		return Rereading{}, malformed(err)
	}
	return get[Rereading](ctx, c.At(site), fmt.Sprintf("/v1/%s/rereading?page=%d", series, page))
}
