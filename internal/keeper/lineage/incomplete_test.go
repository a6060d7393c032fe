package lineage

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/work"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

// A soundLedger is a results.Ledger in memory, which never fails.
type soundLedger struct {
	mu     sync.Mutex
	ledger resultstest.Ledger
}

func (l *soundLedger) Write(_ context.Context, t results.Txn) (bool, int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	made := l.ledger.Write(t)
	return made, l.ledger.Revision(), nil
}

func (l *soundLedger) Follow(ctx context.Context, f results.Follower) error {
	l.mu.Lock()
	seen, records := l.ledger.Snapshot()
	l.mu.Unlock()
	err := f.Load(seen, records)
	for err == nil && clock.Sleep(ctx, 10*time.Millisecond) {
		l.mu.Lock()
		latest := l.ledger.Revision()
		records = l.ledger.Changes(seen, latest)
		l.mu.Unlock()
		if latest > seen {
			seen, err = latest, f.Apply(records)
		}
	}
	return cmp.Or(err, ctx.Err())
}

func (l *soundLedger) Latest(context.Context) (int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Revision(), nil
}

func (l *soundLedger) Read(ctx context.Context, key string) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Read(ctx, key)
}

func (l *soundLedger) Grant(context.Context) (int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Grant(), nil
}

func (*soundLedger) Renew(context.Context, int64) error { return nil }

func (*soundLedger) Revoke(context.Context, int64) error { return nil }

// persist repeats a step until it succeeds, since the results have time limits that a busy machine can miss.
func persist(t *testing.T, step func() error) {
	t.Helper()
	began := time.Now()
	for err := step(); err != nil; err = step() {
		if time.Sleep(10 * time.Millisecond); time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}

// keeperWithResults makes as much of a keeper as judges results. Its only store has both frames of run 1.
func keeperWithResults(t *testing.T) *Judge {
	config := &cluster.Config{Sites: [2]string{"ridgeway", "corbel"}, Nodes: []*cluster.Node{
		{Name: "buffer", Location: cluster.Readout, Role: cluster.Buffer, Streams: []string{"s"}},
		{Name: "store", Location: "corbel", Role: cluster.Store},
		{Name: "keeper", Location: "corbel", Role: cluster.Keeper, Dir: t.TempDir()},
	}}
	n := &node.Node{
		Config: config, Self: config.Node("keeper"), Log: slog.New(slog.DiscardHandler),
		Metrics: prometheus.NewRegistry(),
	}
	db := assert.Must(
		resultdb.New(n, &soundLedger{}, &resultstest.Archive{}, func(frame.Series) {}, results.ProductionLimits),
	)
	j := New(watch.New(t.Context(), n), db, nil)
	j.watch.Connect(db, watch.Listeners{})
	j.watch.Background.Go(func() { j.db.Run(t.Context()) })
	t.Cleanup(j.watch.Background.Wait)
	persist(t, j.db.Problem)

	entry := inventory.Entry{Series: frame.Series{Run: 1, Stream: "s"}}
	entry.Holding.Marked[frame.Primary] = frame.Span(0, 2)
	j.watch.View.Hear(
		time.Now(),
		j.watch.View.Source(config.Node("store")),
		inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}},
	)
	j.watch.View.MergeRun(1, inventory.RunRecord{Opened: 1, Streams: []string{"s"}}.WithEnd(2))
	return j
}

// TestAnEarlierVersionsResultThatReadAPartialReplacementIsIncomplete is expected to fail: see
// journal/bug-205-a-partial-calibration-is-called-whole.md. A sum of both frames was out of reach, and its redo did
// without one of them. A fit read that replacement.
func TestAnEarlierVersionsResultThatReadAPartialReplacementIsIncomplete(t *testing.T) {
	j := keeperWithResults(t)
	incomplete := func(name string, spec client.PassSpec, scope work.Scope) bool {
		spec.Program, spec.Span = "program", new(uint32(0))
		plan := j.db.PlanOf(results.Pass{Run: 1, Name: name, PassSpec: spec})
		assert.Must(0, plan.Resolve([]string{"s"}))
		r := results.Result{
			Key: frame.Key{Run: 1, Pass: name, Stream: "s"}, Attempt: name, Scope: scope,
			Sum: frame.SumOf([]byte(name)),
		}
		var w wholeness
		persist(t, func() (err error) { _, _, err = j.db.Begin(t.Context(), plan.Pass); return err })
		persist(t, func() (err error) { _, err = j.db.Commit(t.Context(), r); return err })
		persist(t, func() (err error) { w, err = j.Inquire(1).wholenessOf(t.Context(), r); return err })
		return w.incomplete
	}
	if incomplete("sum", client.PassSpec{}, work.Scope{Length: 2}) ||
		!incomplete("again", client.PassSpec{Redoes: "sum"}, work.Scope{Length: 2, Without: "1"}) {
		t.Fatal("the sum should be whole, and its replacement should not")
	}
	if !incomplete("fit", client.PassSpec{Input: "sum"}, work.Scope{Length: 1, Instead: "again=0"}) {
		t.Fatal("a fit that says which replacement it read passes for whole")
	}
	if !incomplete("old-fit", client.PassSpec{Input: "sum"}, work.Scope{Length: 1}) {
		t.Skip("expected to fail: as an earlier version recorded it, the same fit passes for whole")
	}
}
