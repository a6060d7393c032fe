package catalog

import (
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A frame is nowhere only if every machine that may have been given it says so. This keeper's cluster file does not
// settle which those are: nodes read the file when they start, so during a change some go by another. Each buffer and store
// therefore says what it goes by, and a run remembers every layout of streams that was in use while it was unsettled.

// betweenLayouts stands for the layout while some buffer takes other streams than this keeper's file gives it.
const betweenLayouts = 0

// hearSetup compares a source's cluster file with this keeper's.
func (v *View) hearSetup(asked time.Time, from *Source, setup inventory.Setup) {
	from.otherStreams = !slices.Equal(slices.Sorted(slices.Values(setup.Streams)), slices.Sorted(slices.Values(from.Streams)))
	// A name that only an older file has is that of a machine which has been removed, unless it is running.
	newer := asked.Add(-setup.Age).After(v.started)
	from.Strangers = slices.DeleteFunc(slices.Clone(setup.Machines), func(name string) bool {
		return !newer && !slices.Contains(setup.Running, name) || slices.ContainsFunc(v.sources, func(s *Source) bool { return s.Name == name })
	})
}

// Outdated is a source with Strangers, or nil. While there is one, any frame may be on a machine that this keeper cannot ask.
func (v *View) Outdated() *Source {
	if i := slices.IndexFunc(v.sources, func(s *Source) bool { return len(s.Strangers) > 0 }); i >= 0 {
		return v.sources[i]
	}
	return nil
}

// MayHaveTaken lists the buffers that must deny a frame before it is called lost, or said never to have been sent. Outputs have none.
// They are its stream's buffer and standbys, and those of which this keeper has never heard what they take.
// If streams have moved during the run, they are all.
func (v *View) MayHaveTaken(name frame.Series) (buffers []*Source) {
	if !name.Raw() {
		return nil
	}
	run, _ := v.Run(name.Run)
	moved := slices.ContainsFunc(slices.Concat(run.Layouts, v.layouts()), func(layout uint64) bool { return layout != v.layout })
	for _, s := range v.sources {
		if s.Role == cluster.Buffer && (moved || s.Asked.IsZero() || slices.Contains(v.Takers(name.Stream), s)) {
			buffers = append(buffers, s)
		}
	}
	return buffers
}

// layouts are those in use now, in order.
func (v *View) layouts() []uint64 {
	if slices.ContainsFunc(v.sources, func(s *Source) bool { return s.otherStreams }) {
		return []uint64{betweenLayouts, v.layout}
	}
	return []uint64{v.layout}
}

// layoutOf is a digest of which buffer takes which stream.
func layoutOf(buffers map[string]*Source) uint64 {
	digest := fnv.New64a()
	for _, stream := range slices.Sorted(maps.Keys(buffers)) {
		digest.Write([]byte(stream + "=" + buffers[stream].Name + ","))
	}
	return digest.Sum64()
}
