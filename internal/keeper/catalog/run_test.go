package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// decide gives the view a run's next record, as the ledger would.
func (v *View) decide(id uint64, next inventory.RunRecord) {
	next.Version = inventory.RunVersion{Ledger: 1, Revision: v.RunCopy(id).Version.Revision + 1}
	v.MergeRun(id, next)
}

// beginAndSettle decides all that is due.
func (v *View) beginAndSettle() {
	compared := func(uint64) bool { return true }
	for _, id := range v.Runs() {
		for next, due := v.NextRecord(id, compared); due; next, due = v.NextRecord(id, compared) {
			v.decide(id, next)
		}
	}
}

// A runScene is a view whose sources all answer.
type runScene struct {
	*View
	now time.Time
}

func newRunScene(t *testing.T) *runScene {
	return &runScene{View: newScene(t).View, now: time.Unix(1000, 0)}
}

// pass lets time go by in ticks, and begins and settles runs after each.
func (s *runScene) pass(while, tick time.Duration) {
	for end := s.now.Add(while); s.now.Before(end); s.beginAndSettle() {
		s.now = s.now.Add(tick)
		for _, source := range s.Sources() {
			s.Hear(s.now, source, inventory.Update{Boot: 1})
		}
	}
}

// sees has a store tell of a stream's first frames.
func (s *runScene) sees(run uint64, frames uint32) {
	entry := inventory.Entry{Series: frame.Series{Run: run, Stream: "s"}}
	entry.Holding.Marked[frame.Primary] = frame.Span(0, frames)
	s.Hear(s.now, s.Sources()[0], inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}})
	s.pass(time.Second, time.Second)
}

func (s *runScene) record(run uint64) inventory.RunRecord {
	record, _ := s.Run(run)
	return record
}

func TestLateFramesAreThoseThatADeletionDoesNotName(t *testing.T) {
	s := newRunScene(t)
	late := func(when, want string) {
		t.Helper()
		if got := s.Late(1)["s"].String(); got != want {
			t.Errorf("%s the late frames are %q, want %q", when, got, want)
		}
	}
	s.sees(1, 3)
	record := s.record(1)
	record.Deletion.Delete(1, []inventory.Extent{{Stream: "s", Frames: frame.Span(0, 3)}})
	record.Deletion.Step++
	s.decide(1, record)
	late("once deleted", "")
	s.sees(1, 5)
	late("with two more", "3-4")

	record.Deletion.Purge()
	s.decide(1, record)
	late("before the store has heard of the purge", "")
	s.Hear(s.now, s.Sources()[0], inventory.Update{Boot: 1, Runs: map[uint64]inventory.RunRecord{1: s.record(1)}})
	s.sees(1, 1)
	late("with a name used again", "0")
	if sum := s.Summary(stream); sum.Known != 0 || !sum.Here.Has(0) {
		t.Errorf("the purged run's summary is %+v", sum)
	}
}

// Bug 876: only frames beyond a stream's greatest length counted, so a forced deletion took the others from under the detector.
func TestFramesThatMakeNoStreamLongerAreBeingReceived(t *testing.T) {
	s := newRunScene(t)
	receiving := func(when string, source int, holding frame.Holding, want bool) {
		t.Helper()
		s.pass(time.Minute, time.Second)
		s.Hear(s.now, s.Sources()[source], inventory.Update{Boot: 1, Entries: []inventory.Entry{{Series: stream, Holding: holding}}})
		if got := s.Receiving(1, s.now); got != want {
			t.Errorf("%s, receiving is %v", when, got)
		}
	}
	has := func(frames ...uint32) (h frame.Holding) {
		h.Marked[frame.Primary] = frame.SetOf(frames...)
		return h
	}
	receiving("with its first frames", 0, has(0, 90), true)
	receiving("with a frame below a stray one", 0, has(0, 1, 90), true)
	receiving("while they are only copied", 1, has(0, 1, 90), false)

	record := s.record(1)
	record.Deletion.Delete(1, []inventory.Extent{{Stream: "s", Frames: frame.SetOf(0, 1, 90)}})
	record.Deletion.Step++
	s.decide(1, record)
	doubled := has(0, 1, 90)
	doubled.Doubled = frame.SetOf(0)
	receiving("with other bytes under a hidden name", 0, doubled, true)

	record.Deletion.Purge()
	s.decide(1, record)
	for i := range 2 {
		purged := map[uint64]inventory.RunRecord{1: s.record(1)}
		s.Hear(s.now, s.Sources()[i], inventory.Update{Boot: 1, Runs: purged})
		receiving("while it is purged", i, has(), false)
	}
	receiving("with a purged name used again", 0, has(0), true)
	receiving("with the next one", 0, has(0, 1), true)
	receiving("while those are only copied", 1, has(0, 1), false)
}

