package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A frame is nowhere only if every machine that may have been given it says so. The keeper's map does not settle which
// those are, since a machine may go by an older or a newer one.

// Outdated is a source that goes by a newer map than the view, or nil. While there is one, any frame may be on a
// machine that this keeper cannot ask. Before the first map, nothing says which of two files is the newer.
func (v *View) Outdated() *Source {
	serial := v.config.Origin().Serial
	for _, s := range v.sources {
		if s.Map.Serial > serial || serial == 0 && s.Map.Edited != "" && s.Map.Edited != v.OwnFile {
			return s
		}
	}
	return nil
}

// MayHaveTaken lists the buffers that must deny a frame before it is called lost, or said never to have been sent.
// Outputs have none. They are those that any map has let take the stream, and those that may go by no map at all.
// For a run that is older than the first map, they are all.
func (v *View) MayHaveTaken(name frame.Series) (buffers []*Source) {
	if !name.Raw() {
		return nil
	}
	run, _ := v.Run(name.Run)
	takers, beforeMaps := v.config.Origin().EverTook[name.Stream], len(run.Layouts) > 0
	for _, s := range v.sources {
		unbound := beforeMaps || s.Map.Serial == 0 || s.Map.MayStray
		if s.Role == cluster.Buffer && (unbound || slices.Contains(takers, s.Name)) {
			buffers = append(buffers, s)
		}
	}
	return buffers
}
