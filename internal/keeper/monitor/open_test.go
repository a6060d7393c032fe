package monitor

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// Bug 845. The buffer has refused a frame a second, until the keeper's start.
func TestARestartedKeeperRaisesTheAlarmForALongThrottling(t *testing.T) {
	alarms := func(refused uint32) (alarmed bool) {
		synctest.Test(t, func(*testing.T) {
			self := &cluster.Node{Name: "a", Location: "corbel", Role: cluster.Keeper}
			n := &node.Node{Self: self, Config: cluster.NewLive(&cluster.Config{
				Sites: [2]string{"ridgeway", "corbel"},
				Nodes: []*cluster.Node{
					{Name: "buffer", Location: "readout", Role: cluster.Buffer, Streams: []string{"s"}}, self,
				},
			})}
			buffer, mo := inventory.New(), &Monitor{Node: n, watch: watch.New(t.Context(), n)}
			for n := range refused {
				time.Sleep(time.Second)
				record := inventory.Record{Losses: inventory.Losses(frame.SetOf(n), inventory.Throttled, clock.Now())}
				buffer.Merge(inventory.Records{
					Series: []inventory.SeriesRecord{{Series: frame.Series{Run: 1, Stream: "s"}, Record: record}},
				})
			}
			update := buffer.Since(0)
			update.Boot = 1
			mo.watch.ViewForListeners().Hear(time.Now(), mo.watch.ViewForListeners().Sources()[0], update)
			runs := []client.Run{{Run: 1, Known: int(refused), Lost: int(refused)}}
			config := cluster.Defaults()
			config.Sites = mo.Config.Sites
			status := client.Status{Runs: runs}
			for _, site := range config.Sites {
				status.Nodes = append(status.Nodes, client.NodeStatus{
					Name: site + "-store", Location: site, Role: string(cluster.Store), Up: true,
				})
			}
			judged := health.New(config).Observe(time.Now(), health.Sample{
				Status: status, Runs: runs, LossAges: mo.lossAges(runs),
			})
			alarmed = slices.ContainsFunc(judged.Verdicts, func(v client.Verdict) bool {
				return v.Headline == "Frames have just been lost"
			})
		})
		return alarmed
	}
	if !alarms(30) {
		t.Fatal("there is no alarm after half a minute of throttling")
	}
	if !alarms(90) {
		t.Error("there is no alarm after a minute and a half of throttling")
	}
}
