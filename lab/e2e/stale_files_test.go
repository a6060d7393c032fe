package e2e

import (
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bugs 3741 and 3743. The nodes' own files know neither the added stores nor the new program.
func TestANewAuthorityDoesNotBringBackTheFirstFile(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	held := holdBack(&shape, "ridgeway-store-1", "corbel-store-1")
	s := &shift{user: newUser(t, shape)}
	added, older := []*cluster.Node{held["ridgeway-store-1"], held["corbel-store-1"]}, slices.Clone(s.Config.Nodes)
	first := must(os.ReadFile(s.ConfigPath()))
	s.apply(func(c *cluster.Config) {
		with(added...)(c)
		c.Programs["prompt"] = cluster.Program{Command: []string{"echo", "applied"}, Timeout: time.Minute}
	})
	applied := must(os.ReadFile(s.ConfigPath()))
	s.start(added...)
	s.expect(0, "run start 1 --streams s000")
	s.eventually(0, "status", "Both sites are up to date")
	s.send(1, "s000", 0, 40)
	s.expect(0, "run end 1 --frames 40")
	s.eventually(0, "verify 1", "40 frames and 40 outputs")

	s.kill(s.Config.Nodes...)
	must(0, os.RemoveAll(s.Config.Secrets))
	s.expect(0, "init --cluster "+s.ConfigPath())
	s.token = must(auth.ReadToken(s.Config, auth.AdminToken))
	for _, n := range added {
		must(0, s.StartNode(n.Name))
		until(t, func() error { return listens(n) })
	}
	must(0, os.WriteFile(s.ConfigPath(), first, 0o600))
	for _, n := range older {
		if n.Role != cluster.Ledger {
			must(0, s.StartNode(n.Name))
		}
	}
	s.eventually(0, "status", "1 of 1 buffers")
	for began := time.Now(); time.Since(began) < 25*time.Second; time.Sleep(time.Second) {
		if o := s.pipe(nil, "gaps 1 --patience 1s"); o.says("destroyed") {
			t.Fatalf("frames on running stores are called lost: %s", o)
		}
	}

	for _, n := range s.members() {
		must(0, s.StartNode(n.Name))
	}
	s.eventually(0, "run start 2 --streams s000")
	s.send(2, "s000", 0, 1)
	s.eventually(0, "status", "Another authority signed the map")
	must(0, os.WriteFile(s.ConfigPath(), applied, 0o600))
	s.eventually(0, s.applying(""))
	s.eventually(0, "get 2 s000 0 --pass prompt", "applied")
}

func listens(n *cluster.Node) error {
	conn, err := net.Dial("tcp", n.Addr)
	if err != nil {
		return err
	}
	return conn.Close()
}

// Bug 3742.
func TestWorkersFindASitesOnlyKeeperAfterItHasMoved(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[0].Keepers, shape.Sites[1].Workers = 2, 2, 0
	spare := holdBack(&shape, "ridgeway-keeper-1")
	s := &shift{user: newUser(t, shape)}
	s.expect(0, "run start 1")
	s.send(1, "s000", 0, 1)
	s.eventually(0, "get 1 s000 0 --pass prompt")

	keeper := s.Config.Select(local.Ridgeway, cluster.Keeper)[0]
	s.kill(keeper)
	s.edit(func(*cluster.Config) { keeper.Addr = spare["ridgeway-keeper-1"].Addr })
	must(0, s.StartNode(keeper.Name))
	s.eventually(0, s.applying("--site corbel"))
	s.send(1, "s000", 1, 1)
	s.eventually(0, "get 1 s000 1 --pass prompt --site corbel")
}
