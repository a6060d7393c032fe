package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bug 3745.
func TestASurvivorThatIsKeptOutKeepsItsMap(t *testing.T) {
	s := newOperator(t, shiftShape())
	s.take(1, 1)
	s.atBothSites(0, "gaps 1")
	survivor := s.Config.Node("ridgeway-store-0")
	path := filepath.Join(survivor.Dir, "cluster-map")
	until(t, func() error { _, err := os.Stat(path); return err })
	s.kill(survivor)
	before := must(os.ReadFile(path))
	shelf := filepath.Join(t.TempDir(), "disk")
	must(0, os.Rename(survivor.Dir, shelf))
	s.destroy(s.Config.Nodes...)
	s.reuseSecrets()
	s.startAllBut()
	s.expect(0, "cluster create "+s.ConfigPath())
	s.take(9, 1)
	s.eventually(0, "get 9 s000 0 --local --site corbel")
	s.destroy(survivor)
	must(0, os.Rename(shelf, survivor.Dir))
	must(0, s.StartNode(survivor.Name))
	s.eventually(0, "status", survivor.Name+" is out of service")
	s.apply(func(c *cluster.Config) { c.Deadline = 11 * time.Minute }) // which has every node save the map
	if !bytes.Equal(before, must(os.ReadFile(path))) {
		t.Error("the new cluster's map has replaced the survivor's")
	}
}

// Bug 3983. The first stores are draining, so only those that a map has added have the last backups.
func TestARestoreAsksTheStoresOfTheMapInItsBackups(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	held := holdBack(&shape, "ridgeway-store-1", "corbel-store-1")
	s := &shift{user: newUser(t, shape)}
	added, older := []*cluster.Node{held["ridgeway-store-1"], held["corbel-store-1"]}, slices.Clone(s.Config.Nodes)
	first := must(os.ReadFile(s.ConfigPath()))
	s.apply(with(added...))
	s.start(added...)
	s.eventually(0, "status", "Both sites are up to date")
	s.apply(func(c *cluster.Config) {
		c.Node("ridgeway-store-0").Draining, c.Node("corbel-store-0").Draining = true, true
	})
	s.eventually(0, "run start 1 --streams s000")
	s.send(1, "s000", 0, 3)
	s.eventually(0, "run end 1 --frames 3")
	s.eventually(0, "verify 1", "3 frames and 3 outputs")
	s.awaitEnlisted()

	s.kill(s.Config.Nodes...)
	s.destroy(s.members()...)
	must(0, os.RemoveAll(s.Config.Secrets))
	s.expect(0, "init --cluster "+s.ConfigPath())
	s.token = must(auth.ReadToken(s.Config, auth.AdminToken))
	for _, n := range added {
		must(0, s.StartNode(n.Name))
		until(t, func() error { return listens(n) })
	}
	must(0, os.WriteFile(s.ConfigPath(), first, 0o600))
	for _, n := range older {
		must(0, s.StartNode(n.Name))
	}
	s.eventually(0, "ledger recover --accept-loss", "3 results")
}

// Bug 4161. The ledger, the secrets and the keepers' machines are lost, and the new keepers have other names.
func TestARestoreListsKeepersWithNewNames(t *testing.T) {
	s := newOperator(t, leanShape())
	s.takeAndEnd(1, 2)
	s.eventually(0, "verify 1", "4 frames and 4 outputs")
	s.kill(s.Config.Nodes...)
	s.destroy(slices.Concat(s.members(), s.Config.Select("", cluster.Keeper))...)
	must(0, os.RemoveAll(s.Config.Secrets))
	s.edit(func(c *cluster.Config) {
		for _, keeper := range c.Select("", cluster.Keeper) {
			keeper.Name += "-new"
		}
	})
	s.token = must(auth.ReadToken(s.Config, auth.AdminToken))
	s.startAllBut()
	s.eventually(0, "ledger recover --accept-loss", "4 results")
	s.eventually(0, "cluster apply "+s.ConfigPath())
	s.atBothSites(0, "get 1 s000 1 --pass prompt")
}
