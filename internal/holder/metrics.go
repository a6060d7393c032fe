package holder

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halcyon-daq/butterfly/internal/disk"
)

func exposeDisk(registry prometheus.Registerer, d *disk.Disk) {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("butterfly_disk_", registry))
	gauge := func(name, help string, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	gauge("used_bytes", "What this node's copies take.", func() float64 { used, _ := d.Usage(); return float64(used) })
	gauge("free_bytes", "What is left for more.", func() float64 { _, free := d.Usage(); return float64(free) })
	gauge("lag_seconds", "How long writes and syncs are taking.", func() float64 { return d.Lag().Seconds() })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "corrupt_copies_total", Help: "Copies found corrupt or unreadable, and set aside."},
		func() float64 { return float64(d.Corrupt()) })
}
