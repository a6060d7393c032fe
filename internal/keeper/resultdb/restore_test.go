package resultdb_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
)

func (b *bed) lose() {
	b.offline(func(dir string) { check(b, os.RemoveAll(dir)) })
}

// restore has a keeper that refuses the empty ledger restore it.
func (b *bed) restore(t *testing.T, k *resultDB, e results.Evidence) (client.Restored, error) {
	t.Helper()
	eventually(t, "the ledger is refused", func() bool { return errors.Is(k.Problem(), results.ErrBackwards) })
	if e.Backups == nil {
		e.Backups = b.archive.Backups()
	}
	return k.Restore(t.Context(), func() (results.Evidence, error) {
		k.PrepareRestore()
		return e, nil
	})
}

// holds demands these results, in this order, and that none can be replaced and more can be added.
func (k *resultDB) holds(t *testing.T, want []results.Result) {
	t.Helper()
	retry(t, k.Problem)
	if got, _ := k.list(t, ""); !slices.Equal(got, want) {
		t.Fatalf("%d results are listed, and should be these %d:\n%+v\n%+v", len(got), len(want), got, want)
	}
	for _, r := range want {
		if k.commit(t, attempt(r.Key.N, "second")) {
			t.Fatalf("frame %d got a second result", r.Key.N)
		}
	}
}

// While a site is dark, packs stay in the ledger, and are lost with it.
func TestTheStoresAloneRestoreALedger(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 30))
	b.drained()
	b.archive.Dark.Store(true)
	k.fill(t, frame.Span(30, 60))
	failure := attempt(60, "first")
	failure.Failed, failure.Error = true, "the constants are missing"
	k.commit(t, failure)
	check(t, k.Forget(t.Context(), 7))
	check(t, k.ChangeControl(t.Context(), 2, frame.Prompt, func(c *results.Control) { c.Paused = true }))
	shown, _ := k.list(t, "")
	k.stop()
	if _, err := k.Restore(t.Context(), nil); !errors.Is(err, results.ErrRefused) {
		t.Fatalf("a ledger in use was restored over: %v", err)
	}
	b.lose()

	k = b.open("one that remembers nothing")
	k.refuses(t)
	if n := b.keys(""); n > 0 {
		t.Fatalf("a keeper began a new ledger, with %d keys, beside stores that hold results", n)
	}
	if r, err := b.restore(t, k, results.Evidence{}); err != nil || r.Results != 61 || r.Doubts != nil {
		t.Fatal(r, err)
	}
	k.holds(t, shown)
	if !k.Control(2, frame.Prompt).Paused || len(k.Passes(2)) > 0 {
		t.Error("a pass that was paused before it began is no longer so")
	}
	if err := k.begin(t.Context(), 7); !errors.Is(err, results.ErrForgotten) {
		t.Errorf("a deleted run came back: %v", err)
	}
	if _, err := k.Restore(t.Context(), nil); !errors.Is(err, results.ErrRefused) {
		t.Fatalf("the ledger was restored twice: %v", err)
	}

	// The archive panics if a number is given other bytes.
	b.archive.Dark.Store(false)
	k.fill(t, frame.Span(61, 70))
	b.drained()
	all, _ := k.list(t, "")

	// The first keeper's backups reach a higher revision than any of the restored ledger, which has replaced them.
	b.lose()
	if r, err := b.restore(t, k, results.Evidence{}); err != nil || r.Results != 70 {
		t.Fatal(r, err)
	}
	k.holds(t, all)
	b.open("a").holds(t, all)
}

// The results of a pack that no store has cannot be read. They must neither be left out in silence, nor be made again.
func TestARestoreThatMeetsALostPackForgetsNoResult(t *testing.T) {
	t.Parallel()
	for name, dark := range map[string]bool{"an archived pack": false, "a pack that was lost with the ledger too": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBed(t)
			b.archive.Dark.Store(dark)
			k := b.keeper("a")
			k.fill(t, frame.Span(0, 30))
			eventually(t, "all is packed", func() bool { return b.keys("m/run/1/prompt/log/") == 0 })
			if !dark {
				b.drained()
			}
			k.fill(t, frame.SetOf(30)) // so that the backup which lets it be shown has the packs
			shown, _ := k.list(t, "")
			k.stop()
			b.lose()
			first := slices.MinFunc(b.archive.Copies(), func(a, b frame.Copy) int { return a.Key.Compare(b.Key) })
			pack, err := b.archive.Get(t.Context(), first.Key, first.Sum)
			check(t, err)
			b.archive.Destroy(first)

			k = b.open("one that remembers nothing")
			if _, err := b.restore(t, k, results.Evidence{}); !errors.Is(err, results.ErrRefused) || !strings.Contains(err.Error(), first.Key.String()) {
				t.Fatalf("%s is lost, and the restore says: %v", first.Key, err)
			}
			if r, err := b.restore(t, k, results.Evidence{AcceptLoss: true}); err != nil || len(r.Doubts) != 1 {
				t.Fatal(r, err)
			}
			retry(t, k.Problem)
			for _, r := range shown {
				if won, _ := k.Commit(t.Context(), attempt(r.Key.N, "second")); won {
					t.Fatalf("frame %d got a second result", r.Key.N)
				}
			}
			if r, _, err := k.Lookup(t.Context(), series.At(0)); err == nil {
				t.Errorf("a result of the lost pack reads %+v", r)
			}
			if k.List(t.Context(), 1, frame.Prompt, "", false, func(results.Result, string) error { return nil }) == nil {
				t.Error("a listing without the lost pack passes for whole")
			}
			check(t, b.archive.PutHere(t.Context(), first.Key, pack))
			k.holds(t, shown)
		})
	}
}

