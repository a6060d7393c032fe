package e2e

import (
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// withThirdBuffer has taken run 1. The third buffer is the standby of both streams, and has none of its own.
func withThirdBuffer(t *testing.T) (_ *shift, standby *cluster.Node) {
	shape := standbyShape()
	tune := shape.Tune
	shape.Buffers, shape.Tune = 3, func(c *cluster.Config) {
		if tune != nil {
			tune(c)
		}
		third := []string{c.Select("", cluster.Buffer)[2].Name}
		c.Standbys = map[string][]string{"s000": third, "s001": third}
	}
	s := newOperator(t, shape)
	s.take(1, 1)
	s.eventually(0, "run end 1 --frames 2 --force")
	s.atBothSites(0, "wait 1") // its loss records show that all machines have been answering
	_, standby = s.takers()
	return s, standby
}

// Bugs 2312 and 1366.
func TestADeadStandbyHoldsNothingUp(t *testing.T) {
	s, standby := withThirdBuffer(t)
	s.kill(standby)
	s.eventually(0, "run start 2 --streams s000")
	s.send(2, "s000", 1, 1)
	s.expect(0, "reprocess 2 cal --group all=* --span 0")
	s.eventually(0, "run end 2 --frames 3 --force")
	s.atBothSites(0, "wait 2 --timeout 30s")
	s.atBothSites(0, "wait 2 --pass cal")
	s.atBothSites(0, "where 2 s000 0", "is lost")
	s.outsider().awaitAtCorbel(http.StatusNotFound, "runs/2/streams/s000/frames/9")
	s.eventually(0, "bundles 2")
}

func TestNoFrameIsDeniedThatADeadStandbyMayHaveTaken(t *testing.T) {
	s, standby := withThirdBuffer(t)
	o, stream := s.outsider(), frame.Series{Run: 2, Stream: "s000"}
	s.take(2, 1)
	signalSites := func(signal syscall.Signal) {
		for _, n := range slices.Concat(s.Config.Select("", cluster.Keeper), s.Config.Select("", cluster.Store)) {
			must(0, s.Signal(n.Name, signal))
		}
	}
	s.kill(standby)
	o.awaitAtCorbel(http.StatusNotFound, stream.At(1).String())
	signalSites(syscall.SIGSTOP) // so they never hear the life that takes the frame
	s.start(standby)
	o.offerAt(standby, stream.At(1), "", []byte("only here"), http.StatusCreated)
	s.kill(standby)
	signalSites(syscall.SIGCONT)
	s.send(2, "s001", 1, 1)
	s.eventually(0, "run end 2 --frames 2 --force")
	s.expect(exitUnfinished, "wait 2 --timeout 12s") // twice what a loss record takes
	if status, answer := o.atCorbel(stream.At(1).String()); status != http.StatusServiceUnavailable {
		t.Errorf("%d: %s", status, answer)
	}
	s.start(standby)
	s.atBothSites(0, "where 2 s000 1", "is saved")

	// With nobody to tell, it takes nothing, and records no loss. One store is enough.
	others := slices.Concat(s.Config.Select("", cluster.Store), s.Config.Select("", cluster.Buffer)[:2])
	s.kill(append(others, standby)...)
	s.start(standby)
	o.offerAt(standby, stream.At(2), "", []byte("next"), http.StatusServiceUnavailable)
	s.start(others[0])
	until(t, func() error {
		status, answer := o.ask(http.MethodPut, "https://"+standby.Addr+"/v1/"+stream.At(2).String(), []byte("next"))
		return check(status == http.StatusCreated, string(answer))
	})
}
