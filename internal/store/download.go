package store

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// maxRanges bounds the ranges of one GET. That is about as many as fit a header of 4 KiB.
const maxRanges = 400

// stat tells a keeper the copies of a key, with a ticket for the client that it will send here.
func (s *store) stat(_ context.Context, _ wire.Peer, req protocol.StatRequest) (protocol.Stated, error) {
	copies, err := s.storage.Disk.Stat(req.Key)
	if err != nil {
		return protocol.Stated{}, err
	}
	return protocol.Stated{Copies: copies, Ticket: s.tickets.Issue(s.ticketSubject(req.Key.String(), req.Reader))}, nil
}

// ticketSubject binds a ticket to its reader, who could otherwise spend somebody else's limit. A revocation under the
// reader's name changes it, and so voids the ticket.
func (s *store) ticketSubject(object, reader string) string {
	revoked, _ := s.Identity.Revocations.List()
	return fmt.Sprintf("%s since %d for %s", object, revoked[reader], reader)
}

// download serves a client that a keeper has redirected here.
func (s *store) download(w http.ResponseWriter, r *http.Request) error {
	key, err := frame.ParsePath(strings.TrimPrefix(r.URL.Path, "/v1/"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	reader := r.URL.Query().Get("reader")
	done, err := s.tickets.Use(s.ticketSubject(key.String(), reader), r.URL.Query().Get("ticket"))
	if err != nil {
		return wire.Errorf(http.StatusUnauthorized, "ask a keeper for %s, and follow its redirect: %v", key, err)
	}
	defer done()
	if err := s.limit(w, r, reader); err != nil {
		return err
	}
	sum, err := frame.ParseSum(r.URL.Query().Get("checksum"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	size := int64(pieceSize)
	if c, err := s.storage.Find(key, sum); err == nil {
		size = c.Size
	}
	if err := reserveForReading(r.Context(), size); err != nil {
		return err
	}
	source, err := s.openDownload(r, key, sum)
	if err != nil && r.URL.Query().Get("local") != "true" {
		return wire.Errorf(http.StatusServiceUnavailable, "no good copy of %s can be reached from here; ask a keeper again: %v", key, err)
	} else if err != nil {
		return err
	}
	defer source.Close()

	c := source.described
	content := wire.Content{
		Bytes: source, Size: c.Size, Type: "application/octet-stream",
		Checksum: c.Checksum().String(), Adler: c.Adler, Modified: time.UnixMilli(c.Closed),
	}
	if err := narrow(&content, r.URL.Query(), w.Header()); err != nil {
		return err
	}
	w.Header().Set("Butterfly-Checksum", content.Checksum)
	if c.Attributes != "" {
		w.Header().Set(frame.AttributesHeader, string(c.Attributes))
	}
	return s.serve(w, r, content)
}

// reserveForReading reserves what it takes to send a reader a copy: the disk's window on it, and the buffers on the way.
func reserveForReading(ctx context.Context, size int64) error {
	if size <= disk.BlockSize || size > pieceSize { // a larger copy has a window only during its turn at the disk
		return wire.Reserve(ctx, 3*disk.BlockSize)
	}
	return wire.Reserve(ctx, pieceSize+2*disk.BlockSize)
}

// limit refuses a reader who is over its limit, or asks for too many ranges.
func (s *store) limit(w http.ResponseWriter, r *http.Request, reader string) error {
	// A range of any length makes the disk read at least a block. Each range has one dash.
	ranges := strings.Count(r.Header.Get("Range"), "-")
	if ranges > maxRanges {
		return wire.Errorf(http.StatusBadRequest, "this request has %d ranges, and the most is %d: join them, or read the whole file", ranges, maxRanges)
	}
	return s.Server.Limit(w, reader, ranges*disk.BlockSize)
}

// openFailover opens this store's copy or else another's, and notes the stores that a keeper has named to fall back on.
func (s *store) openFailover(ctx context.Context, key frame.Key, sum frame.Sum, fallbacks []string, ranged bool) (*failover, error) {
	f := &failover{ctx: ctx, client: s.Client, described: frame.Copy{Key: key, Sum: sum}}
	for _, name := range fallbacks {
		if n := s.Config.Node(name); n != nil && n.Role == cluster.Store && n != s.Self && !slices.Contains(f.others, n) {
			f.others = append(f.others, n)
		}
	}
	own, err := s.readInBackground(ctx, key, sum, ranged)
	if err != nil {
		return f, f.turnElsewhere(err)
	}
	f.own, f.described = own, own.Copy()
	return f, nil
}

// openDownload opens the copy that a request asks for.
func (s *store) openDownload(r *http.Request, key frame.Key, sum frame.Sum) (*failover, error) {
	ranged := r.Header.Get("Range") != ""
	f, err := s.openFailover(r.Context(), key, sum, r.URL.Query()["fallback"], ranged)
	if err != nil {
		return nil, err
	}
	if len(f.others) > 0 || r.Method != http.MethodGet || ranged {
		return f, nil
	}
	// With nothing to fall back on, a corrupt block would break the answer off. Reading twice
	// buys an honest status instead. For a few ranges of a large frame that is too dear.
	if _, err := f.own.WriteTo(io.Discard); err != nil {
		f.Close()
		return nil, storage.Explain(key, err)
	}
	return f, nil
}

// A failover reads a store's own copy. If that turns out corrupt, or its disk fails, it
// goes on from the same byte at another store. Every store verifies each block before it sends it.
type failover struct {
	ctx    context.Context
	client *wire.Client

	described frame.Copy
	offset    int64
	own       protocol.Source // nil once it has failed
	others    []*cluster.Node // the first is the one in use, once own has failed
	remote    io.ReadCloser   // its bytes from offset on, if they have been asked for
}

// turnElsewhere asks the other stores in order for the rest of the bytes. If none has them, it returns the cause.
func (f *failover) turnElsewhere(cause error) error {
	f.release()
	for ; len(f.others) > 0; f.others = f.others[1:] {
		described, body, err := protocol.Get(f.ctx, f.client, f.others[0], f.described.Key, f.described.Sum, f.offset)
		if err == nil {
			f.described, f.remote = described, body
			return nil
		}
	}
	return cause
}

func (f *failover) Read(p []byte) (n int, err error) {
	if f.offset >= f.described.Size {
		return 0, io.EOF
	}
	for err = io.ErrUnexpectedEOF; ; {
		if f.own != nil {
			n, err = f.own.Read(p)
		} else if f.remote != nil {
			if n, err = f.remote.Read(p); n == 0 && err != nil {
				f.others = f.others[1:]
			}
		}
		if n > 0 || err == nil {
			f.offset += int64(n)
			return n, nil
		}
		if err := f.turnElsewhere(err); err != nil {
			return 0, err
		}
	}
}

func (f *failover) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += f.offset
	case io.SeekEnd:
		offset += f.described.Size
	}
	if f.own == nil && offset != f.offset {
		f.release() // the next Read asks again, from here
	}
	f.offset = offset
	if f.own != nil {
		return f.own.Seek(offset, io.SeekStart)
	}
	return offset, nil
}

func (f *failover) Close() {
	f.release()
	f.others = nil
}

// release lets go of whichever copy is being read.
func (f *failover) release() {
	if f.own != nil {
		f.own.Close()
	}
	if f.remote != nil {
		f.remote.Close()
	}
	f.own, f.remote = nil, nil
}
