package credit

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func TestACapYieldsOnlyToABufferThatMayRefuseAFrame(t *testing.T) {
	for name, c := range map[string]struct {
		gauges              inventory.Gauges
		silent, sends, want bool
	}{
		"pins":             {gauges: inventory.Gauges{Used: 92, Pinned: 90, Capacity: 100}},
		"beside the pins":  {gauges: inventory.Gauges{Used: 65, Pinned: 25, Capacity: 100}, want: true},
		"a frame waits":    {gauges: inventory.Gauges{Capacity: 100, RoomWait: time.Second}, want: true},
		"dead":             {gauges: inventory.Gauges{Used: 100, Capacity: 100}, silent: true},
		"only not audible": {silent: true, sends: true, want: true},
	} {
		b := &catalog.Source{Node: &cluster.Node{Name: "b", Role: cluster.Buffer}, Up: !c.silent, Gauges: c.gauges}
		sending := map[string]time.Time{}
		if c.sends {
			sending["b"] = time.Now().Add(time.Hour)
		}
		if mayCostAFrame([]*catalog.Source{b}, sending) != c.want {
			t.Errorf("%s: yielding is not %t", name, c.want)
		}
	}
}
