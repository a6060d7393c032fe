package store

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// Bug 1632. A buffer that has not heard of the deletion would let the frames go, and the purge would take their parity.
func TestAStoreTakesNoParityOfADeletedRun(t *testing.T) {
	n := &node.Node{
		Self:   &cluster.Node{Role: cluster.Store, Dir: "disk"},
		Config: cluster.NewLive(&cluster.Config{Nodes: []*cluster.Node{{Name: "buffer", Role: cluster.Buffer}}}),
		Log:    slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Env: node.Env{OpenDisk: func(dir string, opt disk.Options) (*disk.Disk, error) {
			opt.FS = memfs.New()
			return disk.Open(dir, opt)
		}},
	}
	s := &store{Node: n, storage: assert.Must(storage.Open(t.Context(), n))}
	defer s.storage.Disk.Close()
	deleted := inventory.RunRecord{Deletion: inventory.Deletion{Step: 1, Purged: true}}
	s.storage.Remember(inventory.Records{Runs: map[uint64]inventory.RunRecord{1: deleted}})
	request := protocol.TakeRequest{Key: frame.ParityKey(frame.Key{Run: 1, Stream: "s"}), From: "buffer"}
	if _, err := s.take(t.Context(), wire.Peer{}, request); wire.Status(err) != http.StatusConflict {
		t.Errorf("it answers %v", err)
	}
}
