package buffer

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 3326.
func TestOnlyFramesThatNoSiteTakesMakeAnOutage(t *testing.T) {
	var o outage
	for n, step := range []struct {
		taking, taken bool
		last          uint32
	}{{false, true, 0}, {false, false, 0}, {true, false, 0}, {false, true, 3}, {false, false, 3}} {
		o.came(time.Unix(60*int64(n), 0), frame.Copy{Key: frame.Key{N: uint32(n)}}, step.taking)
		if step.taken {
			o.taken()
		}
		if o.last.Key.N != step.last {
			t.Errorf("after frame %d, the outage ended with frame %d", n, o.last.Key.N)
		}
	}
}
