package storage

import (
	"context"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/strain"
)

// MeasureStrain keeps the Strain of the machine's gauges up to date, until ctx ends.
func (h *Host) MeasureStrain(ctx context.Context, look func() strain.Look) {
	var meter strain.Meter
	for began := time.Now(); clock.Sleep(ctx, strain.LookEvery); began = time.Now() {
		slept := time.Since(began)
		meter.Add(slept, look())
		h.strain.Store(new(meter.Figures))
	}
}
