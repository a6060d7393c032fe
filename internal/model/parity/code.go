package parity

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/reedsolomon"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// chunk is how much of a row is worked on at a time. It fits a processor's cache.
const chunk = 256 << 10

// An Opener reads a frame or a parity, from an offset on.
type Opener func(key frame.Key, sum frame.Sum, offset int64) (io.ReadCloser, error)

// code is part of what disks hold, and so must never change.
func (g Group) code() reedsolomon.Encoder {
	return assert.Must(reedsolomon.New(len(g.Rows), g.Parities,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1)))
}

// Encode reads the group's frames, and makes each of its parities in memory from zeros.
func (g Group) Encode(open Opener, zeros func(size int) []byte) ([][]byte, error) {
	parities, shards := make([][]byte, g.Parities), make([][]byte, g.Parities)
	for i := range parities {
		header := assert.Must(cbor.Marshal(Header{Group: g, Index: i}))
		parities[i] = zeros(4 + len(header) + int(g.Length()))
		binary.LittleEndian.PutUint32(parities[i], uint32(len(header)))
		shards[i] = parities[i][4+copy(parities[i][4:], header):]
	}
	code, scratch := g.code(), make([]byte, min(chunk, g.Length()+1))
	for _, p := range g.places() {
		r, err := open(p.Key, p.Sum, 0)
		if err != nil {
			return nil, err
		}
		n, err := io.CopyBuffer(&adder{code, shards, p}, r, scratch)
		if r.Close(); err != nil {
			return nil, err
		}
		assert.That(n == p.Size, "a parity covers the whole of each frame", &p.Key)
	}
	return parities, nil
}

// An adder adds a frame's bytes to the shards as they are written.
type adder struct {
	code   reedsolomon.Encoder
	shards [][]byte
	place
}

func (a *adder) Write(data []byte) (int, error) {
	var parts [MaxParities][]byte
	for i, shard := range a.shards {
		parts[i] = shard[a.offset:][:len(data)]
	}
	if a.offset += int64(len(data)); len(data) == 0 {
		return 0, nil
	}
	return len(data), a.code.EncodeIdx(data, a.row, parts[:len(a.shards)])
}

// A Rebuilder works out one frame of a group from the others and the parities.
type Rebuilder struct {
	// Frame describes what it makes. The caller must check the bytes against that.
	Frame frame.Copy

	group Group
	lost  place
	// shards are the rows and then the parities, each from the lost frame's offset on. Those not used are nil.
	shards []*shard

	code  reedsolomon.Encoder
	parts [][]byte // a chunk of each shard
	ready []byte   // what has been worked out, and not yet read
	done  int64
}

// NewRebuilder reads the headers of some parities of one group, and chooses what else to read.
// Has says which of the group's frames can be opened.
func NewRebuilder(
	lost, parityKey frame.Key, parities []frame.Sum, has func(frame.Key) bool, open Opener,
) (*Rebuilder, error) {
	r := &Rebuilder{}
	for _, sum := range parities {
		body, err := open(parityKey, sum, 0)
		if err != nil {
			return nil, err
		}
		h, err := ReadHeader(body)
		if body.Close(); err != nil {
			return nil, err
		}
		if r.shards == nil && !r.useRows(h.Group, lost, has, open) || h.ID() != r.group.ID() {
			return nil, fmt.Errorf("the parity %s is not of the group of %s", sum, lost)
		}
		whole := frame.Copy{Key: parityKey, Sum: sum, Size: h.size + h.Length()}
		r.shards[len(h.Rows)+h.Index] = &shard{open: open, rest: []frame.Copy{whole}, offset: h.size + r.lost.offset}
		if used := slices.DeleteFunc(slices.Clone(r.shards), (*shard).unused); len(used) == len(h.Rows) {
			return r, nil
		}
	}
	return nil, fmt.Errorf("too little of its group is left to rebuild %s", lost)
}

// useRows picks the rows that have all the bytes beside the lost frame's. It reports whether the group has that frame.
func (r *Rebuilder) useRows(g Group, lost frame.Key, has func(frame.Key) bool, open Opener) bool {
	places := g.places()
	at := slices.IndexFunc(places, func(p place) bool { return p.Key == lost })
	if at < 0 {
		return false
	}
	r.Frame, r.group, r.lost, r.shards = places[at].Copy, g, places[at], make([]*shard, len(g.Rows)+g.Parities)
	r.code = g.code()
	for i, row := range g.Rows {
		r.shards[i] = &shard{open: open, rest: row, offset: r.lost.offset}
	}
	for _, p := range places {
		beside := p.offset < r.lost.offset+r.lost.Size && r.lost.offset < p.offset+p.Size
		if p.row == r.lost.row || beside && !has(p.Key) {
			r.shards[p.row] = nil
		}
	}
	return true
}

// Read gives the frame's bytes.
func (r *Rebuilder) Read(p []byte) (int, error) {
	if len(r.ready) == 0 {
		if err := r.next(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.ready)
	r.ready = r.ready[n:]
	return n, nil
}

// next works out one more chunk.
func (r *Rebuilder) next() error {
	n := min(chunk, r.lost.Size-r.done)
	if n == 0 {
		return io.EOF
	}
	for len(r.parts) < len(r.shards) {
		r.parts = append(r.parts, make([]byte, n))
	}
	if err := r.read(r.parts, n); err != nil {
		return err
	}
	if err := r.code.ReconstructData(r.parts); err != nil {
		return err
	}
	r.ready, r.done = r.parts[r.lost.row], r.done+n
	return nil
}

// Close closes all that it has opened.
func (r *Rebuilder) Close() error {
	for _, s := range slices.DeleteFunc(r.shards, (*shard).unused) {
		s.close()
	}
	return nil
}

// read fills each part with the next bytes of its shard, or empties it if that is not used.
func (r *Rebuilder) read(parts [][]byte, n int64) error {
	for i, s := range r.shards {
		if parts[i] = parts[i][:0]; s.unused() {
			continue
		}
		parts[i] = parts[i][:n]
		if err := s.fill(parts[i]); err != nil {
			return err
		}
	}
	return nil
}

// A shard reads some copies end to end, and then zeros. It opens each only when it gets there.
type shard struct {
	open   Opener
	rest   []frame.Copy
	offset int64 // from the start of those
	body   io.ReadCloser
}

func (s *shard) unused() bool { return s == nil }

func (s *shard) fill(p []byte) (err error) {
	for len(p) > 0 && len(s.rest) > 0 {
		c := s.rest[0]
		if s.offset >= c.Size {
			s.close()
			s.rest, s.offset = s.rest[1:], s.offset-c.Size
			continue
		}
		if s.body == nil {
			if s.body, err = s.open(c.Key, c.Sum, s.offset); err != nil {
				s.body = nil
				return err
			}
		}
		n := min(int64(len(p)), c.Size-s.offset)
		if _, err := io.ReadFull(s.body, p[:n]); err != nil {
			return fmt.Errorf("%s: %s", c.Key, err.Error()) // an EOF must not pass for the rebuilt frame's
		}
		p, s.offset = p[n:], s.offset+n
	}
	clear(p)
	return nil
}

func (s *shard) close() {
	if s.body != nil {
		s.body.Close()
		s.body = nil
	}
}
