package upkeep

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
)

// failingAfter is how many repair requests must fail in a row before that is worth a warning.
const failingAfter = 20

type metrics struct {
	repaired, unrepaired prometheus.Counter
	failures             atomic.Int64 // of repair, in a row
	failureLog           rate.Sometimes
}

// countRepair notes how a request ended. One failure is routine: it is tried again.
func (u *Service) countRepair(r repair.Request, err error) {
	if err == nil {
		u.metrics.repaired.Inc()
		u.metrics.failures.Store(0)
		return
	}
	u.metrics.unrepaired.Inc()
	if failures := u.metrics.failures.Add(1); failures >= failingAfter {
		u.metrics.failureLog.Do(func() {
			u.Log.Warn("repair keeps failing", "in_a_row", failures, "series", r.Series.String(), "frames",
				r.Frames.String(), "store", r.To.Name, "error", err)
		})
	}
}

func (u *Service) expose() {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("butterfly_keeper_", u.Metrics))
	requests := with.NewCounterVec(prometheus.CounterOpts{
		Name: "repair_requests_total", Help: "Copies, drops and decisions asked of stores.",
	}, []string{"outcome"})
	u.metrics.repaired, u.metrics.unrepaired = requests.WithLabelValues("done"), requests.WithLabelValues("failed")
	u.metrics.failureLog.Interval = watch.ComplainEvery
}
