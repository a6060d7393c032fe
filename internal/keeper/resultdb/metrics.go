package resultdb

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

type metrics struct {
	commits, claims, writes              *prometheus.CounterVec
	writeBytes, loads, sessions, unsaved prometheus.Counter
	commitSeconds                        prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer, db *DB) *metrics {
	f := promauto.With(prometheus.WrapRegistererWithPrefix("butterfly_results_", registry))
	gauge := func(name, help string, read func() int) {
		f.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			db.mu.RLock()
			defer db.mu.RUnlock()
			return float64(read())
		})
	}
	flag := map[bool]int{true: 1}
	gauge("ledger_usable", "1 while this keeper can commit.", func() int { return flag[db.problem() == nil] })
	gauge("ledger_backwards", "1 while the ledger lacks a write that this keeper has seen.", func() int { return flag[errors.Is(db.lost, results.ErrBackwards)] })
	gauge("backup_failing", "1 while the stores do not take this keeper's backups of the ledger.", func() int { return flag[db.backupProblem != nil] })
	gauge("ledger_revision", "The revision that the mirror has reached.", func() int { return int(db.core.Revision()) })
	gauge("commits_waiting", "Commits that wait for the ledger.", func() int { n, _ := db.core.Waiting(); return n })
	gauge("unpacked", "Results in the ledger's logs.", func() int { n, _ := db.core.InLedger(); return n })
	gauge("unarchived_packs", "Packs and indexes that are still in the ledger.", func() int { _, n := db.core.InLedger(); return n })

	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	byOutcome := func(name, help string) *prometheus.CounterVec {
		return f.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"outcome"})
	}
	return &metrics{
		commits:    byOutcome("commits_total", "Commits by this keeper: won, lost or unknown."),
		claims:     byOutcome("claims_total", "Frames that this keeper asked for: won or lost."),
		writes:     byOutcome("writes_total", "Transactions: made, refused or unknown."),
		writeBytes: counter("write_bytes_total", "Bytes of the keys and values in transactions."),
		loads:      counter("loads_total", "Times that the mirror was loaded."),
		sessions:   counter("sessions_total", "Sessions asked for."),
		unsaved:    counter("note_failures_total", "Failures to note on disk how far the ledger has come."),
		commitSeconds: f.NewHistogram(prometheus.HistogramOpts{
			Name: "commit_seconds", Help: "Time until a commit is decided.", Buckets: prometheus.ExponentialBuckets(0.0125, 2, 11),
		}),
	}
}

func outcome(ok bool, err error, yes, no string) string {
	switch {
	case err != nil:
		return "unknown"
	case ok:
		return yes
	}
	return no
}

func (m *metrics) committed(won bool, err error, took time.Duration) {
	m.commits.WithLabelValues(outcome(won, err, "won", "lost")).Inc()
	if err == nil {
		m.commitSeconds.Observe(took.Seconds())
	}
}

func (m *metrics) claimed(won, asked int) {
	m.claims.WithLabelValues("won").Add(float64(won))
	m.claims.WithLabelValues("lost").Add(float64(asked - won))
}

func (m *metrics) wrote(t results.Txn, made bool, err error) {
	m.writes.WithLabelValues(outcome(made, err, "made", "refused")).Inc()
	for _, op := range t.Then {
		m.writeBytes.Add(float64(len(op.Key) + len(op.Value)))
	}
}
