package e2e

import (
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 5015.
func TestARestartedKeeperDatesASilenceAsItsNeighbourDoes(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Keepers = 2
	s := newOperator(t, shape)
	keeper := s.Config.Select(local.Ridgeway, cluster.Keeper)[0]
	one := s.Info().Connection
	one.Sites = map[string][]string{local.Ridgeway: {"https://" + keeper.Addr}}
	c := must(client.New(one, local.Ridgeway))
	defer c.Close()
	corbel := func() client.NodeStatus {
		nodes := must(c.Status(t.Context())).Nodes
		return nodes[slices.IndexFunc(nodes, func(n client.NodeStatus) bool { return n.Location == local.Corbel })]
	}

	s.kill(s.at(local.Corbel)...)
	until(t, func() error { return check(corbel().SilentSeconds > 15, "the silence is short") })
	s.kill(keeper)
	s.start(keeper)
	var first client.NodeStatus // the first that it gives once it has had time to ask its neighbour
	until(t, func() error { first = corbel(); return check(first.SilentSeconds > 5, "it has only just begun") })
	if first.SilentSeconds < 15 || !first.SilentLonger {
		t.Errorf("after the restart Corbel is %+v", first)
	}
}
