package catalog

import "github.com/halcyon-daq/butterfly/internal/frame"

// Conflicts is, by stream, the frames of a run under whose names different bytes were sent. It outlasts a purge.
func (v *View) Conflicts(run uint64) map[string]frame.Set {
	conflicts := map[string]frame.Set{}
	add := func(stream string, frames frame.Set) {
		if !frames.Empty() {
			conflicts[stream] = conflicts[stream].Union(frames)
		}
	}
	record, _ := v.Run(run)
	for stream, frames := range record.Deletion.Conflicts {
		add(stream, frames)
	}
	for _, removed := range record.Deletion.Removed { // all that an earlier release's purge has left
		add(removed.Stream, removed.Doubled)
	}
	if !record.Purged() {
		for _, name := range v.Series(run, "") {
			add(name.Stream, v.Summary(name).Conflicts)
		}
	}
	return conflicts
}
