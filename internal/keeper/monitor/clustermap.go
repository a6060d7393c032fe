package monitor

import "github.com/halcyon-daq/butterfly/client"

// mapStatus says which map the keeper goes by. The caller holds the view's lock.
func (mo *Monitor) mapStatus() client.MapStatus {
	current, _ := mo.Maps.Current()
	status := client.MapStatus{Epoch: current.Epoch, Refusal: mo.FileRefusal()}
	if status.Refusal == "" && current.Epoch > 0 && mo.Maps.Edited() {
		status.Refusal = "another file has become the map"
	}
	if s := mo.watch.View.Outdated(); s != nil {
		status.Behind = s.Name
	}
	return status
}
