package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// taken is a stream of a run that can settle.
var taken = frame.Series{Run: 1, Stream: "s"}

// compares expects these comparisons and no others to begin now.
func (s *story) compares(a *Auditor, want ...string) []*Comparison {
	s.Helper()
	for _, name := range s.view.Changed() {
		a.Changed(name)
	}
	var got []string
	comparisons := a.Plan()
	for _, c := range comparisons {
		got = append(got, fmt.Sprint(c.Ours.Name, " ", c.Other.Name, " ", c.Frames[taken]))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		s.Fatalf("the comparisons are %q, want %q", got, want)
	}
	return comparisons
}

func TestEachCopyOfALiveStreamIsComparedOnce(t *testing.T) {
	s := newStory(t)
	a := NewAuditor(s.view)
	s.has("r0", taken, frame.Primary, 0)
	s.has("c0", taken, frame.Primary, 0)
	first := s.compares(a, "r0 c0 0")[0]
	s.has("r0", taken, frame.Primary, 0, 1)
	s.has("c0", taken, frame.Primary, 0, 1)
	s.compares(a)
	a.Finished(first, nil)
	failed := s.compares(a, "r0 c0 1")[0]
	a.Finished(failed, failed.Frames)
	a.Finished(s.compares(a, "r0 c0 1")[0], nil)
	s.compares(a)

	// A store that has restarted may have another disk.
	s.view.Hear(s.now, s.source("c0"), inventory.Update{Boot: 2, Entries: []inventory.Entry{{Series: taken, Holding: *s.view.Holders(taken)[0].Holding}}})
	s.compares(a, "r0 c0 0-1")
}

func TestANameIsInDoubtUntilItsCopiesAreKnownToAgree(t *testing.T) {
	s := newStory(t)
	a := NewAuditor(s.view)
	doubts := func(wantConflicts, wantUncompared int) {
		t.Helper()
		if conflicts, uncompared := a.Doubts(taken.Run); conflicts != wantConflicts || uncompared != wantUncompared {
			t.Fatalf("%d conflicts and %d other names are in doubt, want %d and %d", conflicts, uncompared, wantConflicts, wantUncompared)
		}
	}
	s.has("r0", taken, frame.Primary, 0, 1)
	s.has("c0", taken, frame.Primary, 0, 1)
	s.view.Miss(s.now, s.source("c1")) // so the frames are no longer on their way
	c := s.compares(a, "r0 c0 0-1")[0]
	doubts(0, 2)
	s.view.RecordConflicts(taken, frame.SetOf(1), s.now)
	c.Owed = []frame.Copy{{Key: taken.At(1)}}
	a.Finished(c, nil)
	doubts(1, 0)

	// One content has been destroyed, so nothing more can be owed.
	a.Finished(s.compares(a, "r0 c0 1")[0], nil)
	doubts(0, 0)

	s.view.Hear(s.now, s.source("c0"), inventory.Update{Boot: 2, Entries: []inventory.Entry{{Series: taken, Holding: *s.view.Holders(taken)[0].Holding}}})
	doubts(1, 1)
}

func TestASilentStoreHoldsUpOnlyItsOwnComparisons(t *testing.T) {
	s := newStory(t)
	a := NewAuditor(s.view)
	s.has("r0", taken, frame.Primary, 0, 1)
	s.has("c0", taken, frame.Primary, 0)
	s.has("c1", taken, frame.Extra, 1)
	s.view.Miss(s.now, s.source("c0"))
	s.compares(a, "r0 c1 1")
	s.has("c0", taken, frame.Primary, 0)
	s.compares(a, "r0 c0 0")
}

