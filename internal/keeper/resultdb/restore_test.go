package resultdb_test

import (
	"bytes"
	"context"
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
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

// stores has an archive's packs, and some outputs.
type stores struct {
	archive *resultstest.Archive
	outputs []frame.Copy
}

func (s stores) all() []frame.Copy { return append(s.archive.Copies(), s.outputs...) }

func (s stores) Series() (all []frame.Series) {
	for _, c := range s.all() {
		all = append(all, c.Key.Series())
	}
	slices.SortFunc(all, frame.Series.Compare)
	return slices.Compact(all)
}

func (s stores) Copies(_ context.Context, of frame.Series, except frame.Set) ([]frame.Copy, error) {
	return slices.DeleteFunc(s.all(), func(c frame.Copy) bool { return c.Key.Series() != of || except.Has(c.Key.N) }), nil
}

func (stores) Prompt(run uint64) results.Pass {
	return results.Pass{Run: run, Name: frame.Prompt, Program: "from the run's record"}
}

func (b *bed) lose() {
	b.offline(func(dir string) { check(b, os.RemoveAll(dir)) })
}

func (k *resultDB) export(t *testing.T) *results.Export {
	t.Helper()
	e, err := k.Export(t.Context(), "test")
	check(t, err)
	e, err = results.ParseExport(e.Bytes())
	check(t, err)
	return e
}

// restore has a keeper that refuses the empty ledger restore it, with its own mirror among the evidence.
func (b *bed) restore(t *testing.T, k *resultDB, e results.Evidence) (r client.Restored, err error) {
	t.Helper()
	eventually(t, "the ledger is refused", func() bool { return errors.Is(k.Problem(), results.ErrBackwards) })
	if e.Cluster, e.Keepers = "test", []*results.Export{k.export(t)}; e.Stores == nil {
		e.Stores = stores{archive: &b.archive}
	}
	return k.Restore(t.Context(), func() results.Evidence { return e })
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

func TestPacksAloneRestoreALedger(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 30))
	b.drained()
	shown, _ := k.list(t, "")
	k.stop()
	b.lose()

	k = b.open("one that remembers nothing")
	k.refuses(t)
	if n := b.keys(""); n > 0 {
		t.Fatalf("a keeper began a new ledger, with %d keys, beside stores that hold results", n)
	}
	b.archive.Gets.Store(0)
	if r, err := b.restore(t, k, results.Evidence{}); err != nil || r.FromPacks != 30 {
		t.Fatal(r, err)
	}
	if gets := b.archive.Gets.Load(); int(gets) >= len(b.archive.Copies()) {
		t.Errorf("%d objects were read, of %d: indexes should stand for their packs", gets, len(b.archive.Copies()))
	}
	k.holds(t, shown)
	if program := k.Passes(1)[0].Program; program != "" {
		t.Errorf("the pass's program is %q, and not the one that it began with", program)
	}
	// The archive panics if a number is given other bytes.
	k.fill(t, frame.Span(30, 40))
	b.drained()
	all, _ := k.list(t, "")
	b.open("new").holds(t, all)
	b.open("a").refuses(t) // it remembers a ledger that no evidence named
}

func TestARunningKeeperLosesNothingWithTheLedger(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k, away := b.keeper("a"), b.keeper("b")
	k.fill(t, frame.Span(0, 20))
	b.drained()
	old := k.export(t)
	away.stop()
	b.archive.Dark.Store(true)
	k.fill(t, frame.Span(20, 32))
	check(t, k.Forget(t.Context(), 7))
	check(t, k.ChangeControl(t.Context(), 2, frame.Prompt, func(c *results.Control) { c.Paused = true }))
	shown, _ := k.list(t, "")
	if _, err := k.Restore(t.Context(), nil); !errors.Is(err, results.ErrRefused) {
		t.Fatalf("a ledger in use was restored over: %v", err)
	}
	b.lose()

	if _, err := b.restore(t, k, results.Evidence{File: old, Silent: []string{"b"}}); !errors.Is(err, results.ErrRefused) {
		t.Fatalf("the restore did not wait for a silent keeper: %v", err)
	}
	_, err := b.restore(t, k, results.Evidence{File: old, Silent: []string{"b"}, AcceptLoss: true})
	check(t, err)
	k.holds(t, shown)
	b.open("b").holds(t, shown)
	if !k.Control(2, frame.Prompt).Paused || len(k.Passes(2)) > 0 {
		t.Error("a pass that was paused before it began is no longer so")
	}
	if err := k.begin(t.Context(), 7); !errors.Is(err, results.ErrForgotten) {
		t.Errorf("a deleted run came back: %v", err)
	}
}

