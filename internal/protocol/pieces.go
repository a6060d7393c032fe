package protocol

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/link"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// Copies cross a link in pieces, over a wire.Duplex. The store sends a Piece whenever it wants one. The source answers
// each in turn with a PieceHeader, and then the piece's bytes. Both messages are CBOR, after their length in two bytes.
const piecesPath = "/bulk/pieces"

// A Piece names Length bytes of a copy, or as many as it has from Offset on. A zero Sum asks for whichever bytes the node serves.
type Piece struct {
	_              struct{} `cbor:",toarray"`
	Key            frame.Key
	Sum            frame.Sum
	Offset, Length int64
	Rank           link.Rank // by which a store orders what it sends
}

func (p Piece) check() error {
	if p.Offset < 0 || p.Length <= 0 || p.Length > link.MaxPiece {
		return errors.New("a piece's offset or length is out of range")
	}
	return p.Key.Check()
}

// A PieceHeader comes before a piece's bytes, or says why there are none.
type PieceHeader struct {
	Copy    frame.Copy `cbor:"1,keyasint"`
	Problem string     `cbor:"2,keyasint,omitempty"`
	// Took is how long the source took to find the bytes.
	Took time.Duration `cbor:"3,keyasint,omitempty"`
	// RoundTrip is the source's wire.Duplex.RoundTrip.
	RoundTrip time.Duration `cbor:"4,keyasint,omitempty"`
}

// Pieces is a store's end of a connection that carries pieces.
type Pieces struct{ *wire.Duplex }

// ErrPieceRefused marks an error that concerns one piece only. The others still follow.
var ErrPieceRefused = errors.New("its source cannot give it")

// OpenPieces connects to a source, until ctx ends.
func OpenPieces(ctx context.Context, c *wire.Client, from *cluster.Node) (*Pieces, error) {
	d, err := c.Duplex(ctx, from, piecesPath)
	return &Pieces{d}, err
}

// Ask requests some pieces.
func (p *Pieces) Ask(pieces []Piece) error {
	var text []byte
	for _, piece := range pieces {
		text = appendMessage(text, piece)
	}
	_, err := p.Write(text)
	return err
}

// Answer reads the header for the oldest request. The caller then reads exactly length bytes.
func (p *Pieces) Answer(asked Piece) (header PieceHeader, length int64, err error) {
	if err := readMessage(p, &header); err != nil {
		return header, 0, err
	}
	switch c := header.Copy; {
	case header.Problem != "":
		return header, 0, fmt.Errorf("%w: %s", ErrPieceRefused, header.Problem)
	case c.Key != asked.Key || asked.Sum != frame.Sum{} && c.Sum != asked.Sum || c.Size < 0:
		return header, 0, fmt.Errorf("the answer has other bytes than %s", asked.Key)
	}
	return header, max(min(asked.Length, header.Copy.Size-asked.Offset), 0), nil
}

// A PieceSource is the bytes of one piece.
type PieceSource interface {
	io.WriterTo
	io.Closer
	Copy() frame.Copy
}

// ServePieces answers stores' requests for pieces with what open finds.
func ServePieces(s *wire.Server, open func(wire.Peer, Piece) (PieceSource, error)) {
	s.Duplex(piecesPath, []cluster.Role{cluster.Store}, func(d *wire.Duplex) {
		for {
			var p Piece
			if readMessage(d, &p) != nil || servePiece(d, p, open) != nil {
				return // the store asks again for all that it has not had
			}
		}
	})
}

func servePiece(d *wire.Duplex, p Piece, open func(wire.Peer, Piece) (PieceSource, error)) error {
	var source PieceSource
	began := time.Now()
	err := p.check()
	if err == nil {
		source, err = open(d.Caller, p)
	}
	if err != nil {
		_, err = d.Write(appendMessage(nil, PieceHeader{Problem: fmt.Sprintf("%.400s", err)}))
		return err
	}
	defer source.Close()
	return d.Send(func(w io.Writer) error {
		header := PieceHeader{Copy: source.Copy(), Took: time.Since(began), RoundTrip: d.RoundTrip()}
		_, err := w.Write(appendMessage(nil, header))
		if err == nil {
			_, err = source.WriteTo(w)
		}
		return err
	})
}

func appendMessage(out []byte, message any) []byte {
	text := assert.Must(cbor.Marshal(message))
	return append(binary.BigEndian.AppendUint16(out, uint16(len(text))), text...)
}

func readMessage(r io.Reader, message any) error {
	var size [2]byte
	if _, err := io.ReadFull(r, size[:]); err != nil {
		return err
	}
	text := make([]byte, binary.BigEndian.Uint16(size[:]))
	if _, err := io.ReadFull(r, text); err != nil {
		return err
	}
	return cbor.Unmarshal(text, message)
}
