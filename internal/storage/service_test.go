package storage

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// Bug 4002.
func TestAStoreWithdrawsACorruptParity(t *testing.T) {
	const content = "the bytes of a parity"
	dir, key := t.TempDir(), frame.ParityKey(frame.Key{Run: 1, Stream: "s"})
	h := assert.Must(Open(t.Context(), &node.Node{
		Self: &cluster.Node{Role: cluster.Store, Dir: dir}, Env: node.Env{OpenDisk: disk.Open},
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}))
	defer h.Disk.Close()
	w := assert.Must(h.Disk.Create(key, int64(len(content))))
	defer w.Abort()
	assert.Must(w.ReadFrom(strings.NewReader(content)))
	kept := assert.Must(w.Commit(frame.Copy{Mark: frame.Extra}))
	for _, path := range assert.Must(filepath.Glob(filepath.Join(dir, "data", "*"))) {
		rotten := strings.Replace(string(assert.Must(os.ReadFile(path))), content, strings.ToUpper(content), 1)
		assert.Must(0, os.WriteFile(path, []byte(rotten), 0o600))
	}

	reader, err := h.Disk.Reread(key, kept.Sum)
	if err == nil {
		_, err = reader.WriteTo(new(strings.Builder))
		reader.Close()
	}
	if life, _ := h.Hello(); !slices.Equal(life.Withdrawn, []frame.Key{key}) {
		t.Errorf("the read gave %v, and the store withdraws %v", err, life.Withdrawn)
	}
}
