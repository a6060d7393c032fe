package dispatch

import (
	"testing"
	"time"
)

type connection struct{ closed bool }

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
