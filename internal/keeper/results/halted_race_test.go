package results_test

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

// The redo is planned at a keeper that has yet to hear that its pass was paused.
func TestAnUnaskedRedoFailsOnceItsPassIsPaused(t *testing.T) {
	var ledger resultstest.Ledger
	core := results.NewCore("keeper", "boot", nil, results.ProductionLimits)
	write := func(txn *results.Txn) {
		if !ledger.Write(*txn) {
			t.Fatal("the ledger refused a write")
		}
		assert.Must(core.Load(ledger.Snapshot()))
	}
	begin := func(name string) *results.Txn {
		txn, _, err := core.Begin(results.Pass{Run: 1, Name: name})
		return assert.Must(txn, err)
	}
	redo := func() (*results.Txn, error) { return core.UnlessHalted(begin("redo"), 1, "first") }
	assert.Must(core.Load(ledger.Snapshot()))
	write(begin("first"))

	planned := assert.Must(redo())
	write(assert.Must(core.SetControl(1, "first", results.Control{Paused: true})))
	if _, err := redo(); ledger.Write(*planned) || err == nil {
		t.Fatal("the redo began though its pass was paused")
	}
	write(assert.Must(core.SetControl(1, "first", results.Control{})))
	write(assert.Must(redo()))
}
