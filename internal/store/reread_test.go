package store

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/storage/disk/vfs"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// The device of a rottingFS can lose its data. Its page cache still has the right bytes then.
type rottingFS struct {
	vfs.FS
	rotten atomic.Bool
}

type rottenFile struct{ vfs.File }

func (fs *rottingFS) Open(name string, direct bool) (vfs.File, error) {
	f, err := fs.FS.Open(name, direct)
	if direct && fs.rotten.Load() && strings.HasPrefix(name, "data/") {
		f = rottenFile{f}
	}
	return f, err
}

func (rottenFile) ReadAt(p []byte, _ int64) (int, error) {
	clear(p)
	return len(p), nil
}

// Bug 1711.
func TestARereadCopyComesFromTheDevice(t *testing.T) {
	for _, size := range []int{1000, disk.BlockSize - 1, disk.BlockSize, 3<<20 + 5} {
		fs, data := &rottingFS{FS: memfs.New()}, bytes.Repeat([]byte{1}, size)
		host := assert.Must(storage.Open(t.Context(), &node.Node{
			Self: &cluster.Node{Role: cluster.Store, Dir: "disk"},
			Log:  slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
			Env: node.Env{OpenDisk: func(dir string, opt disk.Options) (*disk.Disk, error) {
				opt.FS = fs
				return disk.Open(dir, opt)
			}},
		}))
		defer host.Disk.Close()
		s := &store{storage: host, readScheduler: newReadScheduler(host.Disk.Volumes()), gate: newGate(1)}
		var c frame.Copy
		for n := range uint32(8) { // a store keeps new copies in memory once it sees that they are read
			writer := assert.Must(host.Disk.Create(frame.Key{Run: 1, Stream: "s", N: n}, int64(size)))
			assert.Must(writer.ReadFrom(bytes.NewReader(data)))
			assert.Must(writer.Commit(frame.Copy{Mark: frame.Primary}))
			c = assert.Must(host.Disk.Select(frame.Series{Run: 1, Stream: "s"}, frame.SetOf(n)))[0]
			reader := assert.Must(host.Disk.Read(c.Key, c.Sum))
			assert.Must(reader.WriteTo(io.Discard))
			reader.Close()
		}
		if sum, err := s.checksum(t.Context(), c); sum != c.Sum || err != nil {
			t.Errorf("a sound copy of %d bytes gives %s, %v", size, sum, err)
		}
		fs.rotten.Store(true)
		if _, err := s.checksum(t.Context(), c); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("a copy of %d bytes that the device has lost gives %v", size, err)
		}
	}
}
