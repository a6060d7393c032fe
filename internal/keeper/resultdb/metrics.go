package resultdb

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

type metrics struct {
	writes                               *prometheus.CounterVec
	writeBytes, loads, sessions, unsaved prometheus.Counter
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
	gauge("backup_failing", "1 while the stores do not take this keeper's backups of the ledger.", func() int { return flag[db.backupProblem != nil || db.fullBackupProblem != nil] })
	gauge("ledger_revision", "The revision that the mirror has reached.", func() int { return int(db.core.Revision()) })
	gauge("commits_waiting", "Commits that wait for the ledger.", func() int { n, _ := db.core.Waiting(); return n })
	gauge("unpacked", "Results in the ledger's logs.", func() int { n, _ := db.core.InLedger(); return n })
	gauge("unarchived_packs", "Packs and indexes that are still in the ledger.", func() int { _, n := db.core.InLedger(); return n })

	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		writes:     f.NewCounterVec(prometheus.CounterOpts{Name: "writes_total", Help: "Transactions: made, refused or unknown."}, []string{"outcome"}),
		writeBytes: counter("write_bytes_total", "Bytes of the keys and values in transactions."),
		loads:      counter("loads_total", "Times that the mirror was loaded."),
		sessions:   counter("sessions_total", "Sessions asked for."),
		unsaved:    counter("note_failures_total", "Failures to note on disk how far the ledger has come."),
	}
}

func (m *metrics) wrote(t results.Txn, made bool, err error) {
	outcome := "refused"
	if err != nil {
		outcome = "unknown"
	} else if made {
		outcome = "made"
	}
	m.writes.WithLabelValues(outcome).Inc()
	for _, op := range t.Then {
		m.writeBytes.Add(float64(len(op.Key) + len(op.Value)))
	}
}
