package resultdb_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func (k *resultDB) refuses(t *testing.T) {
	t.Helper()
	eventually(t, "the ledger is refused", func() bool { return errors.Is(k.Problem(), results.ErrBackwards) })
	if _, err := k.Commit(t.Context(), attempt(999, "any")); err == nil {
		t.Fatal("a keeper committed in a ledger that it refuses")
	}
}

func TestRolledBackLedgerIsRefused(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k, restarted := b.keeper("a"), b.keeper("b")
	k.fill(t, frame.Span(0, 2))
	backup := filepath.Join(b.dir, "backup")
	b.offline(func(dir string) { check(t, os.CopyFS(backup, os.DirFS(dir))) })
	k.fill(t, frame.Span(2, 5))
	eventually(t, "both have seen all", func() bool { return restarted.done().Len() == 5 })
	restarted.stop()
	k.link.cut.Store(true)
	b.offline(func(dir string) { check(t, errors.Join(os.RemoveAll(dir), os.Rename(backup, dir))) })

	// A keeper that knows no better takes the revision far past what the others saw, and writes packs of its own.
	b.archive.Forked.Store(true)
	b.keeper("ignorant").fill(t, frame.Span(10, 60))
	k.link.cut.Store(false)
	k.refuses(t)
	if !k.done().Equal(frame.Span(0, 5)) {
		t.Fatalf("the keeper showed results 0-4, and now %v", k.done())
	}
	restarted = b.open("b")
	if restarted.refuses(t); restarted.Loaded() {
		t.Fatal("a restarted keeper answers from a ledger that lacks what it showed")
	}
}

// A keeper that was dark when the lost writes were made cannot tell by itself.
func TestALedgerThatOneKeeperKnowsToBeRolledBackIsClosedToAll(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0)) // so the old ledger has its identity
	backup := filepath.Join(b.dir, "backup")
	b.offline(func(dir string) { check(t, os.CopyFS(backup, os.DirFS(dir))) })
	k.fill(t, frame.Span(1, 5))
	b.offline(func(dir string) { check(t, errors.Join(os.RemoveAll(dir), os.Rename(backup, dir))) })
	k.refuses(t)
	b.open("dark meanwhile").refuses(t)
}

// The keepers that saw the lost writes may be slow, stopped or replaced. Their backups say what they showed.
func TestARolledBackLedgerIsRefusedThoughNoKeeperRemembers(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0))
	backup := filepath.Join(b.dir, "backup")
	b.offline(func(dir string) { check(t, os.CopyFS(backup, os.DirFS(dir))) })
	k.fill(t, frame.Span(1, 5))
	k.list(t, "")
	k.stop()
	b.offline(func(dir string) { check(t, errors.Join(os.RemoveAll(dir), os.Rename(backup, dir))) })

	dark := b.open("dark meanwhile")
	eventually(t, "the ledger is judged", func() bool { return dark.Loaded() || errors.Is(dark.Problem(), results.ErrBackwards) })
	if dark.Loaded() {
		t.Fatal("a keeper took up a ledger that lacks results which were shown")
	}
	eventually(t, "the ledger is closed to all", func() bool { return b.keys(results.Mirrored+"closed") == 1 })
}

// The old ledger lacks nothing that was ever shown of it, so only the restored one's backups speak against it.
func TestALedgerThatWasReplacedIsRefused(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 2))
	k.list(t, "")
	old := filepath.Join(b.dir, "old")
	b.offline(func(dir string) { check(t, os.Rename(dir, old)) })
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	retry(t, k.Problem)
	k.fill(t, frame.Span(2, 5))
	k.list(t, "")
	k.stop()
	b.offline(func(dir string) { check(t, errors.Join(os.RemoveAll(dir), os.Rename(old, dir))) })

	dark := b.open("dark meanwhile")
	eventually(t, "the ledger is judged", func() bool { return dark.Loaded() || errors.Is(dark.Problem(), results.ErrBackwards) })
	if dark.Loaded() {
		t.Fatal("a keeper took up a ledger that another was restored in place of")
	}
	eventually(t, "the ledger is closed to all", func() bool { return b.keys(results.Mirrored+"closed") == 1 })
}

