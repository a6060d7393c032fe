package protocol

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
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

// A Part is the bytes of a copy from an offset on: Length of them, or if that is 0, the rest.
type Part struct{ Offset, Length int64 }

// Of is how many bytes the part has of a copy of the given size.
func (p Part) Of(size int64) int64 {
	if p.Length > 0 {
		return min(p.Length, size-p.Offset)
	}
	return size - p.Offset
}

// Get reads part of a copy's bytes. A zero sum asks for whichever
// bytes the node serves under the key. The caller checks them against the Copy.
func Get(ctx context.Context, c *wire.Client, from *cluster.Node, key frame.Key, sum frame.Sum, part Part) (frame.Copy, io.ReadCloser, error) {
	path := fmt.Sprintf("%s?copy=%s&offset=%d&length=%d", bytesPath, encodeCopy(frame.Copy{Key: key, Sum: sum}), part.Offset, part.Length)
	resp, err := c.Bulk(ctx, from, http.MethodGet, path, nil, 0)
	if err != nil {
		return frame.Copy{}, nil, err
	}
	got, err := decodeCopy(resp.Header.Get(copyHeader))
	if err == nil && (got.Key != key || sum != frame.Sum{} && got.Sum != sum || part.Of(got.Size) != resp.ContentLength) {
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
		asked, part, err := parseQuery(r.URL.Query())
		if err != nil {
			return err
		}
		source, err := open(asked.Key, asked.Sum)
		if err != nil {
			return err
		}
		defer source.Close()
		size := source.Copy().Size
		if part.Offset > size {
			return wire.Errorf(http.StatusRequestedRangeNotSatisfiable, "%s ends before byte %d", asked.Key, part.Offset)
		}
		if _, err := source.Seek(part.Offset, io.SeekStart); err != nil {
			return err
		}
		w.Header().Set(copyHeader, encodeCopy(source.Copy()))
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.FormatInt(part.Of(size), 10))
		if part.Offset+part.Of(size) == size {
			_, err = source.WriteTo(w) // in large writes
		} else {
			_, err = io.CopyN(w, source, part.Length)
		}
		if err != nil {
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

func parseQuery(query url.Values) (frame.Copy, Part, error) {
	c, err := decodeCopy(query.Get("copy"))
	number := func(name string) int64 {
		n, malformed := strconv.ParseUint(cmp.Or(query.Get(name), "0"), 10, 63)
		err = errors.Join(err, malformed)
		return int64(n)
	}
	part := Part{Offset: number("offset"), Length: number("length")}
	if err != nil {
		return c, part, wire.Errorf(http.StatusBadRequest, "malformed copy or part: %w", err)
	}
	return c, part, nil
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
