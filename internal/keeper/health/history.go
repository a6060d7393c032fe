package health

import (
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
)

// The history is five minutes of every sample, and four hours, which outlast a long
// outage and its backfill, of one in every longStep.
const (
	shortPoints = 300
	longPoints  = 480
	longStep    = 30 * time.Second
)

// A Point is the figures of one sample that are worth a chart. Pairs are the two sites'.
type Point struct {
	At       int64    `json:"at"`   // Unix milliseconds
	Fill     float32  `json:"fill"` // of the fullest buffer
	Pinned   float32  `json:"pinned"`
	Live     [2]int64 `json:"live"`
	Backfill [2]int64 `json:"backfill"`
	Debt     [2]int64 `json:"debt"`
	Wait     float32  `json:"wait"`   // the median
	Oldest   float32  `json:"oldest"` // without a result
}

func pointOf(wall time.Time, h client.Health) Point {
	short := func(x float64) float32 { return float32(math.Round(x*1000) / 1000) }
	p := Point{At: wall.UnixMilli(), Wait: short(h.MedianWaitSeconds), Oldest: short(h.OldestUnprocessedSeconds)}
	for _, b := range h.Buffers {
		p.Fill, p.Pinned = max(p.Fill, short(b.Fill)), max(p.Pinned, short(b.Pinned))
	}
	for i, site := range h.Sites {
		p.Live[i], p.Backfill[i], p.Debt[i] = int64(site.LiveRate), int64(site.BackfillRate), site.DebtBytes
	}
	return p
}

type history struct {
	short, long []Point
	lastLong    time.Time
}

func (h *history) add(now time.Time, p Point) {
	h.short = appendBounded(h.short, p, shortPoints)
	if now.Sub(h.lastLong) >= longStep {
		h.long, h.lastLong = appendBounded(h.long, p, longPoints), now
	}
}

func appendBounded[T any](list []T, newest T, limit int) []T {
	list = append(list, newest)
	return list[max(len(list)-limit, 0):]
}

// History is the last five minutes, or if long the last four hours; oldest first.
func (m *Monitor) History(long bool) []Point {
	if long {
		return slices.Clone(m.history.long)
	}
	return slices.Clone(m.history.short)
}
