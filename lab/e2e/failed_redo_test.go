package e2e

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bugs 3027, 3537 and 3538. The calibration of frames 2 and 3 fails once it has all four inputs.
func TestAPassBecomesWholeThoughItsProgramFailsOnALateFrame(t *testing.T) {
	shape := calibratedShape(cluster.Pass{Span: new(uint32(2))}, 5*time.Minute)
	shape.Programs["fit"] = cluster.Program{Command: []string{"sh", "-c",
		`echo "$BUTTERFLY_RUN/$BUTTERFLY_FRAME:$(grep -vc missing "$BUTTERFLY_INPUTS")" | grep -v /2:4`}}
	s := newOperator(t, shape)
	s.take(1, 3)
	s.send(1, "s000", 3, 3)
	s.send(1, "s001", 4, 2)
	s.eventually(0, "run end 1 --frames 6")
	s.atBothSites(0, "wait 1")
	s.atBothSites(0, "wait 1 --pass cal")
	s.expect(0, "get 1 s000 4 --pass prompt", "1/2:3")

	s.send(1, "s001", 3, 1)
	s.atBothSites(exitUnfinished, "wait 1", "--redoes cal --streams all --frames 2")
	s.expect(0, "reprocess 1 cal-2 --redoes cal --streams all --frames 2")
	s.eventually(0, "pass accept-failures 1 cal-2") // it has no success to show that the program works
	s.atBothSites(0, "wait 1 --pass cal")
	s.expect(0, "pass show 1 cal", "1 of them a failure")
	s.atBothSites(exitUnfinished, "wait 1", "--redoes prompt --streams s000,s001 --frames 4-5")
	s.expect(0, "reprocess 1 prompt-2 --redoes prompt --frames 4-5")
	s.atBothSites(0, "wait 1")
	s.expect(0, "get 1 s000 4 --pass prompt", "1/0:4")

	s.expect(0, "reprocess 1 sum --program fit --input cal --span 0")
	s.atBothSites(0, "wait 1 --pass sum")
	s.expect(0, "get 1 all 0 --pass sum", "1/0:2")
}
