package storage

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// A store on new disks may take a restarted buffer's frame, which has no incarnation, while no keeper answers.
func TestAStoreOnNewDisksTakesFramesWithNoKeeper(t *testing.T) {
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

	if err := h.Admit(today); err != nil {
		t.Errorf("the store refuses a stamped buffer's frame: %v", err)
	}
	if h.Admit(old) == nil {
		t.Error("the store takes frames of two incarnations")
	}
}
