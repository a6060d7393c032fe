package store

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

type metrics struct {
	fetches       *prometheus.CounterVec
	forbidden     prometheus.Counter
	forbiddenLog  rate.Sometimes
	scrubBegan    *prometheus.GaugeVec
	scrubProgress *prometheus.GaugeVec
}

func newMetrics(s *store) *metrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("butterfly_store_", s.Metrics))
	for class, bytes := range map[string]*atomic.Int64{"live": &s.receiver.live, "backfill": &s.receiver.backfill} {
		with.NewCounterFunc(prometheus.CounterOpts{
			Name: "link_bytes_total", Help: "Bytes that have arrived over the site's link.", ConstLabels: prometheus.Labels{"class": class},
		}, func() float64 { return float64(bytes.Load()) })
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "transfers", Help: "Copies on their way here, or waiting for the link."}, func() float64 {
		s.mu.Lock()
		defer s.mu.Unlock()
		return float64(len(s.taking))
	})
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "enlisted", Help: "1 once a restore of the ledger can rely on this store's backups, until it restarts.",
	}, func() float64 { return map[bool]float64{true: 1}[s.enlisted() != nil] })
	m := &metrics{
		fetches:       with.NewCounterVec(prometheus.CounterOpts{Name: "fetches_total", Help: "Copies fetched from other nodes: done or failed."}, []string{"outcome"}),
		forbidden:     with.NewCounter(prometheus.CounterOpts{Name: "forbidden_total", Help: "Requests of a worker that no lease of its own allowed."}),
		forbiddenLog:  rate.Sometimes{Interval: 30 * time.Second},
		scrubBegan:    with.NewGaugeVec(prometheus.GaugeOpts{Name: "scrub_began_timestamp_seconds", Help: "When the scrubber began this round."}, []string{"disk"}),
		scrubProgress: with.NewGaugeVec(prometheus.GaugeOpts{Name: "scrub_progress_ratio", Help: "The share of this round's bytes that it has reread."}, []string{"disk"}),
	}
	for _, v := range s.storage.Disk.Volumes() {
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "scrub_period_seconds", Help: "The time within which every copy should be reread.",
			ConstLabels: prometheus.Labels{"disk": v.Dir},
		}, func() float64 { return s.Config.Now().ScrubPeriod.Seconds() })
		m.scrubBegan.WithLabelValues(v.Dir).Set(float64(clock.Now().Unix()))
		m.scrubProgress.WithLabelValues(v.Dir)
	}
	m.fetches.WithLabelValues("done")
	m.fetches.WithLabelValues("failed")
	return m
}

func (m *metrics) fetched(copies int, err error) {
	outcome := "done"
	if err != nil {
		outcome = "failed"
	}
	m.fetches.WithLabelValues(outcome).Add(float64(copies))
}
