package health

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// fill makes the first stores that full, in hundredths.
func fill(percents ...int64) func(*Sample) {
	return func(s *Sample) {
		for i, percent := range percents {
			s.Status.Nodes[i].UsedBytes = s.Status.Nodes[i].CapacityBytes * percent / 100
		}
	}
}

// advises checks what the verdicts on some topics say to do.
func (w *world) advises(want advice, topics ...string) {
	w.t.Helper()
	actions := map[string]string{}
	for _, v := range w.health.Verdicts {
		actions[v.Topic] = v.Action
	}
	for _, topic := range topics {
		if actions[topic] != want.action {
			w.t.Errorf("the verdict on %s advises %q, want %q", topic, actions[topic], want.action)
		}
	}
}

// Bug 969. A store is added only once the sites are up to date.
func TestANearlyFullStoreLeavesTheSitesUpToDate(t *testing.T) {
	w := newWorld(t)
	w.alter = fill(93)
	w.pass(20)
	w.troubles("warning: A store is nearly full")
	w.says("Each site has every frame")
}

func TestFullStoresAreNamedAsTheCause(t *testing.T) {
	w := newWorld(t)
	w.corbelPace = 0
	w.alter = func(s *Sample) {
		fill(50, 100)(s)
		s.Status.Nodes[1].Up = true
	}
	w.pass(60)
	w.troubles("warning: Frames are at one site only", "warning: Corbel is behind", "alarm: Corbel's stores are full")
	w.advises(storeFull, "data", "sites", "room")

	w.ridgewayPace, w.workPace = 0, 0
	w.alter = func(s *Sample) {
		fill(100, 100)(s)
		s.Status.Nodes[0].Up, s.Status.Nodes[1].Up = true, true
	}
	for _, seconds := range []int{30, 1000} { // buffers fill up, and then refuse
		w.pass(seconds)
		w.advises(storeFull, "readout", "sites", "room")
	}
	w.advises(storeFull, "processing")
}

func TestLateResultsAreBlamedOnWhatStoppedThem(t *testing.T) {
	for want, alter := range map[advice]func(*Sample){
		resultsLate:   func(*Sample) {},
		noCommits:     func(s *Sample) { s.Status.Ledger = "no majority" },
		promptStopped: func(s *Sample) { s.Status.Runs[0].Passes[0].State = client.Paused },
		passStalled:   func(s *Sample) { s.Status.Runs[0].Passes[0].Stalled = "every frame fails" },
		noWorkers:     func(s *Sample) { s.Status.Workers = nil },
	} {
		w := newWorld(t)
		w.workPace, w.alter = 0, alter
		w.pass(1000)
		w.troubles("alarm: Results are late")
		w.advises(want, "processing")
	}
}

// Bug 3901.
func TestNoRestartIsAdvisedThatCannotHelp(t *testing.T) {
	w := newWorld(t)
	w.alter = func(s *Sample) {
		s.Status.Ledger = "no majority"
		s.Status.LedgerMembers = []client.LedgerMember{{Name: "m", Problem: client.AwaitsOperator, OutSeconds: 60}}
	}
	w.pass(5)
	w.advises(ledgerLost, "sites", "processing")

	w = newWorld(t)
	w.alter = func(s *Sample) {
		s.Status.Nodes = append(s.Status.Nodes, client.NodeStatus{Name: "stolen", Location: "corbel", Role: "store"})
		s.Revoked = []string{"stolen"}
	}
	w.pass(30)
	w.advises(nodeRevoked, "sites")
}
