package monitor

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A keeper dates frames and losses by when it hears of them. What happened before it started, it
// must date by the times that were recorded, or a restart would silence the alarms.

func (mo *Monitor) lastLoss(run uint64) time.Time { return mo.watch.Snapshot(run).LastLoss(run) }

// lossAges says how long ago each run's latest loss was recorded.
func (mo *Monitor) lossAges(runs []client.Run) (ages []time.Duration) {
	for _, run := range runs {
		if run.Lost+run.LostBeyondEnd > 0 {
			ages = append(ages, clock.Now().Sub(mo.lastLoss(run.Run)))
		}
	}
	return ages
}

// A backlog is the frames that a stream had when the keeper started.
type backlog struct {
	series frame.Series
	length uint32
	// waiting says that some have no result. The first of them was closed at that time, which is zero until a machine
	// has said.
	waiting bool
	first   uint32
	closed  time.Time
}

func backlogsOf(streams []health.Stream) (backlogs []*backlog) {
	for _, s := range streams {
		backlogs = append(backlogs, &backlog{series: s.Series, length: s.Known})
	}
	return backlogs
}

// applyBacklogs gives streams the ages that have been found, and notes which are wanted next. The caller holds c.mu.
func (c *healthState) applyBacklogs(streams []health.Stream) {
	bySeries := make(map[frame.Series]*backlog, len(c.backlogs))
	for _, b := range c.backlogs {
		bySeries[b.series], b.waiting = b, false
	}
	for i, s := range streams {
		b := bySeries[s.Series]
		if b == nil || s.Unprocessed.Empty() || s.Unprocessed[0].From >= b.length {
			continue
		}
		if b.waiting = true; b.first != s.Unprocessed[0].From {
			b.first, b.closed = s.Unprocessed[0].From, time.Time{}
		}
		if !b.closed.IsZero() {
			streams[i].Waited = clock.Now().Sub(b.closed)
		}
		if s.Age > 0 { // the buffer's clock may be behind
			streams[i].Waited = min(streams[i].Waited, s.Age)
		}
	}
}

// dateBacklogs asks when the first waiting frame of each backlog was closed.
func (mo *Monitor) dateBacklogs(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, health.Every)
	defer cancel()
	c := &mo.healthState
	c.mu.Lock()
	undated := slices.DeleteFunc(slices.Clone(c.backlogs), func(b *backlog) bool {
		return !b.waiting || !b.closed.IsZero()
	})
	c.mu.Unlock()
	for _, b := range undated {
		c.mu.Lock()
		key := b.series.At(b.first)
		c.mu.Unlock()
		copies, _ := mo.locator.Find(ctx, protocol.StatRequest{Key: key}, mo.watch.AnyHolder(key))
		c.mu.Lock()
		if len(copies) > 0 && b.first == key.N {
			b.closed = time.UnixMilli(copies[0].Closed)
		}
		c.mu.Unlock()
	}
}
