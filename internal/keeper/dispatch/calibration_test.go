package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Bug 2306.
func TestAPassOfLongTasksDoesNotStarveTheCalibration(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	for _, k := range w.keepers {
		w.hire(k, 10)
		k.self.Urgent, k.config.Calibrates = []uint64{2}, func(id PassID) bool { return id.Name == "calibration" }
	}
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		if l.Key.Pass == "study" {
			return forever, work.Finished
		}
		return moment, work.Finished
	}
	w.programs = map[string]string{"study": "prompt"}
	w.emit(1000)
	w.wait(5 * time.Second)
	w.programs["calibration"], w.secondRun = "prompt", frame.SetOf(0)
	w.changed(frame.Series{Run: 2, Pass: "calibration", Stream: "s000"})
	if w.wait(8 * time.Second); w.resultsOf("calibration") != 1 {
		t.Error("the calibration has no result after a tenth of the deadline")
	}
}
