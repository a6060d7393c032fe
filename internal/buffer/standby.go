package buffer

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

func (b *buffer) owns(stream string) bool { return slices.Contains(b.Self.Now().Streams, stream) }

// standIn notes that a frame is being taken, and returns ByStandby unless its stream is the buffer's own.
// The caller holds mu.
func (b *buffer) standIn(stream string) frame.Origin {
	_, already := b.stoodIn[stream]
	if b.stoodIn[stream] = time.Now(); b.owns(stream) {
		return 0
	}
	if !already {
		b.Log.Info("this standby is taking frames of a stream", "stream", stream)
	}
	return frame.ByStandby
}

// standingIn lists the streams of which the buffer has lately taken frames, its own too. The caller holds mu.
func (b *buffer) standingIn() []string {
	maps.DeleteFunc(b.stoodIn, func(_ string, last time.Time) bool { return time.Since(last) > timing.StreamSilence })
	return slices.Sorted(maps.Keys(b.stoodIn))
}
