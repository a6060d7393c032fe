package buffer

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

func (b *buffer) owns(stream string) bool { return slices.Contains(b.Self.Now().Streams, stream) }

// standIn notes that a frame is being taken, and returns ByStandby unless its stream is the buffer's own.
// The caller holds mu.
func (b *buffer) standIn(stream string) frame.Origin {
	if b.owns(stream) {
		return 0
	}
	if _, already := b.stoodIn[stream]; !already {
		b.Log.Warn("a stream has turned to this standby", "stream", stream)
	}
	b.stoodIn[stream] = time.Now()
	return frame.ByStandby
}

// standingIn lists the streams of which the buffer has lately taken frames as a standby. The caller holds mu.
func (b *buffer) standingIn() []string {
	maps.DeleteFunc(b.stoodIn, func(_ string, last time.Time) bool { return time.Since(last) > timing.StreamSilence })
	return slices.Sorted(maps.Keys(b.stoodIn))
}
