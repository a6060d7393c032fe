package resultdb_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestRacingKeepersGetOneResult(t *testing.T) {
	t.Parallel()
	const frames = 300
	b := newBed(t)
	keepers := []*resultDB{b.keeper("a"), b.keeper("b"), b.keeper("c")}
	var wins [frames]atomic.Int32
	var winners [frames]atomic.Value
	var racers sync.WaitGroup
	for i := range 2 * len(keepers) { // two attempts at each keeper
		for lane := range uint32(20) {
			racers.Go(func() {
				for n := lane; n < frames; n += 20 {
					if r := attempt(n, fmt.Sprint("try-", i)); keepers[i%len(keepers)].commit(t, r) {
						wins[n].Add(1)
						winners[n].Store(r)
					}
				}
			})
		}
	}
	racers.Wait()
	b.drained()
	for _, k := range append(keepers, b.keeper("new")) {
		for n := range uint32(frames) {
			got, ok, err := k.Lookup(t.Context(), series.At(n))
			if wins[n].Load() != 1 || !ok || err != nil || offered(got) != winners[n].Load() {
				t.Fatalf("frame %d was won %d times, by %+v, and reads %+v, %v", n, wins[n].Load(), winners[n].Load(), got, err)
			}
		}
	}
}

func TestCommitWithUnknownOutcomeWinsWhenRepeated(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k, other := b.keeper("a"), b.keeper("b")
	cutAfterWriting := func(txn results.Txn) bool {
		if !strings.Contains(txn.Then[0].Key, "/log/") {
			return false
		}
		k.link.cut.Store(true)
		_, _, _ = k.link.Ledger.Write(t.Context(), txn)
		return true
	}
	k.link.write.Store(&cutAfterWriting)
	if won, err := k.Commit(t.Context(), attempt(0, "mine")); won || err == nil {
		t.Fatalf("a keeper that was cut off says won=%v, %v", won, err)
	}
	b.drained()
	k.link.write.Store(nil)
	k.link.cut.Store(false)

	again := attempt(0, "mine")
	again.Committed = 0
	if !k.commit(t, again) || !other.commit(t, again) || k.commit(t, attempt(0, "another")) {
		t.Fatal("the attempt whose reply was lost is not the one winner")
	}
}

func TestLateCommitLosesAfterTrim(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k, slow := b.keeper("a"), b.keeper("slow")
	// Else the held write may carry the keeper's first word, and be void once its session lapses.
	eventually(t, "both keepers are live", func() bool { return b.keys("m/live/") == 2 })
	held := make(chan results.Txn, 1)
	hold := func(txn results.Txn) bool {
		if strings.Contains(txn.Then[0].Key, "/log/") && len(held) == 0 {
			held <- txn
			slow.link.cut.Store(true)
		}
		return slow.link.cut.Load()
	}
	slow.link.write.Store(&hold)
	if _, err := slow.Commit(t.Context(), attempt(3, "late")); err == nil {
		t.Fatal("a commit that never left was decided")
	}
	k.fill(t, frame.Span(0, 30).Without(1)) // a gap must not stop packing
	b.drained()

	k.stop() // so that the next keeper finds the late entry in the ledger
	if made, _, err := slow.link.Ledger.Write(t.Context(), <-held); !made {
		t.Fatalf("the late transaction did not land: %v", err)
	}
	for _, k := range []*resultDB{b.keeper("new"), b.keeper("a")} {
		got, _, err := k.Lookup(t.Context(), series.At(3))
		if listed, _ := k.list(t, ""); err != nil || offered(got) != attempt(3, "first") || len(listed) != 29 {
			t.Fatalf("after a late commit there are %d results, and frame 3 has %+v, %v", len(listed), got, err)
		}
	}
}

