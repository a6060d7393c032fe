package worker

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

func TestCarriedOutputsAreBoundedAndRepeatedOnlyWhenThatIsOfUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fit = int(maxCarried / protocol.MaxSmall)
		own, other := &cluster.Node{}, &cluster.Node{}
		w := &worker{leases: map[string]*lease{}}
		for i := range fit + 3 {
			report := work.Report{State: work.Finished, Output: make([]byte, protocol.MaxSmall)}
			report.Attempt = strconv.Itoa(i)
			w.leases[report.Attempt] = &lease{report: report, from: own}
		}
		expect := func(when string, keeper *cluster.Node, outputs, waiting int) {
			t.Helper()
			reports, carried := w.reports(keeper), 0
			for _, r := range reports {
				if r.Carries() {
					carried++
				}
			}
			if carried != outputs || len(reports) != outputs+waiting {
				t.Errorf("%s, %d of %d reports carry an output", when, carried, len(reports))
			}
			w.noteHeard(keeper, work.Heartbeat{Reports: reports})
		}
		expect("at first", own, fit, 3)
		expect("next", own, 3, 0)
		expect("once all are heard", own, 0, 0)
		expect("at another keeper", other, fit, 3)
		time.Sleep(repeatOutputAfter)
		expect("later", own, fit, 3)
	})
}
