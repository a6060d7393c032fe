package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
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

// StreamsOf lists the streams that a buffer takes, as its own or as a standby, in order.
func (v *View) StreamsOf(buffer string) (streams []string) {
	for stream, takers := range v.takers {
		if slices.ContainsFunc(takers, func(b *Source) bool { return b.Name == buffer }) {
			streams = append(streams, stream)
		}
	}
	slices.Sort(streams)
	return streams
}