// Most messages end at 64 MiB. Package store has the test of a store that is given such a backup.
func TestAKeeperMakesAndRestoresABackupOfOver64MiB(t *testing.T) {
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 30))
	constants := map[uint64]string{}
	for run := uint64(2); run < 2+370; run++ {
		noise := make([]byte, 180*frame.KiB) // which does not deflate
		rand.Read(noise)
		constants[run] = base64.StdEncoding.EncodeToString(noise)
		pass := results.Pass{Run: run, Name: frame.Prompt, PassSpec: client.PassSpec{Parameters: map[string]string{"constants": constants[run]}}}
		retry(t, func() error { _, _, err := k.Begin(t.Context(), pass); return err })
	}
	shown, _ := k.list(t, "")
	k.stop()

	k = b.open("b") // which begins with a full backup
	var backups [][]byte
	eventually(t, "there is a backup of over 64 MiB", func() bool {
		backups = b.archive.Backups("b")
		return slices.ContainsFunc(backups, func(data []byte) bool { return len(data) > 64*frame.MiB })
	})
	k.stop()
	b.lose()

	k = b.open("one that remembers nothing")
	_, err := b.restore(t, k, results.Evidence{Backups: backups})
	check(t, err)
	eventually(t, "the restored ledger is read and backed up", func() bool {
		return k.List(t.Context(), 1, frame.Prompt, "", false, func(results.Result, string) error { return nil }) == nil
	})
	k.holds(t, shown)
	for run, want := range constants {
		if passes := k.Passes(run); len(passes) != 1 || passes[0].Parameters["constants"] != want {
			t.Fatalf("run %d has lost its pass, or its parameters", run)
		}
	}
}

func TestNothingIsShownBeforeItIsBackedUp(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0))
	k.list(t, "")
	b.archive.Hung.Store(true)
	k.fill(t, frame.SetOf(1))

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, ok, err := k.Lookup(ctx, series.At(0)); !ok {
		t.Errorf("a result that is backed up was held back: %v", err)
	}
	_, _, looked := k.Lookup(ctx, series.At(1))
	listed := k.List(ctx, 1, frame.Prompt, "1", false, func(results.Result, string) error { return nil })
	if looked == nil || listed == nil {
		t.Errorf("a result was shown that no store has: %v, %v", looked, listed)
	}

	// Stores that fail end the wait, but with an error.
	b.archive.Full.Store(true)
	b.archive.Hung.Store(false)
	k.hides(t, 1)
	if _, ok, err := k.Lookup(t.Context(), series.At(0)); !ok {
		t.Errorf("a result that is backed up was held back: %v", err)
	}
	b.archive.Full.Store(false)
	eventually(t, "the backup has caught up", func() bool { return k.BackupProblem() == nil })
	shown, _ := k.list(t, "")
	b.lose()
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	k.holds(t, shown)
}

func TestARestoreSaysWhatItMayLose(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	for n := range uint32(5) {
		k.fill(t, frame.SetOf(n))
		k.list(t, "") // so each has a backup of its own
	}
	shown, _ := k.list(t, "")
	b.lose()
	whole := b.archive.Backups()
	b.archive.DestroyBackup("a", len(whole)-2)

	for doubt, e := range map[string]results.Evidence{
		"b does not answer": {Backups: whole, Doubts: []string{"b does not answer"}},
		"new or were emptied (s), and keepers have restarted (b)": {
			Backups: whole, Quorum: 1,
			Enlisted: map[string]results.Marks{"s": nil}, Stored: map[string]results.Marks{"b": nil},
		},
		"a backup that s was told of": {Enlisted: map[string]results.Marks{"s": k.PrepareRestore().Stored}},
		"a has seen writes":           {},
	} {
		if _, err := b.restore(t, k, e); !errors.Is(err, results.ErrRefused) || !strings.Contains(err.Error(), doubt) {
			t.Fatalf("the restore did not say %q: %v", doubt, err)
		}
	}
	r, err := b.restore(t, k, results.Evidence{AcceptLoss: true})
	if err != nil || len(r.Doubts) != 1 || r.Results >= 5 {
		t.Fatal(r, err)
	}
	k.holds(t, shown[:r.Results])
}

