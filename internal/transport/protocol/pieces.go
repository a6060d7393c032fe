package protocol

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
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

// ServePieces answers stores' requests for pieces with what open finds. Up to gather bytes of answers wait for the
// next, if that has been asked for already. It must be 0 at a node that keeps some pieces waiting for their turn.
func ServePieces(s *wire.Server, gather int64, open func(wire.Peer, Piece) (PieceSource, error)) {
	s.Duplex(piecesPath, []cluster.Role{cluster.Store}, func(d *wire.Duplex) {
		answers := pieceServer{conn: d, gather: gather, open: open}
		for requests := bufio.NewReader(d); ; {
			var p Piece
			if readMessage(requests, &p) != nil || answers.serve(p) != nil {
				return // the store asks again for all that it has not had
			}
			if (requests.Buffered() == 0 || int64(answers.gathered.Len()) >= gather) && answers.flush() != nil {
				return
			}
		}
	})
}

type pieceServer struct {
	conn     *wire.Duplex
	open     func(wire.Peer, Piece) (PieceSource, error)
	gather   int64
	gathered bytes.Buffer
}

func (s *pieceServer) serve(p Piece) error {
	var source PieceSource
	began := time.Now()
	err := p.check()
	if err == nil {
		source, err = s.open(s.conn.Caller, p)
	}
	if err != nil {
		s.gathered.Write(appendMessage(nil, PieceHeader{Problem: fmt.Sprintf("%.400s", err)}))
		return nil
	}
	defer source.Close()
	header := PieceHeader{Copy: source.Copy(), Took: time.Since(began)}
	if s.gathered.Len() == 0 {
		header.RoundTrip = s.conn.RoundTrip()
	}
	s.gathered.Write(appendMessage(nil, header))
	if header.Copy.Size >= s.gather {
		return s.send(source)
	}
	if _, err = source.WriteTo(&s.gathered); err != nil {
		_ = s.flush() // those before it are sound
	}
	return err
}

func (s *pieceServer) flush() error {
	if s.gathered.Len() == 0 {
		return nil
	}
	return s.send(http.NoBody)
}

// send writes what has gathered, and then some more.
func (s *pieceServer) send(more io.WriterTo) error {
	return s.conn.Send(func(w io.Writer) error {
		_, err := s.gathered.WriteTo(w)
		if err == nil {
			_, err = more.WriteTo(w)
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
