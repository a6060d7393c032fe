// Package parity protects whole frames on different stores of one site with fewer bytes than a second copy of each.
//
// The frames of a Group that lie on one store are put end to end, and make a row. A parity is the group's description,
// and then one Reed-Solomon shard over those rows, which is as long as the longest. With n parities on further stores,
// any n rows can be rebuilt. The frames themselves stay as they are. See docs/parity.md.
package parity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// These bound a group.
const (
	MaxRows     = 16
	MaxParities = 2
	MaxMembers  = 256
	// MaxHeader bounds the bytes before a parity's shard.
	MaxHeader = (256 + frame.MaxAttributes) * MaxMembers
)

// A Group is frames of one run that are protected together.
type Group struct {
	Rows     [][]frame.Copy `cbor:"1,keyasint"`
	Parities int            `cbor:"2,keyasint"`
}

// Key is the name of the group's parities. It follows from the first frame, and so has that frame's age.
// Their checksums tell them apart.
func (g Group) Key() frame.Key { return frame.ParityKey(g.Rows[0][0].Key) }

// ID tells the group from every other.
func (g Group) ID() frame.Sum { return frame.SumOf(assert.Must(cbor.Marshal(g))) }

// Length is that of the longest row.
func (g Group) Length() (longest int64) {
	for _, row := range g.Rows {
		var bytes int64
		for _, member := range row {
			bytes += member.Size
		}
		longest = max(longest, bytes)
	}
	return longest
}

// A place is where a member lies in its group.
type place struct {
	frame.Copy
	row    int
	offset int64
}

func (g Group) places() (all []place) {
	for i, row := range g.Rows {
		var offset int64
		for _, member := range row {
			all, offset = append(all, place{member, i, offset}), offset+member.Size
		}
	}
	return all
}

// A Header begins each parity, after four bytes that give its length.
type Header struct {
	Group `cbor:"1,keyasint"`
	// Index says which of the group's parities this is.
	Index int `cbor:"2,keyasint"`

	size int64 // the bytes before the shard
}

// ReadHeader reads the start of a parity.
func ReadHeader(r io.Reader) (h Header, _ error) {
	var length uint32
	if err := binary.Read(r, binary.LittleEndian, &length); err != nil {
		return h, err
	}
	if length > MaxHeader-4 {
		return h, fmt.Errorf("a parity's header cannot have %d bytes", length)
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(r, data); err != nil {
		return h, err
	}
	if err := cbor.Unmarshal(data, &h); err != nil {
		return h, err
	}
	h.size = 4 + int64(length)
	return h, h.check()
}

func (h Header) check() error {
	sound := 0 < len(h.Rows) && len(h.Rows) <= MaxRows
	sound = sound && 0 <= h.Index && h.Index < h.Parities && h.Parities <= MaxParities
	for _, row := range h.Rows {
		sound = sound && len(row) > 0
	}
	if !sound {
		return errors.New("a parity's header describes no possible group")
	}
	return nil
}

// A Listing is what keepers are told of a parity that a store has.
type Listing struct {
	_     struct{} `cbor:",toarray"`
	Key   frame.Key
	Sum   frame.Sum
	Group frame.Sum
	// Rows is nil once the store no longer has it.
	Rows [][]frame.Key
	// Offline says that its disk is out of service.
	Offline bool
}

// Listing describes one of the group's parities.
func (g Group) Listing(sum frame.Sum) Listing {
	l := Listing{Key: g.Key(), Sum: sum, Group: g.ID(), Rows: make([][]frame.Key, len(g.Rows))}
	for _, p := range g.places() {
		l.Rows[p.row] = append(l.Rows[p.row], p.Key)
	}
	return l
}

// Whereabouts names the stores that have a group's parities and frames.
type Whereabouts struct {
	Key      frame.Key // the parities'
	Parities []Stored
	Frames   []Found // those that any store has
	// Heir, if set, has taken a copy of the parity that a draining store is asked to drop.
	Heir string
}

// Stored says where a parity is.
type Stored struct {
	Sum   frame.Sum
	Store string
}

// Found says where a frame is: at the parities' site, and at the other. Either may be empty.
type Found struct {
	Key         frame.Key
	Here, There string
	// SameRow says that it shares its row with the frame that was asked about.
	SameRow bool
}

// Uses reports whether a store has a parity, or a frame of another row than the one that was asked about.
func (w Whereabouts) Uses(store string) bool {
	return slices.ContainsFunc(w.Parities, func(s Stored) bool { return s.Store == store }) ||
		slices.ContainsFunc(w.Frames, func(f Found) bool { return f.Here == store && !f.SameRow })
}

// Find is where a frame is, if anywhere.
func (w Whereabouts) Find(key frame.Key) (_ Found, found bool) {
	for _, f := range w.Frames {
		if f.Key == key {
			return f, true
		}
	}
	return Found{}, false
}
