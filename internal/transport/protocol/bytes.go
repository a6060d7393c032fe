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

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Bytes travel as plain HTTP bodies. The frame.Copy that describes them goes
// beside them as text: in the query of a request, in a header of an answer.
const (
	bytesPath  = "/bulk/copy"
	leasedPath = "/bulk/leased" // the same for workers, who show a permit
	copyHeader = "Butterfly-Copy"
)

// Get reads a copy's bytes from an offset on. A zero sum asks for whichever
// bytes the node serves under the key. The caller checks them against the Copy.
func Get(ctx context.Context, c *wire.Client, from *cluster.Node, key frame.Key, sum frame.Sum, offset int64) (frame.Copy, io.ReadCloser, error) {
	return GetAtRank(ctx, c, from, link.Background, key, sum, offset)
}

// GetAtRank is a Get that the store sends before those of later ranks.
func GetAtRank(
	ctx context.Context, c *wire.Client, from *cluster.Node, rank link.Rank, key frame.Key, sum frame.Sum, offset int64,
) (frame.Copy, io.ReadCloser, error) {
	return get(ctx, c, from, fmt.Sprintf("%s?rank=%d&", bytesPath, rank), key, sum, offset)
}

// GetInput is a worker's Get, of an input of its lease.
func GetInput(ctx context.Context, c *wire.Client, from *cluster.Node, token permit.Token, key frame.Key, sum frame.Sum) (frame.Copy, io.ReadCloser, error) {
	return get(ctx, c, from, leased(token), key, sum, 0)
}

func leased(token permit.Token) string {
	return leasedPath + "?permit=" + url.QueryEscape(string(token)) + "&"
}

func tokenOf(r *http.Request) permit.Token { return permit.Token(r.URL.Query().Get("permit")) }

func get(ctx context.Context, c *wire.Client, from *cluster.Node, prefix string, key frame.Key, sum frame.Sum, offset int64) (frame.Copy, io.ReadCloser, error) {
	path := fmt.Sprintf("%scopy=%s&offset=%d", prefix, encodeCopy(frame.Copy{Key: key, Sum: sum}), offset)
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
	return put(ctx, c, to, bytesPath+"?", described, body)
}

// PutWithinShare is a Put of a file, which the store refuses if files fill their share of it.
func PutWithinShare(ctx context.Context, c *wire.Client, to *cluster.Node, described frame.Copy, body io.Reader) error {
	return put(ctx, c, to, bytesPath+withinShare+"?", described, body)
}

const withinShare = "/within-share"

// PutOutput is a worker's Put, of the output of its lease.
func PutOutput(ctx context.Context, c *wire.Client, to *cluster.Node, token permit.Token, described frame.Copy, body io.Reader) error {
	return put(ctx, c, to, leased(token), described, body)
}

