package health

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
)

func TestMaintenanceQuietsOnlyWhatItExplains(t *testing.T) {
	w := newWorld(t)
	planned := &client.Maintenance{Site: "corbel", Until: w.now.Add(time.Hour)}
	w.alter = func(s *Sample) {
		s.Status.Map.Maintenance = planned
		s.Status.Keepers = []client.KeeperStatus{
			{Location: "ridgeway", Up: true}, {Name: "corbel-keeper", Location: "corbel", SilentSeconds: 60},
		}
		s.Status.LedgerMembers = []client.LedgerMember{{Location: "corbel", Problem: "is silent", OutSeconds: 60}}
	}
	w.corbelPace = 0
	w.pass(60)
	w.troubles()
	w.says("They would survive a machine's loss, but not that site's")
	w.says("Corbel is owed")

	w.workPace = 0
	w.pass(320)
	w.says("Its workers do not drain, since a frame has waited")
	w.workPace = 1000

	planned.Site = "ridgeway" // for which the dark site cannot stand in
	w.pass(60)
	w.troubles("warning: Frames are at one site only", "warning: Corbel does not answer")
	w.says("Its workers do not drain, since no store at corbel answers")
}

func TestASiteHasDrainedIfTheClusterHasNoWorkers(t *testing.T) {
	w := newWorld(t)
	w.alter = func(s *Sample) {
		s.Status.Map.Maintenance = &client.Maintenance{Site: "corbel", Until: w.now.Add(time.Hour)}
		s.Status.Keepers, s.Status.Workers = []client.KeeperStatus{{Location: "ridgeway", Up: true}}, nil
	}
	w.pass(1)
	w.says("Its workers have drained")
}
