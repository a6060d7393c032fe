package link

import (
	"fmt"
	"testing"
	"time"
)

func TestACappedLinkCarriesItsCapAndIsSoonFullWithoutIt(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond} {
		for _, share := range []float64{0.02, 0.5} {
			t.Run(fmt.Sprint(roundTrip, share), func(t *testing.T) {
				m := newModel(400*megabyte, 80*megabyte, 4)
				m.roundTrip = roundTrip
				m.owe(50 * megabyte)
				m.allocator.Cap(int64(share * m.capacity))
				m.run(6 * time.Second)
				if use := m.run(8 * time.Second); use < 0.9*share || use > 1.05*share {
					t.Errorf("%.3f of the link is used", use)
				}
				m.allocator.Cap(0)
				m.run(4 * time.Second)
				if use := m.run(2 * time.Second); use < 0.8 {
					t.Errorf("without the cap, %.3f of the link is used", use)
				}
			})
		}
	}
}
