package frame

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// An Origin says how a frame's bytes entered their buffer. It tells apart, and puts in order, different
// bytes that were sent under one name, which the clocks of two lives of a buffer cannot.
//
// The upper bits are the buffer's life, plus the number of times that it had taken the name before.
// Outputs have no origin, and nor have frames from before there was one.
type Origin uint32

const (
	// Unvouched is set unless the buffer knew that the name had never been used. Of several contents, only the first can lack it.
	Unvouched Origin = 1 << iota
	// Again is set if the buffer knew that the name had been used, perhaps in this very life.
	Again

	originFlags = iota
)

// OriginIn is the origin of a frame that a buffer can vouch for, in the life that has the given random number.
func OriginIn(boot uint64) Origin { return Origin(boot << originFlags) }

// Intake leaves out what a store may add. Copies that agree in name and intake have the same bytes.
func (o Origin) Intake() Origin { return o &^ Unvouched }

// Compare puts a frame that was vouched for before one that was not.
func (o Origin) Compare(p Origin) int { return cmp.Compare(o&Unvouched, p&Unvouched) }

// originTag is the head of a CBOR tag whose number has eight bytes, and the first four of those. The other four are an origin.
var originTag = []byte("\xdbBFLY")

type plainCopy Copy

// MarshalCBOR writes the origin, unless it is 0, as a tag on the array of the other fields.
// A build from before origins passes over a tag, where it would refuse one more item.
func (c Copy) MarshalCBOR() ([]byte, error) {
	data, err := cbor.Marshal(plainCopy(c))
	if err != nil || c.Origin == 0 {
		return data, err
	}
	return slices.Concat(originTag, binary.BigEndian.AppendUint32(nil, uint32(c.Origin)), data), nil
}

// UnmarshalCBOR reads a copy with an origin or without.
func (c *Copy) UnmarshalCBOR(data []byte) error {
	*c = Copy{}
	if rest, tagged := bytes.CutPrefix(data, originTag); tagged && len(rest) >= 4 {
		c.Origin, data = Origin(binary.BigEndian.Uint32(rest)), rest[4:]
	}
	return cbor.Unmarshal(data, (*plainCopy)(c))
}
