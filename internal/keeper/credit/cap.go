package credit

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// lookEvery spaces the looks at the site's max_rate, and at the buffers.
const lookEvery = 250 * time.Millisecond

// followCap keeps the link to the site's max_rate, except while that could cost a frame.
func (s *server) followCap(sources func() []*catalog.Source) {
	for clock.Sleep(s.life, clock.UntilTick(lookEvery)) {
		rate := int64(s.Config.Now().MaxRate[s.Self.Location])
		var known []*catalog.Source
		if rate > 0 {
			known = sources()
		}
		s.mu.Lock()
		if mayCostAFrame(known, s.sending) {
			rate = 0
		}
		s.allocator.Cap(rate)
		s.mu.Unlock()
	}
}

// Presses reports whether a source is a buffer to which every cap yields.
func Presses(s *catalog.Source) bool { return s.Up && s.Role == cluster.Buffer && s.Gauges.Pressed() }

// mayCostAFrame reports whether a buffer is pressed for room, or may be: it sends, but this keeper does not hear it.
func mayCostAFrame(sources []*catalog.Source, sending map[string]time.Time) bool {
	for _, b := range sources {
		unheard := !b.Up && time.Since(sending[b.Name]) < timing.PeerSilence
		if Presses(b) || b.Role == cluster.Buffer && unheard {
			return true
		}
	}
	return false
}
