package buffer

import (
	"sync/atomic"
	"testing"
)

func TestUploadsOfUnknownLengthShareALimitOfMemory(t *testing.T) {
	const limit = 4 * headBlock
	var shared atomic.Int64
	first, second := head{shared: &shared, limit: limit}, head{shared: &shared, limit: limit}
	_, _ = first.Write(make([]byte, limit-headBlock))
	for range 2 {
		if n, err := second.Write(make([]byte, limit)); n != limit || err != nil {
			t.Fatalf("the upload was stopped after %d bytes: %v", n, err)
		}
	}
	if !second.dropped || len(second.blocks) > 0 {
		t.Errorf("the second keeps %d blocks", len(second.blocks))
	}
	if _, _ = first.Write(make([]byte, headBlock)); first.dropped {
		t.Error("an upload that fits is not kept")
	}
	first.free()
	if second.free(); shared.Load() != 0 {
		t.Errorf("%d bytes are still counted", shared.Load())
	}
}
