package lineage

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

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
	config := cluster.NewLive(&cluster.Config{Sites: [2]string{"ridgeway", "corbel"}, Nodes: []*cluster.Node{
		{Name: "buffer", Location: cluster.Readout, Role: cluster.Buffer, Streams: []string{"s"}},
		{Name: "store", Location: "corbel", Role: cluster.Store},
		{Name: "keeper", Location: "corbel", Role: cluster.Keeper, Dir: t.TempDir()},
	}})
	n := &node.Node{
		Config: config, Self: config.Node("keeper"), Log: slog.New(slog.DiscardHandler),
		Metrics: prometheus.NewRegistry(),
	}
	db := assert.Must(
		resultdb.New(n, &resultstest.SoundLedger{}, &resultstest.Archive{}, func(frame.Series) {},
			results.ProductionLimits),
	)
	j := New(watch.New(t.Context(), n), db, nil)
	j.watch.Connect(db, watch.Listeners{})
	j.watch.Background.Go(func() { j.db.Run(t.Context()) })
	t.Cleanup(j.watch.Background.Wait)
	persist(t, j.db.Problem)

	entry := inventory.Entry{Series: frame.Series{Run: 1, Stream: "s"}}
	entry.Holding.Marked[frame.Primary] = frame.Span(0, 2)
	j.watch.ViewForListeners().Hear(
		time.Now(),
		j.watch.ViewForListeners().Source(config.Node("store")),
		inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}},
	)
	j.watch.ViewForListeners().MergeRun(1, inventory.RunRecord{Opened: 1, Streams: []string{"s"}}.WithEnd(2))
	return j
}

// Bug 205: a sum of both frames was out of reach, and its redo did without one of them. A fit read that replacement.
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
		t.Error("as an earlier version recorded it, the same fit passes for whole")
	}
}

// Bug 804: the second redo's result is stamped by a clock that is behind.
func TestRedosAreOrderedByTheLedgerAndNotByClocks(t *testing.T) {
	j := keeperWithResults(t)
	key := frame.Key{Run: 1, Pass: "first", Stream: "s"}
	want := []string{"first", "redo-z", "redo-a"}
	for i, name := range want {
		p := results.Pass{Run: 1, Name: name}
		if i > 0 {
			p.Redoes = "first"
		}
		r := results.Result{Key: key.InPass(name), Committed: int64(1000 - i)}
		persist(t, func() (err error) { _, _, err = j.db.Begin(t.Context(), p); return err })
		persist(t, func() (err error) { _, err = j.db.Commit(t.Context(), r); return err })
	}
	var all []results.Result
	persist(t, func() (err error) { all, err = j.Inquire(1).resultsOf(t.Context(), key); return err })
	if !slices.EqualFunc(all, want, func(r results.Result, pass string) bool { return r.Key.Pass == pass }) {
		t.Errorf("the task's results are in the order %+v", all)
	}
}

// Bug 402: each redo redoes the one before, and distrusts its worker. Allocations stand for the work, since a busy
// machine does not change them.
func TestJudgingAResultCostsInProportionToItsRedos(t *testing.T) {
	j := keeperWithResults(t)
	var first results.Result
	var chain []results.Pass
	costWith := func(passes int) float64 {
		var commits sync.WaitGroup
		for len(chain) < passes {
			p := results.Pass{Run: 1, Name: fmt.Sprint("p", len(chain))}
			r := results.Result{Key: frame.Key{Run: 1, Pass: p.Name, Stream: "s"}, Worker: "w"}
			r.Sum = frame.SumOf([]byte(p.Name))
			if len(chain) > 0 {
				p.Redoes, p.Distrusts = chain[len(chain)-1].Name, "w"
			} else {
				first = r
			}
			chain = append(chain, p)
			persist(t, func() (err error) { _, _, err = j.db.Begin(t.Context(), p); return err })
			commits.Go(func() {
				persist(t, func() (err error) { _, err = j.db.Commit(t.Context(), r); return err })
			})
		}
		commits.Wait()
		return testing.AllocsPerRun(20, func() {
			persist(t, func() (err error) { _, err = j.PublicResult(t.Context(), first); return err })
		})
	}
	if short, long := costWith(10), costWith(40); long > 6*short {
		t.Errorf("a result takes %.0f allocations with 10 passes, and %.0f with 40", short, long)
	}
}
