package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A store asks for half a second of its disk's rate in each round trip, so a rate that is too low gets few writes to mend it.
func TestADisksRateRecoversFromAHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, hang := range []time.Duration{10 * time.Second, time.Minute, time.Hour} {
			const speed, roundTrip = 1e9, 100 * time.Millisecond
			var b backlog
			write := func(bytes int64, takes time.Duration) {
				b.give(bytes)
				time.Sleep(takes)
				b.done(bytes)
			}
			write(frame.MiB, hang)
			back := time.Now()
			for _, rate := b.read(); rate < speed/4; _, rate = b.read() {
				bytes := max(rate/2, 2*frame.MiB)
				time.Sleep(roundTrip)
				write(int64(bytes), time.Duration(bytes/speed*float64(time.Second)))
			}
			if took := time.Since(back); took > 2*time.Second {
				t.Errorf("after a hang of %s, the disk is taken for slow for %s", hang, took)
			}
		}
	})
}
