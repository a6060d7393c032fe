package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const checksumHeader = "Butterfly-Checksum"

// A Name names a frame or, if Pass is set, that pass's output for it.
type Name struct {
	Run    uint64
	Pass   string
	Stream string
	Frame  uint32
}

func (n Name) key() frame.Key {
	return frame.Key{Run: n.Run, Pass: n.Pass, Stream: n.Stream, N: n.Frame}
}

// String is the name's path below /v1/.
func (n Name) String() string { return n.key().String() }

func (n Name) path() (string, error) { return "/v1/" + n.String(), malformed(n.key().Check()) }

// Send hands a frame to its stream's buffer, or to a standby if that is away, hung or full, and returns once it is
// durable there. That is not yet saved: the catalog says when it is, and a Sender keeps the frame meanwhile.
// Sending the same bytes again is a success. If no buffer has room within `wait`, the frame
// is recorded as lost and the error is ErrRefused. After ErrRevoked it may or may not be durable.
func (c *Client) Send(ctx context.Context, name Name, data []byte, wait time.Duration) error {
	return c.SendFrame(ctx, Outgoing{Name: name, Data: data, Wait: wait})
}

// SendSpare is Send for a frame that can be sent again at any time, such as a restored one. It waits
// until the buffer is nearly idle, so that it costs the detector no room, and is never recorded as lost for want of any.
func (c *Client) SendSpare(ctx context.Context, name Name, data []byte, wait time.Duration) error {
	return c.SendFrame(ctx, Outgoing{Name: name, Data: data, Wait: wait, Spare: true})
}

// Frames lists the frames of a stream that the stores have, in order, and fails rather than leave one out.
// After At, it lists just those that the site can serve from its own disks now.
func (c *Client) Frames(ctx context.Context, run uint64, stream string) ([]Frame, error) {
	series := frame.Series{Run: run, Stream: stream}
	if err := series.Check(); err != nil {
		return nil, malformed(err)
	}
	path := fmt.Sprintf("/v1/%s/frames?local=%t", series, c.oneSite)
	var frames []Frame
	err := c.ask(ctx, new(backoff), func(k *keeper) error {
		frames = nil // each attempt starts over, so a line is no progress
		return lines(ctx, c, k.at(path, request{method: http.MethodGet}), new(backoff), func(f Frame) bool {
			frames = append(frames, f)
			return true
		})
	})
	if err == nil && len(frames) == 0 {
		err = c.checkExists(ctx, run, stream)
	}
	return frames, err
}

// checkExists explains an empty listing: it fails if the cluster has no such run or, if one is given, no such stream.
func (c *Client) checkExists(ctx context.Context, run uint64, stream string) error {
	once := *c
	once.Patience = 0
	catalog, err := once.Catalog(ctx, run)
	if !slices.ContainsFunc(catalog.Streams, func(s StreamCatalog) bool { return s.Known > 0 }) && !c.oneSite {
		if _, err := once.RunWithoutPasses(ctx, run); StatusOf(err) == http.StatusNotFound {
			return err
		}
	}
	if _, known := c.conn.Streams[stream]; known || stream == "" || err != nil {
		return nil
	}
	if !slices.ContainsFunc(catalog.Streams, func(s StreamCatalog) bool { return s.Stream == stream }) {
		return &Error{Status: http.StatusNotFound, Detail: fmt.Sprintf("run %d has no stream %q", run, stream)}
	}
	return nil
}

// wantsWhole reports whether a read must heed the keeper's verdict. One of a site's own copy is about the bytes alone.
func (c *Client) wantsWhole(name Name) bool { return name.IsOutput() && !c.AsItIs && !c.oneSite }

// Get reads a whole frame or output. For an output that is incomplete or in doubt, the error is an ErrIncomplete.
func (c *Client) Get(ctx context.Context, name Name) ([]byte, error) {
	r, err := c.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	data := bytes.NewBuffer(make([]byte, 0, max(r.Size, 0)+bytes.MinRead)) // so that it never has to grow
	_, err = data.ReadFrom(r)
	return data.Bytes(), err
}

// Open begins to read a frame or an output, from whichever site has it.
func (c *Client) Open(ctx context.Context, name Name) (*Reader, error) {
	return c.open(ctx, name, nil)
}

