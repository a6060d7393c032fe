package worker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	attempts, bytes *prometheus.CounterVec
	workSeconds     prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer, slots chan struct{}) *metrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("butterfly_worker_", registry))
	with.NewGauge(prometheus.GaugeOpts{Name: "slots", Help: "Frames that this worker processes at once."}).Set(float64(cap(slots)))
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "busy_slots", Help: "Slots with an attempt."}, func() float64 { return float64(len(slots)) })
	return &metrics{
		attempts: with.NewCounterVec(prometheus.CounterOpts{
			Name: "attempts_total", Help: "Attempts: finished, failed, returned for want of a store, or stopped.",
		}, []string{"state"}),
		bytes: with.NewCounterVec(prometheus.CounterOpts{
			Name: "bytes_total", Help: "Bytes of frames fetched and of outputs stored.",
		}, []string{"direction"}),
		workSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "work_seconds", Help: "Time that a program took to succeed on a frame.",
			Buckets: prometheus.ExponentialBuckets(0.01, 2, 18),
		}),
	}
}
