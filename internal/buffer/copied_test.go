package buffer

import (
	"strings"
	"testing"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// Bug 1421. A frame is kept anew if the stores' copies were destroyed, or their run was deleted.
func TestARelayedFrameThatIsKeptAnewIsNotYetCopied(t *testing.T) {
	b, c := lonelyBuffer(100), frame.Describe(frame.Key{Run: 1, Stream: "s"}, []byte("frame"))
	disks := assert.Must(disk.OpenArray(t.Context(), []string{t.TempDir()}, disk.ArrayOptions{Open: disk.Open}))
	defer disks.Close()
	b.storage, b.relayedSums = &storage.Host{Disk: disks}, assert.Must(lru.New[frame.Key, frame.Copy](1))
	b.relayedSums.Add(c.Key, c)
	if copied, _ := b.copied(c.Key, c.Sum); !copied {
		t.Fatal("a relayed frame is not called copied")
	}
	writer := assert.Must(disks.Create(c.Key, c.Size))
	assert.Must(writer.ReadFrom(strings.NewReader("frame")))
	assert.Must(writer.Commit(c))
	if copied, here := b.copied(c.Key, c.Sum); copied || !here {
		t.Errorf("kept anew, it is copied: %t, and here: %t", copied, here)
	}
}
