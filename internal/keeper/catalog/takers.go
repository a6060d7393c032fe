package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Takers lists the buffers that take a stream now: its own, and then its standbys.
func (v *View) Takers(stream string) []*Source { return v.takers[stream] }

func (v *View) setTakers(takers cluster.Takers) {
	v.takers = map[string][]*Source{}
	for stream, buffers := range takers {
		for _, n := range buffers {
			v.takers[stream] = append(v.takers[stream], v.byNode[n])
		}
	}
}

// firstTaker is the first of a stream's buffers that answers, or nil.
func (v *View) firstTaker(stream string) *Source {
	for _, b := range v.Takers(stream) {
		if b.Up {
			return b
		}
	}
	return nil
}

// StreamsOf lists the streams that a buffer takes, as its own or as a standby, or has ever taken, in order.
func (v *View) StreamsOf(buffer string) (streams []string) {
	for stream, takers := range v.takers {
		if slices.ContainsFunc(takers, func(b *Source) bool { return b.Name == buffer }) {
			streams = append(streams, stream)
		}
	}
	for stream, takers := range v.config.Origin().EverTook {
		if slices.Contains(takers, buffer) {
			streams = append(streams, stream)
		}
	}
	slices.Sort(streams)
	return slices.Compact(streams)
}

// OnStandby names the standby of each stream that has left its own buffer.
// A stream that its own buffer shares with standbys is working as it should, and is left out.
func (v *View) OnStandby() map[string]string {
	isAtHome := func(stream string) bool {
		takers := v.Takers(stream)
		return len(takers) > 0 && takers[0].Up && slices.Contains(takers[0].Gauges.StandingIn, stream)
	}
	standbys := map[string]string{}
	for _, s := range v.sources {
		for _, stream := range s.Gauges.StandingIn {
			if s.Up && !isAtHome(stream) {
				standbys[stream] = s.Name
			}
		}
	}
	return standbys
}

// NoBuffer lists, in order, the streams of which no buffer answers. It is empty if this keeper hears no other
// location at all, since it is then more likely to be cut off itself.
func (v *View) NoBuffer() (streams []string) {
	if !slices.ContainsFunc(v.sources, func(s *Source) bool { return s.Up && s.Location != v.site }) {
		return nil
	}
	for stream := range v.takers {
		if v.firstTaker(stream) == nil {
			streams = append(streams, stream)
		}
	}
	slices.Sort(streams)
	return streams
}
