package dispatch

import (
	"fmt"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/bytesize"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A task takes some of a worker's slots, and also its program's `memory` and `needs`. All must be free on one worker.

// fit is how many more of a pass's tasks a worker has room for, in so many of its slots.
func (w *worker) fit(p *pass, slots int) int { return w.has.Fit(p.needs, w.inUse, slots/p.width) }

// hasRoomFor reports whether one more of a pass's tasks fits a worker now.
func (w *worker) hasRoomFor(p *pass) bool { return w.fit(p, w.slots-w.busy) > 0 }

// isLargeEnough reports whether one of a pass's tasks would fit a worker that had no other.
func (w *worker) isLargeEnough(p *pass) bool { return w.has.Fit(p.needs, nil, w.slots/p.width) > 0 }

// fitWithout is how many more of a pass's tasks would fit a worker if some of its attempts ended.
func (w *worker) fitWithout(p *pass, ending func(*attempt) bool) int {
	free, inUse := w.slots-w.busy, maps.Clone(w.inUse)
	for _, a := range w.attempts {
		if a.occupying() && ending(a) {
			free += a.pass.width
			inUse.Add(a.needs, -1)
		}
	}
	return w.has.Fit(p.needs, inUse, free/p.width)
}

// fitsAnySlot reports whether each free slot will do for one of the pass's tasks.
func (p *pass) fitsAnySlot() bool { return p.width == 1 && len(p.needs) == 0 }

// whyTooLarge is for a pass that fits none of this keeper's workers. It is empty if another keeper has one for it,
// where the pass only waits for its turn.
func (t *Table) whyTooLarge(p *pass, w *worker) string {
	hasWorker := func(r Report) bool { return len(r.Builds) > 0 && !slices.Contains(r.Unfit, p.id) }
	if slices.ContainsFunc(t.self.Reports, hasWorker) {
		return ""
	}
	return fmt.Sprintf("program %q needs %s", p.program, w.whatItLacks(p))
}

// whatItLacks names something of which a pass's tasks need more than a worker has.
func (w *worker) whatItLacks(p *pass) string {
	for _, name := range slices.Sorted(maps.Keys(p.needs)) {
		switch need := p.needs[name]; {
		case w.has.Fit(work.Amounts{name: need}, nil, 1) > 0:
		case name == work.Memory:
			return fmt.Sprintf("%s of `memory`, and no worker that has it has so much; %s has %s",
				bytesize.Size(need), w.id.Name(), bytesize.Size(w.has[name]))
		default:
			return fmt.Sprintf("%d of the resource %q, and no worker that has it has so many", need, name)
		}
	}
	return fmt.Sprintf("%d slots, and no worker that has it has so many", p.width)
}
