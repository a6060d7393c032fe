package buffer

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
)

// Bug 6520. A disk under a quota fails in the middle of every attempt, so one of them must have a head to be relayed.
func TestTheRepeatOfAFailedUploadKeepsItsHeadWhileMemoryIsShort(t *testing.T) {
	config := withKeepers(t, new(atomic.Bool))
	self := assert.Must(node.New(node.System, config, "buffer", slog.New(slog.DiscardHandler)))
	defer self.Client.Close()
	b := &buffer{Node: self, unkept: map[frame.Series]struct{}{}}
	b.storage = assert.Must(storage.Open(t.Context(), self))
	defer b.storage.Disk.Close()
	b.heads.bytes.Store(sharedHeads)

	sent := bytes.Repeat([]byte("frame"), 1000)
	failUpload := func(number string) (kept []byte) {
		r := httptest.NewRequest(http.MethodPut, "/?until=copied", bytes.NewReader(sent))
		r.Pattern = putFrame
		r.SetPathValue("run", "1")
		r.SetPathValue("stream", "s")
		r.SetPathValue("frame", number)
		u := assert.Must(parseUpload(r))
		u.body = io.MultiReader(r.Body, iotest.ErrReader(io.ErrClosedPipe))
		u.sum = frame.NewHasher().Sum
		var h head
		if _, err := b.write(t.Context(), u, &h, nil); err == nil {
			t.Fatal("the upload did not fail")
		}
		b.turnAway(r, errors.New("the disk filled up"))
		var data bytes.Buffer
		h.moveTo(&data)
		return data.Bytes()
	}
	first, repeat, other := failUpload("0"), failUpload("0"), failUpload("1")
	if len(first) > 0 || !bytes.Equal(repeat, sent) || len(other) > 0 {
		t.Errorf("of %d bytes, the first upload kept %d, its repeat %d, and another frame %d",
			len(sent), len(first), len(repeat), len(other))
	}
}
