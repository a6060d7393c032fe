package leasing

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Drain says whether workers are to finish what they have, and get nothing new. It must be repeated, so that a keeper
// which can no longer judge the cluster goes back to work.
func (d *Dispatcher) Drain(drain bool) {
	if drain {
		d.drainUntil.Store(new(time.Now().Add(timing.PeerSilence)))
	} else {
		d.drainUntil.Store(nil)
	}
}

// offered is the slots that are taken of a worker's. During a drain those are just the ones in use.
func (d *Dispatcher) offered(beat work.Heartbeat) int {
	if until := d.drainUntil.Load(); until == nil || time.Now().After(*until) {
		return beat.Slots
	}
	running := 0
	for _, r := range beat.Reports {
		if r.State == work.Running {
			running++
		}
	}
	return min(running, beat.Slots)
}
