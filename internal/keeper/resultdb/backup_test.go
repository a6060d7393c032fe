package resultdb_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A large ledger's full backup takes longer than a reader will wait. It must not be given up then, and begun
// again, for ever.
func TestASlowFullBackupEnds(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.archive.FullTakes.Store(int64(6 * time.Second))
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 3))
	shown, _ := k.list(t, "")
	b.archive.FullTakes.Store(0)
	b.lose()
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	k.holds(t, shown)
}

func TestAFailedIncrementalBackupNeedsNoFullOne(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0))
	k.list(t, "")
	b.archive.FullTakes.Store(int64(time.Hour))
	b.archive.Full.Store(true)
	k.fill(t, frame.SetOf(1))
	eventually(t, "a backup has failed", func() bool { return k.BackupProblem() != nil })
	b.archive.Full.Store(false)
	eventually(t, "the backup has caught up", func() bool { return k.BackupProblem() == nil })
	shown, _ := k.list(t, "")
	b.archive.FullTakes.Store(0)
	b.lose()
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	k.holds(t, shown)
}

// Readers must not go on without the backup. If the keeper and the ledger were lost then, a restore would lack
// what they had seen, and have no doubt.
func TestSlowStoresLoseNoResultThatWasShown(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0))
	k.list(t, "")
	b.archive.Hung.Store(true)
	k.fill(t, frame.Span(1, 4))
	time.AfterFunc(12*time.Second, func() { b.archive.Hung.Store(false) })
	shown, _ := k.list(t, "")
	k.stop()
	b.lose()
	k = b.open("one that remembers nothing")
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	k.holds(t, shown)
}

// hides demands that a frame's result, which the mirror has, can be neither looked up nor listed.
func (k *resultDB) hides(t *testing.T, n uint32) {
	t.Helper()
	if _, ok, err := k.Lookup(t.Context(), series.At(n)); ok || err == nil {
		t.Errorf("looking up frame %d, whose result is in no backup, gave %t and %v", n, ok, err)
	}
	err := k.List(t.Context(), 1, frame.Prompt, "", false, func(r results.Result, _ string) error {
		if r.Key.N == n {
			t.Errorf("frame %d is listed, and its result is in no backup", n)
		}
		return nil
	})
	if err == nil {
		t.Errorf("a listing ended in good order without frame %d", n)
	}
}

// A backup needs the packs that are only in the ledger. When the ledger was lost before one had been
// read, its results must not be shown, or the restore would refuse to go on without them.
func TestALedgerThatIsLostDuringABackupIsRestoredWithoutDoubt(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 3))
	k.list(t, "")
	k.link.unreadable.Store(true)
	k.fill(t, frame.Span(3, 12))
	eventually(t, "a backup has failed for want of a pack", func() bool { return k.BackupProblem() != nil })
	k.fill(t, frame.SetOf(12))
	b.lose()
	k.hides(t, 12)
	k.link.unreadable.Store(false)
	if r, err := b.restore(t, k, results.Evidence{}); err != nil || r.Results < 3 || r.Results > 12 {
		t.Fatal(r, err)
	}
	retry(t, k.Problem)
	k.fill(t, frame.SetOf(12))
}

// The restored ledger lacks such a backup's results, so their frames are processed again.
func TestABackupThatIsStoredAfterARestoreHasBegunShowsNothing(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0))
	shown, _ := k.list(t, "")
	b.archive.Full.Store(true)
	k.fill(t, frame.SetOf(1))
	eventually(t, "a backup has failed", func() bool { return k.BackupProblem() != nil })
	b.lose()
	eventually(t, "the keeper is ready for a restore", func() bool { return !k.PrepareRestore().Working })
	fetched := b.archive.Backups()
	b.archive.Full.Store(false)
	eventually(t, "the backup is stored", func() bool { return k.BackupProblem() == nil })
	k.hides(t, 1)
	_, err := b.restore(t, k, results.Evidence{Backups: fetched})
	check(t, err)
	k.holds(t, shown)
}

// Only a deletion can make room in stores that are all full.
func TestARunCanBeDeletedWhileBackupsFail(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	b.archive.Full.Store(true)
	k.fill(t, frame.SetOf(0))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := k.ChangeDeletion(ctx, 1, func(d *inventory.Deletion) { d.Purged = true }); err == nil {
		t.Error("a deletion was acknowledged that is in no backup")
	}
	eventually(t, "the run is purged", func() bool { return k.StoredRun(1).Purged() })
}

// To make room, a run must first be read and archived. A keeper that has restarted beside full stores must still
// show it.
func TestResultsThatTheStoresHaveBackedUpNeedNoNewBackup(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 12))
	shown, _ := k.list(t, "")
	check(t, k.begin(t.Context(), 2))
	b.archive.Full.Store(true)
	unshown := attempt(0, "first")
	unshown.Key.Run = 2
	k.commit(t, unshown)
	b.drained()
	k.stop()

	k = b.loaded("a")
	if listed, _ := k.list(t, ""); !slices.Equal(listed, shown) {
		t.Errorf("%d of %d results are listed", len(listed), len(shown))
	}
	eventually(t, "a backup has failed", func() bool { return k.BackupProblem() != nil })
	if _, ok, err := k.Lookup(t.Context(), unshown.Key); ok || err == nil {
		t.Errorf("looking up a result that is in no backup gave %t and %v", ok, err)
	}
	check(t, k.AwaitPassBackup(t.Context(), 1, frame.Prompt)) // bug 3984
	if k.AwaitPassBackup(t.Context(), 2, frame.Prompt) == nil {
		t.Error("a pass is vouched for whose result is in no backup")
	}
}