// Bug 895. Such a run is settled between any two frames, so nothing else keeps it from being deleted.
func TestLostFramesThatTurnUpAreFillingTheirRun(t *testing.T) {
	s := newRunScene(t)
	lost := inventory.Record{Losses: inventory.Losses(frame.Span(2, 9), inventory.NeverReceived, s.now)}
	filling := func(when string, source int, want bool, frames ...uint32) {
		t.Helper()
		s.pass(time.Minute, time.Second)
		entry := inventory.Entry{Series: stream, Record: lost}
		entry.Holding.Marked[frame.Primary] = frame.SetOf(frames...)
		s.Hear(s.now, s.Sources()[source], inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}})
		if got := s.Filling(1, s.now); got != want {
			t.Errorf("%s, filling is %v", when, got)
		}
	}
	filling("before the end", 0, false, 0, 2)
	record := s.record(1)
	record.Ended, record.Frames = true, 9
	s.decide(1, record)
	filling("with a frame that was not lost", 0, false, 0, 1, 2)
	filling("with a lost frame", 0, true, 0, 1, 2, 3)
	filling("while that is only copied", 1, false, 0, 1, 2, 3)
}

func TestAStrayFrameDoesNotMakeItsRunTheLiveOne(t *testing.T) {
	s := newRunScene(t)
	order := func(when string, want ...uint64) {
		t.Helper()
		if got := s.NewestFirst(s.now); !slices.Equal(got, want) {
			t.Errorf("%s the runs are %v, want %v", when, got, want)
		}
	}
	open := func(run uint64) {
		record := s.Begin(s.record(run))
		record.Opened = 1
		s.decide(run, record)
	}
	s.pass(time.Second, time.Second)
	open(7)
	s.sees(7, 1)
	s.sees(999, 1)
	order("while 7 is taken", 7, 999)
	s.decide(7, s.record(7).WithEnd(1))
	s.pass(time.Minute, time.Second)
	order("after 7 has ended", 7, 999)
	s.sees(8, 1)
	order("while 8 is taken, which nobody could open", 8, 7, 999)
	s.pass(time.Minute, time.Second)
	open(2)
	order("once a lower number has been opened", 2, 7, 8, 999)
}

func TestTheEndDecidesWhatIsLostAndWhatIsBeyondIt(t *testing.T) {
	s := newRunScene(t)
	s.sees(1, 3)
	s.merge(stream, inventory.Record{Losses: inventory.Losses(frame.Span(3, 30), inventory.NeverReceived, s.now)})
	for _, step := range []struct {
		end  uint32 // 0 reopens the run
		want string
	}{{30, "30 lost 3-29 beyond "}, {0, "3 lost  beyond "}, {4, "4 lost 3 beyond "}, {2, "2 lost  beyond 2"}} {
		if s.decide(1, s.record(1).WithoutEnd()); step.end > 0 {
			s.decide(1, s.record(1).WithEnd(step.end))
		}
		sum := s.Summary(stream)
		if got := fmt.Sprintf("%d lost %s beyond %s", sum.Known, sum.Lost, sum.BeyondEnd); got != step.want {
			t.Errorf("with the end %d the summary is %q, want %q", step.end, got, step.want)
		}
	}
}

func TestEveryListOfRunsComesInPages(t *testing.T) {
	const runs = 1100
	large := inventory.RunRecord{Opened: 1, Parameters: map[string]string{"calibration": strings.Repeat("x", 65_000)}}
	inv, view := inventory.New(), newRunScene(t)
	for run := range uint64(runs) {
		inv.Merge(inventory.Records{Runs: map[uint64]inventory.RunRecord{run: large}})
	}
	bounded := func(what string, page any) {
		t.Helper()
		if message, err := cbor.Marshal(page); err != nil || len(message) > 3*inventory.PageBytes {
			t.Fatalf("a page of %s has %d bytes: %v", what, len(message), err)
		}
	}

	for u := (inventory.Update{More: true}); u.More; {
		u = inv.Since(u.Version)
		u.Boot = 1
		bounded("an inventory", u)
		view.Hear(view.now, view.Sources()[0], u)
	}
	empty, noted := view.Sources()[1], 0
	for page := view.Unrecorded(empty).Runs; len(page) > 0; page = view.Unrecorded(empty).Runs {
		bounded("unrecorded runs", page)
		view.Hear(view.now, empty, inventory.Update{Boot: 1, Runs: page})
		noted += len(page)
	}
	recalled := 0
	for before := uint64(0); recalled == 0 || before != 0; {
		var page inventory.Records
		page, before = view.History([]string{"s"}, before)
		bounded("history", page)
		recalled += len(page.Runs)
	}
	if heard := len(view.Runs()); heard != runs || noted != runs || recalled != runs {
		t.Errorf("of %d runs, %d were heard, %d noted and %d recalled", runs, heard, noted, recalled)
	}
}

func TestRejectedFramesShowThatARunsNumberWasUsedAgain(t *testing.T) {
	for _, c := range []struct {
		rejected []string
		want     bool
	}{{nil, false}, {[]string{"a"}, false}, {[]string{"a", "b"}, true}} {
		s := newRunScene(t)
		s.decide(1, inventory.RunRecord{Sequence: 1, Streams: []string{"a", "b"}}.WithEnd(1))
		for _, stream := range c.rejected {
			record := inventory.Record{Losses: inventory.Losses(frame.SetOf(0), inventory.Rejected, s.now)}
			s.Hear(s.now, s.Sources()[0], inventory.Update{Boot: 1, Entries: []inventory.Entry{{Series: frame.Series{Run: 1, Stream: stream}, Record: record}}})
		}
		if s.pass(time.Second, time.Second); (s.record(1).Stall == inventory.NumberUsedAgain) != c.want {
			t.Errorf("%+v: the record is %+v", c, s.record(1))
		}
	}
}
