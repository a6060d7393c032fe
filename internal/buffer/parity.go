package buffer

import (
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A madeParity waits in memory for its store to take it.
type madeParity struct {
	copy frame.Copy
	data *disk.Mapping
}

// tendParities begins to make those that custody wants, and frees those that it is done with. The caller holds mu.
func (b *buffer) tendParities(actions custody.Actions) {
	for _, g := range actions.Encode {
		go b.encode(g) // not waited for, since it may be reading from a hung disk
	}
	for _, g := range actions.Ended {
		for _, p := range b.parities[g] {
			p.data.LetGo()
		}
		delete(b.parities, g)
	}
}

// encode makes a group's parities, and hands them to custody.
func (b *buffer) encode(g *custody.Group) {
	var memory []*disk.Mapping
	defer func() {
		for _, m := range memory {
			m.LetGo()
		}
	}()
	contents, err := g.Encode(b.openMember, func(size int) []byte {
		memory = append(memory, disk.NewMapping(size))
		return memory[len(memory)-1].Bytes
	})
	if err != nil {
		b.Log.Warn("cannot make a parity, so its frames get extra copies", "parity", g.Key(), "error", err)
	}
	var made []madeParity
	var copies []frame.Copy
	for i, data := range contents {
		copy := frame.Describe(g.Key(), data)
		copy.Closed = clock.Now().UnixMilli()
		made, copies = append(made, madeParity{copy, memory[i]}), append(copies, copy)
	}
	b.metrics.encoded(slices.Concat(g.Rows...), copies)
	b.tell(func(c *custody.Custody) {
		if c.Encoded(g, copies) {
			b.parities[g], memory = made, memory[len(made):]
		}
	})
}

func (b *buffer) openMember(key frame.Key, sum frame.Sum, _ int64) (io.ReadCloser, error) {
	if b.storage.Run(key.Run).Deleted() {
		return nil, errors.New("the deletion of its run would remove the parity")
	}
	return b.storage.Read(key, sum)
}

// readParity opens a piece of one that waits for its store.
func (b *buffer) readParity(piece protocol.Piece) (protocol.PieceSource, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, made := range b.parities {
		for _, p := range made {
			if p.copy.Sum == piece.Sum {
				p.data.Use()
				return parityReader{pieceOf(p.copy, p.data.Bytes, piece), p.data}, nil
			}
		}
	}
	return nil, wire.Errorf(http.StatusNotFound, "%s is no longer wanted", piece.Key)
}

// A parityReader keeps a parity's memory until its piece is sent, even if the group ends meanwhile.
type parityReader struct {
	protocol.PieceSource
	data *disk.Mapping
}

func (r parityReader) Close() error {
	r.data.LetGo()
	return nil
}
