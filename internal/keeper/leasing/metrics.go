package leasing

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

type metrics struct {
	commits              *prometheus.CounterVec
	results, outputBytes *prometheus.CounterVec // by worker node
	workSeconds          *prometheus.SummaryVec
	commitSeconds        prometheus.Histogram
	addedWait            prometheus.Histogram
	commitLog            rate.Sometimes // in an outage, every slot has the same complaint
}

func newMetrics(registry prometheus.Registerer, latest func() *summary) *metrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("butterfly_dispatch_", registry))
	gauge := func(name, help string, of func(*summary) int) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(of(latest())) })
	}
	counter := func(name, help string, labels prometheus.Labels, of func(*summary) int) {
		with.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(of(latest())) })
	}
	gauge("workers", "Worker processes that talk to this keeper.", func(s *summary) int { return s.counts.Workers })
	gauge("quarantined_workers", "Workers that fail on frames which others process.", func(s *summary) int { return s.counts.Quarantined })
	gauge("slots", "Slots of this keeper's workers.", func(s *summary) int { return s.counts.Slots })
	gauge("refused_slots", "Slots that workers offer beyond what the cluster file allows.", func(s *summary) int { return s.counts.Refused })
	gauge("busy_slots", "Slots with an attempt.", func(s *summary) int { return s.counts.Busy })
	gauge("uncommitted_outputs", "Finished outputs that wait for their commit.", func(s *summary) int { return s.counts.Uncommitted })
	gauge("stalled_passes", "Passes that none of this keeper's workers can process.", func(s *summary) int { return len(s.stalled) })
	counter("claims_won_total", "Frames claimed.", nil, func(s *summary) int { return s.counts.ClaimsWon })
	counter("claims_lost_total", "Frames asked for in vain.", nil, func(s *summary) int { return s.counts.ClaimsLost })
	counter("attempts_total", "Leases granted, speculative ones included.", nil, func(s *summary) int { return s.counts.Attempts })
	counter("speculative_attempts_total", "Leases granted beside an overdue attempt.", nil, func(s *summary) int { return s.counts.Speculative })
	counter("canaries_total", "Frames given to try a worker after a failure.", nil, func(s *summary) int { return s.counts.Canaries })
	counter("adopted_total", "Leases that workers brought from another keeper.", nil, func(s *summary) int { return s.counts.Adopted })
	for state := work.Finished; state <= work.Expired; state++ {
		counter("ended_total", "Attempts and canaries, by how they ended.", prometheus.Labels{"state": state.String()},
			func(s *summary) int { return s.counts.Ended[state] })
	}
	return &metrics{
		commitLog: rate.Sometimes{Interval: 30 * time.Second},
		commits: with.NewCounterVec(prometheus.CounterOpts{
			Name: "commits_total", Help: "Commits: ok, failed, or beaten by another attempt's.",
		}, []string{"outcome"}),
		results: with.NewCounterVec(prometheus.CounterOpts{
			Name: "worker_results_total", Help: "Results committed, by the worker node that made them.",
		}, []string{"worker"}),
		outputBytes: with.NewCounterVec(prometheus.CounterOpts{
			Name: "worker_output_bytes_total", Help: "Bytes of committed outputs, by the worker node that made them.",
		}, []string{"worker"}),
		workSeconds: with.NewSummaryVec(prometheus.SummaryOpts{
			Name: "worker_work_seconds", Help: "Work time of prompt results, by the worker node or job that made them.",
		}, []string{"worker"}),
		commitSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "commit_seconds", Help: "Time to copy an output to a second machine and commit it.",
		}),
		addedWait: with.NewHistogram(prometheus.HistogramOpts{
			Name: "added_wait_seconds", Help: "From a frame's close to its prompt result, less the time for which its attempt ran. Spans two machines' clocks.",
			Buckets: prometheus.ExponentialBuckets(0.125, 2, 15),
		}),
	}
}

func (m *metrics) committed(r results.Result, won bool) {
	switch {
	case !won:
		m.commits.WithLabelValues("beaten").Inc()
	case r.Failed:
		m.commits.WithLabelValues(client.Failed).Inc()
	default:
		m.commits.WithLabelValues(client.OK).Inc()
	}
	if won {
		m.results.WithLabelValues(r.Worker).Inc()
		m.outputBytes.WithLabelValues(r.Worker).Add(float64(r.Size))
	}
	if won && r.Key.Pass == frame.Prompt && r.Closed != 0 {
		m.workSeconds.WithLabelValues(r.Worker).Observe(r.Work.Seconds())
		m.addedWait.Observe(float64(clock.Now().UnixMilli()-r.Closed)/1000 - r.Work.Seconds())
	}
}
