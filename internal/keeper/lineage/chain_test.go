package lineage

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A chain is a keeper whose runs have a prompt task for each frame, and a calibration of each span of them.
// Each span is processed with the calibration of the one before.
type chain struct {
	*Judge
	t    *testing.T
	last FileSource // the newest calibration
}

const chainSpan = 4

// inChain runs a test in virtual time.
func inChain(t *testing.T, test func(*chain)) {
	results.NewCore("", "", nil, results.ProductionLimits).SetMemo("", 0) // the shared compressor must start outside
	synctest.Test(t, func(t *testing.T) {
		c := &chain{Judge: keeperWithResults(t), t: t}
		c.watch.Connect(c.db, watch.Listeners{ResultsHeard: func(uint64) {}})
		test(c)
	})
}

func (c *chain) changed(run uint64) {
	c.watch.ResultsChanged(frame.Series{Run: run, Pass: "cal", Stream: "s"})
}

func (c *chain) restart() { c.Judge = New(c.watch, c.db, nil) }

// take processes the nth span of a run. Its first frame may be given as missing.
func (c *chain) take(run uint64, n uint32, without string) {
	prompt := passOf(frame.Prompt, client.PassSpec{
		Span: new(uint32(1)), Newest: map[string]client.Newest{"g": {Pass: "cal", Rolling: true}},
	})
	if c.last.Path != "" {
		prompt.Files = map[string]string{"g": c.last.Path}
		prompt.FileChecksums = map[string]string{"g": c.last.Checksum}
	}
	cal := passOf("cal", client.PassSpec{Input: frame.Prompt, Span: new(uint32(chainSpan))})
	prompt.Run, cal.Run, cal.Members = run, run, map[string][]string{"s": {"s"}}
	made := make([]results.Result, chainSpan)
	for i := range made {
		made[i] = results.Result{Key: frame.Key{N: n*chainSpan + uint32(i)}, Scope: work.Scope{Length: 1}, Worker: "w"}
	}
	made[0].Scope.Without = without
	record(c.t, c.Judge, prompt, made...)
	sum := frame.SumOf(fmt.Append(nil, run, n))
	record(c.t, c.Judge, cal, results.Result{Key: frame.Key{N: n}, Scope: work.Scope{Length: chainSpan}, Sum: sum})
	persist(c.t, func() error {
		return c.db.ChangeControl(c.t.Context(), run, "cal", func(control *results.Control) {
			control.Validity = control.Validity.With(frame.Range{From: n, To: n + 1}, frame.SetOf(n))
		})
	})
	c.last = FileSource{frame.Key{Run: run, Pass: "cal", Stream: "s", N: n * chainSpan}.String(), sum.String()}
	c.changed(run)
}

func (c *chain) end(run uint64, spans uint32) {
	ended := c.watch.ViewForListeners().RunCopy(run).WithEnd(spans * chainSpan)
	ended.Opened, ended.Streams = 1, []string{"s"}
	ended.Version.Revision++
	c.watch.ViewForListeners().MergeRun(run, ended)
}

// A counting context counts results that are looked up, since each look-up asks once whether it has ended.
type counting struct {
	context.Context //nolint:containedctx // it is one
	lookUps         int
}

func (c *counting) Err() error { c.lookUps++; return c.Context.Err() }

// judge reports whether the newest calibration stands, and how many results were looked up to find out.
func (c *chain) judge() (stands bool, lookUps int) {
	ctx := &counting{Context: c.t.Context()}
	output, _ := c.last.output()
	stands, err := c.Inquire(output.Run).Stands(ctx, c.last)
	if err = cmp.Or(err, c.leaveProofs(c.t.Context())); err != nil {
		c.t.Fatal(err)
	}
	return stands, ctx.lookUps
}

