package bench

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
)

// stampEvery is a disk block: no block of one frame is found in another.
const stampEvery = 4096

// A source makes one sender's frames. They are incompressible and new, yet cost
// almost nothing, since the sender's CPU counts: one random buffer, with the
// frame's number stamped on every block.
type source struct {
	sizes  []int
	random []byte
}

func newSource(seed uint64, sender int, sizes []int) *source {
	s := &source{sizes: sizes}
	largest := 0
	for _, size := range sizes {
		largest = max(largest, size)
	}
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], uint64(sender))
	s.random = make([]byte, largest+8)         // a stamp may overhang the frame's end
	_, _ = rand.NewChaCha8(key).Read(s.random) // never fails
	return s
}

// frame is valid until the next call.
func (s *source) frame(n int) []byte {
	for i := 0; i < len(s.random)-8; i += stampEvery {
		binary.LittleEndian.PutUint64(s.random[i:], uint64(i)<<24|uint64(n))
	}
	return s.random[:s.sizes[n]]
}

// drawSizes draws log-normal sizes around a mean, cut off at four times it.
func drawSizes(random *rand.Rand, count int, mean int64, sigma float64) []int {
	sizes := make([]int, count)
	for i := range sizes {
		factor := math.Exp(sigma*random.NormFloat64() - sigma*sigma/2)
		sizes[i] = max(1, int(float64(mean)*min(factor, 4)))
	}
	return sizes
}
