package frame

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// An Origin says how a frame's bytes entered their buffer. It tells apart, and puts in order, different
// bytes that were sent under one name, which the clocks of two lives of a buffer cannot.
//
// The middle bits are the buffer's life, plus the number of times that it had taken the name before.
// Outputs have no origin, and nor have frames from before there was one.
type Origin uint64

const (
	// Unvouched is set unless the buffer knew that the name had never been used. Of several contents, only the first
	// can lack it.
	Unvouched Origin = 1 << iota
	// Again is set if the buffer knew that the name had been used, perhaps in this very life, or for these bytes.
	Again

	originFlags = iota
	originMask  = Unvouched | Again

	// followed is the flags of bytes that reached a store from their buffer after others under the same name.
	// No buffer gives it, since none vouches for a name that it knows to be used.
	followed = Again

	// ByStandby is set if a standby took the frame. Neither of a stream's buffers knows what the other has just taken.
	ByStandby Origin = 1 << 32
)

// OriginIn is the origin of a frame that a buffer can vouch for, in the life that has the given random number.
func OriginIn(boot uint64) Origin { return Origin(uint32(boot) << originFlags) }

// Intake leaves out Unvouched. Copies that agree in name and intake have the same bytes.
func (o Origin) Intake() Origin { return o &^ Unvouched }

// Taking leaves out all flags. It tells one taking of a name from every other.
func (o Origin) Taking() Origin { return o &^ (originMask | ByStandby) }

// Compare puts a frame that was vouched for before one that was not.
func (o Origin) Compare(p Origin) int { return cmp.Compare(min(o&originMask, 1), min(p&originMask, 1)) }

// FirstContent finds which of the different bytes that were sent under one name came first, with no clock.
// It is the one that a buffer vouched for. Failing that, it is the one that no store saw arrive after another,
// but that needs the copies of both sites, since each may have seen another order.
// Nothing orders what two buffers have taken.
func FirstContent(copies []Copy, ofBothSites bool) (first Sum, known bool) {
	if slices.ContainsFunc(copies, func(c Copy) bool { return c.Origin&ByStandby != 0 }) {
		return first, false
	}
	all, vouched, later := map[Sum]bool{}, map[Sum]bool{}, map[Sum]bool{}
	for _, c := range copies {
		all[c.Sum] = true
		switch c.Origin & originMask {
		case 0:
			vouched[c.Sum], first = true, c.Sum
		case followed:
			later[c.Sum] = true
		}
	}
	if len(vouched) > 0 {
		return first, len(vouched) == 1
	}
	if !ofBothSites || len(later) == 0 || len(all) != len(later)+1 {
		return first, false
	}
	return copies[slices.IndexFunc(copies, func(c Copy) bool { return !later[c.Sum] })].Sum, true
}

// An origin is written as a CBOR tag, whose number of eight bytes is the origin XOR originTag.
const (
	longTag   = 0xdb
	originTag = 0x42464c59 << 32 // "BFLY"
)

type plainCopy Copy

// arrayOfTwo is the first byte of an attributedCopy.
const arrayOfTwo = 0x82

type attributedCopy struct {
	_          struct{} `cbor:",toarray"`
	Copy       cbor.RawMessage
	Attributes Attributes
}

// MarshalCBOR writes the origin, unless it is 0, as a tag on the array of the other fields.
// A build from before origins passes over a tag, where it would refuse one more item.
// A copy with attributes is written as a pair: the other fields, and those.
func (c Copy) MarshalCBOR() ([]byte, error) {
	data, err := cbor.Marshal(plainCopy(c))
	if err == nil && c.Attributes != "" {
		data, err = cbor.Marshal(attributedCopy{Copy: data, Attributes: c.Attributes})
	}
	if err != nil || c.Origin == 0 {
		return data, err
	}
	return append(binary.BigEndian.AppendUint64([]byte{longTag}, uint64(c.Origin)^originTag), data...), nil
}

// UnmarshalCBOR reads a copy with an origin or without.
func (c *Copy) UnmarshalCBOR(data []byte) error {
	*c = Copy{}
	if len(data) > 8 && data[0] == longTag {
		c.Origin, data = Origin(binary.BigEndian.Uint64(data[1:])^originTag), data[9:]
	}
	if len(data) > 0 && data[0] == arrayOfTwo {
		var pair attributedCopy
		if err := cbor.Unmarshal(data, &pair); err != nil {
			return err
		}
		c.Attributes, data = pair.Attributes, pair.Copy
	}
	return cbor.Unmarshal(data, (*plainCopy)(c))
}