func put(ctx context.Context, c *wire.Client, to *cluster.Node, prefix string, described frame.Copy, body io.Reader) error {
	resp, err := c.Bulk(ctx, to, http.MethodPut, prefix+"copy="+encodeCopy(described), body, described.Size)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

// A Source is the bytes of one copy. It is closed once they have left the machine.
type Source interface {
	io.ReadSeekCloser
	io.WriterTo
	Copy() frame.Copy
}

// An Opener finds the copy that a Get asks for.
type Opener func(context.Context, link.Rank, frame.Key, frame.Sum) (Source, error)

// ServeGet answers Get with what open finds.
func ServeGet(s *wire.Server, callers []cluster.Role, open Opener) {
	serveGet(s, bytesPath, callers, func(r *http.Request, _ wire.Peer, asked frame.Copy) (Source, error) {
		rank, err := strconv.ParseUint(r.URL.Query().Get("rank"), 10, 8)
		if err != nil || rank >= link.Ranks {
			return nil, wire.Errorf(http.StatusBadRequest, "no such rank")
		}
		return open(r.Context(), link.Rank(rank), asked.Key, asked.Sum)
	})
}

// ServeGetInput answers GetInput and GetSmallInputs with what open finds.
func ServeGetInput(s *wire.Server, open InputOpener) {
	serveSmallInputs(s, open)
	serveGet(s, leasedPath, workers, func(r *http.Request, from wire.Peer, asked frame.Copy) (Source, error) {
		return open(r.Context(), from, tokenOf(r), asked.Key, asked.Sum)
	})
}

func serveGet(s *wire.Server, path string, callers []cluster.Role, open func(*http.Request, wire.Peer, frame.Copy) (Source, error)) {
	s.Bulk("GET "+path, callers, func(w http.ResponseWriter, r *http.Request, from wire.Peer) error {
		asked, offset, err := parseQuery(r.URL.Query())
		if err != nil {
			return err
		}
		source, err := open(r, from, asked)
		if err != nil {
			return err
		}
		defer source.Close()
		size := source.Copy().Size
		if offset > size {
			return wire.Errorf(http.StatusRequestedRangeNotSatisfiable, "%s ends before byte %d", asked.Key, offset)
		}
		if _, err := source.Seek(offset, io.SeekStart); err != nil {
			return err
		}
		w.Header().Set(copyHeader, encodeCopy(source.Copy()))
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.FormatInt(size-offset, 10))
		if _, err := source.WriteTo(w); err != nil || wire.AwaitSent(w) != nil {
			panic(http.ErrAbortHandler) // the answer has begun: all that is left is to break it off
		}
		return nil
	})
}

// ServePut hands the bytes of each Put to keep.
func ServePut(s *wire.Server, callers []cluster.Role, keep func(wire.Peer, frame.Copy, io.Reader) error) {
	servePut(s, bytesPath, callers, func(from wire.Peer, _ permit.Token, c frame.Copy, body io.Reader) error {
		return keep(from, c, body)
	})
}

// ServePutWithinShare hands the bytes of each keeper's PutWithinShare to keep.
func ServePutWithinShare(s *wire.Server, keep func(wire.Peer, frame.Copy, io.Reader) error) {
	servePut(s, bytesPath+withinShare, []cluster.Role{cluster.Keeper}, func(from wire.Peer, _ permit.Token, c frame.Copy, body io.Reader) error {
		return keep(from, c, body)
	})
}

// ServePutOutput hands the bytes of each PutOutput to keep.
func ServePutOutput(s *wire.Server, keep func(wire.Peer, permit.Token, frame.Copy, io.Reader) error) {
	servePut(s, leasedPath, workers, keep)
}

func servePut(s *wire.Server, path string, callers []cluster.Role, keep func(wire.Peer, permit.Token, frame.Copy, io.Reader) error) {
	s.Bulk("PUT "+path, callers, func(w http.ResponseWriter, r *http.Request, from wire.Peer) error {
		described, _, err := parseQuery(r.URL.Query())
		if err != nil {
			return err
		}
		body := io.LimitReader(wire.Body(w, r), described.Size)
		return wire.StillWorking(w, func() error { return keep(from, tokenOf(r), described, body) })
	})
}

func parseQuery(query url.Values) (_ frame.Copy, offset int64, _ error) {
	c, badCopy := decodeCopy(query.Get("copy"))
	n, badOffset := strconv.ParseUint(cmp.Or(query.Get("offset"), "0"), 10, 63)
	if err := errors.Join(badCopy, badOffset); err != nil {
		return c, 0, wire.Errorf(http.StatusBadRequest, "malformed copy or offset: %w", err)
	}
	return c, int64(n), nil
}

func encodeCopy(c frame.Copy) string {
	return base64.RawURLEncoding.EncodeToString(assert.Must(cbor.Marshal(c)))
}

func decodeCopy(text string) (c frame.Copy, err error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return c, err
	}
	if err := cbor.Unmarshal(raw, &c); err != nil {
		return c, err
	}
	return c, checkCopy(c)
}

func checkCopy(c frame.Copy) error {
	if c.Size < 0 || c.Mark >= frame.Marks {
		return fmt.Errorf("%s has an impossible size or mark", c.Key)
	}
	return c.Key.Check()
}