func TestANewKeeperComparesASettledRunOnlyIfItMayNotHaveBeen(t *testing.T) {
	for name, test := range map[string]struct {
		before func(*story)
		want   []string
	}{
		"all was compared":    {func(*story) {}, nil},
		"a store was silent":  {func(s *story) { s.view.Miss(s.now, s.source("c0")) }, []string{"r0 c0 0"}},
		"a site has it twice": {func(s *story) { s.has("r1", taken, frame.Extra, 0) }, []string{"r0 c0 0", "r0 r1 0"}},
		"it has a conflict":   {func(s *story) { s.view.RecordConflicts(taken, frame.SetOf(0), s.now) }, []string{"r0 c0 0"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.view.Hear(s.now, s.source("r0"), inventory.Update{Boot: 1, Entries: []inventory.Entry{{Series: taken, Record: inventory.Record{Saved: frame.SetOf(0)}}}})
			s.view.MergeRun(taken.Run, inventory.RunRecord{Streams: []string{taken.Stream}}.WithEnd(1))
			test.before(s)
			s.beginAndSettle(NewAuditor(s.view).Compared)
			if run, _ := s.view.Run(taken.Run); !run.Settled {
				t.Fatal("the run has not settled")
			}
			s.has("r0", taken, frame.Primary, 0)
			s.has("c0", taken, frame.Primary, 0)
			s.view.Conclude(s.now, s.now)
			s.compares(NewAuditor(s.view), test.want...)
		})
	}
}

// The first bytes were sent once more after the second, so one store has them with a later time.
func TestStoresWithTheSameContentsComeToServeTheSame(t *testing.T) {
	at := func(data string, closed int64) frame.Copy {
		return frame.Copy{Key: taken.At(0), Sum: frame.SumOf([]byte(data)), Closed: closed, Origin: frame.Unvouched}
	}
	right, wrong := []frame.Copy{at("first", 1), at("second", 2)}, []frame.Copy{at("second", 2), at("first", 3)}
	if owed, _ := Differences(wrong, right); !slices.Equal(owed, []frame.Copy{at("second", 4)}) {
		t.Errorf("the store that serves the second bytes is to take %v", owed)
	}
	if owed, conflicts := Differences(right, wrong); len(owed) > 0 || !conflicts.Has(0) {
		t.Errorf("the store that serves the first bytes is to take %v, and has the conflicts %s", owed, conflicts)
	}
}

// See journal/bugs/bug-805-up-to-date-before-the-audit.md.
func TestASettledRunIsInDoubtWhileItWaitsForReview(t *testing.T) {
	for _, settled := range []bool{false, true} {
		s := newStory(t)
		a := NewAuditor(s.view)
		s.view.MergeRun(taken.Run, inventory.RunRecord{Ended: true, Frames: 1, Settled: settled, Unheard: []string{"c0"}})
		s.has("r0", taken, frame.Primary, 0)
		s.has("c0", taken, frame.Primary, 0)
		s.view.Miss(s.now, s.source("c1")) // so the frame is no longer on its way
		for _, name := range s.view.Changed() {
			a.Changed(name)
		}
		if _, uncompared := a.Doubts(taken.Run); uncompared == 0 {
			t.Errorf("no name is in doubt, though its copies have never been compared (settled: %t)", settled)
		}
	}
}

// A keeper that starts does not compare a settled run, so the mark must not come first.
func TestARunSettlesOnlyOnceItsChecksumsAreCompared(t *testing.T) {
	s := newStory(t)
	a := NewAuditor(s.view)
	settles := func() bool {
		s.beginAndSettle(a.Compared)
		run, _ := s.view.Run(taken.Run)
		return run.Settled
	}
	s.view.Hear(s.now, s.source("r0"), inventory.Update{Boot: 1, Entries: []inventory.Entry{{Series: taken, Record: inventory.Record{Saved: frame.SetOf(0)}}}})
	s.view.MergeRun(taken.Run, inventory.RunRecord{Streams: []string{taken.Stream}}.WithEnd(1))
	s.has("r0", taken, frame.Primary, 0)
	s.has("c0", taken, frame.Primary, 0)
	c := s.compares(a, "r0 c0 0")[0]
	if !s.view.Settled(taken.Run) || settles() {
		t.Fatal("the run is marked as settled before its frame is compared, or the frame is not saved")
	}
	if a.Finished(c, nil); !settles() {
		t.Fatal("the run does not settle")
	}
}

