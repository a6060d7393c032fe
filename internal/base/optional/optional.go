// Package optional lets a struct that is written as a CBOR array have a last field that may be absent.
// What was written before the field was added can then still be read, and is still written in the same bytes.
package optional

import (
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// The head of an array of fewer than 24 items is one byte, emptyArray plus their number. Zero and null are one byte too.
const emptyArray, null = 0x80, 0xf6

// The decoder of the whole message has already applied its own limits.
var decoding = assert.Must(cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode())

// Marshal encodes a struct. If its last field is absent, which must mean 0 or nil, that is left out.
func Marshal(value any, absent bool) ([]byte, error) {
	data, err := cbor.Marshal(value)
	if err != nil || !absent {
		return data, err
	}
	data[0]--
	return data[:len(data)-1], nil
}

// Unmarshal decodes a struct with so many fields, into a value whose last field is 0 or nil.
func Unmarshal(data []byte, into any, fields byte) error {
	return decoding.Unmarshal(Fill(data, fields), into)
}

// Fill gives an encoded struct the last of so many fields, if that is all that it lacks.
func Fill(data []byte, fields byte) []byte {
	if len(data) > 0 && data[0] == emptyArray+fields-1 {
		return slices.Concat([]byte{emptyArray + fields}, data[1:], []byte{null})
	}
	return data
}