func TestAnExportAndOutputsRestoreWhatWasNeverShipped(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.archive.Dark.Store(true)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 30))
	shown, _ := k.list(t, "")
	file := k.export(t)
	k.stop()
	b.lose()

	output := func(n uint32, name string, mark frame.Mark) frame.Copy {
		return frame.Copy{Key: series.At(n), Sum: attempt(n, name).Sum, Size: 1000, Mark: mark}
	}
	s := stores{&b.archive, []frame.Copy{
		output(3, "not the export's", frame.Primary),
		output(30, "won", frame.Primary), output(30, "lost", frame.Pending), output(30, "lost", frame.Pending),
		output(31, "won", frame.Pending), output(31, "won", frame.Pending), output(31, "on one machine", frame.Pending),
		output(32, "on one machine", frame.Pending),
		output(33, "one", frame.Pending), output(33, "one", frame.Pending), output(33, "other", frame.Pending), output(33, "other", frame.Pending),
	}}
	for _, n := range []uint32{30, 31} {
		const unknown = results.Recovered
		shown = append(shown, results.Result{Key: series.At(n), Attempt: unknown, Site: unknown, Worker: unknown, Sum: attempt(n, "won").Sum, Size: 1000})
	}

	k = b.open("a")
	for what, spoil := range map[string]func(*results.Export){
		"cluster": func(e *results.Export) { e.Cluster = "other" },
		"ledger":  func(e *results.Export) { e.Ledger = "_other" },
	} {
		wrong := *file
		spoil(&wrong)
		if _, err := b.restore(t, k, results.Evidence{File: &wrong, Stores: s}); !errors.Is(err, results.ErrRefused) {
			t.Fatalf("the export of another %s was taken: %v", what, err)
		}
	}

	// A first try stops just before its end.
	stop := func(txn results.Txn) bool {
		return slices.ContainsFunc(txn.Then, func(op results.Op) bool { return strings.Contains(op.Key, "head/_") })
	}
	k.link.write.Store(&stop)
	if _, err := b.restore(t, k, results.Evidence{File: file, Stores: stores{&b.archive, []frame.Copy{output(99, "x", frame.Primary)}}}); !errors.Is(err, errCut) {
		t.Fatal(err)
	}
	k.link.write.Store(nil)
	b.open("one that remembers nothing").refuses(t)

	_, err := b.restore(t, k, results.Evidence{File: file, Stores: s})
	check(t, err)
	k.holds(t, shown)
	if _, err := k.Restore(t.Context(), nil); !errors.Is(err, results.ErrRefused) {
		t.Fatalf("the ledger was restored twice: %v", err)
	}
	b.archive.Dark.Store(false)
	b.drained()
	b.open("new").holds(t, shown)
}

func TestARestoreSaysWhatIsLostWithAPack(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	failure := attempt(0, "first")
	failure.Failed = true
	k.commit(t, failure)
	k.fill(t, frame.Span(1, 30))
	b.drained()
	file := k.export(t)
	k.stop()
	b.lose()
	b.archive.Forked.Store(true)
	b.archive.Destroy(slices.MinFunc(b.archive.Copies(), func(a, b frame.Copy) int { return a.Key.Compare(b.Key) }))

	k = b.open("a")
	if _, err := b.restore(t, k, results.Evidence{File: file}); !errors.Is(err, results.ErrRefused) {
		t.Fatalf("results were given up unasked: %v", err)
	}
	r, err := b.restore(t, k, results.Evidence{File: file, AcceptLoss: true})
	check(t, err)
	retry(t, k.Problem)
	done, failed := k.Done(series)
	if r.Lost == 0 || r.Lost > 7 || done.Len() != 30-int(r.Lost) || !failed.Equal(frame.SetOf(0)) {
		t.Fatalf("only the first pack is lost, and frame 0 failed, but: %+v, done %v, failed %v", r, done, failed)
	}
}

func TestADamagedOrForeignExportIsRefused(t *testing.T) {
	file := (&results.Export{Cluster: "test"}).Bytes()
	for i := range file {
		spoiled := bytes.Clone(file)
		spoiled[i] ^= 1
		for _, wrong := range [][]byte{spoiled, file[:i]} {
			if _, err := results.ParseExport(wrong); err == nil {
				t.Fatalf("%q passes for an export", wrong)
			}
		}
	}
	if _, err := results.ParseExport(bytes.Replace(file, []byte("version 2"), []byte("version 3"), 1)); !strings.Contains(fmt.Sprint(err), "only version 2") {
		t.Errorf("a later version: %v", err)
	}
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
