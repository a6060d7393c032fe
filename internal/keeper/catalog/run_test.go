package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"pgregory.net/rapid"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// Two sites change a run's record in any way while they are apart, and now and then hear of each other.
func TestRunRecordsMergeAlikeInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sites [2]inventory.RunRecord
		var all []inventory.RunRecord
		for range rapid.IntRange(1, 12).Draw(t, "steps") {
			site, n := rapid.IntRange(0, 1).Draw(t, "site"), rapid.Uint32Range(1, 3).Draw(t, "n")
			r := sites[site]
			next := []inventory.RunRecord{
				{IDs: []uint64{uint64(n)}, Opened: int64(n), Period: time.Duration(site + 1), Streams: []string{fmt.Sprint("s", site)}},
				r.WithEnd(n), r.WithoutEnd(), r.WithDeletion(time.Unix(int64(n), 0), time.Duration(site)), r.WithoutDeletion(),
				{PurgedIDs: r.Deletion.IDs}, sites[1-site],
			}
			sites[site] = r.Merge(rapid.SampledFrom(next).Draw(t, "change"))
			all = append(all, sites[site])
		}
		var merged inventory.RunRecord
		for _, r := range rapid.Permutation(all).Draw(t, "order") {
			merged = merged.Merge(r)
		}
		if want := sites[0].Merge(sites[1]); !merged.Equal(want) {
			t.Fatalf("one order gives %+v, and another %+v", merged, want)
		}
	})
}

func TestACorrectionOutranksTheEndThatItCorrects(t *testing.T) {
	typo := inventory.RunRecord{}.WithEnd(30)
	typo.Settled = true
	if r := typo.Merge(typo.WithEnd(3)).Merge(typo); r.Frames != 3 || r.Settled {
		t.Errorf("corrected, the record is %+v", r)
	}
	if r := typo.WithoutEnd().Merge(typo); r.Ended {
		t.Errorf("reopened, the record is %+v", r)
	}
	if r := typo.Merge(inventory.RunRecord{}.WithEnd(3)); r.Frames != 30 {
		t.Errorf("of two ends given apart the longer should stand, but the record is %+v", r)
	}
}

func TestADeletionNamesThatVeryRun(t *testing.T) {
	old := inventory.RunRecord{IDs: []uint64{1}}.WithDeletion(time.Unix(1, 0), 0)
	old.PurgedIDs = old.IDs
	both := old.Merge(inventory.RunRecord{IDs: []uint64{2}})
	if !old.Purged() || both.Deleted() {
		t.Errorf("only the first should be deleted: %+v, %+v", old, both)
	}
	if again := both.WithDeletion(time.Unix(2, 0), time.Hour); !again.Deleted() || again.Purged() {
		t.Errorf("a new deletion should have its own grace: %+v", again)
	}
}

// A runScene is a view whose sources all answer, unless their location is away.
type runScene struct {
	*View
	now  time.Time
	away []string // locations
}

func newRunScene(t *testing.T) *runScene {
	return &runScene{View: newScene(t).View, now: time.Unix(1000, 0)}
}

// pass lets time go by in ticks, and tends the runs after each.
func (s *runScene) pass(while, tick time.Duration) {
	for end := s.now.Add(while); s.now.Before(end); s.TendRuns(s.now, rand.Uint64) {
		s.now = s.now.Add(tick)
		for _, source := range s.Sources() {
			if !slices.Contains(s.away, source.Location) {
				s.Hear(s.now, source, inventory.Update{Boot: 1})
			}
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

func TestNoWallClockShortensTheGrace(t *testing.T) {
	s := newRunScene(t)
	s.sees(1, 3)
	s.MergeRun(1, s.record(1).WithDeletion(time.UnixMilli(1), 24*time.Hour)) // by a keeper that thinks it is 1970
	s.pass(23*time.Hour, time.Minute)
	if r := s.record(1); !r.Deleted() || r.Deletion.GraceLeft() == 0 {
		t.Fatalf("after 23 hours the record is %+v", r)
	}

	// A keeper that starts now goes on from the record, and purges nothing while it hears only its own site.
	next := newRunScene(t)
	next.MergeRun(1, s.record(1))
	next.away = []string{"corbel", "readout"}
	next.pass(4*time.Hour, time.Minute)
	if r := next.record(1); r.Purged() || r.Deletion.GraceLeft() != 0 {
		t.Fatalf("cut off, the record is %+v", r)
	}
	next.away = []string{"corbel"}
	next.pass(time.Minute, time.Minute)
	if !next.record(1).Purged() {
		t.Errorf("with two locations, the record is %+v", next.record(1))
	}
}

func TestAViewAsksAgainForARunThatOnlyLookedPurged(t *testing.T) {
	s := newRunScene(t)
	s.MergeRun(1, inventory.RunRecord{IDs: []uint64{1}, PurgedIDs: []uint64{1}})
	s.sees(1, 3)
	s.MergeRun(1, inventory.RunRecord{IDs: []uint64{2}})
	if s.Restorals() != 1 {
		t.Error("what was passed over is not asked for again")
	}
	if s.sees(1, 3); s.Longest(1) != 3 {
		t.Error("the run's frames are still passed over")
	}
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
		record := s.Begun(run, run)
		record.Opened = 1
		s.MergeRun(run, record)
	}
	s.pass(time.Second, time.Second)
	open(7)
	s.sees(7, 1)
	s.sees(999, 1)
	order("while 7 is taken", 7, 999)
	s.MergeRun(7, s.record(7).WithEnd(1))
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
		if s.MergeRun(1, s.record(1).WithoutEnd()); step.end > 0 {
			s.MergeRun(1, s.record(1).WithEnd(step.end))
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
