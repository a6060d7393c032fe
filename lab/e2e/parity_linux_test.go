package e2e

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func frameOf50MB(n uint32) []byte {
	data := make([]byte, 48e6+n*500_001)
	rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

// usedAt is the bytes on a site's stores.
func (r machineRoom) usedAt(site string) (all int64) {
	status, _ := r.client.Status(r.t.Context())
	for _, n := range status.Nodes {
		if node := r.Config.Node(n.Name); node != nil && node.Role == cluster.Store && node.Location == site {
			all += n.UsedBytes
		}
	}
	return all
}

func TestLargeFramesAreRebuiltFromTheirParity(t *testing.T) {
	const frames, size = 8, 8 * 50e6
	shape := leanShape()
	shape.Streams, shape.Capacity, shape.Sites[0].Stores = []string{"s000"}, []cluster.Size{2e9}, 6
	shape.Programs = map[string]cluster.Program{"prompt": {Command: []string{"wc", "-c"}}}
	shape.Tune = func(c *cluster.Config) { c.PinShare, c.Hold = 0, cluster.HoldByParity }
	u := newUser(t, shape)
	r := machineRoom{&shift{user: u, client: must(client.New(u.Info().Connection, local.Ridgeway))}}
	defer r.client.Close()
	awaitUse := func(least, most float64) {
		until(t, func() error {
			if used := r.usedAt(local.Ridgeway); float64(used) < least*size || float64(used) > most*size {
				return fmt.Errorf("the stores have %d bytes, for frames of %.0f", used, size)
			}
			return nil
		})
	}

	r.each(local.Corbel, cluster.Store, r.Kill)
	r.expect(0, "run start 1")
	// A frame waits only five seconds for others to share a parity with, so none is sent after another.
	var sending errgroup.Group
	var data [frames][]byte
	for n := range data {
		data[n] = frameOf50MB(uint32(n))
	}
	for n := range uint32(frames) {
		sending.Go(func() error { return r.client.Send(t.Context(), frameOfRun1(n), data[n], 0) })
	}
	must(0, sending.Wait())
	r.awaitCatalog(local.Ridgeway, all(client.Held, frames))
	awaitUse(1.2, 1.8)

	// Only the disks can tell a keeper of the parities now.
	r.each(local.Ridgeway, cluster.Keeper, r.Kill)
	r.each(local.Ridgeway, cluster.Store, r.Kill)
	for _, dir := range r.home(local.Ridgeway).DataDirs() {
		must(0, os.RemoveAll(dir))
	}
	r.each(local.Ridgeway, cluster.Store, r.StartNode)
	r.each(local.Ridgeway, cluster.Keeper, r.StartNode)
	r.awaitCatalog(local.Ridgeway, all(client.Held, frames))

	r.each(local.Corbel, cluster.Store, r.StartNode)
	r.awaitCatalog(local.Corbel, func(c client.StreamCatalog) bool { return c.SavedPrefix == frames })
	for n := range uint32(frames) {
		reader := must(r.client.OpenAt(t.Context(), local.Corbel, frameOfRun1(n)))
		if !bytes.Equal(must(io.ReadAll(reader)), frameOf50MB(n)) {
			t.Errorf("frame %d has other bytes", n)
		}
		reader.Close()
	}
	awaitUse(0.99, 1.01)
}
