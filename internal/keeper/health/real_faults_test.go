package health

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// Bug 3481.
func TestAKeeperThatIsCutOffDoesNotCallTheBuffersDead(t *testing.T) {
	w := newWorld(t)
	w.corbelPace, w.alter = 0, func(s *Sample) { s.Status.Nodes[2].Up, s.NoBuffer = false, []string{"s"} }
	w.pass(5)
	w.troubles("warning: This keeper cannot tell", "alarm: This keeper hears no buffer",
		"warning: Corbel does not answer")
}

// Bug 3481.
func TestASiteThatHasJustReturnedIsNotSaidToLackKeepers(t *testing.T) {
	w := newWorld(t)
	w.corbelPace, w.alter = 0, func(s *Sample) {
		s.Status.Keepers = []client.KeeperStatus{{Location: "ridgeway"}, {Location: "corbel", SilentSeconds: 30}}
	}
	w.pass(24)
	w.corbelPace = 1
	w.pass(1)
	w.troubles("warning: Corbel is behind")
}

// Bug 3482.
func TestABufferWhoseDiskIsFullIsNotSaidToHaveRoom(t *testing.T) {
	w := newWorld(t)
	w.alter = func(s *Sample) { s.FullDisks = []string{"readout-0"} }
	w.pass(1)
	w.troubles("warning: A buffer's disk is nearly full")
}
