package buffer

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// complainEvery spaces out log lines about what happens to frame after frame.
const complainEvery = 30 * time.Second

// metrics count what became of the detector's frames, and log the bad news sparingly.
type metrics struct {
	log                                *slog.Logger
	pinned, unpinned, relayed, refusal prometheus.Counter
	grouped, parities                  prometheus.Counter
	pinLog, refusalLog                 rate.Sometimes
}

func newMetrics(b *buffer) *metrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("butterfly_buffer_", b.Metrics))
	gauge := func(name, help string, of func(inventory.Gauges) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(of(b.gauges())) })
	}
	gauge("capacity_bytes", "How many bytes of frames the buffer may have.", func(g inventory.Gauges) int64 { return g.Capacity })
	gauge("used_bytes", "The frames that it has, or has made room for.", func(g inventory.Gauges) int64 { return g.Used })
	gauge("pinned_bytes", "Those that it keeps until both sites have them.", func(g inventory.Gauges) int64 { return g.Pinned })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "taken_bytes_total", Help: "Bytes taken from the detector."},
		func() float64 { return float64(b.gauges().Live) })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "turned_away_total", Help: "Frames that were not answered 200 or 201, for any reason."},
		func() float64 { return float64(b.gauges().TurnedAway) })
	frames := with.NewCounterVec(prometheus.CounterOpts{
		Name: "frames_total", Help: "New frames: pinned, unpinned because the pins had run out, relayed because the disk is out of service, or refused with a loss record.",
	}, []string{"outcome"})
	parity := with.NewCounterVec(prometheus.CounterOpts{
		Name: "parity_bytes_total", Help: "Bytes of the frames that were given parities, and of those parities.",
	}, []string{"of"})
	return &metrics{
		grouped: parity.WithLabelValues("frames"), parities: parity.WithLabelValues("parities"),
		log:    b.Log,
		pinned: frames.WithLabelValues("pinned"), unpinned: frames.WithLabelValues("unpinned"),
		relayed: frames.WithLabelValues("relayed"), refusal: frames.WithLabelValues("refused"),
		pinLog: rate.Sometimes{Interval: complainEvery}, refusalLog: rate.Sometimes{Interval: complainEvery},
	}
}

func (m *metrics) taken(c frame.Copy) {
	if c.Mark == frame.Pinned {
		m.pinned.Inc()
		return
	}
	m.unpinned.Inc()
	m.pinLog.Do(func() {
		m.log.Warn("the pins have run out: new frames are saved only once both sites have them", "frame", c.Key.String())
	})
}

func (m *metrics) encoded(frames, parities []frame.Copy) {
	for _, c := range frames {
		m.grouped.Add(float64(c.Size))
	}
	for _, c := range parities {
		m.parities.Add(float64(c.Size))
	}
}

func (m *metrics) refused(key frame.Key, cause error) {
	m.refusal.Inc()
	m.refusalLog.Do(func() {
		m.log.Error("refusing frames, with loss records", "frame", key.String(), "cause", cause.Error())
	})
}
