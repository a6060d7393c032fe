package worker

import (
	"context"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// The small frames of the jobs that come in one answer are fetched together, with one request to each store.
// That is only a short cut: a frame that it does not bring, for whatever reason, is fetched alone.

// An arrival is a frame that is being fetched so.
type arrival struct {
	ended       chan struct{}
	data        []byte // nil unless it has come, and is verified
	attributes  frame.Attributes
	storeFailed bool
}

// take gives the frame once, or nil. The arrival may be nil.
func (a *arrival) take(ctx context.Context) (data []byte, attributes frame.Attributes) {
	if a != nil && clock.Await(ctx, a.ended) {
		data, attributes, a.data = a.data, a.attributes, nil
	}
	return data, attributes
}

// nextHolders is for after take. A store that has just stalled is asked last, so that it costs its time only once.
func (a *arrival) nextHolders(holders []string) []string {
	if a == nil || !clock.Signalled(a.ended) || !a.storeFailed {
		return holders
	}
	return slices.Concat(holders[1:], holders[:1])
}

// A convoy is the frames of one request. They are of one pass, since a store may make one pass wait for another.
type convoy struct {
	store    string
	pass     frame.Series
	wanted   []protocol.Wanted
	arrivals []*arrival
}

type convoys []*convoy

// join returns nil for a job whose frame is unlikely to be small.
func (w *worker) join(all *convoys, job protocol.Job) *arrival {
	in := w.programs.allowed()[job.Program]
	if in == nil || !in.hadSmallFrame.Load() || len(job.Inputs) > 0 || len(job.Holders) == 0 {
		return nil
	}
	store, pass := job.Holders[0], frame.Series{Run: job.Lease.Key.Run, Pass: job.Lease.Key.Pass}
	i := slices.IndexFunc(*all, func(c *convoy) bool {
		return c.store == store && c.pass == pass && len(c.wanted) < protocol.MaxSmallInputs
	})
	if i < 0 {
		i, *all = len(*all), append(*all, &convoy{store: store, pass: pass})
	}
	c, a := (*all)[i], &arrival{ended: make(chan struct{})}
	c.wanted = append(c.wanted, protocol.Wanted{Token: job.Permit, Key: onlyInput(job).Key})
	c.arrivals = append(c.arrivals, a)
	return a
}

// dispatch begins to fetch the frames of some convoys.
func (w *worker) dispatch(ctx context.Context, all convoys) {
	for _, c := range all {
		if len(c.arrivals) == 1 {
			close(c.arrivals[0].ended)
		} else {
			w.attempts.Go(func() { w.fetchTogether(ctx, c) })
		}
	}
}

func (w *worker) fetchTogether(ctx context.Context, c *convoy) {
	defer w.transfers.take(ctx)()
	left := c.arrivals
	for _, from := range w.stores([]string{c.store}) {
		err := protocol.GetSmallInputs(ctx, w.node.Client, from, c.wanted, func(data []byte, a frame.Attributes) {
			w.metrics.bytes.WithLabelValues("fetched").Add(float64(len(data)))
			left[0].data, left[0].attributes = data, a
			close(left[0].ended)
			left = left[1:]
		})
		for _, a := range left {
			a.storeFailed = err != nil
		}
	}
	for _, a := range left {
		close(a.ended)
	}
}
