package storage

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// Bug 114. The store has one of today's frames, and a buffer that missed the wipe offers it an old one.
func TestAStoreOfAnUnfoundedClusterRefusesAnOldBuffer(t *testing.T) {
	const old, today = inventory.Incarnation(5), inventory.Incarnation(7)
	h := assert.Must(Open(t.Context(), &node.Node{
		Self: &cluster.Node{Role: cluster.Store, Dir: t.TempDir()}, Env: node.Env{OpenDisk: disk.Open},
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}))
	defer h.Disk.Close()
	w := assert.Must(h.Disk.Create(frame.Key{Run: 1, Stream: "s"}, 5))
	defer w.Abort()
	assert.Must(w.ReadFrom(strings.NewReader("frame")))
	assert.Must(w.Commit(frame.Copy{Mark: frame.Primary}))

	beforeTheFounding := h.Admit(old)
	if err := h.found(today); err != nil || h.Admit(old) == nil {
		t.Fatalf("the store is not founded, or takes old frames even then: %v", err)
	}
	if beforeTheFounding == nil {
		t.Errorf("before its founding, the store takes frames of incarnation %d", old)
	}
}
