package buffer

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 115. Each taking of a name within one life needs an origin of its own.
func TestEveryTakingOfANameIsCounted(t *testing.T) {
	taken := takings{}
	for want := range 3 {
		for n := range uint32(2) {
			if got := taken.take(frame.Key{Run: 1, Stream: "s", N: n}); got != want {
				t.Errorf("frame %d has been taken %d times before, not %d", n, want, got)
			}
		}
	}
}