// The backups that are missing may have held an undelete.
func TestARestoreInDoubtWithdrawsDeletionsInTheirGrace(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0))
	check(t, k.Forget(t.Context(), 7))
	check(t, k.ChangeDeletion(t.Context(), 1, func(d *inventory.Deletion) { d.Delete(1, nil) }))
	for _, doubts := range [][]string{nil, {"b does not answer"}} {
		k.list(t, "") // so the restored ledger has a backup
		b.lose()
		_, err := b.restore(t, k, results.Evidence{Doubts: doubts, AcceptLoss: true})
		check(t, err)
		retry(t, k.Problem)
		if d := k.InGrace(); d[1].InGrace != (doubts == nil) || !k.StoredRun(7).Purged() {
			t.Fatalf("with the doubts %q, the deletions are %+v", doubts, d)
		}
	}
}

// Run numbers are used again after a wipe.
func TestBackupsFromBeforeAWipeAreNotRestored(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 3))
	k.list(t, "")
	const afterTheWipe = 8
	if _, err := results.PlanRestore(results.Evidence{Backups: b.archive.Backups()}, afterTheWipe); !errors.Is(err, results.ErrRefused) {
		t.Fatal(err)
	}
	plan, err := results.PlanRestore(results.Evidence{Backups: b.archive.Backups(), AcceptLoss: true}, afterTheWipe)
	if err != nil || plan.Passes > 0 {
		t.Fatal(plan, err)
	}
}

// A backup has no checksum of its own: the log of the store that keeps it has.
func TestABackupThatIsCutOffOrOfAnotherVersionIsNotRestored(t *testing.T) {
	t.Parallel()
	backup := (&results.Backup{Keeper: "a", To: 1}).Bytes()
	restore := func(data []byte) error {
		_, err := results.PlanRestore(results.Evidence{Backups: [][]byte{data}}, 0)
		return err
	}
	check(t, restore(backup))
	for i := range backup {
		if restore(backup[:i]) == nil {
			t.Fatalf("a backup passes with %d of its %d bytes", i, len(backup))
		}
	}
	backup[0]++
	if err := restore(backup); !strings.Contains(fmt.Sprint(err), "only version 2") {
		t.Errorf("a later version: %v", err)
	}
	// One that ends where it begins must not follow itself until memory runs out.
	check(t, restore((&results.Backup{Keeper: "a"}).Bytes()))
}

func TestARestoreThatStopsHalfwayHasNoEffect(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	check(t, k.begin(t.Context(), 2))
	k.fill(t, frame.Span(0, 30))
	shown, _ := k.list(t, "")
	b.lose()

	stop := func(txn results.Txn) bool {
		return slices.ContainsFunc(txn.Then, func(op results.Op) bool { return op.Key == "m/closed" && op.Delete })
	}
	k.link.write.Store(&stop)
	if _, err := b.restore(t, k, results.Evidence{}); !errors.Is(err, errCut) {
		t.Fatal(err)
	}
	k.link.write.Store(nil)
	b.open("one that remembers nothing").refuses(t)
	_, err := b.direct.Put(t.Context(), "test/m/gone/1", "") // as if that try had had other backups
	check(t, err)

	_, err = b.restore(t, k, results.Evidence{})
	check(t, err)
	k.holds(t, shown)
}

func TestOtherVersionsAreRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	for _, version := range []byte{1, 3} {
		b := newBed(t)
		value := []byte{version, 0xa0}
		sum := frame.SumOf(value)
		path, marks := filepath.Join(b.dir, resultdb.MemoryFile), append(sum[:], value...)
		check(t, os.WriteFile(path, marks, 0o600))
		n := &node.Node{Self: &cluster.Node{Dir: b.dir}, Log: slog.New(slog.DiscardHandler)}
		if _, err := resultdb.New(n, nil, nil, nil, tiny); !strings.Contains(fmt.Sprint(err), "only version 2") {
			t.Errorf("a keeper started from marks in version %d: %v", version, err)
		}

		// The first version gave its identity no value.
		_, err := b.direct.Put(t.Context(), "test/m/head/_other", map[byte]string{3: string(value)}[version])
		check(t, err)
		k := b.open("a")
		eventually(t, "the ledger is refused", func() bool { return strings.Contains(fmt.Sprint(k.Problem()), "only version 2") })
		if n := b.keys(""); n != 1 {
			t.Errorf("a ledger in version %d now has %d keys", version, n)
		}
	}
}