// See journal/bugs/bug-806-audited-for-good.md.
func TestARunThatAgreesCostsNothingUntilItChanges(t *testing.T) {
	s := newStory(t)
	a := NewAuditor(s.view)
	s.view.MergeRun(taken.Run, inventory.RunRecord{Forked: true})
	have := func(numbers ...uint32) {
		for i := range 100 {
			name := frame.Series{Run: taken.Run, Stream: fmt.Sprint("s", i), Pass: frame.Prompt}
			s.has("r0", name, frame.Primary, numbers...)
			s.has("c0", name, frame.Primary, numbers...)
		}
	}
	have(0, 2)
	s.view.Miss(s.now, s.source("c1")) // so the outputs are no longer on their way
	a.Finished(s.compares(a, "r0 c0 ")[0], nil)
	a.Doubts(taken.Run)
	clear(a.sure) // which any series that is looked at enters again
	if a.Doubts(taken.Run); len(a.sure) > 0 {
		t.Errorf("%d series are looked at again, though their run was found to agree", len(a.sure))
	}
	have(0, 2, 4)
	for range 12 {
		if s.now = s.now.Add(time.Second); s.now.Unix()%2 == 0 {
			a.Doubts(taken.Run)
		}
		s.view.Conclude(s.now, s.now)
	}
	if _, uncompared := a.Doubts(taken.Run); uncompared != 100 {
		t.Errorf("%d names are in doubt, want the 100 new ones", uncompared)
	}
}

func TestOnlyBytesThatWereComparedAcrossTheSitesAreAgreed(t *testing.T) {
	s := newStory(t)
	a := NewAuditor(s.view)
	agreed := func(want ...uint32) {
		t.Helper()
		if got := a.Agreed(taken, frame.Span(0, 2)); !got.Equal(frame.SetOf(want...)) {
			t.Fatalf("%v is agreed, want %v", got, want)
		}
	}
	s.has("r0", taken, frame.Primary, 0, 1)
	s.has("r1", taken, frame.Extra, 0, 1)
	s.has("c0", taken, frame.Primary, 0, 1)
	agreed()
	for _, c := range s.compares(a, "r0 c0 0-1", "r0 r1 0-1") {
		if c.Other.Name == "c0" {
			c.Owed = []frame.Copy{{Key: taken.At(1)}}
		}
		a.Finished(c, nil)
	}
	agreed(0)
}

// Bug 701. After a restore that accepted a loss, the two sites may have different outputs under one name.
func TestOutputsOfARunThatOnlySilentMachinesKnewAreCompared(t *testing.T) {
	compared := func(known bool) bool {
		s, made := newStory(t), taken.InPass(frame.Prompt)
		if known {
			s.view.MergeRun(taken.Run, inventory.RunRecord{Opened: 1})
		}
		s.view.Miss(s.now, s.source("c0"))
		for _, run := range s.view.Runs() { // as a restore does
			s.view.MergeRun(run, s.view.RunCopy(run).Queue(inventory.RunRequest{Kind: inventory.Fork}))
		}
		s.view.MergeRun(taken.Run, inventory.RunRecord{Version: inventory.RunVersion{Ledger: 2}, LastLoss: 2})
		s.view.MergeRun(taken.Run, inventory.RunRecord{Version: inventory.RunVersion{Ledger: 1}, Opened: 1})
		s.has("c0", made, frame.Primary, 0)
		s.has("r0", made, frame.Primary, 0)
		a := NewAuditor(s.view)
		for _, name := range s.view.Changed() {
			a.Changed(name)
		}
		return len(a.Plan()) > 0
	}
	if !compared(true) {
		t.Fatal("not even those of a run that the restoring keeper knew are compared")
	}
	if !compared(false) {
		t.Error("each site's output is taken for a copy of the other's")
	}
}

// beginAndSettle makes the changes to the run's record that are due, as the ledger would.
func (s *story) beginAndSettle(compared func(uint64) bool) {
	for next, due := s.view.NextRecord(taken.Run, compared); due; next, due = s.view.NextRecord(taken.Run, compared) {
		next.Version.Revision++
		s.view.MergeRun(taken.Run, next)
	}
}
