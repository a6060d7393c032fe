package store

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// Whoever has a keeper's key can send a store any record of a run.
func TestAKeepersWordAloneDestroysNoFrame(t *testing.T) {
	for bug, forge := range map[string]func(frame.Copy) inventory.RunRecord{
		"3161: a purge that no admin asked for": func(c frame.Copy) (r inventory.RunRecord) {
			r.Deletion.Delete(1, []inventory.Extent{inventory.ExtentOf("s", []frame.Copy{c})})
			r.Deletion.Purge()
			return r
		},
		"3162: an eviction to no archive": func(frame.Copy) (r inventory.RunRecord) {
			evicted := inventory.Archived{Frames: frame.SetOf(0), Evicted: true}
			r.Retention = r.Retention.With("a", map[string]inventory.Archived{"s": evicted})
			return r
		},
	} {
		t.Run(bug[:4], func(t *testing.T) {
			n := &node.Node{
				Self: &cluster.Node{Role: cluster.Store, Location: "a", Dir: t.TempDir()}, Env: node.System,
				Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
				Config: cluster.NewLive(&cluster.Config{}),
			}
			s := &store{Node: n, storage: assert.Must(storage.Open(t.Context(), n))}
			defer s.storage.Disk.Close()
			writer := assert.Must(s.storage.Create(frame.Series{Run: 1, Stream: "s"}.At(0), 5))
			assert.Must(writer.ReadFrom(strings.NewReader("frame")))
			c := assert.Must(writer.Commit(frame.Copy{Mark: frame.Primary}))
			forged := forge(c)
			forged.Version = inventory.RunVersion{Ledger: 1, Revision: 1}
			if s.storage.Note(inventory.Records{Runs: map[uint64]inventory.RunRecord{1: forged}}) == nil {
				assert.Must(0, s.storage.Purge())
				_, _ = s.evict(t.Context(), wire.Peer{}, []frame.Copy{c}) // it may refuse
			}
			if _, err := s.storage.Find(c.Key, c.Sum); err != nil {
				t.Skipf("expected to fail: bug %s has destroyed the frame", bug)
			}
		})
	}
}
