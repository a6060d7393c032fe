package disk

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// All that describes copies is CBOR in an envelope, a header and a payload:
//
//	+-------+------------+------------------+-----------------------------+
//	| magic | length (4) | payload XXH3 (8) | header checksum (8)         |
//	+-------+------------+------------------+-----------------------------+
//
// The magic's last byte is the format's version. The last field is keyed with the disk's
// secret, and also covers the file's number and the envelope's offset. So an envelope
// is valid only where this disk wrote it, and never inside the bytes of a copy.
//
// The log and the index pages are mirrored (header, header, payload, payload):
// a flipped bit there would cost many copies, or a loss record.
const (
	magicPrefix = "\xb7fl"
	magic       = magicPrefix + string(rune(formatVersion))
	headerSize  = 24

	single   = 1
	mirrored = 2

	formatVersion = 3
)

// A place is an offset in a data file, or in the log if file is 0.
type place struct {
	file   uint64
	offset int64
}

func (p place) plus(n int64) place { return place{p.file, p.offset + n} }

// checked is what a header's checksum covers.
func (p place) checked(header []byte) (b [32]byte) {
	copy(b[:16], header)
	binary.LittleEndian.PutUint64(b[16:], p.file)
	binary.LittleEndian.PutUint64(b[24:], uint64(p.offset))
	return b
}

// plainChecksum needs no secret. Formats 1 and 2 had it in every header.
func (p place) plainChecksum(header []byte) uint64 {
	b := p.checked(header)
	return xxh3.Hash(b[:])
}

// checksum is the last field of a header at p. It is plain at the very start of the log, where
// no user's byte can lie, so that any build can read the format there, and this one the secret.
func (k secret) checksum(header []byte, p place) uint64 {
	if p == (place{}) {
		return p.plainChecksum(header)
	}
	b := p.checked(header)
	sum := sha256.Sum256(append(append(make([]byte, 0, sha256.BlockSize), k[:]...), b[:]...))
	return binary.LittleEndian.Uint64(sum[:])
}

func envelopeSize(payload, times int) int64 { return int64(times) * (headerSize + int64(payload)) }

// appendEnvelope wraps a payload that will be written at p.
func (k secret) appendEnvelope(out, payload []byte, p place, times int) []byte {
	header := append(make([]byte, 0, headerSize), magic...)
	header = binary.LittleEndian.AppendUint32(header, uint32(len(payload)))
	header = binary.LittleEndian.AppendUint64(header, xxh3.Hash(payload))
	header = binary.LittleEndian.AppendUint64(header, k.checksum(header, p))
	out = slices.Grow(out, int(envelopeSize(len(payload), times)))
	for range times {
		out = append(out, header...)
	}
	for range times {
		out = append(out, payload...)
	}
	return out
}

// openEnvelope finds an intact header and payload at the start of data, which was read from p.
func (k secret) openEnvelope(data []byte, p place, times int) (payload []byte, ok bool) {
	if len(data) < times*headerSize {
		return nil, false
	}
	for header := range slices.Chunk(data[:times*headerSize], headerSize) {
		length := int64(binary.LittleEndian.Uint32(header[4:]))
		if string(header[:len(magic)]) != magic || int64(times)*(headerSize+length) > int64(len(data)) ||
			binary.LittleEndian.Uint64(header[16:]) != k.checksum(header, p) {
			continue
		}
		for i := range int64(times) {
			payload = data[int64(times)*headerSize+i*length:][:length]
			if xxh3.Hash(payload) == binary.LittleEndian.Uint64(header[8:]) {
				return payload, true
			}
		}
	}
	return nil, false
}

// envelopes yields the offset and payload of every intact envelope in data,
// which was read from p. It steps over anything else.
func (k secret) envelopes(data []byte, p place, times int) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for at := int64(0); at < int64(len(data)); {
			if payload, ok := k.openEnvelope(data[at:], p.plus(at), times); ok {
				if !yield(p.offset+at, payload) {
					return
				}
				at += envelopeSize(len(payload), times)
			} else if skip := bytes.Index(data[at+1:], []byte(magic)); skip >= 0 {
				at += 1 + int64(skip)
			} else {
				return
			}
		}
	}
}

// The limits of the default mode suit a network, not an index.
var decoder, _ = cbor.DecOptions{
	MaxArrayElements: math.MaxInt32,
	MaxMapPairs:      math.MaxInt32,
	UTF8:             cbor.UTF8DecodeInvalid,
}.DecMode()

func encode(v any) []byte { return assert.Must(cbor.Marshal(v)) }

// An extent is a range of a data file. The zero extent is no range.
type extent struct {
	_      struct{} `cbor:",toarray"`
	File   uint64
	Offset int64
	Length int64
}

func (e extent) start() place { return place{e.File, e.Offset} }
func (e extent) end() int64   { return e.Offset + e.Length }

// A trailer follows a copy's bytes, so that a data file describes itself.
type trailer struct {
	_      struct{}   `cbor:",toarray"`
	Copy   frame.Copy // with the mark that it was written with
	Blocks blockSums
}

// blockSums has eight bytes of XXH3 for each block of a copy.
type blockSums []byte

func blockSumsSize(size int64) int64 { return (size + blockSize - 1) / blockSize * 8 }

func (s blockSums) add(data []byte) blockSums {
	for block := range slices.Chunk(data, blockSize) {
		s = binary.LittleEndian.AppendUint64(s, xxh3.Hash(block))
	}
	return s
}

// match checks whole blocks, the first of which is at offset in the copy.
func (s blockSums) match(data []byte, offset int64) bool {
	var room [chunkSize / blockSize * 8]byte
	return bytes.HasPrefix(s[blockSumsSize(offset):], blockSums(room[:0]).add(data))
}

// direct reports whether a copy of this size is aligned and bypasses the page cache.
func direct(size int64) bool { return size >= blockSize }

// recordSize is the room that a copy takes with its trailer.
func recordSize(size int64, trailerPayload []byte) int64 {
	length := size + envelopeSize(len(trailerPayload), single)
	if direct(size) {
		return alignUp(length)
	}
	return length
}

func decodeTrailer(payload []byte) (trailer, bool) {
	var t trailer
	err := decoder.Unmarshal(payload, &t)
	c := t.Copy
	return t, err == nil && c.Size >= 0 && c.Mark < frame.Marks && c.Key.N <= frame.MaxN && int64(len(t.Blocks)) == blockSumsSize(c.Size)
}

var errMalformed = errors.New("a mark, number or size is out of range")

func (k secret) decodePage(data []byte, at extent) ([]entry, error) {
	payload, ok := k.openEnvelope(data, at.start(), mirrored)
	var entries []entry
	if !ok || decoder.Unmarshal(payload, &entries) != nil ||
		!slices.IsSortedFunc(entries, entry.compare) || slices.ContainsFunc(entries, entry.malformed) {
		return nil, fmt.Errorf("%w: index page at %d of %s", ErrCorrupt, at.Offset, dataName(at.File))
	}
	return entries, nil
}

// decodeChanges reads a sequence of changes, one after the other.
func decodeChanges(payload []byte) ([]change, error) {
	var changes []change
	for len(payload) > 0 {
		var c change
		var err error
		if payload, err = decoder.UnmarshalFirst(payload, &c); err != nil {
			return nil, err
		}
		if err := c.check(); err != nil {
			return nil, err
		}
		changes = append(changes, c)
	}
	return changes, nil
}
