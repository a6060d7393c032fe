package lineage

import (
	"cmp"
	"sync"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// record begins a pass over the stream s, and commits results of its first tasks.
func record(t *testing.T, j *Judge, p results.Pass, made ...results.Result) {
	t.Helper()
	p.Program = "program"
	persist(t, func() (err error) { _, _, err = j.db.Begin(t.Context(), p); return err })
	var commits sync.WaitGroup
	for n, r := range made {
		r.Key = frame.Key{Run: p.Run, Pass: p.Name, Stream: "s", N: cmp.Or(r.Key.N, uint32(n))}
		r.Attempt, r.Serial = p.Name, 1
		commits.Go(func() { persist(t, func() (err error) { _, err = j.db.Commit(t.Context(), r); return err }) })
	}
	commits.Wait()
}

func passOf(name string, spec client.PassSpec) results.Pass {
	return results.Pass{Run: 1, Name: name, PassSpec: spec}
}

// Bug 2230.
func TestProvenanceNamesAReplacementThatDiffersOnlyInItsFiles(t *testing.T) {
	j := keeperWithResults(t)
	withFiles := func(index string) results.Result {
		sum := frame.SumOf([]byte(index))
		return results.Result{Sum: sum, Size: 100, Annex: &attachment.Layout{Files: 1, IndexSum: sum}}
	}
	record(t, j, passOf("hits", client.PassSpec{}), withFiles("first"))
	record(t, j, passOf("again", client.PassSpec{Redoes: "hits"}), withFiles("second"))
	record(t, j, passOf("merge", client.PassSpec{Input: "hits"}))
	merged := results.Result{Key: frame.Key{Run: 1, Pass: "merge", Stream: "s"}, Scope: work.Scope{Length: 1}}
	if inputs, _ := j.InputsOf(t.Context(), merged); len(inputs) != 1 || len(inputs[0].Replacements) != 1 {
		t.Errorf("the inputs are %+v", inputs)
	}
}
