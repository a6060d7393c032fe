package results_test

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

// Bug 2328. The discard is planned at a keeper that has yet to hear of the reader.
func TestAChangeThatRestsOnARunsPassesFailsOnceAnotherHasBegun(t *testing.T) {
	var ledger resultstest.Ledger
	core := results.NewCore("keeper", "boot", nil, results.ProductionLimits)
	write := func(txn *results.Txn) {
		if !ledger.Write(*txn) {
			t.Fatal("the ledger refused a write")
		}
		assert.Must(core.Load(ledger.Snapshot()))
	}
	begin := func(name string) {
		txn, _, err := core.Begin(results.Pass{Run: 1, Name: name})
		write(assert.Must(txn, err))
	}
	assert.Must(core.Load(ledger.Snapshot()))
	write(core.SwapRun(1, core.StoredRun(1), inventory.RunRecord{Opened: 1}))
	begin("first")
	discard := func() (*results.Txn, error) {
		return core.WhilePassesAre(assert.Must(core.SetControl(1, "first", results.Control{Discarded: true})), 1, 1)
	}
	planned := assert.Must(discard())
	begin("reader")
	if _, err := discard(); ledger.Write(*planned) || err == nil {
		t.Error("the pass was discarded beside its new reader")
	}
}
