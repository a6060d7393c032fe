package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

func openHost(t *testing.T, fs *memfs.FS) (*Host, *cluster.Config) {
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
	t.Cleanup(func() { h.Disk.Close() })
	return h, config
}

// Something else has filled the disk, and records have used up the log's reserve.
func TestADiskWithNoRoomForADeletionsRecordIsFreedAllTheSame(t *testing.T) {
	fs := memfs.New()
	h, config := openHost(t, fs)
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

func TestTheLargestGroupWithTheLongestAttributesCanBeRead(t *testing.T) {
	h, _ := openHost(t, memfs.New())
	g := parity.Group{Parities: 1, Rows: make([][]frame.Copy, parity.MaxRows)}
	for n := range uint32(parity.MaxMembers) {
		c := frame.Describe(frame.Key{Run: 1 << 52, Stream: strings.Repeat("s", 64), N: frame.MaxN - n}, nil)
		c.Origin, c.Attributes = frame.OriginIn(7), frame.Attributes(strings.Repeat(" ", frame.MaxAttributes))
		g.Rows[n%parity.MaxRows] = append(g.Rows[n%parity.MaxRows], c)
	}
	empty := func(frame.Key, frame.Sum, int64) (io.ReadCloser, error) { return http.NoBody, nil }
	data := assert.Must(g.Encode(empty, func(size int) []byte { return make([]byte, size) }))[0]
	w := assert.Must(h.Disk.Create(g.Key(), int64(len(data))))
	assert.Must(w.ReadFrom(bytes.NewReader(data)))
	kept := assert.Must(w.Commit(frame.Copy{Mark: frame.Extra}))
	if header, err := h.ParityHeader(kept.Key, kept.Sum); err != nil || header.ID() != g.ID() {
		t.Errorf("another group was read, or none: %v", err)
	}
}
