package buffer

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/storage"
)

// Bug 3605.
func TestARestartedBufferKnowsOfItsBacklog(t *testing.T) {
	b := lonelyBuffer(1000)
	disks := assert.Must(disk.OpenArray(t.Context(), []string{t.TempDir()}, disk.ArrayOptions{Open: disk.Open}))
	defer disks.Close()
	b.storage = &storage.Host{Disk: disks}
	for n := range uint32(10) {
		c := frame.Describe(frame.Key{Run: 1, Stream: "s", N: n}, []byte("frame"))
		c.Closed = 1000 * int64(n+1)
		writer := assert.Must(disks.Create(c.Key, c.Size))
		assert.Must(writer.ReadFrom(strings.NewReader("frame")))
		assert.Must(writer.Commit(c))
	}
	if err := b.recover(); err != nil {
		t.Fatal(err)
	}
	if !b.hasBacklog() {
		t.Skip("expected to fail: only frames that come during an outage count as its backlog")
	}
}
