package store

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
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
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// A meteredFS counts the bytes that are read from it.
type meteredFS struct {
	vfs.FS
	read atomic.Int64
}

type meteredFile struct {
	vfs.File
	fs *meteredFS
}

func (fs *meteredFS) Open(name string, direct bool) (vfs.File, error) {
	f, err := fs.FS.Open(name, direct)
	return meteredFile{f, fs}, err
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.read.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func TestRangesCostTheDiskAtMostTwiceWhatTheyCountAs(t *testing.T) {
	fs, key, data := &meteredFS{FS: memfs.New()}, frame.Key{Run: 1, Stream: "s"}, make([]byte, 8*pieceSize+5)
	assert.Must(rand.Read(data))
	open := func() *storage.Host {
		return assert.Must(storage.Open(t.Context(), &node.Node{
			Self: &cluster.Node{Role: cluster.Store, Dir: "disk"}, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
			Env: node.Env{OpenDisk: func(dir string, opt disk.Options) (*disk.Disk, error) {
				opt.FS = fs
				return disk.Open(dir, opt)
			}},
		}))
	}
	host := open()
	writer := assert.Must(host.Disk.Create(key, int64(len(data))))
	assert.Must(writer.ReadFrom(bytes.NewReader(data)))
	assert.Must(writer.Commit(frame.Copy{Mark: frame.Primary}))
	host.Disk.Close() // so that the copy is no longer in memory
	host = open()
	defer host.Disk.Close()
	s := &store{Node: &node.Node{}, storage: host, readScheduler: newReadScheduler(host.Disk.Volumes())}

	for _, length := range []int{1, 1000, disk.BlockSize + 2, 3 * pieceSize} {
		starts, asked := []int{0, len(data) - length, pieceSize - 1, 4*pieceSize + 7, 0, 2*pieceSize - 1}, []string{}
		for _, start := range starts {
			asked = append(asked, fmt.Sprint(start, "-", start+length-1))
		}
		r, w := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		r.Header.Set("Range", "bytes="+strings.Join(asked, ","))
		fs.read.Store(0)
		source := assert.Must(s.openDownload(r, key, key.SumOf(data)))
		assert.Must(0, wire.Content{Bytes: source, Size: int64(len(data))}.Serve(w, r))
		source.Close()
		if read, counted := int(fs.read.Load()), len(starts)*(length+disk.BlockSize); read == 0 || read > 2*counted {
			t.Errorf("%d ranges of %d bytes count as %d, and read %d", len(starts), length, counted, read)
		}
		_, parameters, _ := mime.ParseMediaType(w.Header().Get("Content-Type"))
		parts := multipart.NewReader(w.Body, parameters["boundary"])
		for _, start := range starts {
			if got := assert.Must(io.ReadAll(assert.Must(parts.NextPart()))); !bytes.Equal(got, data[start:][:length]) {
				t.Errorf("the %d bytes from %d are wrong", length, start)
			}
		}
	}
}