// Opening a pipe that nobody reads hangs, as a write to a hung disk does.
func TestAHungDiskHoldsUpNoKeeper(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	check(t, os.Mkdir(filepath.Join(b.dir, "a"), 0o700))
	check(t, syscall.Mkfifo(filepath.Join(b.dir, "a", resultdb.MemoryFile+".new"), 0o600))
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 30))
	stopped := make(chan struct{})
	go func() {
		k.stop()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(time.Minute):
		t.Fatal("the keeper cannot stop")
	}
}

// A change that the mirror lacks is in no backup. One must not be acknowledged all the same, once the wait for the
// mirror has run out.
func TestAChangeIsNotAcknowledgedBeforeTheMirrorHasIt(t *testing.T) {
	t.Parallel()
	k := newBed(t).keeper("a")
	cutOnceSent := func(txn results.Txn) bool {
		if strings.HasSuffix(txn.Then[0].Key, "/control") {
			k.link.cut.Store(true)
		}
		return false
	}
	k.link.write.Store(&cutOnceSent)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if err := k.ChangeControl(ctx, 1, series.Pass, func(c *results.Control) { c.Paused = true }); err == nil {
		t.Errorf("the pause was acknowledged, and the keeper has %+v", k.Control(1, series.Pass))
	}
}

// The stores that are left have a whole chain of backups, but an old one.
func TestARestoreMissesNoBackupThatAKeeperRemembers(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0))
	k.list(t, "")
	old := b.archive.Backups()
	k.fill(t, frame.SetOf(1))
	shown, _ := k.list(t, "")
	b.lose()

	stored := map[string]results.Marks{"a": k.PrepareRestore().Stored}
	if _, err := b.restore(t, k, results.Evidence{Backups: old, Stored: stored}); !errors.Is(err, results.ErrRefused) {
		t.Fatalf("a result that was shown is in no backup, and the restore says: %v", err)
	}
	_, err := b.restore(t, k, results.Evidence{Stored: stored})
	check(t, err)
	k.holds(t, shown)
}

// rottenPack is an archive that lists an object, and cannot read it.
type rottenPack struct {
	results.Archive
	key frame.Key
}

func (r rottenPack) Get(ctx context.Context, key frame.Key, sum frame.Sum) ([]byte, error) {
	if key == r.key {
		return nil, errCut
	}
	return r.Archive.Get(ctx, key, sum)
}

// lostWithItsPacks loses a ledger that still has all its packs and indexes, and returns the results that were shown.
func (b *bed) lostWithItsPacks(t *testing.T) []results.Result {
	b.archive.Dark.Store(true)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 30))
	eventually(t, "all is packed and indexed", func() bool { return b.keys("m/run/1/prompt/log/")+b.keys("m/run/1/prompt/summary/") == 0 })
	retry(t, func() error { return k.begin(t.Context(), 2) }) // which waits for a backup
	shown, _ := k.list(t, "")
	k.stop()
	b.lose()
	return shown
}

func TestARestoreReadsEachPackThatWasLostWithTheLedger(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	shown := b.lostWithItsPacks(t)
	for _, c := range b.archive.Copies() {
		k := openResultDB(b, filepath.Join(b.dir, "b"), b.client(), rottenPack{&b.archive, c.Key}, tiny)
		if _, err := b.restore(t, k, results.Evidence{}); !errors.Is(err, results.ErrRefused) || !strings.Contains(err.Error(), c.Key.String()) {
			t.Fatalf("%s cannot be read, and the restore says: %v", c.Key, err)
		}
		k.stop()
	}
	k := b.open("b")
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	k.holds(t, shown)
}

// Bug 1260. A purged run keeps its packs, since other runs' results may rest on them.
func TestARestoreMissesAPurgedRunsPacksThatWereLostWithTheLedger(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.lostWithItsPacks(t)
	b.archive.PurgedRun.Store(1)
	for _, c := range b.archive.Copies() {
		b.archive.Destroy(c)
	}
	if _, err := b.restore(t, b.open("b"), results.Evidence{}); !errors.Is(err, results.ErrRefused) {
		t.Errorf("the packs are gone, and the restore says: %v", err)
	}
}

// Bug 867. The newest changes hang on a full backup that is lost, and another keeper's backups lead up to them.
func TestOneKeepersBackupsGoOnFromAnothers(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	first, second := b.keeper("a"), b.keeper("b")
	first.fill(t, frame.SetOf(0))
	first.list(t, "")
	first.stop()
	second.fill(t, frame.Span(1, 3))
	shown, _ := second.list(t, "")
	b.lose()
	b.archive.DestroyBackup("b", 0)
	_, err := b.restore(t, second, results.Evidence{})
	check(t, err)
	second.holds(t, shown)
}
