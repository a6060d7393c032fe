package monitor

import (
	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// mapStatus says which map the keeper goes by. The caller holds the view's lock.
func (mo *Monitor) mapStatus() client.MapStatus {
	current, _ := mo.Maps.Current()
	status := client.MapStatus{Epoch: current.Epoch, Refusal: mo.FileRefusal(), Missigned: mo.Maps.Missigned()}
	if status.Refusal == "" && current.Epoch > 0 && mo.Maps.Edited() {
		status.Refusal = "another file has become the map"
	}
	status.Held = mo.Config.Now().Origin().Held
	var file *cluster.Config
	status.Unwarranted, file = mo.Maps.Unwarranted()
	if status.Refusal == "" && file != nil && !mo.Maps.OwnSettings().SameMembers(file) {
		status.Refusal = "the map lists other ledger members, until the file is applied"
	}
	if s := mo.watch.View.Outdated(); s != nil {
		status.Behind = s.Name
	}
	return status
}
