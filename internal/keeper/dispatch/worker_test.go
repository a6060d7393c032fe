package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

type connection struct{ closed bool }

func (*connection) Serial() int64  { return 1 }
func (c *connection) Closed() bool { return c.closed }

func TestAWorkerWhoseConnectionClosesLosesItsLeasesAtOnce(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	w.detect(1)
	dead := w.starts[0].by
	dead.silent = true
	dead.keeper.Connected(dead.id, &connection{closed: true})
	w.wait(sweepEvery + moment)
	if len(w.starts) != 2 {
		t.Errorf("the frame has had %d attempts, want 2", len(w.starts))
	}
	w.settle(3 * time.Second)
}

func TestAWorkerThatConnectsAgainKeepsItsLeases(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	w.detect(1)
	p := w.starts[0].by
	p.keeper.Connected(p.id, &connection{closed: true})
	w.poll(p)
	p.keeper.Connected(p.id, &connection{})
	w.settle(3 * time.Second)
	w.expectWaste(0)
}

func TestAHeldAttemptFreesItsSlotAndGivesNoResultYet(t *testing.T) {
	w := newWorld(t, 2, 1, 1)
	w.program = logNormal(time.Hour, 0)
	w.detect(1)
	first := w.starts[0]
	first.by.held[first.Attempt].Held = true
	w.poll(first.by)
	w.wait(timing.StopNotice)
	if w.audit(first.by.keeper.Table); len(w.starts) != 2 || w.resultsOf(frame.Prompt) != 0 {
		t.Fatalf("%d attempts have begun, and %d have results", len(w.starts), w.resultsOf(frame.Prompt))
	}
	w.wait(2 * timing.LeaseExpiry)
	if w.audit(first.by.keeper.Table); first.by.held[first.Attempt] != nil {
		t.Error("a worker can keep a lease for ever that takes no slot")
	}
}

// Bug 928.
func TestALeaseNamesTheSerialUnderWhichItWasGranted(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.detect(1)
	p := w.starts[0].by
	p.keeper.Connected(p.id, &connection{})
	running := p.keeper.workers[p.id].attempts[0]
	if a := p.keeper.offer(running.worker, running.pass, work.Lease{Key: running.Key}); a.Serial != 1 {
		t.Errorf("the lease has the serial %d", a.Serial)
	}
}
