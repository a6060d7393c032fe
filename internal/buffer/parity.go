package buffer

import (
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A madeParity waits in memory for its store to take it.
type madeParity struct {
	copy frame.Copy
	data []byte
}

// tendParities begins to make those that custody wants, and frees those that it is done with. The caller holds mu.
func (b *buffer) tendParities(actions custody.Actions) {
	for _, g := range actions.Encode {
		go b.encode(g) // not waited for, since it may be reading from a hung disk
	}
	for _, g := range actions.Ended {
		delete(b.parities, g)
	}
}

// encode makes a group's parities, and hands them to custody.
func (b *buffer) encode(g *custody.Group) {
	contents, err := g.Encode(func(key frame.Key, sum frame.Sum, _ int64) (io.ReadCloser, error) {
		if b.storage.Run(key.Run).Deleted() {
			return nil, errors.New("the deletion of its run would remove the parity")
		}
		return b.storage.Read(key, sum)
	})
	if err != nil {
		b.Log.Warn("cannot make a parity, so its frames get extra copies", "parity", g.Key(), "error", err)
	}
	var made []madeParity
	var copies []frame.Copy
	for _, data := range contents {
		copy := frame.Describe(g.Key(), data)
		copy.Closed = clock.Now().UnixMilli()
		made, copies = append(made, madeParity{copy, data}), append(copies, copy)
	}
	b.metrics.encoded(slices.Concat(g.Rows...), copies)
	b.tell(func(c *custody.Custody) {
		if c.Encoded(g, copies) {
			b.parities[g] = made
		}
	})
}

// readParity opens a piece of one that waits for its store.
func (b *buffer) readParity(piece protocol.Piece) (protocol.PieceSource, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, made := range b.parities {
		for _, p := range made {
			if p.copy.Sum == piece.Sum {
				return pieceOf(p.copy, p.data, piece), nil
			}
		}
	}
	return nil, wire.Errorf(http.StatusNotFound, "%s is no longer wanted", piece.Key)
}
