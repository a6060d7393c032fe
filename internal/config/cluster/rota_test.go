package cluster

import (
	"fmt"
	"hash/crc32"
	"testing"
)

func threeToABuffer(streams int) (buffers []int) {
	for stream := range streams {
		buffers = append(buffers, stream/3)
	}
	return buffers
}

// The sums are of what a plain search over every visit gave. A change would move the homes of running clusters.
func TestTheRotaStaysAsItWas(t *testing.T) {
	for _, c := range []struct {
		streams, turns, seats int
		sum                   uint32
	}{{1, 32, 40, 3487657133}, {12, 32, 3, 1735756809}, {240, 12, 16, 2329562785}, {600, 12, 50, 3164755304}} {
		rota := newRota(threeToABuffer(c.streams), c.turns, c.seats)
		if sum := crc32.ChecksumIEEE(fmt.Append(nil, rota)); sum != c.sum {
			t.Errorf("%+v: the sum is %d", c, sum)
		}
	}
}

func BenchmarkRota(b *testing.B) {
	for b.Loop() {
		newRota(threeToABuffer(2400), 12, 100)
	}
}
