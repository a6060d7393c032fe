package link

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 1639. A quick source falls silent with all of its last copy asked for, and that copy may be called off.
func TestAStalledSourceHoldsUpNoOther(t *testing.T) {
	for _, calledOff := range []bool{false, true} {
		var q Queue[int]
		now, other, buffer := time.Unix(1, 0), &cluster.Node{Name: "store"}, &cluster.Node{Name: "buffer"}
		q.Grant(now, Grant{Credit: 64 * frame.MiB, Window: 64 * frame.MiB})
		last := q.Add(now, 0, other, Output, frame.Key{}, 0, 8*frame.MiB)
		for pieces := q.Next(now); last.asked < last.size; pieces = q.Next(now) {
			now = now.Add(50 * time.Millisecond)
			for _, p := range pieces {
				q.Arrived(now, p.On, p.expected, last.size)
			}
		}
		if calledOff {
			q.Remove(last)
		}
		for range 4 * time.Second / ReportEvery {
			now = now.Add(ReportEvery)
			q.Report(now)
		}
		q.Add(now, 1, buffer, First, frame.Key{N: 1}, 0, frame.MiB)
		q.Grant(now, Grant{Credit: last.inFlight / 2, Window: last.inFlight / 2})
		if len(q.Next(now)) == 0 {
			t.Errorf("called off %t: with %d bytes stuck, nothing is asked of the buffer", calledOff, last.inFlight)
		}
	}
}
