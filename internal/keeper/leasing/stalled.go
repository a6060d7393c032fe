package leasing

import "github.com/halcyon-daq/butterfly/internal/keeper/dispatch"

// AllStalled says why each pass that cannot go on is stalled. A keeper without workers cannot tell.
// The map must not be changed.
func (d *Dispatcher) AllStalled() map[dispatch.PassID]string { return d.summary.Load().stalled }
