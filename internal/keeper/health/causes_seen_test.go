package health

import (
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 2236.
func TestASenderThatWaitsForRoomIsThrottledAndNotSilent(t *testing.T) {
	w, waited := newWorld(t), time.Duration(0)
	w.alter = func(s *Sample) {
		waited += time.Second
		s.Status.Runs[0].Live, s.Status.Runs[0].Opened = true, time.Unix(1e9, 0)
		s.Streams[0] = Stream{Series: frame.Series{Run: 9, Stream: "s"}, Period: time.Second}
		s.RoomWait = waited % (30 * time.Second)
	}
	w.pass(2)
	for range 70 {
		w.pass(1)
		w.troubles("alarm: The readout is throttled")
	}
}

// Bug 2237.
func TestAnOldRunThatIsSampledAgainRaisesNoAlarm(t *testing.T) {
	w := newWorld(t)
	old := []client.Run{{Run: 1, Ended: true, Known: 10, Lost: 10, Rejected: 2}}
	w.unlistedRuns = old
	w.pass(5)
	w.unlistedRuns, w.olderRuns, w.alter = nil, old, func(s *Sample) {
		s.Streams = append(s.Streams, Stream{Series: frame.Series{Run: 1, Stream: "s"}, Known: 10, Throttled: 10})
	}
	w.pass(1)
	w.troubles()
}

// Bug 2231.
func TestASkippedFrameIsNotBlamedOnSilentMachines(t *testing.T) {
	w := newWorld(t)
	w.pass(5)
	w.alter = skip(frame.SetOf(3))
	w.pass(15)
	w.troubles("warning: Some frames are unaccounted for")
	if action := w.health.Verdicts[0].Action; strings.Contains(action, "silent") {
		t.Error(action)
	}
}

// Bug 2231. When a machine returns, even the frames that are on their way count as owed.
func TestTheSiteThatWasAwayIsTheOneThatIsBehind(t *testing.T) {
	w := newWorld(t)
	w.corbelPace = 0
	w.pass(24)
	w.corbelPace, w.olderDebt.Sites[0].Frames = 2, 1
	w.pass(1)
	w.troubles("warning: Corbel is behind")
	if v := w.health.Verdicts[3]; strings.Contains(strings.Join(v.Details, " "), "not shrinking") {
		t.Errorf("after one second it says %q", v.Details)
	}
}

// Bug 2231.
func TestQuarantinedWorkersAreNotBlamedForTheirProgram(t *testing.T) {
	w := newWorld(t)
	w.workPace, w.alter = 0, func(s *Sample) { s.Status.Workers["corbel"] = client.Workers{Slots: 1, Quarantined: 1} }
	w.pass(3)
	w.says("the machine's or the program's")
}

// Bug 2234.
func TestADebtThatDoesNotMoveHasNoForecast(t *testing.T) {
	w := newWorld(t)
	w.olderDebt.Sites[0].Frames = 5000
	w.alter = func(s *Sample) { s.Status.Runs[0].OwedBytes["ridgeway"] = (5000 + int64(w.closed%7)) * frameSize }
	for range 60 {
		w.pass(1)
		near(t, "the time to repay", w.health.Sites[0].RepaySeconds, 0, 0)
	}
}

// Bug 2616.
func TestIdleTimeAddsNothingToTheForecastOfRoom(t *testing.T) {
	f := newFilling(t, 0)
	f.pace = 0
	f.pass(hour / 2)
	f.pace = 1
	f.pass(600)
	f.lasts(19*hour, 0.02)
}

// Bug 2616.
func TestALongErrorIsCutBetweenWords(t *testing.T) {
	if cut := clause(strings.Repeat("ledger ", 50)); !strings.HasSuffix(cut, " ledger…") {
		t.Error(cut)
	}
}

func TestAWaitThatIsOverDoesNotHideItsAnswer(t *testing.T) {
	w := newWorld(t)
	w.alter = func(s *Sample) { s.RoomWait = 9 * time.Second }
	w.pass(3)
	w.troubles("alarm: The readout is throttled")
	w.alter, w.turnedAway = nil, 1
	w.pass(1)
	w.troubles("warning: Frames are being turned away")
}