func TestListingResumesAcrossPackingAndKeepers(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.archive.Dark.Store(true)
	k, other := b.keeper("a"), b.keeper("b")
	var followed []results.Result
	following, enough := make(chan error), errors.New("enough")
	go func() {
		following <- other.List(t.Context(), 1, frame.Prompt, "", true, func(r results.Result, _ string) error {
			if followed = append(followed, r); len(followed) == 50 {
				return enough
			}
			return nil
		})
	}()
	k.fill(t, frame.Span(25, 50))
	k.fill(t, frame.Span(0, 25))
	if err := <-following; !errors.Is(err, enough) {
		t.Fatal(err)
	}
	_, cursors := k.list(t, "")
	resumes := func(k *resultDB) {
		for i, cursor := range cursors {
			if rest, _ := k.list(t, cursor); !slices.Equal(rest, followed[i+1:]) {
				t.Fatalf("after result %d come %d results, or in another order", i, len(rest))
			}
		}
	}

	eventually(t, "the log is packed", func() bool { return b.keys("m/run/1/prompt/log/") == 0 })
	resumes(b.keeper("while-dark"))
	b.archive.Dark.Store(false)
	b.drained()
	resumes(b.keeper("afterwards"))
	if got := k.Latest(1, frame.Prompt, 1); !slices.Equal(got, followed[49:]) {
		t.Fatalf("the latest result is %+v", got)
	}
	if err := k.List(t.Context(), 1, frame.Prompt, "-1", false, nil); !errors.Is(err, results.ErrCursor) {
		t.Fatalf("a bad cursor gives %v", err)
	}
}

func TestForgottenRunStaysForgotten(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.archive.Dark.Store(true)
	k, other := b.keeper("a"), b.keeper("b")
	check(t, k.begin(t.Context(), 10))
	k.fill(t, frame.Span(0, 12))
	forgetFirst := func(txn results.Txn) bool {
		if strings.Contains(txn.Then[0].Key, "/log/") {
			retry(t, func() error { return k.Forget(t.Context(), 1) })
		}
		return false
	}
	other.link.write.Store(&forgetFirst)
	other.changed.Clear()
	if won, err := other.Commit(t.Context(), attempt(40, "late")); won || !errors.Is(err, results.ErrForgotten) {
		t.Fatalf("a commit that raced the deletion gives %v, %v", won, err)
	}
	other.link.write.Store(nil) // or a write that is made as the test ends would retry under its cancelled context
	if err := b.loaded("new").begin(t.Context(), 1); !errors.Is(err, results.ErrForgotten) {
		t.Fatalf("beginning the pass again gives %v", err)
	}
	eventually(t, "the deletion is told", func() bool { _, ok := other.changed.Load(frame.Series{Run: 1, Pass: frame.Prompt}); return ok })
	for _, db := range []*resultDB{other, b.loaded("newer")} {
		if !slices.Equal(db.Runs(), []uint64{10}) || !db.done().Equal(frame.Span(0, 12)) {
			t.Fatalf("the runs are %v, and the purged one has the results %s", db.Runs(), db.done())
		}
		for n := range uint32(12) {
			if _, found, err := db.Lookup(t.Context(), series.At(n)); !found {
				t.Fatalf("result %d did not outlast the purge: %v", n, err)
			}
		}
	}
}

func TestFirstPassWins(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	var winners [3]results.Pass
	var racers sync.WaitGroup
	for i, k := range []*resultDB{b.keeper("a"), b.keeper("b"), b.keeper("c")} {
		racers.Go(func() {
			retry(t, func() (err error) {
				winners[i], _, err = k.Begin(t.Context(), results.Pass{Run: 2, Name: "again", PassSpec: client.PassSpec{Program: fmt.Sprint("\xff", i), Frames: frame.Span(3, 9)}})
				return err
			})
		})
	}
	racers.Wait()
	passes := b.keeper("new").Passes(2)
	for _, w := range winners {
		if len(passes) != 1 || w.Program != passes[0].Program || !w.Frames.Intersect(frame.Span(0, 5)).Equal(frame.Span(3, 5)) {
			t.Fatalf("one keeper was given %+v, and the run has %+v", w, passes)
		}
	}
}

// Each repeat comes at once to the other keeper, whose mirror may not show the pass yet.
func TestOnlyTheFirstToBeginAPassIsToldThatItDid(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	keepers := []*resultDB{b.keeper("a"), b.keeper("b")}
	for run := range uint64(5) {
		var began [2]bool
		for i, k := range keepers {
			retry(t, func() error {
				_, fresh, err := k.Begin(t.Context(), results.Pass{Run: 2 + run, Name: "again"})
				began[i] = began[i] || fresh
				return err
			})
		}
		if began != [2]bool{true, false} {
			t.Fatalf("the two calls began the pass: %v", began)
		}
	}
}

func (k *resultDB) claim(t *testing.T, frames frame.Set) frame.Set {
	t.Helper()
	var keys, won []frame.Key
	for n := range frames.All() {
		keys = append(keys, series.At(n))
	}
	retry(t, func() (err error) {
		won, err = k.Claim(t.Context(), keys)
		return err
	})
	var set frame.Set
	for _, key := range won {
		set = set.With(key.N)
	}
	return set
}

