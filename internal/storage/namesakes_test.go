package storage

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bug 115. The copies are from before disk format 3, and one is on a shelf while its run is deleted.
func TestAForcedDeletionTakesNoBytesThatItNeverSaw(t *testing.T) {
	self := &cluster.Node{Name: "store", Location: "a", Role: cluster.Store, Dir: t.TempDir()}
	config := &cluster.Config{Name: "test", Secrets: t.TempDir(), Nodes: []*cluster.Node{self}}
	assert.Must(auth.Init(config, false))
	h := assert.Must(Open(t.Context(), &node.Node{
		Config: cluster.NewLive(config), Identity: assert.Must(auth.LoadIdentity(config, self)),
		Self: self, Env: node.System, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}))
	defer h.Disk.Close()
	key := frame.Key{Run: 1, Stream: "s"}
	add := func(data string) frame.Copy {
		w := assert.Must(h.Disk.Create(key, int64(len(data))))
		assert.Must(w.ReadFrom(strings.NewReader(data)))
		return assert.Must(w.Commit(frame.Copy{Mark: frame.Primary}))
	}
	add("seen")
	d := inventory.Deletion{Step: 2, Purged: true, Removed: assert.Must(h.survey(1))}
	d.Sign("test", 1, assert.Must(auth.SignerOf(assert.Must(auth.ReadToken(config, auth.AdminToken)))))
	unseen := add("from the shelf")
	assert.Must(0, h.Note(inventory.Records{Runs: map[uint64]inventory.RunRecord{1: {Deletion: d}}}))
	assert.Must(0, h.Purge())
	if left := assert.Must(h.Disk.Stat(key)); !slices.Equal(left, []frame.Copy{unseen}) {
		t.Errorf("the disk is left with %v", left)
	}
}
