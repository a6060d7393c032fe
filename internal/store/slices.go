package store

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

func (s *store) sliceTicket(_ context.Context, _ wire.Peer, req protocol.SliceRequest) (string, error) {
	return s.tickets.Issue(s.ticketSubject(req.Path(), req.Reader)), nil
}

// downloadSlice sends a live reader the frames with one number, since a request for each would cost it more than a
// small frame does. It passes over any that it cannot simply serve. The reader asks a keeper for those.
func (s *store) downloadSlice(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	done, err := s.tickets.Use(s.ticketSubject(r.URL.Path, query.Get("reader")), query.Get("ticket"))
	if err != nil {
		return wire.Errorf(http.StatusUnauthorized, "ask a keeper for this slice's sources: %v", err)
	}
	defer done()
	if err := s.limit(w, r, query.Get("reader")); err != nil {
		return err
	}
	if err := reserveForReading(r.Context(), pieceSize); err != nil {
		return err
	}
	flow := s.gate.beginDownload(r.Context())
	defer flow.end()
	w.Header().Set("Content-Type", "application/octet-stream")
	buffer := make([]byte, 32<<10)
	for stream := range strings.SplitSeq(query.Get("streams"), ",") {
		key, err := frame.ParseKey(r.PathValue("run"), "", stream, r.PathValue("frame"))
		if err != nil {
			return wire.Errorf(http.StatusBadRequest, "%w", err)
		}
		if source := s.openOnlyCopy(r.Context(), key); source != nil {
			err = sendSliced(w, source.Copy(), gatedReader{source, flow}, buffer)
			_ = source.Close() // it was only read
		}
		if err != nil {
			return wire.Errorf(http.StatusServiceUnavailable, "the answer broke off: %w", err)
		}
	}
	return nil
}

// openOnlyCopy is nil unless the store has just one content under a key, and can read it.
func (s *store) openOnlyCopy(ctx context.Context, key frame.Key) protocol.Source {
	copies, err := s.storage.Disk.Stat(key)
	if err != nil || len(copies) != 1 {
		return nil
	}
	source, err := s.readInBackground(ctx, key, copies[0].Sum, false)
	if err != nil {
		return nil
	}
	return source
}

func sendSliced(w io.Writer, c frame.Copy, data io.Reader, buffer []byte) error {
	head := client.SlicedFrame{Stream: c.Key.Stream, Size: c.Size, Checksum: c.Checksum().String()}
	if err := json.NewEncoder(w).Encode(head); err != nil {
		return err
	}
	sent, err := io.CopyBuffer(w, io.LimitReader(data, c.Size), buffer)
	if err == nil && sent < c.Size {
		return io.ErrUnexpectedEOF
	}
	return err
}
