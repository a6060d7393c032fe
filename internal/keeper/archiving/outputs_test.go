package archiving

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

// Bug 3204. A manifest stands in for the bundle, since it needs no store.
func TestADeletionNeedsTheOutputsOnTape(t *testing.T) {
	tape := archivetest.Start(t, true)
	tape.Do(func() { tape.Placed = func(_ string, f *archivetest.File) { f.Locality = "DISK" } })
	v := &visit{archive: assert.Must(bundle.OpenArchive(tape.Archive)), notes: &notes{}, transfers: make(transfers, 1)}
	defer v.archive.Close()
	parcels := v.parcels(frame.Series{Run: 1, Stream: "s000"}, bundle.Manifest{}, nil)
	if err := v.shipOutputs(t.Context(), parcels); err != nil {
		t.Fatal(err)
	}
	if v.deletes = true; v.shipOutputs(t.Context(), parcels) == nil {
		t.Error("a file that is only on disk passes for a deletion")
	}
	tape.Do(func() { tape.Files[parcels[0].Path].Locality = "TAPE" })
	if err := v.shipOutputs(t.Context(), parcels); err != nil {
		t.Errorf("it is on tape, and still: %v", err)
	}
}
