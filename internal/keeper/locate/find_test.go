package locate

import (
	"net/http"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Found by `butterfly-lab drill random --seed 85`: a reader was sent to an extra copy just as it was dropped.
func TestAReaderIsSentToTheCopyThatStays(t *testing.T) {
	staying, draining := &cluster.Node{}, &cluster.Node{Draining: true}
	primary := Copy{Copy: frame.Copy{Mark: frame.Primary}, Store: staying}
	copies := []Copy{
		{Copy: frame.Copy{Mark: frame.Extra}, Store: staying},
		{Copy: frame.Copy{Mark: frame.Primary}, Store: draining},
		{Copy: frame.Copy{Mark: frame.Primary, Closed: 1}, Store: staying},
		primary,
	}
	if got := slices.MinFunc(copies, Copy.compare); got != primary {
		t.Fatalf("sent to %+v", got)
	}
}

// Found by scenarios/short/pins.yaml: an output's loss was recorded while it was being looked for, and the reader got
// 404.
func TestADestroyedOutputIsGoneAndNotUnknown(t *testing.T) {
	output := frame.Series{Run: 1, Pass: frame.Prompt, Stream: "s"}.At(0)
	for _, local := range []bool{false, true} {
		if err := whyAbsent(output, "corbel", local, true, true); wire.Status(err) != http.StatusGone {
			t.Errorf("with local=%t: %v", local, err)
		}
	}
}