func TestEmptyLedgerIsRefused(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 2))
	b.offline(func(dir string) { check(t, os.RemoveAll(dir)) })
	k.refuses(t)
	if n := b.keys(""); n > 0 {
		t.Fatalf("the keeper wrote %d keys in the empty ledger", n)
	}
}

// A keeper that was dark must not begin a new ledger then, which the keeper that knows the old one would refuse
// for good.
func TestAnEmptyLedgerIsRefusedThoughItNeverHadAResult(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.keeper("a").stop()
	b.lose()
	dark := b.open("dark meanwhile")
	eventually(t, "the ledger is judged", func() bool { return dark.Loaded() || errors.Is(dark.Problem(), results.ErrBackwards) })
	if dark.Loaded() {
		t.Fatal("a keeper began a new ledger beside the backups of a lost one")
	}
}

// slowStores is an archive that answers its first question about backups only after something else has happened.
type slowStores struct {
	results.Archive
	asked           atomic.Int32
	waiting, answer chan struct{}
}

func (s *slowStores) Shown(ctx context.Context) ([]results.Marks, []string) {
	if s.asked.Add(1) == 1 {
		close(s.waiting)
		clock.Await(ctx, s.answer)
		return s.Archive.Shown(ctx)
	}
	<-ctx.Done() // so that the keeper stays with what it made of the first answer
	return nil, nil
}

// At a cluster's first start, one keeper may begin the ledger and back it up just after another has found it empty.
func TestALedgerThatHasJustBeenBegunIsNotCalledLost(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	stores := &slowStores{Archive: &b.archive, waiting: make(chan struct{}), answer: make(chan struct{})}
	late := openResultDB(b, filepath.Join(b.dir, "late"), b.client(), stores, tiny)
	<-stores.waiting
	b.keeper("a")
	close(stores.answer)
	eventually(t, "the keeper reads the ledger again", func() bool { return stores.asked.Load() > 1 })
	if err := late.Problem(); errors.Is(err, results.ErrBackwards) {
		t.Error(err)
	}
}

// A member that answered a check by itself might be behind, and would make a keeper close a sound ledger.
func TestACheckOfTheLedgerNeedsAMajority(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	ledger := resultdb.NewEtcd(b.direct, "test")
	if empty, _, err := ledger.Write(t.Context(), results.CheckEmpty()); !empty {
		t.Fatal(err)
	}
	_, err := b.direct.MemberAdd(t.Context(), []string{"unix://never-started:1"}) // so that one member is no majority
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, _, err := ledger.Write(ctx, results.CheckEmpty()); err == nil {
		t.Error("a member answered a check without a majority")
	}
}

func TestDamagedMemoryDoesNotStopKeeper(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0))
	k.stop()
	file := filepath.Join(b.dir, "a", resultdb.MemoryFile)
	data, err := os.ReadFile(file)
	check(t, err)
	data[len(data)-1] ^= 0x10
	check(t, os.WriteFile(file, data, 0o600))
	check(t, os.Mkdir(file+".new", 0o700)) // fails every save, as a full disk would
	b.keeper("a").fill(t, frame.SetOf(1))
}

// Keepers that know nothing of a lost history use its packs' numbers again, and the stores keep both.
func TestPacksOfALostHistoryAreNotRead(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 30))
	b.drained()
	k.stop()
	b.offline(func(dir string) { check(t, os.RemoveAll(dir)) })
	b.archive.Forked.Store(true)

	b.keeper("ignorant").fill(t, frame.Span(100, 130))
	b.drained()
	listed, _ := b.keeper("new").list(t, "")
	var want []results.Result
	for n := range frame.Span(100, 130).All() {
		want = append(want, attempt(n, "first"))
	}
	if !slices.EqualFunc(listed, want, func(got, want results.Result) bool { return offered(got) == want }) {
		t.Fatalf("the ledger has results 100-129, and these are listed: %+v", listed)
	}
}
