package storage

import (
	"errors"
	"fmt"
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
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// Something else has filled the disk, and records have used up the log's reserve.
func TestADiskWithNoRoomForADeletionsRecordIsFreedAllTheSame(t *testing.T) {
	fs := memfs.New()
	self := &cluster.Node{Name: "store", Location: "a", Role: cluster.Store, Dir: "disk"}
	config := &cluster.Config{Name: "test", Secrets: t.TempDir(), Nodes: []*cluster.Node{self}}
	assert.Must(auth.Init(config, false))
	h := assert.Must(Open(t.Context(), &node.Node{
		Config: cluster.NewLive(config), Identity: assert.Must(auth.LoadIdentity(config, self)),
		Self: self, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Env: node.Env{OpenDisk: func(dir string, opt disk.Options) (*disk.Disk, error) {
			opt.FS = fs
			return disk.Open(dir, opt)
		}},
	}))
	defer h.Disk.Close()
	w := assert.Must(h.Disk.Create(frame.Key{Run: 1, Stream: "s"}, 5))
	defer w.Abort()
	assert.Must(w.ReadFrom(strings.NewReader("frame")))
	assert.Must(w.Commit(frame.Copy{Mark: frame.Primary}))

	fs.SetFull(true)
	for size, i := 1<<16, 0; size > 0; i++ {
		if h.Disk.PutNotes(map[string][]byte{fmt.Sprint(i % 2): fmt.Appendf(nil, "%*d", size, i)}) != nil {
			size /= 2
		}
	}
	purged := inventory.RunRecord{Deletion: inventory.Deletion{Step: 2, Purged: true, Removed: assert.Must(h.survey(1))}}
	purged.Deletion.Sign("test", 1, assert.Must(auth.SignerOf(assert.Must(auth.ReadToken(config, auth.AdminToken)))))
	if err := h.Note(inventory.Records{Runs: map[uint64]inventory.RunRecord{1: purged}}); !errors.Is(err, disk.ErrFull) {
		t.Fatalf("the record was written: %v", err)
	}
	_ = h.Purge() // which may have no room to say that it has finished
	if used, _ := h.Disk.Usage(); used > 0 {
		t.Errorf("%d bytes are left", used)
	}
}
