package storage

import (
	"context"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
)

// MeasureStrain keeps the Strain of the machine's gauges up to date, until ctx ends.
func (h *Host) MeasureStrain(ctx context.Context, look func() queueing.Look) {
	var meter queueing.Meter
	for began := time.Now(); clock.Sleep(ctx, queueing.LookEvery); began = time.Now() {
		slept := time.Since(began)
		meter.Add(slept, look())
		h.strain.Store(new(meter.Figures))
	}
}
