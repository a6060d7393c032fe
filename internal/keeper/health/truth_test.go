package health

import (
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// skip has the detector leave some frames out, which nothing can yet show to be lost.
func skip(frames frame.Set) func(*Sample) {
	return func(s *Sample) {
		stream := &s.Streams[0]
		stream.Unsaved, stream.Exposed = stream.Unsaved.Union(frames), stream.Exposed.Union(frames)
		stream.Unknown = frames
		s.Status.Runs[0].Saved -= frames.Len()
	}
}

// Bug 1650.
func TestASkippedFrameDoesNotHideThatFramesAreAtOneSite(t *testing.T) {
	w := newWorld(t)
	w.pass(5)
	w.corbelPace, w.alter = 0, skip(frame.SetOf(3))
	w.pass(20)
	w.troubles("warning: Some frames are unaccounted for", "warning: Corbel does not answer")
	w.pass(40)
	w.troubles("warning: Frames are at one site only", "warning: Corbel does not answer")
	w.says("Nothing shows 1 frame to be safe")
}

// Bug 5013. Among many streams, some new frame is nearly always held for a moment.
func TestASkippedFrameIsNotBlamedOnASiteWhileNewFramesAreOnTheirWay(t *testing.T) {
	w := newWorld(t)
	w.pass(5)
	w.alter = func(s *Sample) {
		skip(frame.SetOf(3))(s)
		s.Streams[0].Series = frame.Series{Run: 9, Stream: "s017"}
		s.Streams[0].Held, s.Status.Runs[0].Held = frame.SetOf(w.closed-1), 1
	}
	w.pass(20)
	w.troubles("warning: Some frames are unaccounted for")
	w.says("frame 3 of s017 in run 9")
	if action := w.health.Verdicts[0].Action; action != skipped.action {
		t.Errorf("the advice is %q", action)
	}

	w.alter = func(s *Sample) {
		s.Streams[0].Series, s.Streams[0].Skipped = frame.Series{Run: 9, Stream: "s017"}, frame.SetOf(3)
		s.Runs[0].Lost, s.Status.Runs[0].Lost = 1, 1
	}
	w.pass(10)
	w.troubles("alarm: Frames have just been lost")
	w.says("frame 3 of s017 in run 9")
	if action := w.health.Verdicts[0].Action; action != neverSent.action {
		t.Errorf("the advice for the loss is %q", action)
	}
}

// Bug 1650.
func TestALongGapDoesNotHideThatFramesAreNotBeingSaved(t *testing.T) {
	w := newWorld(t)
	w.pass(500)
	w.ridgewayPace, w.corbelPace, w.alter = 0, 0, skip(frame.Span(0, 400))
	w.pass(20)
	w.troubles("alarm: Frames are not being saved", "alarm: Buffers are filling up", "alarm: Neither site answers")
}

// Bug 1651.
func TestADetectorThatIsRefusedIsNotCalledSilent(t *testing.T) {
	w := newWorld(t)
	w.alter = func(s *Sample) {
		w.turnedAway++
		s.Status.Runs[0].Live, s.Status.Runs[0].Opened = true, time.Unix(1e9, 0)
		s.Streams[0] = Stream{Series: frame.Series{Run: 9, Stream: "s"}, Period: time.Second}
	}
	w.pass(30)
	w.troubles("warning: Frames are being turned away")
	if said := strings.Join(w.health.Verdicts[2].Details, " "); strings.Contains(said, "no frame has come") {
		t.Error(said)
	}
}

// slowedTo lets the workers, who are all busy, finish one frame in so many seconds.
func (w *world) slowedTo(seconds int64) {
	w.alter = func(s *Sample) {
		if w.workPace = 0; w.now.Unix()%seconds == 0 {
			w.workPace = 1
		}
		s.Status.Workers = map[string]client.Workers{"ridgeway": {Slots: 2, Busy: 2}}
	}
}

// Bug 1652.
func TestProcessingThatIsTooSlowIsSeenFromItsTrend(t *testing.T) {
	for _, times := range []int64{2, 5, 50} {
		w := newWorld(t)
		w.pass(100)
		w.slowedTo(times)
		w.pass(50)
		for range 100 {
			w.pass(1)
			w.troubles("warning: Processing is falling behind", "warning: The workers are the limit")
		}
		w.says("At this rate results will be late in about")
	}
}

func TestResultsAreLateWhenItWasForecast(t *testing.T) {
	w := newWorld(t)
	w.pass(100)
	w.slowedTo(5)
	w.pass(70)
	forecast, took := w.health.LateSeconds, 0.0
	for ; w.health.Verdicts[1].Level != client.Alarm; took++ {
		w.pass(1)
	}
	near(t, "the forecast", forecast, took, 0.05)
}

func TestALongWaitWarnsThoughItNoLongerGrows(t *testing.T) {
	w := newWorld(t)
	w.workPace = 0
	w.pass(440)
	w.workPace = 1
	w.pass(60)
	w.says("the queue is not shrinking")
	w.workPace = 0
	w.pass(20)
	w.workPace = 1
	w.pass(60)
	w.troubles("warning: Processing is falling behind")
}

func TestWorkersThatKeepUpAreNotFallingBehind(t *testing.T) {
	for name, alter := range map[string]func(*world, *Sample){
		"each task takes five minutes": func(w *world, s *Sample) {
			w.workPace = min(w.closed/300, 1)
			s.Status.Workers["ridgeway"] = client.Workers{Slots: 400, Busy: int(w.ridgeway - w.done)}
		},
		"each span takes five minutes to fill": func(w *world, s *Sample) {
			w.workPace, w.done = 0, w.ridgeway/300*300
			pass := &s.Status.Runs[0].Passes[0]
			pass.Due, pass.Done = pass.Due/300, pass.Done/300
		},
		"the workers stop for 20 s, and make up for it": func(w *world, _ *Sample) {
			if w.workPace = 2; w.closed >= 100 && w.closed < 120 {
				w.workPace = 0
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.alter = func(s *Sample) { alter(w, s) }
			for range 1000 {
				w.pass(1)
				w.troubles()
			}
		})
	}
}

// Bug 1653.
func TestKeepersThatAreGoneAreNamed(t *testing.T) {
	for silent, want := range map[[2]float64][]string{
		{0, 3}:   nil, // a restart
		{0, 30}:  {"warning: A keeper is silent"},
		{30, 30}: {"warning: Corbel has no keeper"},
	} {
		w := newWorld(t)
		w.alter = func(s *Sample) {
			s.Status.Keepers = []client.KeeperStatus{
				{Name: "r", Location: "ridgeway"},
				{Name: "c0", Location: "corbel", SilentSeconds: silent[0]},
				{Name: "c1", Location: "corbel", SilentSeconds: silent[1]},
			}
		}
		w.pass(1)
		if w.troubles(want...); want != nil {
			w.says("Both sites are up to date")
		}
	}
}

// Bug 1653. The frames that are on their way make any debt go up and down.
func TestASiteWithoutAKeeperIsNotCatchingUp(t *testing.T) {
	w := newWorld(t)
	w.corbelPace = 0
	w.pass(24)
	w.corbelPace, w.alter = 2, func(s *Sample) {
		s.Status.Keepers = []client.KeeperStatus{{Location: "ridgeway"}, {Location: "corbel", SilentSeconds: 30}}
	}
	w.pass(5)
	w.troubles("warning: Corbel has no keeper")
	near(t, "the time to repay", w.health.Sites[1].RepaySeconds, 0, 0)
}

// Bug 1659.
func TestSlotsBetweenTwoTasksAreNotIdle(t *testing.T) {
	w := newWorld(t)
	w.workPace, w.alter = 0, func(s *Sample) {
		s.Status.Workers = map[string]client.Workers{"ridgeway": {Slots: 64, Busy: []int{63, 40, 61}[w.closed%3]}}
	}
	for range 60 {
		if w.pass(1); w.health.Stuck != nil {
			t.Fatalf("%+v", w.health.Verdicts[1])
		}
	}
}

func TestHalfOfTheDeadlineWarnsThoughNoFrameWaitsForAWorker(t *testing.T) {
	w := newWorld(t)
	w.alter = func(s *Sample) {
		w.workPace = min(w.closed/460, 1)
		s.Status.Workers["ridgeway"] = client.Workers{Slots: 600, Busy: int(w.ridgeway - w.done)}
	}
	w.pass(440)
	w.troubles()
	w.pass(140)
	w.troubles("warning: Processing is falling behind")
}
