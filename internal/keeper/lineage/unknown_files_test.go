package lineage

import (
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// Bug 803. An earlier release's purge left nothing of run 7.
func TestAFileWhoseResultWasErasedIsNamedAsUnknown(t *testing.T) {
	const erased = "runs/7/passes/calibration/streams/s/frames/0"
	j, pass := keeperWithResults(t), results.Pass{Run: 1, Name: "fit"}
	pass.Files = map[string]string{"gains": erased, "geometry": "files/" + frame.SumOf(nil).String()}
	q := j.Inquire(1)
	persist(t, func() (err error) { _, err = q.SoundnessOfFiles(t.Context(), pass); return err })
	if unknown := q.UnknownFiles(); !slices.Equal(unknown, []string{erased}) {
		t.Errorf("the unknown files are %v", unknown)
	}
}
