package store

import (
	"context"
	"io"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// These are the ways in which bytes pass the gate.

// read opens a copy that another node wants at some rank.
func (s *store) read(ctx context.Context, rank link.Rank, key frame.Key, sum frame.Sum) (protocol.Source, error) {
	if key.Stream == frame.PackStream {
		rank = link.RankOfOutputs(s.Config.Now(), key.Series())
	}
	source, err := s.readFromDisk(ctx, rank.Class(), key, sum)
	if err != nil {
		return nil, err
	}
	return gatedSource{source, s.gate.begin(ctx, rank)}, nil
}

// readPiece opens a piece for the other site. A piece cannot be cut short, so it goes whole after the longest hold.
func (s *store) readPiece(_ wire.Peer, p protocol.Piece) (protocol.PieceSource, error) {
	if c, err := s.storage.Find(p.Key, p.Sum); err == nil {
		f := s.gate.begin(s.life, p.Rank)
		defer f.end()
		f.await(max(min(p.Length, c.Size-p.Offset), 0))
	}
	defer s.readScheduler.beginWork(p.Rank.Class())()
	return s.storage.ReadPiece(p)
}

// serve answers a user's download.
func (s *store) serve(w http.ResponseWriter, r *http.Request, content wire.Content) error {
	f := s.gate.beginDownload(r.Context())
	defer f.end()
	content.Bytes = struct {
		io.Reader
		io.Seeker
	}{gatedReader{content.Bytes, f}, content.Bytes}
	return content.Serve(w, r)
}

type gatedSource struct {
	protocol.Source
	flow *flow
}

func (g gatedSource) Read(p []byte) (int, error) { return gatedReader{g.Source, g.flow}.Read(p) }

func (g gatedSource) WriteTo(w io.Writer) (int64, error) {
	return g.Source.WriteTo(gatedWriter{w, g.flow})
}

func (g gatedSource) Close() error {
	defer g.flow.end()
	return g.Source.Close()
}

type gatedReader struct {
	from io.Reader
	flow *flow
}

// Read fills its step, since a connection gives only a few KiB at a time, and the whole step has been counted.
func (g gatedReader) Read(p []byte) (total int, err error) {
	p = p[:g.flow.step(len(p))]
	for total < len(p) && err == nil {
		var n int
		n, err = g.from.Read(p[total:])
		total += n
	}
	return total, err
}

type gatedWriter struct {
	to   io.Writer
	flow *flow
}

func (g gatedWriter) Write(p []byte) (total int, err error) {
	for total < len(p) && err == nil {
		var n int
		n, err = g.to.Write(p[total:][:g.flow.step(len(p)-total)])
		total += n
		// A peer that is held back must see each step.
		if answer, ok := g.to.(http.ResponseWriter); ok && err == nil && g.flow.held {
			err = http.NewResponseController(answer).Flush()
		}
	}
	return total, err
}
