package buffer

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
)

// Bug 3605.
func TestARestartedBufferKnowsOfItsBacklog(t *testing.T) {
	config := withKeepers(t, new(atomic.Bool))
	self := assert.Must(node.New(node.System, config, "buffer", slog.New(slog.DiscardHandler)))
	defer self.Client.Close()
	b := &buffer{Node: self, custody: custody.New(self.Config.Now(), self.Self)}
	b.storage = assert.Must(storage.Open(t.Context(), self))
	disks := b.storage.Disk
	defer disks.Close()
	for n := range uint32(10) {
		c := frame.Describe(frame.Key{Run: 1, Stream: "s", N: n}, []byte("frame"))
		c.Closed = 1000 * int64(n+1)
		writer := assert.Must(disks.Create(c.Key, c.Size))
		assert.Must(writer.ReadFrom(strings.NewReader("frame")))
		assert.Must(writer.Commit(c))
		if err := b.recover(); err != nil {
			t.Fatal(err)
		}
		if has := b.hasBacklog(); has != (n >= 6) {
			t.Errorf("unsaved frames of %d s are a backlog: %t", n, has)
		}
	}
}
