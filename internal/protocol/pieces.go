package protocol

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/link"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// Copies cross a link in pieces. A request is a CBOR list of Piece. The answer has,
// for each in turn, the length of a PieceHeader in two bytes, that header, and the piece's bytes.
const (
	piecesPath = "/bulk/pieces"
	// maxPieceText bounds a Piece or a PieceHeader in CBOR.
	maxPieceText = 1024
)

// A Piece names Length bytes of a copy, or as many as it has from Offset on. A zero Sum asks for whichever bytes the node serves.
type Piece struct {
	_              struct{} `cbor:",toarray"`
	Key            frame.Key
	Sum            frame.Sum
	Offset, Length int64
}

// of is how many bytes the piece has of a copy of the given size.
func (p Piece) of(size int64) int64 { return max(min(p.Length, size-p.Offset), 0) }

// A PieceHeader comes before a piece's bytes, or says why there are none.
type PieceHeader struct {
	Copy    frame.Copy `cbor:"1,keyasint"`
	Problem string     `cbor:"2,keyasint,omitempty"`
	// Took is how long the sender had had the request when it began to answer.
	Took time.Duration `cbor:"3,keyasint,omitempty"`
}

// Pieces is the answer to a request for pieces.
type Pieces struct {
	io.ReadCloser
	// Crossing is how long the request and the start of the answer were on their way. It is set by the first Next.
	Crossing time.Duration
	asked    []Piece
	sent     time.Time
}

// ErrPieceRefused marks an error that concerns one piece only. The others still follow.
var ErrPieceRefused = errors.New("its source cannot give it")

// GetPieces asks a node for pieces.
func GetPieces(ctx context.Context, c *wire.Client, from *cluster.Node, asked []Piece) (*Pieces, error) {
	request, err := cbor.Marshal(asked)
	if err != nil {
		return nil, err
	}
	var sent atomic.Pointer[time.Time] // the time to open a connection is no part of the crossing
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(new(time.Now())) }})
	resp, err := c.Bulk(ctx, from, http.MethodPost, piecesPath, bytes.NewReader(request), int64(len(request)))
	if err != nil {
		return nil, err
	}
	return &Pieces{ReadCloser: resp.Body, asked: asked, sent: *sent.Load()}, nil
}

// Next reads the header of the next piece. The caller then reads exactly length bytes.
func (p *Pieces) Next() (c frame.Copy, length int64, err error) {
	var size [2]byte
	if _, err := io.ReadFull(p, size[:]); err != nil {
		return c, 0, err
	}
	text := make([]byte, binary.BigEndian.Uint16(size[:]))
	if _, err := io.ReadFull(p, text); err != nil {
		return c, 0, err
	}
	var header PieceHeader
	if err := cbor.Unmarshal(text, &header); err != nil {
		return c, 0, err
	}
	if p.Crossing == 0 {
		p.Crossing = max(time.Since(p.sent)-header.Took, time.Microsecond)
	}
	asked := p.asked[0]
	p.asked = p.asked[1:]
	switch c = header.Copy; {
	case header.Problem != "":
		return c, 0, fmt.Errorf("%w: %s", ErrPieceRefused, header.Problem)
	case c.Key != asked.Key || asked.Sum != frame.Sum{} && c.Sum != asked.Sum || c.Size < 0:
		return c, 0, fmt.Errorf("the answer has other bytes than %s", asked.Key)
	}
	return c, asked.of(c.Size), nil
}

// Close reads the answer's end, without which its connection could not be used again.
func (p *Pieces) Close() error {
	if len(p.asked) == 0 {
		_, _ = p.Read(make([]byte, 1))
	}
	return p.ReadCloser.Close()
}

// A PieceSource is the bytes of one piece.
type PieceSource interface {
	io.WriterTo
	io.Closer
	Copy() frame.Copy
}

// ServePieces answers stores' requests for pieces with what open finds.
func ServePieces(s *wire.Server, open func(Piece) (PieceSource, error)) {
	s.Bulk("POST "+piecesPath, []cluster.Role{cluster.Store}, func(w http.ResponseWriter, r *http.Request, _ wire.Peer) error {
		began := time.Now()
		request, err := io.ReadAll(io.LimitReader(r.Body, link.MaxPieces*maxPieceText))
		var asked []Piece
		if err == nil {
			err = cbor.Unmarshal(request, &asked)
		}
		for _, p := range asked {
			if err = errors.Join(err, p.Key.Check()); p.Offset < 0 || p.Length <= 0 || p.Length > link.MaxPiece {
				err = errors.New("an offset or a length is out of range")
			}
		}
		if err != nil {
			return wire.Errorf(http.StatusBadRequest, "malformed pieces: %w", err)
		}
		w.Header()["Content-Type"], w.Header()["Date"] = nil, nil // every piece would pay for them
		for _, p := range asked {
			if err := servePiece(w, p, began, open); err != nil {
				return err
			}
		}
		return nil
	})
}

func servePiece(w io.Writer, p Piece, began time.Time, open func(Piece) (PieceSource, error)) error {
	source, err := open(p)
	if err != nil {
		return writeHeader(w, PieceHeader{Problem: fmt.Sprintf("%.400s", err), Took: time.Since(began)})
	}
	defer source.Close()
	if err := writeHeader(w, PieceHeader{Copy: source.Copy(), Took: time.Since(began)}); err != nil {
		return err
	}
	_, err = source.WriteTo(w)
	return err
}

func writeHeader(w io.Writer, h PieceHeader) error {
	text, err := cbor.Marshal(h)
	if err == nil {
		_, err = w.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(text))), text...))
	}
	return err
}