func (k *resultDB) sees(t *testing.T, mine, others frame.Set) {
	t.Helper()
	retry(t, func() error {
		if m, o := k.Claims(series); !m.Equal(mine) || !o.Equal(others) {
			return fmt.Errorf("claims are mine %v, others %v; want %v, %v", m, o, mine, others)
		}
		return nil
	})
}

func TestClaims(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k, other := b.keeper("a"), b.keeper("b")
	k.fill(t, frame.SetOf(0))
	if won := k.claim(t, frame.Span(0, 6)); !won.Equal(frame.Span(1, 6)) {
		t.Fatalf("won %v, where 0 is done", won)
	}
	if won := other.claim(t, frame.Span(4, 8)); !won.Equal(frame.Span(6, 8)) || other.Claimant(series.At(4)) != "a" {
		t.Fatalf("won %v, where another has 1-5", won)
	}
	k.fill(t, frame.SetOf(1))
	k.Unclaim([]frame.Key{series.At(2)})
	other.sees(t, frame.Span(6, 8), frame.Span(3, 6))
	eventually(t, "both keepers are live", func() bool { return b.keys("m/live/") == 2 })

	k.link.cut.Store(true)
	other.sees(t, frame.Span(6, 8), nil)
	eventually(t, "the cut is reported", func() bool { return k.Problem() != nil && b.keys("m/live/") == 1 })
	if got, ok, err := k.Lookup(t.Context(), series.At(1)); !ok || offered(got) != attempt(1, "first") {
		t.Fatalf("cut off, a keeper reads %+v, %v", got, err)
	}
	other.claim(t, frame.SetOf(3))

	k.link.cut.Store(false)
	k.sees(t, nil, frame.SetOf(3, 6, 7))
	if won := k.claim(t, frame.Span(3, 6)); !won.Equal(frame.Span(4, 6)) {
		t.Fatalf("with a new session, won %v", won)
	}
}

func TestAbandonedClaimIsGivenBack(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k, other := b.keeper("a"), b.keeper("b")
	ctx, cancel := context.WithCancel(t.Context())
	returned := make(chan struct{})
	giveUp := func(txn results.Txn) bool {
		if strings.Contains(txn.Then[0].Key, "/claim/") {
			cancel()
			<-returned
		}
		return false
	}
	k.link.write.Store(&giveUp)
	_, err := k.Claim(ctx, []frame.Key{series.At(0)})
	close(returned)
	if err == nil {
		t.Fatal("the claim was answered before it was written")
	}
	eventually(t, "the claim lands", func() bool { _, ok := other.changed.Load(series); return ok })
	other.sees(t, nil, nil)
	k.sees(t, nil, nil)
}

func TestMirrorSurvivesRestartAndCompaction(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k, away := b.keeper("a"), b.keeper("away")
	away.link.cut.Store(true)
	k.fill(t, frame.Span(0, 10))
	b.offline(func(string) { time.Sleep(100 * time.Millisecond) })
	k.fill(t, frame.Span(10, 20))
	resp, err := b.direct.Get(t.Context(), "any")
	check(t, err)
	_, err = b.direct.Compact(t.Context(), resp.Header.Revision)
	check(t, err)
	away.link.cut.Store(false)
	eventually(t, "the keeper that was away has caught up, and says so", func() bool {
		_, told := away.changed.Load(series)
		return told && away.done().Equal(frame.Span(0, 20))
	})
}

// A keeper whose mirror is behind must not deny a result that another keeper has shown.
func TestAMirrorThatIsBehindDeniesNoResult(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k, other := b.keeper("a"), b.keeper("b")
	isCommitted := func(n uint32) (committed bool, err error) {
		_, committed, err = k.LookupInLedger(t.Context(), series.At(n))
		return committed, err
	}

	k.link.cut.Store(true)
	other.fill(t, frame.SetOf(0))
	other.list(t, "")
	if committed, err := isCommitted(0); !committed && err == nil {
		t.Fatal("a keeper denies a result that another has shown")
	}

	k.link.cut.Store(false)
	for n, want := range []bool{true, false} {
		retry(t, func() error {
			committed, err := isCommitted(uint32(n))
			if err == nil && committed != want {
				t.Fatalf("frame %d is committed: %t, want %t", n, committed, want)
			}
			return err
		})
	}
}
