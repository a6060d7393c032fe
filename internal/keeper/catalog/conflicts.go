package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Conflicts is, by stream, the frames of a run under whose names different bytes were sent. It outlasts a purge.
func (v *Facts) Conflicts(run uint64) map[string]frame.Set {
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
	if r := v.runs[run]; r != nil && !record.Purged() {
		for _, name := range r.conflicted {
			add(name.Stream, v.Summary(name).Conflicts)
		}
	}
	return conflicts
}

// noteConflicts lists a series as conflicted, if a machine has two contents under one name, or its record says so.
func (v *View) noteConflicts(s *series, doubled frame.Set) {
	if !s.name.Raw() || doubled.Empty() && s.record.Lost(inventory.Conflicted).Empty() {
		return
	}
	if r := v.runs[s.name.Run]; !slices.Contains(r.conflicted, s.name) {
		r.conflicted = append(r.conflicted, s.name)
	}
}
