package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

func (w *world) acceptFailures() { w.control(firstRun, func(f *Facts) { f.AcceptFailures = true }) }

func TestAcceptingFailuresEndsAPassWhoseTasksAllFail(t *testing.T) {
	for _, frames := range []uint32{1, 2, 30} {
		for _, workers := range []int{1, 2, 40} {
			for _, beforehand := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d frames, %d workers a keeper, beforehand %t", frames, workers, beforehand), func(t *testing.T) {
					w := newWorld(t, 1, 2, workers)
					w.failWhen(work.Failed, func(*process, frame.Key) bool { return true })
					if !beforehand {
						w.emit(frames)
						if w.wait(time.Minute); len(w.results) > 0 {
							t.Fatalf("%d failures were committed unasked", len(w.results))
						}
					}
					w.acceptFailures()
					if beforehand {
						w.emit(frames)
					}
					w.wait(time.Minute)
					w.settle(0, slices.Collect(maps.Keys(w.results))...)
					for key := range w.results {
						if tried := w.triedBy(key); len(tried) < strikesToFail {
							t.Errorf("%s failed after %d attempts", key, len(tried))
						}
					}
				})
			}
		}
	}
}

func TestAcceptingFailuresLetsNoBrokenWorkerFailSoundFrames(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.program = logNormal(12*time.Second, 0)
	w.failWhen(work.Failed, func(p *process, _ frame.Key) bool { return p == w.workers[0] })
	w.acceptFailures()
	w.emit(6)
	w.settle(2 * time.Minute)
}
