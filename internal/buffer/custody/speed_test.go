package custody

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// storesOf plays sixteen frames, which have one home, and lists the stores that take them at Corbel.
// From the fifth on, the home takes so many times as long as any other.
func storesOf(t *testing.T, times float64) (stores []*cluster.Node) {
	s := storyOf(t, 4, 100, &cluster.Config{})
	for n := range uint32(16) {
		s.frame(n, 1)
		s.lands(n, "ridgeway", frame.Primary)
		stores = append(stores, s.open[0].To)
		took := 2 * moment
		if n >= 4 && stores[n] == stores[0] {
			took = time.Duration(times * float64(took))
		}
		s.wait(took)
		s.lands(n, "corbel", frame.Primary)
		s.wait(time.Second)
	}
	return stores
}

func TestAStreamLeavesASlowStoreAndStaysWhereItWent(t *testing.T) {
	for times, want := range map[float64]int{1: 0, 1.5: 0, 6: 1} {
		stores, moves := storesOf(t, times), 0
		for i := 1; i < len(stores); i++ {
			if stores[i] != stores[i-1] {
				moves++
			}
		}
		if moves != want {
			t.Errorf("with a home that takes %g times as long, the stream moves %d times; want %d", times, moves, want)
		}
	}
}
