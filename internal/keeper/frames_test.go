package keeper

import (
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// Found by `butterfly drill random --seed 85`: a reader was sent to an extra copy just as it was dropped.
func TestAReaderIsSentToTheCopyThatStays(t *testing.T) {
	staying, draining := &cluster.Node{}, &cluster.Node{Draining: true}
	primary := found{Copy: frame.Copy{Mark: frame.Primary}, store: staying}
	copies := []found{
		{Copy: frame.Copy{Mark: frame.Extra}, store: staying},
		{Copy: frame.Copy{Mark: frame.Primary}, store: draining},
		{Copy: frame.Copy{Mark: frame.Primary, Closed: 1}, store: staying},
		primary,
	}
	if got := slices.MinFunc(copies, found.compare); got != primary {
		t.Fatalf("sent to %+v", got)
	}
}
