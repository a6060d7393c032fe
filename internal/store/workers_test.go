package store

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestAnAttemptStoresOneOutput(t *testing.T) {
	var sent outputs
	first, second := frame.Copy{Sum: frame.Sum{1}}, frame.Copy{Sum: frame.Sum{2}}
	want := func(c frame.Copy, allowed bool, when string) {
		t.Helper()
		if sent.begin("attempt", c) != allowed {
			t.Fatalf("%s, an output should be allowed: %t", when, allowed)
		}
	}
	want(second, true, "at first")
	want(second, false, "while it is arriving")
	sent.end("attempt", false)
	want(first, true, "after a broken transfer")
	sent.end("attempt", true)
	for _, pending := range []bool{true, true, true, false} {
		sent.sweep(func(frame.Copy) bool { return pending })
		want(second, false, "while a permit may be valid")
	}
	sent.sweep(func(frame.Copy) bool { return false })
	if len(sent.byAttempt) > 0 {
		t.Error("a decided output is remembered for ever")
	}
}

func TestOutputsLeaveRoomForFrames(t *testing.T) {
	if !outputFits(cluster.FrameReserve, 20, 900, 100, 0) || outputFits(cluster.FrameReserve, 60, 900, 100, 0) || outputFits(cluster.FrameReserve, 1, 960, 40, 0) {
		t.Error("outputs should fill a store to 95%, and no further")
	}
	for _, size := range []int64{1, 100, 900} {
		var promised int64
		for outputFits(cluster.FrameReserve, size, 0, 1000-promised, promised) {
			promised += size
		}
		if promised > 500 {
			t.Errorf("uploads of %d bytes that never end were promised %d of 1000", size, promised)
		}
	}
}
