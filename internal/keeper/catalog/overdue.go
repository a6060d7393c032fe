package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Silence gives no loss record, so a dead buffer leaves frames unknown until it is back or is given up. Passes and
// bundles go on without those once they are overdue. That is recorded, so that every keeper agrees, and so that the
// tasks can be redone if the frames come.

// Unaccounted picks those of some frames that are neither safe nor lost, and that no machine which answers has.
func (v *Facts) Unaccounted(name frame.Series, frames frame.Set) frame.Set {
	sum := v.Summary(name)
	return v.Unreadable(name, frames.Minus(sum.Saved).Minus(sum.Held).Minus(sum.Lost))
}

// AwaitsBuffer is the Unaccounted frames of an ended run's stream, if a buffer that may have taken them is silent.
func (v *Facts) AwaitsBuffer(name frame.Series) frame.Set {
	if run, _ := v.Run(name.Run); !run.Ended || run.Deleted() {
		return nil
	}
	frames := v.Unaccounted(name, v.Summary(name).Expected())
	if frames.Empty() || !answeredBy(v.started, v.MayHaveTaken(name)).IsZero() {
		return nil
	}
	return frames
}

// RecordOverdue records that tasks have waited long enough for some frames.
func (v *View) RecordOverdue(name frame.Series, frames frame.Set, wall time.Time) {
	if frames = frames.Minus(v.series(name).record.Lost(inventory.Overdue)); !frames.Empty() {
		v.merge(name, inventory.Record{Losses: inventory.Losses(frames, inventory.Overdue, wall)})
	}
}

// Overdue is the part of AwaitsBuffer that nothing waits for any more.
func (v *Facts) Overdue(name frame.Series) frame.Set {
	recorded := v.Record(name).Lost(inventory.Overdue)
	if recorded.Empty() {
		return nil
	}
	return recorded.Intersect(v.AwaitsBuffer(name))
}

// SettledButForOverdue reports whether a run has ended, with every frame saved, lost or Overdue.
func (v *Facts) SettledButForOverdue(id uint64) bool {
	if awaited, overdue := v.Awaited(id); awaited != "" && !overdue {
		return false
	}
	record, _ := v.Run(id)
	return record.Ended && !slices.ContainsFunc(v.Series(id, ""), func(name frame.Series) bool {
		sum := v.Summary(name)
		return !sum.Expected().Minus(sum.Saved).Minus(sum.Lost).Minus(v.Overdue(name)).Empty()
	})
}

// CameLate is the frames that were overdue, and that a site has got since.
func (v *Facts) CameLate(name frame.Series) frame.Set {
	sum := v.Summary(name)
	return v.Record(name).Lost(inventory.Overdue).Intersect(sum.Here.Union(sum.There).Union(sum.Saved))
}

// LateFrames counts the frames of a run that CameLate. It is 0 while more of them are on their way from a buffer.
func (v *Facts) LateFrames(id uint64) (late int) {
	if r := v.runs[id]; r == nil || !r.hadOverdue {
		return 0
	}
	for _, name := range v.Series(id, "") {
		came := v.CameLate(name)
		rest := v.Record(name).Lost(inventory.Overdue).Minus(came)
		if !rest.Equal(v.Unreadable(name, rest)) {
			return 0
		}
		late += came.Len()
	}
	return late
}