// OpenAt begins to read one site's own copy. If the site has none the status is 404.
func (c *Client) OpenAt(ctx context.Context, site string, name Name) (*Reader, error) {
	return c.At(site).open(ctx, name, url.Values{"local": {"true"}})
}

func (c *Client) open(ctx context.Context, name Name, query url.Values) (*Reader, error) {
	path, err := name.path()
	if err != nil {
		return nil, err
	}
	return c.openPath(ctx, name, path, query)
}

func (c *Client) openPath(ctx context.Context, name Name, path string, query url.Values) (*Reader, error) {
	r := &Reader{
		ctx: ctx, client: c, path: path, query: query, onlyWhole: c.wantsWhole(name), hasher: name.key().Hasher(),
	}
	if err := r.connect(); err != nil {
		return nil, err
	}
	return r, nil
}

// A Reader reads a frame or an output. When its store fails it resumes at
// another. It returns io.EOF only if all that it read matches Checksum.
type Reader struct {
	Size int64
	// Checksum is a frame's XXH3-128, as `xxhsum -H2` prints it, or the first 32 digits of an output's SHA-256.
	Checksum string
	// Files counts the files that were committed with an output.
	Files int
	// Attributes are what a frame's sender said about it, such as its "name" and "time". They may be any text.
	Attributes map[string]string

	ctx     context.Context
	client  *Client
	path    string
	query   url.Values
	body    io.ReadCloser
	offset  int64
	hasher  frame.Hasher
	backoff backoff

	onlyWhole bool
}

// connect asks for the bytes from r.offset on.
func (r *Reader) connect() error {
	req := request{method: http.MethodGet, onlyWhole: r.onlyWhole}
	if r.offset > 0 {
		req.header = http.Header{"Range": {fmt.Sprintf("bytes=%d-", r.offset)}}
	}
	return r.client.ask(r.ctx, &r.backoff, func(k *keeper) error {
		query := r.client.connectedUnlessAlone(k)
		maps.Copy(query, r.query)
		req.url = strings.TrimSuffix(k.url+r.path+"?"+query.Encode(), "?")
		resp, err := r.client.do(r.ctx, req)
		if status := StatusOf(err); r.ctx.Err() == nil {
			k.apart.Store(err != nil && (status == 0 || status == http.StatusPreconditionFailed))
		}
		if err != nil {
			return err
		}
		if r.offset == 0 {
			r.Size, r.Checksum = resp.ContentLength, resp.Header.Get(checksumHeader)
			r.Files, _ = strconv.Atoi(resp.Header.Get("Butterfly-Files")) // mostly there is none
			r.Attributes = frame.Attributes(resp.Header.Get(frame.AttributesHeader)).Map()
		}
		r.body = resp.Body
		return nil
	})
}

// connectedUnlessAlone is the query by which a keeper that is cut off leaves a read to the other site, unless all the
// keepers there are silent or cut off too. Such a keeper may have missed a wipe, and have an older run's frames.
func (c *Client) connectedUnlessAlone(k *keeper) url.Values {
	mayAnswer := func(other *keeper) bool { return other.site != k.site && !other.apart.Load() }
	if c.anySite && slices.ContainsFunc(c.keepers, mayAnswer) {
		return url.Values{"connected": {"true"}}
	}
	return url.Values{}
}

func (r *Reader) Read(p []byte) (int, error) {
	for {
		n, err := r.body.Read(p)
		if n > 0 {
			_, _ = r.hasher.Write(p[:n]) // never fails
			r.offset += int64(n)
			r.backoff = backoff{}
		}
		switch {
		case errors.Is(err, io.EOF) || err != nil && r.offset == r.Size:
			return n, r.verdict()
		case n > 0 || err == nil:
			return n, nil // a broken body fails again on the next call
		}
		_ = r.body.Close()
		if err := r.backoff.wait(r.ctx, r.client.Patience, err); err != nil {
			return 0, err
		}
		if err := r.connect(); err != nil {
			return 0, err
		}
	}
}

func (r *Reader) verdict() error {
	if got := r.hasher.Sum().String(); got != r.Checksum {
		return fmt.Errorf("%w: read %s, but %q was stored", ErrChecksum, got, r.Checksum)
	}
	return io.EOF
}

// Close ends the read.
func (r *Reader) Close() error { return r.body.Close() }
