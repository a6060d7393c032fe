package monitor

import (
	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
)

// mapStatus says which map the keeper goes by.
func (mo *Monitor) mapStatus() client.MapStatus {
	current, _ := mo.Maps.Current()
	status := client.MapStatus{Epoch: current.Epoch, Refusal: mo.FileRefusal(), Missigned: mo.Maps.Missigned()}
	if status.Refusal == "" && current.Epoch > 0 && mo.Maps.Edited() {
		status.Refusal = "another file has become the map"
	}
	status.Held, status.Maintenance = mo.Config.Now().Origin().Held, current.MaintenanceAt(clock.Now())
	var file *cluster.Config
	status.Unwarranted, file = mo.Maps.Unwarranted()
	if status.Refusal == "" && file != nil && !mo.Maps.OwnSettings().SameMembers(file) {
		status.Refusal = "the map lists other ledger members, until the file is applied"
	}
	if s := watch.Read(mo.watch, (*catalog.View).Outdated); s != nil {
		status.Behind = s.Name
	}
	return status
}
