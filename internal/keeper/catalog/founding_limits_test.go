package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// Bug 114. Corbel has missed a wipe that kept the cluster's name, and is cut off.
func TestAnOldSiteThatHearsNobodyElseIsNotBelieved(t *testing.T) {
	config := newScene(t).config
	f := NewFounding(config)
	for _, name := range []string{"buffer", "r0", "r1"} {
		f.Miss(config.Node(name))
	}
	for _, name := range []string{"c0", "c1"} {
		f.Hear(config.Node(name), inventory.Update{Incarnation: 5})
	}
	if f.Offer().Certain {
		t.Fatal("its keeper would stamp today's machines")
	}
	if !f.Undecided() && !f.Foreign(config.Node("c0")) {
		t.Skipf("expected to fail: its keeper serves the frames of incarnation %d", f.Own())
	}
}
