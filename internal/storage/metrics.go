package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

func exposeDisks(registry prometheus.Registerer, d *disk.Array) {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("butterfly_disk_", registry))
	for _, v := range d.Volumes() {
		gauge := func(name, help string, value func() float64) {
			with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"disk": v.Dir}}, value)
		}
		gauge("in_service", "1 while the disk works, and 0 while it has failed or hangs.", func() float64 {
			if v.Problem() != nil {
				return 0
			}
			return 1
		})
		gauge("used_bytes", "What the disk's copies take, while it is in service.", func() float64 { used, _ := v.Usage(); return float64(used) })
		gauge("free_bytes", "What is left for more.", func() float64 { _, free := v.Usage(); return float64(free) })
		gauge("lag_seconds", "How long writes and syncs are taking.", func() float64 { return v.Lag().Seconds() })
	}
	with.NewCounterFunc(prometheus.CounterOpts{Name: "corrupt_copies_total", Help: "Copies found corrupt or unreadable, and set aside."},
		func() float64 { return float64(d.Corrupt()) })
}
