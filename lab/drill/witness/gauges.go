package witness

import (
	"context"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

// sampleGauges records the site's status for the report's charts. Samples
// drift against the detector's period, so that they do not all see one phase.
func (o *Observer) sampleGauges(ctx context.Context) {
	var before map[string]client.NodeStatus
	var then history.Time
	for keeper := 0; clock.Sleep(ctx, 930*time.Millisecond); {
		var status client.Status
		e := o.get(ctx, time.Second, o.keepers[keeper]+"/v1/status", decodeInto(&status))
		if !e.OK() {
			keeper = (keeper + 1) % len(o.keepers)
			continue
		}
		workers := status.Workers[o.site]
		g := history.Gauges{Site: o.site, At: e.Got(), Slots: workers.Slots, Busy: workers.Busy}
		for _, l := range status.Health.Limits {
			g.Limits = append(g.Limits, l.String())
		}
		seconds := float32(g.At.Sub(then).Seconds())
		nodes := map[string]client.NodeStatus{}
		for _, n := range status.Nodes {
			nodes[n.Name] = n
			if n.Role == string(cluster.Buffer) && n.Up && n.CapacityBytes > 0 {
				g.Fill = max(g.Fill, float32(n.UsedBytes)/float32(n.CapacityBytes))
				g.Pinned = max(g.Pinned, float32(n.PinnedBytes)/float32(n.CapacityBytes))
			}
			// A store's counters start again with it.
			if old := before[n.Name]; old.Up && n.Role == string(cluster.Store) && n.Location == o.site {
				g.Live += float32(max(n.LiveBytes-old.LiveBytes, 0)) / seconds
				g.Backfill += float32(max(n.BackfillBytes-old.BackfillBytes, 0)) / seconds
			}
		}
		before, then = nodes, g.At
		o.Record(history.Event{Gauges: &g})
	}
}

// AwaitWorkers gives a new cluster's workers a minute to report, so that their
// start does not count against the first frames. If they never do, the results will show it.
func (o *Observer) AwaitWorkers(ctx context.Context, slots int) {
	defer o.http.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		var status client.Status
		o.get(ctx, askTimeout, o.keepers[0]+"/v1/status", decodeInto(&status))
		if status.Workers[o.site].Slots >= slots || !clock.Sleep(ctx, 200*time.Millisecond) {
			return
		}
	}
}
