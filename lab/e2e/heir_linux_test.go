package e2e

import (
	"fmt"
	"log/slog"
	"os"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Bug 3421. No store can check that frames are destroyed, so their parity is moved, and not dropped.
func TestADrainingStoreLeavesAUselessParityToANeighbour(t *testing.T) {
	const frames = 4
	shape := leanShape()
	shape.Streams, shape.Capacity, shape.Sites[0].Stores = []string{"s000"}, []cluster.Size{2e9}, 6
	shape.Programs = map[string]cluster.Program{"prompt": {Command: []string{"wc", "-c"}}}
	shape.Tune = func(c *cluster.Config) { c.PinShare, c.Hold = 0, cluster.HoldByParity }
	u := newUser(t, shape)
	r := machineRoom{&shift{user: u, client: must(client.New(u.Info().Connection, local.Ridgeway))}}
	defer r.client.Close()
	asker := must(node.New(node.System, u.Config, "ridgeway-keeper-0", slog.New(slog.DiscardHandler)))
	defer asker.Client.Close()
	holder := func() *cluster.Node {
		first := frame.ParityKey(frame.Key{Run: 1, Stream: "s000"})
		parities := protocol.Selection{Series: first.Series(), Frames: frame.Span(0, frames)}
		for _, n := range u.Config.Select(local.Ridgeway, cluster.Store) {
			var copies []frame.Copy
			until(t, func() (err error) {
				copies, err = protocol.List.Call(t.Context(), asker.Client, n, parities)
				return err
			})
			if len(copies) > 0 {
				return n
			}
		}
		t.Fatal("no store has a parity")
		return nil
	}

	r.each(local.Corbel, cluster.Store, r.Kill)
	r.expect(0, "run start 1")
	for n := range uint32(frames) {
		must(0, r.client.Send(t.Context(), frameOfRun1(n), noise(2e6), 0))
	}
	r.awaitCatalog(local.Ridgeway, all(client.Held, frames))
	until(t, r.buffersAreEmpty)
	old := holder()
	r.each(local.Ridgeway, cluster.Store, r.Kill)
	for _, n := range u.Config.Select(local.Ridgeway, cluster.Store) {
		if n != old {
			must(0, os.RemoveAll(n.Dir))
		}
	}
	r.each("", cluster.Store, r.StartNode)
	r.awaitCatalog(local.Ridgeway, all(client.Lost, frames))
	r.apply(func(*cluster.Config) { old.Draining = true })
	r.eventually(0, "status", old.Name+" is drained")
	if holder() == old {
		t.Error("the drained store still has the parity")
	}
}

func (r machineRoom) buffersAreEmpty() error {
	status, err := r.client.Status(r.t.Context())
	for _, n := range status.Nodes {
		if n.Role == string(cluster.Buffer) && n.UsedBytes > 0 {
			return fmt.Errorf("%s has %d bytes", n.Name, n.UsedBytes)
		}
	}
	return err
}
