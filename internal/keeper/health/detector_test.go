package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A detector is an open run of two streams, with all else well.
type detector struct {
	*world
	run     client.Run
	streams []Stream
}

func newDetector(t *testing.T, period time.Duration) *detector {
	d := &detector{world: newWorld(t), run: client.Run{Run: 9, Live: true, Opened: time.Unix(1, 0)}}
	for i := range 2 {
		d.streams = append(d.streams, Stream{Series: frame.Series{Run: 9, Stream: fmt.Sprint("s", i)}, Period: period})
	}
	return d
}

// sends lets seconds go by, with a frame a second in the given streams.
func (d *detector) sends(seconds int, streams ...int) {
	for range seconds {
		d.now = d.now.Add(time.Second)
		for _, i := range streams {
			d.streams[i].Known++
		}
		sample := d.sample()
		sample.Status.Runs, sample.Streams = []client.Run{d.run}, d.streams
		sample.Runs = sample.Status.Runs
		d.health = d.monitor.Observe(d.now, sample)
	}
}

func TestAStreamThatHasReachedItsOwnEndMayBeSilent(t *testing.T) {
	d := newDetector(t, time.Second)
	d.sends(30, 0, 1)
	d.streams[1].Finished = true
	d.sends(60, 0)
	d.troubles()
}

func TestSilenceInAnOpenRunIsNews(t *testing.T) {
	d := newDetector(t, time.Second)
	d.sends(30, 0, 1)
	d.sends(9, 0)
	d.troubles()
	d.sends(3, 0)
	d.troubles("warning: Some streams are silent")
	if s := d.health.Silence; s.Run != 9 || !slices.Equal(s.Streams, []string{"s1"}) || s.Seconds != 12 {
		t.Errorf("the silence is %+v", s)
	}
	d.sends(12)
	d.troubles("warning: The detector is silent")
	d.sends(1, 0, 1)
	d.troubles()

	d.run.Ended = true
	d.sends(60)
	d.troubles()
}

func TestADetectorThatNeverBeginsIsSilentAfterThreePeriods(t *testing.T) {
	d := newDetector(t, time.Minute)
	d.sends(170)
	d.troubles()
	d.sends(20)
	d.troubles("warning: The detector is silent")
}

func TestAStreamIsNotSilentForItsBuffer(t *testing.T) {
	d := newDetector(t, time.Second)
	d.streams[1].Unheard = true
	d.sends(60, 0)
	d.streams[1].Unheard = false
	d.sends(5, 0)
	d.troubles()
}

func TestFramesAfterTheEndAreAnAlarmWhileTheyCome(t *testing.T) {
	d := newDetector(t, time.Second)
	d.run.Ended = true
	d.sends(5)
	d.run.BeyondEnd++
	d.sends(1)
	d.troubles("alarm: Frames are being sent to a run that has ended")
	d.sends(61)
	d.troubles()
}

func TestAStalledPassDoesNotHideAPausedPromptPass(t *testing.T) {
	d := newDetector(t, time.Second)
	d.run.Passes = []client.Pass{{Name: frame.Prompt, State: client.Paused}, {Name: "typo", State: client.Stalled, Stalled: "no worker has it"}}
	d.sends(3, 0, 1)
	d.troubles("warning: A prompt pass is paused")
}

func TestACancelledPromptPassIsTroubleWhileItsRunIsOpen(t *testing.T) {
	d := newDetector(t, time.Second)
	d.run.Passes = []client.Pass{{Name: frame.Prompt, State: client.Cancelled}}
	d.sends(3, 0, 1)
	d.troubles("warning: A prompt pass is cancelled")
	d.run.Ended = true
	d.sends(1)
	d.troubles()
}

func TestAStrayNumberMakesNoStreamSilentAndNoResultLate(t *testing.T) {
	d := newDetector(t, time.Second)
	const stray = 1_000_000
	for n := range uint32(1000) {
		for i := range d.streams {
			d.streams[i].Known, d.streams[i].Ahead, d.streams[i].Unprocessed = stray+1, stray-n, frame.SetOf(n)
		}
		d.sends(1)
	}
	d.troubles()
}
