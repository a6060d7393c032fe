package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/cluster/local"
)

// Bug 3702. A disaster leaves the whole of Corbel.
func TestAJoinCallsNoSoundStoreSilent(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores = 3
	w := newWipedCluster(t, shape)
	survives := func(n *cluster.Node) bool { return n.Location == local.Corbel && n.Role != cluster.Ledger }
	for _, n := range slices.DeleteFunc(slices.Clone(w.Config.Nodes), survives) {
		must(0, w.StartNode(n.Name))
	}
	w.eventually(0, "run list --site ridgeway", "No runs yet")
	w.take(3, 6)
	w.eventually(0, "run list --site ridgeway", "3 open 12 12")
	for _, n := range w.Config.Nodes {
		if survives(n) {
			w.putBack(n, n.Dir)
			must(0, w.StartNode(n.Name))
		}
	}
	w.atBothSites(0, "status", "is out of service")
	said := w.eventually(0, "ledger recover --join --accept-loss --site corbel", "Restored")
	if strings.Contains(said, "may have newer backups") {
		t.Errorf("every store runs, and the restore says: %s", said)
	}
}
