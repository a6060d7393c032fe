package feed

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A story is one reader of a run with the streams a, b and c.
type story struct {
	*testing.T
	Reader
	run     Run
	a, b, c *Stream
	now     time.Time
}

func newStory(t *testing.T, every uint32) *story {
	s := &story{T: t, run: Run{Number: 7, Sequence: 1}, now: time.Unix(1e9, 0)}
	for _, name := range []string{"a", "b", "c"} {
		s.run.Streams = append(s.run.Streams, Stream{Name: name, Owed: frame.Span(0, math.MaxUint32)})
	}
	s.a, s.b, s.c, s.Every = &s.run.Streams[0], &s.run.Streams[1], &s.run.Streams[2], every
	s.Join(s.run, s.now)
	return s
}

func (s *story) arrive(from, to uint32, streams ...*Stream) {
	for _, stream := range streams {
		stream.Readable = stream.Readable.Union(frame.Span(from, to))
	}
}

// reads lets some time pass, and then takes all the slices that there are. Each goes by the last one's cursor alone.
func (s *story) reads(after time.Duration, want string) {
	s.Helper()
	s.now = s.now.Add(after)
	var got []string
	for range 100 {
		s.Cursor = assert.Must(ParseCursor(s.String()))
		if slice := s.Step(s.run, s.now); slice != nil {
			text := fmt.Sprint(slice.Frame, strings.Join(slice.Streams, ""))
			if len(slice.Missing) > 0 {
				text += strings.TrimPrefix(fmt.Sprint(slice.Missing), "map")
			}
			if slice.Skipped > 0 {
				text = fmt.Sprintf("(%d skipped) %s", slice.Skipped, text)
			}
			got = append(got, text)
		}
	}
	if text := strings.Join(got, " "); text != want {
		s.Fatalf("the reader got %q, and not %q", text, want)
	}
}

func TestSlicesComeWholeAndInOrderHoweverLongTheDetectorPauses(t *testing.T) {
	s := newStory(t, 1)
	s.arrive(0, 3, s.a, s.b)
	s.arrive(1, 3, s.c)
	s.reads(0, "")
	s.arrive(0, 1, s.c)
	s.reads(time.Second, "0abc 1abc 2abc")
	s.reads(time.Hour, "")
	s.arrive(3, 6, s.a, s.b, s.c)
	s.reads(time.Second, "3abc 4abc 5abc")
}

func TestASlowReaderSkipsToTheNewestSliceAndIsTold(t *testing.T) {
	s := newStory(t, 10)
	s.arrive(0, 11, s.a, s.b, s.c)
	s.reads(0, "0abc 10abc")
	s.arrive(11, 75, s.a, s.b, s.c)
	s.arrive(4e9, 4e9+1, s.a) // a stray
	s.reads(timing.FeedLag+time.Second, "(5 skipped) 70abc")
	s.reads(time.Hour, "")
}

func TestANamedRunThatHasEndedIsReadWhole(t *testing.T) {
	s := newStory(t, 1)
	s.Named, s.run.Ended = true, true
	s.a.Owed, s.b.Owed, s.c.Owed = frame.Span(0, 4), frame.Span(1, 2), frame.Span(500_000, 500_001)
	s.arrive(0, 3, s.a)
	s.arrive(1, 2, s.b)
	s.reads(time.Hour, "0a 1ab 2a")
	s.reads(time.Hour, "")
	s.arrive(3, 4, s.a)
	s.arrive(500_000, 500_001, s.c)
	if s.reads(0, "3a 500000c"); !s.Finished(s.run) {
		t.Error("the feed does not end with its run")
	}
}

func TestNoSliceWaitsForALostFrame(t *testing.T) {
	s := newStory(t, 1)
	s.a.Lost, s.b.Lost, s.c.Lost = frame.Span(0, 2), frame.SetOf(1), frame.SetOf(1)
	s.arrive(0, 1, s.b, s.c)
	s.arrive(2, 3, s.a, s.b, s.c)
	s.reads(0, "0bc[a:lost] (1 skipped) 2abc")
}

func TestADeadStreamIsWaitedForOnceAndAgainWhenItIsBack(t *testing.T) {
	s := newStory(t, 1)
	s.arrive(0, 3, s.a, s.b)
	s.reads(0, "")
	s.reads(timing.FeedWait-time.Second, "")
	s.reads(time.Second, "0ab[c:unknown] 1ab[c:unknown] 2ab[c:unknown]")
	s.arrive(3, 4, s.a, s.b)
	s.reads(time.Second, "3ab[c:unknown]")
	s.arrive(2, 4, s.c)
	s.arrive(4, 5, s.a, s.b)
	s.reads(time.Second, "")
	s.arrive(4, 5, s.c)
	s.reads(time.Second, "4abc")
}

func TestAStreamFullOfGapsDoesNotHoldTheFeedBackForEver(t *testing.T) {
	s := newStory(t, 1)
	s.arrive(0, 100, s.a, s.b)
	s.arrive(99, 100, s.c)
	s.reads(0, "")
	s.reads(timing.FeedWait, "0ab[c:unknown]")
	s.reads(timing.FeedWait, "1ab[c:unknown] (97 skipped) 99abc")
}

func TestSlicesThatNoStreamSendsArePassedOver(t *testing.T) {
	s := newStory(t, 10)
	s.arrive(15, 16, s.a, s.b, s.c)
	s.reads(0, "")
	s.reads(timing.FeedWait, "")
	s.arrive(20, 21, s.a, s.b, s.c)
	s.reads(time.Second, "")
	s.reads(timing.FeedWait, "(2 skipped) 20abc")
}

func TestAReaderGetsNoSliceTwiceWhileTwoRunsAreTaken(t *testing.T) {
	s := newStory(t, 1)
	s.arrive(0, 2, s.a, s.b, s.c)
	s.reads(0, "0abc 1abc")
	s.Enter(Run{Number: 8, Sequence: 2})
	s.Enter(s.run)
	s.arrive(2, 3, s.a, s.b, s.c)
	s.reads(0, "2abc")
}

func TestAReaderThatReturnsToARunMissesNothingUntold(t *testing.T) {
	s := newStory(t, 1)
	s.arrive(0, 1, s.a, s.b, s.c)
	s.reads(0, "0abc")
	s.Enter(Run{Number: 8, Sequence: 2})
	s.arrive(1, 3, s.a, s.b, s.c)
	s.Enter(s.run)
	s.reads(0, "1abc 2abc")

	s.run.Number = 6 // it was opened earlier, and is taken later
	s.Enter(s.run)
	s.reads(0, "(2 skipped) 2abc")
}

func TestTheLastSliceOfANamedRunTellsOfThoseWithNoFrame(t *testing.T) {
	s := newStory(t, 2)
	s.Named, s.run.Ended = true, true
	s.a.Owed, s.b.Owed, s.c.Owed = frame.Span(0, 8), frame.Span(0, 8), frame.Span(0, 1)
	s.arrive(0, 1, s.a, s.b, s.c)
	s.a.Lost, s.b.Archived = frame.Span(1, 8), frame.Span(1, 8)
	if s.reads(0, "0abc (2 skipped) 6[a:lost b:archived]"); !s.Finished(s.run) {
		t.Error("the feed does not end with its run")
	}
}
