package workload

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A frame and an output each begin with a head, and go on with noise that
// follows from the head. Numbers are big-endian.
//
//	frame:   Marker (8) | run (8) | stream (4) | frame (4) | noise
//	output:  Sum of the frame (8) | Sum of the attempt's name (8) | nonce (8) | noise
const (
	// Marker begins every frame, so that a fault can find one on a disk of any layout.
	Marker = "\xb7DRILL\r\x1a"

	headSize = 24
	minSize  = 32
	maxSize  = 1e9 // a cluster's default max_frame
)

// Sum is the drill's own checksum, 64 bits to keep histories short.
func Sum(data []byte) uint64 { return xxh3.Hash(data) }

func digest(words ...uint64) xxh3.Uint128 {
	data := make([]byte, 0, 32)
	for _, w := range words {
		data = binary.BigEndian.AppendUint64(data, w)
	}
	return xxh3.Hash128(data)
}

// withNoise pads a head to size. AES in counter mode is the cheapest
// incompressible noise in the standard library.
func withNoise(head []byte, size int, salt uint64) []byte {
	key := digest(Sum(head), salt).Bytes()
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key's length is right
	}
	data := make([]byte, size)
	noise := data[copy(data, head):]
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(noise, noise)
	return data
}

// Content is the frame's bytes.
func (p *Plan) Content(f Frame) []byte {
	key := p.Key(f)
	head := binary.BigEndian.AppendUint64([]byte(Marker), key.Run)
	head = binary.BigEndian.AppendUint32(head, uint32(f.Stream))
	head = binary.BigEndian.AppendUint32(head, key.N)
	return withNoise(head, p.Size(f), uint64(p.Scenario.Seed))
}

// Identify names the frame that begins with these bytes.
func (p *Plan) Identify(head []byte) (frame.Key, bool) {
	if len(head) < headSize || !bytes.HasPrefix(head, []byte(Marker)) {
		return frame.Key{}, false
	}
	stream := binary.BigEndian.Uint32(head[16:])
	if stream >= uint32(len(p.Streams)) {
		return frame.Key{}, false
	}
	key := frame.Key{Run: binary.BigEndian.Uint64(head[8:]), Stream: p.Streams[stream], N: binary.BigEndian.Uint32(head[20:])}
	_, ok := p.Find(key)
	return key, ok
}

// An Origin is what an output says of how it was made.
type Origin struct {
	Input   uint64 // Sum of the bytes that the program was given
	Attempt uint64 // Sum of the attempt's name
	Nonce   uint64 // makes every attempt's output differ, whatever attempts are called
}

// Output is what an attempt in a pass makes of a frame.
func (p *Plan) Output(f Frame, pass string, o Origin) []byte {
	head := binary.BigEndian.AppendUint64(nil, o.Input)
	head = binary.BigEndian.AppendUint64(head, o.Attempt)
	head = binary.BigEndian.AppendUint64(head, o.Nonce)
	return withNoise(head, p.OutputSize(f), Sum([]byte(pass)))
}

// OutputSize is the length of every output made from a frame.
func (p *Plan) OutputSize(f Frame) int {
	return int(min(max(float64(p.Size(f))*p.Scenario.Load.Work.Output, minSize), maxSize))
}

// Trace reads an output's origin, and reports whether every byte is as Output made it.
func (p *Plan) Trace(f Frame, pass string, output []byte) (o Origin, intact bool) {
	if len(output) < headSize {
		return o, false
	}
	o = Origin{binary.BigEndian.Uint64(output), binary.BigEndian.Uint64(output[8:]), binary.BigEndian.Uint64(output[16:])}
	return o, bytes.Equal(output, p.Output(f, pass, o))
}