func (c *chain) expectOneSpansWork(when string) {
	c.t.Helper()
	const most = 2 * (chainSpan + 1) // each result, and that of its file
	if stands, lookUps := c.judge(); !stands || lookUps == 0 || lookUps > most {
		c.t.Fatalf("%s, judging %s took %d look-ups, and may take %d; it stands: %t",
			when, c.last.Path, lookUps, most, stands)
	}
}

// costOfAsking counts the allocations of a question after a run has changed, which stand for the work in memory.
func (c *chain) costOfAsking(run uint64) float64 {
	return testing.AllocsPerRun(20, func() { c.changed(run); c.judge() })
}

// Bug 2308.
func TestACalibrationOfEachMinuteCostsNoMoreAfterTenHours(t *testing.T) {
	inChain(t, func(c *chain) {
		const minutes = 600
		var early float64
		for n := range uint32(minutes) {
			c.take(2, n, "")
			if c.expectOneSpansWork("in the live run"); n == 5 {
				early = c.costOfAsking(2)
			}
		}
		if late := c.costOfAsking(2); late > 1.5*early {
			c.t.Errorf("a question took %.0f allocations at first, and takes %.0f", early, late)
		}
		c.restart()
		c.take(2, minutes, "")
		c.expectOneSpansWork("after a restart")
		c.take(2, minutes+1, "")
		c.end(2, minutes+2)
		c.expectOneSpansWork("after the run's end")

		persist(c.t, func() error { return c.db.Distrust(c.t.Context(), results.Distrust{Worker: "w"}) })
		c.changed(2)
		if stands, _ := c.judge(); stands {
			c.t.Error("the last calibration has outlived a distrust")
		}
	})
}

// Bug 2307.
func TestARunsCalibrationCostsNoMoreAfterAYearOfRuns(t *testing.T) {
	inChain(t, func(c *chain) {
		const last = 2 * 365
		var early float64
		for run := uint64(2); run <= last; run++ {
			c.take(run, 0, "")
			c.end(run, 1)
			if c.expectOneSpansWork("as runs follow each other"); run == 5 {
				early = c.costOfAsking(run)
			}
		}
		if late := c.costOfAsking(last); late > 1.5*early {
			c.t.Errorf("a question took %.0f allocations at first, and takes %.0f", early, late)
		}
		c.restart()
		c.take(last+1, 0, "")
		c.expectOneSpansWork("after a restart")
	})
}

func TestNeitherMemoryNorAProofOutlivesItsPremises(t *testing.T) {
	for name, spoil := range map[string]func(*chain){
		"a late frame": func(c *chain) {
			entry := inventory.Entry{Series: frame.Series{Run: 2, Stream: "s"}}
			entry.Holding.Marked[frame.Primary] = frame.SetOf(0)
			update := inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}}
			view := c.watch.ViewForListeners()
			view.Hear(time.Now(), view.Source(c.Config.Node("store")), update)
		},
		"a corrected end": func(c *chain) { c.end(2, 1) },
		"a distrust": func(c *chain) {
			d := results.Distrust{Worker: "w", Run: new(uint64(2))}
			persist(c.t, func() error { return c.db.Distrust(c.t.Context(), d) })
			c.changed(2)
		},
		"a redo that distrusts": func(c *chain) {
			redo := RedoOf(c.db.Plan(2, frame.Prompt).Pass, "again")
			redo.Distrusts = "w"
			record(c.t, c.Judge, redo)
			c.changed(2)
		},
	} {
		for _, restarts := range []bool{false, true} {
			inChain(t, func(c *chain) {
				for run := uint64(2); run <= 4; run++ {
					c.take(run, 0, "0")
					c.take(run, 1, "")
					c.end(run, 2)
					if stands, _ := c.judge(); !stands {
						c.t.Fatal("a calibration does not stand, though its missing frame has not turned up")
					}
				}
				if spoil(c); restarts {
					c.restart()
				}
				if stands, _ := c.judge(); stands {
					c.t.Errorf("run 4's calibration stands after %s in run 2; restarted: %t", name, restarts)
				}
			})
		}
	}
}
