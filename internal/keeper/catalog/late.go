package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// WithUnreceived lists the raw series of a run that have frames which are lost because no machine has had them.
func (v *Facts) WithUnreceived(id uint64) []frame.Series {
	var names []frame.Series
	if r := v.runs[id]; r != nil && !r.record.Purged() {
		for name, s := range r.series.all {
			if name.Raw() && len(s.record.Losses) > 0 && !v.summary(name, s).losses[inventory.NeverReceived].Empty() {
				names = append(names, name)
			}
		}
	}
	slices.SortFunc(names, frame.Series.Compare)
	return names
}

// HearTaken takes in a buffer's word that it has taken some frames, ahead of its inventory. That supersedes the loss
// records of those that were never received.
func (v *View) HearTaken(name frame.Series, frames frame.Set, now time.Time) {
	if late := frames.Intersect(v.Summary(name).losses[inventory.NeverReceived]); !late.Empty() {
		v.merge(name, inventory.Record{Seen: late})
		v.runs[name.Run].filled, v.runs[name.Run].received = now, now
	}
}
