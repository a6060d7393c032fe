package inventory

import (
	"fmt"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"pgregory.net/rapid"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// written is a record as the ledger stores it.
func written(r RunRecord) RunRecord {
	r.Version = RunVersion{Ledger: max(r.Version.Ledger, 1), Revision: r.Version.Revision + 1}
	return decoded(r)
}

func decoded(value any) (r RunRecord) {
	assert.Must(0, cbor.Unmarshal(assert.Must(cbor.Marshal(value)), &r))
	return r
}

func (r RunRecord) withQueuedEnd(frames uint32) RunRecord { return r.Queue(r.EndRequest(frames)) }

func (r RunRecord) ends() string { return fmt.Sprint(r.Frames, " over ", r.Overruled) }

// Bug 837.
func TestAQueuedEndThatCrossesAnotherCommandHidesNoGap(t *testing.T) {
	open := written(RunRecord{Sequence: 1})
	for name, c := range map[string]struct {
		ledger      RunRecord
		want        string // the length is 0 if the run is open
		mayBeLonger bool
	}{
		"none":                    {open, "6 over []", false},
		"the same end":            {open.WithEnd(6), "6 over []", false},
		"a shorter end":           {open.WithEnd(3), "6 over [3]", false},
		"a longer end":            {open.WithEnd(9), "9 over [6]", false},
		"a correction of another": {open.WithEnd(30).WithEnd(3), "6 over [3]", false},
		"a correction of its own": {open.WithEnd(6).WithEnd(3), "3 over [6]", true},
		"a reopening":             {open.WithEnd(3).WithoutEnd(), "0 over [6]", false},
	} {
		queued := decoded(open.withQueuedEnd(6))
		got := written(written(c.ledger).TakeUp(queued))
		if got.ends() != c.want || got.MayBeLonger() != c.mayBeLonger {
			t.Errorf("%s: the record is %+v, and should have %s", name, got, c.want)
		}
		if after := written(got.WithEnd(5)).TakeUp(queued); after.ends() != "5 over []" {
			t.Errorf("%s: the request was taken again after a correction: %+v", name, after)
		}
	}
}

func TestAQueuedOpeningThatLosesStallsTheRunAndKeepsItsStreams(t *testing.T) {
	first := RunRecord{Sequence: 1, Opened: 2, Program: "a", Streams: []string{"x"}}
	second := RunRecord{Sequence: 1, Opened: 1, Program: "b", Streams: []string{"y"}}
	queued := RunRecord{}.Queue(second.OpeningRequest())
	got := written(first).TakeUp(queued)
	if got.Program != "a" || got.Stall != OpenedTwice || len(got.Streams) != 2 || got.Merge(queued).Awaits(Open) {
		t.Errorf("the record is %+v", got)
	}
	if got := written(first).TakeUp(RunRecord{}.Queue(first.OpeningRequest())); got.Stall != NoStall {
		t.Errorf("the same opening at both sites gives %+v", got)
	}
}

func TestARestoredLedgerLosesNoCommandThatACopyHas(t *testing.T) {
	backedUp := written(RunRecord{Sequence: 1})
	ended := backedUp.WithEnd(6)
	ended.Deletion = Deletion{Step: 1, InGrace: true}
	ended = written(ended)
	if got := backedUp.TakeUp(ended); got.ends() != "6 over []" || got.Deleted() {
		t.Errorf("it should take the end up, and not the grace, which may have been withdrawn: %+v", got)
	}
	movedOn := backedUp.WithEnd(3)
	movedOn.Version.Ledger++
	if got := movedOn.TakeUp(ended); got.ends() != "6 over [3]" {
		t.Errorf("with a copy that is heard late, the record is %+v", got)
	}
	ended.Deletion.Purge()
	if got := movedOn.TakeUp(ended); !got.Purged() {
		t.Errorf("a purge was undone: %+v", got)
	}
}

// The ledger takes commands while two sites queue theirs, and copies of any age go anywhere.
func TestCopiesOfARunsRecordComeToAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ledger RunRecord
		var sites [2]RunRecord
		all := []RunRecord{{}}
		for range rapid.IntRange(1, 16).Draw(t, "steps") {
			site, n := &sites[rapid.IntRange(0, 1).Draw(t, "site")], rapid.Uint32Range(1, 3).Draw(t, "n")
			opening := RunRecord{Sequence: 1, Opened: 1, Program: fmt.Sprint(n), Streams: []string{fmt.Sprint(n)}}
			*site = decoded(rapid.SampledFrom([]RunRecord{
				site.withQueuedEnd(n), site.Queue(opening.OpeningRequest()),
				site.Merge(rapid.SampledFrom(all).Draw(t, "heard")),
			}).Draw(t, "at the site"))
			ledger = written(rapid.SampledFrom([]RunRecord{
				ledger, ledger.WithEnd(n), ledger.WithoutEnd(), ledger.TakeUp(*site),
			}).Draw(t, "in the ledger"))
			all = append(all, *site, ledger)
		}
		for _, known := range all {
			ledger = written(ledger.TakeUp(known))
		}
		merged := ledger
		for _, known := range rapid.Permutation(all).Draw(t, "order") {
			if merged = known.Merge(merged); !merged.Equal(ledger) {
				t.Fatalf("the ledger has %+v, and a copy %+v", ledger, merged)
			}
		}
	})
}

// The records are written with the keys of the release f8cda1f.
func TestRecordsOfTheLastReleaseAreMigrated(t *testing.T) {
	type fields = map[int]any
	typo := decoded(fields{10: 1, 1: 100, 4: true, 5: 30, 7: true})
	corrected := decoded(fields{10: 1, 1: 100, 11: 1, 4: true, 5: 3, 47: []fields{{1: 3, 2: 1}, {1: 30, 4: true}}})
	endedApart := decoded(fields{10: 1, 4: true, 5: 6})

	migrated := written(RunRecord{}.TakeUp(typo.Merge(decoded(corrected))))
	if migrated.ends() != "3 over []" || migrated.Corrections != 1 || migrated.EndVersion != 3 ||
		migrated.NeverReceivedByEnd() != "never_received_1" || migrated.Joins("any") {
		t.Errorf("the record is %+v", migrated)
	}
	if !migrated.Merge(typo).Equal(migrated) {
		t.Error("an old disk brings back an end that was corrected")
	}
	if got := migrated.TakeUp(endedApart); got.ends() != "6 over [3]" {
		t.Errorf("with an end that only an old disk has, the record is %+v", got)
	}
	if got := written(endedApart).TakeUp(decoded(fields{10: 1, 1: 100})); got.Opened != 100 || got.Frames != 6 {
		t.Errorf("with an opening that only an old disk has, the record is %+v", got)
	}
	mixed := decoded(fields{10: 1, 23: true, 4: true, 5: 2})
	if mixed.Stall != NumberUsedAgain || mixed.NeverReceivedByEnd() != "never_received_m0" {
		t.Errorf("a mixed run's record is %+v", mixed)
	}
	if disputed := decoded(fields{1: 100, 21: true}); disputed.Stall != OpenedTwice {
		t.Errorf("a disputed run's record is %+v", disputed)
	}
}
