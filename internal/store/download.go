package store

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// ticketLife is how long a redirect may be followed. The store issues and checks
// its own tickets, so no two clocks need agree.
const ticketLife = time.Minute

// stat tells a keeper the copies of a key, with a ticket for the client that it will send here.
func (s *store) stat(_ context.Context, _ wire.Peer, req protocol.StatRequest) (protocol.Stated, error) {
	copies, err := s.holder.Disk.Stat(req.Key)
	if err != nil {
		return protocol.Stated{}, err
	}
	stated := protocol.Stated{Ticket: s.tickets.Issue(req.Key.String(), ticketLife)}
	for _, c := range copies {
		if !req.Verify || s.verify(s.holder.Disk.Read, c) == nil {
			stated.Copies = append(stated.Copies, c)
		}
	}
	return stated, nil
}

// verify rereads a copy. The disk takes a corrupt one out of the inventory, and repair does the rest.
func (s *store) verify(read func(frame.Key, frame.Sum) (*disk.Reader, error), c frame.Copy) error {
	reader, err := read(c.Key, c.Sum)
	if err == nil {
		defer reader.Close()
		_, err = reader.WriteTo(io.Discard)
	}
	if err != nil && !errors.Is(err, disk.ErrNotFound) && !errors.Is(err, disk.ErrOutOfService) {
		s.Log.Error("bad copy", "key", c.Key.String(), "error", err)
	}
	return err
}

// download serves a client that a keeper has redirected here.
func (s *store) download(w http.ResponseWriter, r *http.Request) error {
	key, err := frame.ParseKey(r.PathValue("run"), r.PathValue("pass"), r.PathValue("stream"), r.PathValue("frame"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	if err := s.tickets.Check(key.String(), r.URL.Query().Get("ticket")); err != nil {
		return wire.Errorf(http.StatusUnauthorized, "ask a keeper for %s, and follow its redirect: %v", key, err)
	}
	sum, err := frame.ParseSum(r.URL.Query().Get("checksum"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	source, err := s.holder.Read(key, sum)
	if err != nil {
		return err
	}
	defer source.Close()

	c := source.Copy()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Butterfly-Checksum", c.Sum.String())
	w.Header().Set("ETag", `"`+c.Sum.String()+`"`)
	w.Header().Set("Digest", "adler32="+frame.FormatAdler(c.Adler))
	http.ServeContent(w, r, "", time.UnixMilli(c.Closed), source)
	return nil
}
