package protocol

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// Bytes travel as plain HTTP bodies. The frame.Copy that describes them goes
// beside them as text: in the query of a request, in a header of an answer.
const (
	bytesPath  = "/bulk/copy"
	copyHeader = "Butterfly-Copy"
)

// Get reads a copy's bytes from an offset on. A zero sum asks for whichever
// bytes the node serves under the key. The caller checks them against the Copy.
func Get(ctx context.Context, c *wire.Client, from *cluster.Node, key frame.Key, sum frame.Sum, offset int64) (frame.Copy, io.ReadCloser, error) {
	path := fmt.Sprintf("%s?copy=%s&offset=%d", bytesPath, encodeCopy(frame.Copy{Key: key, Sum: sum}), offset)
	resp, err := c.Bulk(ctx, from, http.MethodGet, path, nil, 0)
	if err != nil {
		return frame.Copy{}, nil, err
	}
	got, err := decodeCopy(resp.Header.Get(copyHeader))
	if err == nil && (got.Key != key || sum != frame.Sum{} && got.Sum != sum || got.Size-offset != resp.ContentLength) {
		err = fmt.Errorf("%s answered with other bytes than %s", from.Name, key)
	}
	if err != nil {
		resp.Body.Close()
		return frame.Copy{}, nil, err
	}
	return got, resp.Body, nil
}

// Put gives a store new bytes, and returns once they are durable there.
func Put(ctx context.Context, c *wire.Client, to *cluster.Node, described frame.Copy, body io.Reader) error {
	resp, err := c.Bulk(ctx, to, http.MethodPut, bytesPath+"?copy="+encodeCopy(described), body, described.Size)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

// A Source is the bytes of one copy.
type Source interface {
	io.ReadSeekCloser
	io.WriterTo
	Copy() frame.Copy
}

// ServeGet answers Get with what open finds.
func ServeGet(s *wire.Server, callers []cluster.Role, open func(frame.Key, frame.Sum) (Source, error)) {
	s.Bulk("GET "+bytesPath, callers, func(w http.ResponseWriter, r *http.Request, _ wire.Peer) error {
		asked, offset, err := parseQuery(r.URL.Query())
		if err != nil {
			return err
		}
		source, err := open(asked.Key, asked.Sum)
		if err != nil {
			return err
		}
		defer source.Close()
		if offset > source.Copy().Size {
			return wire.Errorf(http.StatusRequestedRangeNotSatisfiable, "%s ends before byte %d", asked.Key, offset)
		}
		if _, err := source.Seek(offset, io.SeekStart); err != nil {
			return err
		}
		w.Header().Set(copyHeader, encodeCopy(source.Copy()))
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.FormatInt(source.Copy().Size-offset, 10))
		if _, err := source.WriteTo(w); err != nil {
			panic(http.ErrAbortHandler) // the answer has begun: all that is left is to break it off
		}
		return nil
	})
}

// ServePut hands the bytes of each Put to keep.
func ServePut(s *wire.Server, callers []cluster.Role, keep func(wire.Peer, frame.Copy, io.Reader) error) {
	s.Bulk("PUT "+bytesPath, callers, func(_ http.ResponseWriter, r *http.Request, from wire.Peer) error {
		described, _, err := parseQuery(r.URL.Query())
		if err != nil {
			return err
		}
		return keep(from, described, io.LimitReader(r.Body, described.Size))
	})
}

func parseQuery(query url.Values) (c frame.Copy, offset int64, err error) {
	if c, err = decodeCopy(query.Get("copy")); err == nil && query.Has("offset") {
		offset, err = strconv.ParseInt(query.Get("offset"), 10, 64)
	}
	if err != nil || offset < 0 {
		return c, 0, wire.Errorf(http.StatusBadRequest, "malformed copy or offset: %v", err)
	}
	return c, offset, nil
}

func encodeCopy(c frame.Copy) string {
	raw, err := cbor.Marshal(c)
	if err != nil {
		panic(err) // a Copy is numbers and strings
	}
	return base64.RawURLEncoding.EncodeToString(raw)
}

func decodeCopy(text string) (c frame.Copy, err error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return c, err
	}
	if err := cbor.Unmarshal(raw, &c); err != nil {
		return c, err
	}
	if c.Size < 0 || c.Mark >= frame.Marks {
		return c, fmt.Errorf("%s has an impossible size or mark", c.Key)
	}
	return c, c.Key.Check()
}
