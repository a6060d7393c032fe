package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func TestAHundredStoresThatFallSilentHaveEachSeriesAnnouncedAFewTimes(t *testing.T) {
	config, now := &cluster.Config{Sites: [2]string{"here", "there"}}, time.Unix(1e9, 0)
	config.Nodes = []*cluster.Node{{Name: "b", Location: cluster.Readout, Role: cluster.Buffer, Streams: []string{"s"}}}
	for i := range 100 {
		config.Nodes = append(config.Nodes, &cluster.Node{Name: fmt.Sprint(i), Location: "there", Role: cluster.Store})
	}
	v := NewView(config, "here")
	v.MergeRun(1, inventory.RunRecord{Opened: 1, Streams: []string{"s"}})
	for _, s := range v.Sources() {
		v.Hear(now, s, inventory.Update{Boot: 1})
	}
	v.Conclude(now, now)
	v.Changed()

	announced := 0
	for _, s := range v.Sources() {
		v.Miss(now, s)
		announced += len(v.Changed())
	}
	if v.Conclude(now, now); announced != fewMovements || len(v.Changed()) != 1 {
		t.Errorf("the series was announced %d times, or not once more after the last store", announced)
	}
}
