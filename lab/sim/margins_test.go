package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// These are the schedules of bugs 301 and 304, with a detector that can hold a frame for only four seconds.
func TestAnImpatientDetectorIsNotRefused(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	playTimings := func(name string, s Setup, timings int) {
		s.Wait = 4 * time.Second
		for i := range uint64(timings) {
			timing := s
			timing.Seed += i
			t.Run(fmt.Sprint(name, "/", timing.Seed), func(t *testing.T) {
				t.Parallel()
				play(t, timing)
			})
		}
	}
	for _, path := range value(filepath.Glob("testdata/open/*.json")) {
		var s Setup
		must(json.Unmarshal(value(os.ReadFile(path)), &s))
		playTimings("304/"+filepath.Base(path), s, 40)
	}
	busy := BadDisks(19)
	busy.DiskSpeed = [2]float64{2, 2}
	playTimings("301/busy", busy, 20)
	playTimings("301/slow", SlowDisks(12), 1)
}

// These machines carry usual running, which needs 1.63 times the data rate, but not a site that is alone.
// Some results are expected to be late, which is bug 3061. Those schedules must pass with a longer deadline.
func TestMachinesWithLittleToSpareKeepThePromises(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	late := excuseAtMost(t, 8)
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := Random(seed)
			s.MachineSpeed = []float64{1.9, 2.1, 2.3}[seed%3]
			switch v := value(simulator.Run(s)).Violation; {
			case v == nil:
			case v.Promise == 4 && strings.Contains(v.What, "after its close"):
				late.Add(1)
				s.Deadline *= 3
				playOn(t, s, v, "bug-3061-late-results-on-slow-machines.md")
			case seed == 24 && strings.Contains(v.What, "is refused though"):
				s.SlowDrain, s.Deadline = time.Minute, 3*s.Deadline // it goes on to show bug 3061
				playOn(t, s, v, "bug-3063-refusals-on-slow-machines.md")
			default:
				t.Fatalf("%v\n%s", v, describe(s))
			}
		})
	}
}
