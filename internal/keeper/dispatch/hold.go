package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A hold keeps a keeper from claiming frames while any keeper of its site repairs exposed ones on busy stores.
// Workers' reads would take the disks' time from that repair. The other site may still claim the frames.
type hold struct {
	on bool
	// total is how long claims have been held since the prompt passes last had no backlog. It bounds the wait that
	// several holds in a row add to a result.
	total time.Duration
}

// reviewHold begins a Step.
func (t *Table) reviewHold() {
	h := &t.hold
	if h.on {
		h.total += t.now.Sub(t.stepped)
	} else if !slices.ContainsFunc(t.passes, func(p *pass) bool { return p.prompt() && len(p.backlog) > 0 }) {
		h.total = 0
	}
	repairing := t.self.Repairing ||
		slices.ContainsFunc(t.self.Reports, func(r Report) bool { return r.Site == t.self.Site && r.Repairing })
	h.on = repairing && h.total < timing.RepairFirst(t.config.Deadline)
}
