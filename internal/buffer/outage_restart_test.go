package buffer

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
)

// Bugs 3605 and 4061.
func TestARestartedBufferKnowsAnOutagesBacklogFromSlowSites(t *testing.T) {
	config := withKeepers(t, new(atomic.Bool))
	for n, sitesAreTaking := range []bool{true, true, true, false, true} {
		self := assert.Must(node.New(node.System, config, "buffer", slog.New(slog.DiscardHandler)))
		b := &buffer{Node: self, custody: custody.New(self.Config.Now(), self.Self)}
		b.storage = assert.Must(storage.Open(t.Context(), self))
		if err := b.recover(); err != nil {
			t.Fatal(err)
		}
		if has := b.hasBacklog(); has != (n == 4) {
			t.Errorf("the %d unsaved frames that a start finds are an outage's: %t", n, has)
		}
		now := time.Unix(60*int64(n+1), 0)
		c := frame.Describe(frame.Key{Run: 1, Stream: "s", N: uint32(n)}, []byte("frame"))
		c.Closed = now.UnixMilli()
		writer := assert.Must(b.storage.Disk.Create(c.Key, c.Size))
		assert.Must(writer.ReadFrom(strings.NewReader("frame")))
		assert.Must(writer.Commit(c))
		b.outage.since = now.Add(-time.Minute)
		b.outage.came(now, c, sitesAreTaking)
		b.noteOutage()
		b.storage.Disk.Close()
		self.Client.Close()
	}
}
