package sim

import (
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

// NamedLimits is one keeper's answer to what limits the cluster.
type NamedLimits struct {
	At     time.Duration
	Keeper string
	Limits []client.Limit
}

// noteLimits is the observer of Setup.NotesLimits.
func (p *process) noteLimits() {
	for w := p.world; clock.Sleep(p.alive, period); {
		var status client.Status
		if _, err := p.get("status", &status); err == nil {
			w.figures.Limits = append(w.figures.Limits, NamedLimits{w.now(), p.Name, status.Health.Limits})
		}
	}
}