// noPacks is an archive that takes none.
type noPacks struct{ results.Archive }

func (noPacks) PutHere(context.Context, frame.Key, []byte) error { return errCut }

// A restored ledger uses again the numbers of packs that no backup named. A keeper must not take the new pack for
// the one that it had stored.
func TestAPackWhoseNumberIsUsedAgainIsBackedUp(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	before := b.archive.Backups()
	b.archive.Dark.Store(true)
	b.archive.Full.Store(true)
	k.fill(t, frame.SetOf(0))
	eventually(t, "the pack and its index are stored", func() bool { return len(b.archive.Copies()) == 2 })
	k.link.cut.Store(true)
	b.lose()

	other := openResultDB(b, filepath.Join(b.dir, "other"), b.client(), noPacks{&b.archive}, tiny)
	_, err := b.restore(t, other, results.Evidence{Backups: before})
	check(t, err)
	b.archive.Forked.Store(true)
	other.fill(t, frame.SetOf(1))
	eventually(t, "the result is packed and indexed", func() bool { return b.keys("packs/") == 2 })
	other.stop()
	k.link.cut.Store(false)
	eventually(t, "the keeper follows the restored ledger", func() bool { return k.done().Has(1) })
	b.archive.Full.Store(false)
	eventually(t, "the backup is stored", func() bool { return k.BackupProblem() == nil })
	shown, _ := k.list(t, "")

	b.lose()
	_, err = b.restore(t, k, results.Evidence{})
	check(t, err)
	b.loaded("one that remembers nothing").holds(t, shown)
}

// countedPacks is an archive that counts the packs that are put in it for a backup's sake.
type countedPacks struct {
	results.Archive
	puts atomic.Int32
}

func (c *countedPacks) PutHere(ctx context.Context, key frame.Key, data []byte) error {
	c.puts.Add(1)
	return c.Archive.PutHere(ctx, key, data)
}

// Bug 511. While a site is dark, the packs stay in the ledger, and a keeper must not store them all again before
// it shows anything new.
func TestARestartedKeeperStoresOnlyThePacksThatTheStoresLack(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.archive.Dark.Store(true)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 40))
	eventually(t, "all is packed and indexed", func() bool { return b.keys("m/run/1/prompt/log/")+b.keys("m/run/1/prompt/summary/") == 0 })
	retry(t, func() error { return k.begin(t.Context(), 2) }) // which waits for a backup
	k.stop()
	b.archive.Destroy(b.archive.Copies()[0])

	stores := &countedPacks{Archive: &b.archive}
	k = openResultDB(b, filepath.Join(b.dir, "a"), b.client(), stores, tiny)
	eventually(t, "the first backup is stored", func() bool { return !k.FirstBackupPending() && k.BackupProblem() == nil })
	if puts := stores.puts.Load(); puts != 1 {
		t.Errorf("the stores lacked 1 of %d objects, and were given %d", b.keys("packs/"), puts)
	}
	shown, _ := k.list(t, "")
	b.lose()
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	b.loaded("one that remembers nothing").holds(t, shown)
}

func TestTheFirstBackupIsPendingUntilItIsStoredOrFails(t *testing.T) {
	t.Parallel()
	for _, full := range []bool{false, true} {
		b := newBed(t)
		b.archive.Hung.Store(true)
		b.archive.Full.Store(full)
		k := b.loaded("a")
		if !k.FirstBackupPending() {
			t.Error("a keeper whose stores hang has no backup pending")
		}
		b.archive.Hung.Store(false)
		eventually(t, "the backup has ended", func() bool { return !k.FirstBackupPending() })
	}
}

// Bug 867. While a site is dark, the other's stores have the only copies of the backups, and of the packs that they name.
func TestEmptiedStoresGetTheirBackupAndItsPacksAgain(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.archive.Dark.Store(true)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 30))
	eventually(t, "all is packed and indexed", func() bool { return b.keys("m/run/1/prompt/log/")+b.keys("m/run/1/prompt/summary/") == 0 })
	retry(t, func() error { return k.begin(t.Context(), 2) }) // which waits for a backup
	shown, _ := k.list(t, "")

	packs := b.archive.Copies()
	for _, c := range packs {
		b.archive.Destroy(c)
	}
	b.archive.DestroyBackup("a", 0)
	eventually(t, "the packs are back", func() bool {
		k.StoreEmptied(t.Context())
		return len(b.archive.Copies()) == len(packs)
	})
	k.stop()
	b.lose()
	k = b.open("one that remembers nothing")
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	k.holds(t, shown)
}

// Bug 3045.
func TestARestoreBesideFullStoresShowsWhatItBroughtBack(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 3))
	shown, _ := k.list(t, "")
	b.archive.Full.Store(true)
	b.lose()
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	retry(t, k.Problem)
	if got, _ := k.list(t, ""); !slices.Equal(got, shown) {
		t.Fatalf("the results are %+v, and were %+v", got, shown)
	}
	k.fill(t, frame.SetOf(3))
	k.hides(t, 3)

	// The restore may have taken its last backup from the one store that is now emptied.
	b.lose()
	standing := k.PrepareRestore()
	_, err = b.restore(t, k, results.Evidence{
		Quorum: 2, Enlisted: map[string]results.Marks{"emptied": nil},
		Seen: []results.Marks{standing.Seen}, Stored: map[string]results.Marks{"a": standing.Stored},
	})
	if !errors.Is(err, results.ErrRefused) {
		t.Fatalf("a second restore says: %v", err)
	}
}
