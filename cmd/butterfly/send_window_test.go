package main

import (
	"testing"
	"time"
)

func TestTheWindowWidensOnlyForSmallFramesThatQueueAtAQuickBuffer(t *testing.T) {
	for _, c := range []struct {
		size, underWay, want int
		took                 time.Duration
	}{
		{1000, sendWindow, smallFrames, 0},
		{smallBytes / 5, sendWindow, 5, 0},
		{smallBytes, sendWindow, sendWindow, 0},
		{1000, sendWindow, sendWindow, quickUpload},
		{1000, 1, sendWindow, 0},
	} {
		w := window{ended: make(chan struct{}, 1), slowUploads: func() int { return 0 }}
		for range c.underWay {
			w.enter(c.size)
		}
		for w.leave(c.size, c.took); w.hasRoomFor(c.size); {
			w.enter(c.size)
		}
		if got := int(w.underWay.Load()); got != c.want {
			t.Errorf("%+v gave %d frames at once", c, got)
		}
	}
}
