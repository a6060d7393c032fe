package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

func TestALaterPassWithoutRoomPausesNoWorkerForThePromptPass(t *testing.T) {
	w := newWorld(t, 4, 1, 2)
	w.program = logNormal(50*time.Millisecond, 0)
	w.complaint, w.cause = "storing the output: "+cluster.StoreFull, work.NoRoom
	w.failWhen(work.Returned, func(_ *process, key frame.Key) bool { return key.Pass == "large" })
	w.detect(30)
	w.programs["large"] = "prompt"
	w.changedAll("large")
	w.detect(60)
	w.expectStalled(PassID{firstRun.Run, "large"}, cluster.StoreFull)
	delete(w.programs, "large")
	w.settle(10 * time.Second)
	w.expectWorstWait(time.Second)
}

func TestALaterPassWithoutRoomForSecondCopiesDoesNotStopThePromptPass(t *testing.T) {
	w := newWorld(t, 40, 1, 8)
	w.program = logNormal(5*time.Millisecond, 0)
	w.copies = func(c Commit) bool { return c.Key.Pass != "large" }
	w.detect(20)
	w.programs["large"] = "prompt"
	w.changedAll("large")
	w.detect(20)
	w.wait(5 * time.Second)
	if got := w.resultsOf(frame.Prompt); got != 40*40 {
		t.Errorf("%d of %d frames have a prompt result", got, 40*40)
	}
}

// Bug 4121.
func TestAPassWithoutRoomPausesNoWorkerForAnotherOwner(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	w.program = logNormal(50*time.Millisecond, 0)
	w.complaint, w.cause = "storing the output: "+cluster.StoreFull, work.NoRoom
	w.failWhen(work.Returned, func(_ *process, key frame.Key) bool { return key.Pass == "large" })
	w.programs, w.owners = map[string]string{"large": "prompt"}, map[string]string{"large": "ann", "small": "bob"}
	w.emit(200)
	w.wait(time.Minute)
	tried := len(w.starts)
	w.wait(time.Minute)
	if again := len(w.starts) - tried; again > 60 {
		t.Errorf("the pass that has no room was tried %d times in a minute", again)
	}
	w.programs["small"] = "prompt"
	w.emit(0)
	w.wait(10 * time.Second)
	if got := w.resultsOf("small"); got != 200 {
		t.Errorf("the other owner's pass has %d of 200 results", got)
	}
}

// Bug 6480. The passes take turns at one paused worker, so each is tried only once in a minute.
func TestManyPassesOfOneOwnerAllSayThatTheyHaveNoRoom(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.program = logNormal(50*time.Millisecond, 0)
	w.complaint, w.cause = "storing the output: "+cluster.StoreFull, work.NoRoom
	w.failWhen(work.Returned, func(_ *process, key frame.Key) bool { return key.Pass != frame.Prompt })
	w.programs, w.owners = map[string]string{}, map[string]string{}
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		w.programs[name], w.owners[name] = "prompt", "ann"
	}
	w.emit(200)
	w.wait(3 * time.Minute)
	for name := range w.programs {
		w.expectStalled(PassID{firstRun.Run, name}, cluster.StoreFull)
	}
}
