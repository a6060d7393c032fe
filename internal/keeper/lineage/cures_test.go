package lineage

import (
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// partialSums has a sum of each of two streams, which the run's end has since made too short.
func partialSums(t *testing.T) (*Judge, results.Result) {
	j := keeperWithResults(t)
	sum := passOf("sum", client.PassSpec{Span: new(uint32(0))})
	sum.Members = map[string][]string{"s": {"s"}, "t": {"t"}}
	r := results.Result{Key: frame.Key{Run: 1, Pass: "sum", Stream: "t"}, Scope: work.Scope{Length: 1}}
	record(t, j, sum, r)
	persist(t, func() (err error) { _, err = j.db.Commit(t.Context(), r); return err })
	r.Key.Stream = "s"
	return j, r
}

func public(t *testing.T, j *Judge, r results.Result) (result client.Result) {
	persist(t, func() (err error) { result, err = j.PublicResult(t.Context(), r); return err })
	return result
}

// Bugs 3028 and 2507.
func TestOneRedoMendsASpanInAllGroups(t *testing.T) {
	j, r := partialSums(t)
	if cure := public(t, j, r).Redo; !strings.HasSuffix(cure, "--streams s,t --frames 0") {
		t.Errorf("the cure is %q", cure)
	}
	redo := RedoOf(j.db.Plan(1, "sum").Pass, "again")
	if !j.Inquire(1).OnlyMends(t.Context(), redo) {
		t.Error("a quota would stop that redo")
	}
	if record(t, j, redo); j.Inquire(1).OnlyMends(t.Context(), RedoOf(redo, "more")) {
		t.Error("no quota would stop a second redo")
	}
}

// Bugs 3027 and 3538.
func TestASoundFailureReplacesAnIncompleteOutput(t *testing.T) {
	j, r := partialSums(t)
	record(t, j, RedoOf(j.db.Plan(1, "sum").Pass, "again"), results.Result{Failed: true, Scope: work.Scope{Length: 2}})
	if result := public(t, j, r); result.Redo != "" || result.ReplacedIn != "again" || !result.Incomplete {
		t.Errorf("the result is %+v", result)
	}
	persist(t, func() error { return j.FindOverturned(t.Context(), 1, "sum") })
	if !j.Overturned(r.Key.Series()).Has(0) {
		t.Error("the task does not count as a failure")
	}
	fit := passOf("fit", client.PassSpec{Input: "sum"})
	persist(t, func() (err error) { fit.Instead, err = j.RedoneInputs(t.Context(), fit); return err })
	r = results.Result{Key: r.Key.InPass("fit"), Scope: work.Scope{Length: 1, Without: "0"}}
	record(t, j, fit, r)
	if result := public(t, j, r); result.Incomplete {
		t.Errorf("a task that did without the failed input is %+v", result)
	}
}

// Bugs 3942 and 3988. The tasks are those of some single frames, and the one that asks is in a later run.
func TestOneRedoMendsARowOfAnyPassInAnyRun(t *testing.T) {
	j := keeperWithResults(t)
	first, suspect := passOf("hits", client.PassSpec{}), results.Result{Worker: "w"}
	record(t, j, first, suspect, suspect, results.Result{Key: frame.Key{N: 3}, Worker: "w"},
		results.Result{Key: frame.Key{N: 5}})
	persist(t, func() error { return j.db.Distrust(t.Context(), results.Distrust{Worker: "w", Run: new(uint64(1))}) })
	for _, run := range []uint64{1, 2} {
		var cure string
		persist(t, func() (err error) {
			next := FrameSets{{Run: 1, Pass: "hits", Stream: "s"}: frame.SetOf(0)}
			cure, err = j.Inquire(run).nextRedo(t.Context(), next)
			return err
		})
		if !strings.HasSuffix(cure, "--frames 0-3") {
			t.Errorf("in run %d the cure is %q", run, cure)
		}
	}
}

// Bug 3941.
func TestAFileFromBeyondItsRunsEndMustBeReplacedByAnother(t *testing.T) {
	inChain(t, func(c *chain) {
		c.take(2, 0, "")
		c.take(2, 1, "")
		c.end(2, 2)
		c.take(3, 0, "")
		c.end(3, 1)
		cure := func() string {
			r, _, _ := c.db.Lookup(t.Context(), frame.Key{Run: 3, Pass: frame.Prompt, Stream: "s"})
			c.changed(2)
			return public(t, c.Judge, r).Redo
		}
		if c.end(2, 1); !strings.Contains(cure(), "reprocess 3 NEW-PASS --redoes prompt --file g=SOUND-FILE") {
			t.Errorf("the cure is %q", cure())
		}
		if c.end(2, 2); cure() != "" {
			t.Errorf("with the old end back, the cure is %q", cure())
		}
	})
}

// Bug 3947. Run 3 has the calibration of run 2, which did without a frame that has turned up and has no prompt result.
func TestACureNamesTheStepThatLetsItFinish(t *testing.T) {
	inChain(t, func(c *chain) {
		t := c.t
		prompt := passOf(frame.Prompt, client.PassSpec{})
		cal := passOf("cal", client.PassSpec{Input: frame.Prompt, Span: new(uint32(chainSpan))})
		prompt.Run, cal.Run, cal.Members = 2, 2, map[string][]string{"s": {"s"}}
		record(t, c.Judge, prompt, results.Result{Key: frame.Key{N: 1}}, results.Result{Key: frame.Key{N: 2}},
			results.Result{Key: frame.Key{N: 3}})
		made := results.Result{Scope: work.Scope{Length: chainSpan, Without: "0"}, Sum: frame.SumOf(nil)}
		record(t, c.Judge, cal, made)
		c.last = FileSource{frame.Key{Run: 2, Pass: "cal", Stream: "s"}.String(), made.Sum.String()}
		c.end(2, 1)
		c.take(3, 0, "")
		c.end(3, 1)
		view, late := c.watch.ViewForListeners(), inventory.Entry{Series: frame.Series{Run: 2, Stream: "s"}}
		late.Holding.Marked[frame.Primary] = frame.Span(0, chainSpan)
		view.Hear(time.Now(), view.Source(c.Config.Node("store")),
			inventory.Update{Boot: 1, Entries: []inventory.Entry{late}})

		expect := func(want string) {
			t.Helper()
			r, _, _ := c.db.Lookup(t.Context(), frame.Key{Run: 3, Pass: frame.Prompt, Stream: "s"})
			c.changed(2)
			if cure := public(t, c.Judge, r).Redo; !strings.HasPrefix(cure, "butterfly "+want) {
				t.Errorf("the cure is %q, and not %q", cure, want)
			}
		}
		control := func(change func(*results.Control)) {
			persist(t, func() error { return c.db.ChangeControl(t.Context(), 2, frame.Prompt, change) })
		}
		deletion := func(d inventory.Deletion) {
			next := view.RunCopy(2)
			next.Deletion = d
			next.Version.Revision++
			view.MergeRun(2, next)
		}
		expect("reprocess 2 NEW-PASS --redoes cal")
		control(func(c *results.Control) { c.Paused = true })
		expect("pass resume 2 prompt")
		deletion(inventory.Deletion{At: 1, InGrace: true})
		expect("run undelete 2")
		deletion(inventory.Deletion{})
		control(func(c *results.Control) { c.Cancelled = true })
		expect("reprocess 3 NEW-PASS --redoes prompt --file g=SOUND-FILE")
	})
}
