package buffer

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

func (b *buffer) owns(stream string) bool { return b.own.has(b.Self.Now().Streams, stream) }

// A streamSet spares each frame a search through a list of hundreds of streams, which seldom changes.
type streamSet struct {
	last atomic.Pointer[indexedStreams]
}

type indexedStreams struct {
	list []string
	has  map[string]bool
}

// has is slices.Contains, for a list that is replaced and never changed.
func (s *streamSet) has(list []string, stream string) bool {
	if len(list) == 0 {
		return false
	}
	index := s.last.Load()
	if index == nil || len(index.list) != len(list) || &index.list[0] != &list[0] {
		index = &indexedStreams{list, make(map[string]bool, len(list))}
		for _, name := range list {
			index.has[name] = true
		}
		s.last.Store(index)
	}
	return index.has[stream]
}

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
