package bundle

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Retrieval asks a store to take frames back from one bundle in an archive.
type Retrieval struct {
	Access
	// Parts are those frames, in the bundle's order.
	Parts []Part
}

// ReadAccess lets a store read a file.
func (a *Archive) ReadAccess(ctx context.Context, f File) (Access, error) {
	return a.access(ctx, http.MethodGet, f.Path, nil, nil)
}

// Do gives each frame's bytes to keep, which must check them, and need not read them.
func (r Retrieval) Do(ctx context.Context, keep func(frame.Copy, io.Reader) error) error {
	if len(r.Parts) == 0 {
		return nil
	}
	c := newClient(r.CA)
	defer c.CloseIdleConnections()
	at, last, get := r.Parts[0].Offset, r.Parts[len(r.Parts)-1], r.request(c, http.MethodGet)
	// That is a byte more than is needed, since no range can be empty. Tar's end follows the last frame.
	get.header = http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", at, last.Offset+last.Copy.Size)}}
	resp, err := get.ask(ctx)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusPartialContent {
		at = 0
	}
	for _, p := range r.Parts {
		if _, err := io.CopyN(io.Discard, resp.Body, p.Offset-at); err != nil {
			return err
		}
		bytes := &io.LimitedReader{R: resp.Body, N: p.Copy.Size}
		if err := keep(*p.Copy, bytes); err != nil {
			return err
		}
		at = p.Offset + p.Copy.Size - bytes.N
	}
	return nil
}
