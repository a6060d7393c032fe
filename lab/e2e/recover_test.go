package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 2205. Of the two stores with the newest backups, one comes back empty, and one with an old disk.
func TestAKeeperThatRestartsKnowsThatItsLastBackupIsMissing(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 3, 3
	s := newOperator(t, shape)
	stores, keepers := s.Config.Select("", cluster.Store), s.Config.Select("", cluster.Keeper)
	s.take(1, 1)
	s.atBothSites(0, "run list", "prompt 2/2")
	s.awaitEnlisted()
	s.kill(slices.Concat(stores[:1], stores[2:], s.Config.Select(local.Corbel, cluster.Keeper))...)
	old := filepath.Join(t.TempDir(), "disk")
	must(0, os.CopyFS(old, os.DirFS(stores[0].Dir)))
	s.start(stores[0])
	for n := 1; n <= 3; n++ {
		s.send(1, "s000", n, 1)
		s.eventually(0, fmt.Sprint("get 1 s000 ", n, " --pass prompt --site ridgeway"))
	}

	s.kill(s.Config.Select(local.Ridgeway, cluster.Keeper)...)
	s.destroy(slices.Concat(stores[:2], s.members())...)
	must(0, os.Rename(old, stores[0].Dir))
	s.start(slices.Concat(s.members(), stores)...)
	for _, keeper := range keepers {
		must(0, s.StartNode(keeper.Name))
	}
	s.eventually(exitRefused, "ledger recover", "keepers have restarted")
}

// Bug 2228. With no store, there is no backup, and only the buffer can keep the tag.
func TestATagOutlivesTheLedgerOnceItIsAcknowledged(t *testing.T) {
	s := newOperator(t, leanShape())
	stores, keepers := s.Config.Select("", cluster.Store), s.Config.Select("", cluster.Keeper)
	s.takeAndEnd(1, 1)
	s.atBothSites(0, "run list", "1 settled", "prompt 2/2")
	s.awaitEnlisted()
	s.kill(stores...)
	s.eventually(0, "run tag 1 good")
	s.kill(keepers...)
	s.destroy(s.members()...)
	s.start(slices.Concat(s.members(), stores)...)
	s.each("", cluster.Keeper, s.StartNode)
	s.eventually(exitRefused, "ledger recover", "stores that have restarted")
	s.eventually(0, "ledger recover --accept-loss")
	s.atBothSites(0, "run list --tag good", "1 settled")
}
