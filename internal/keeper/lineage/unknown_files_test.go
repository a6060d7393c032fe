package lineage

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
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

// Bug 803. Each run's pass has the output of the run before as its file, and nothing is left of run 1's.
func TestTheDoubtOfAnErasedResultPassesDownUntilItIsAccepted(t *testing.T) {
	j, sum := keeperWithResults(t), frame.SumOf(nil)
	for run := uint64(2); run <= 4; run++ {
		pass := results.Pass{Run: run, Name: "cal", PassSpec: client.PassSpec{Program: "program"}}
		pass.Files = map[string]string{"g": fmt.Sprintf("runs/%d/passes/cal/streams/s/frames/0", run-1)}
		pass.FileChecksums = map[string]string{"g": sum.String()}
		r := results.Result{Key: frame.Key{Run: run, Pass: "cal", Stream: "s"}, Attempt: fmt.Sprint(run), Sum: sum}
		persist(t, func() (err error) { _, _, err = j.db.Begin(t.Context(), pass); return err })
		persist(t, func() (err error) { _, err = j.db.Commit(t.Context(), r); return err })
	}
	doubtsOf := func(run uint64) (doubts []Doubt) {
		clear(j.fileVerdicts) // this keeper is not told of the ledger's changes
		persist(t, func() (err error) { doubts, err = j.Inquire(run).Doubts(t.Context(), "cal"); return err })
		return doubts
	}
	doubts := doubtsOf(4)
	if len(doubts) != 1 || !strings.Contains(doubts[0].String(), "pass accept-doubt 2 cal") {
		t.Fatalf("the last run's doubts are %v", doubts)
	}
	accept := func(c *results.Control) { c.Accept(doubts[0].ID) }
	persist(t, func() error { return j.db.ChangeControl(t.Context(), 3, "cal", accept) })
	if above, at, below := doubtsOf(2), doubtsOf(3), doubtsOf(4); len(above) != 1 || len(at)+len(below) > 0 {
		t.Errorf("once run 3 has accepted it, the doubts are %v, %v and %v", above, at, below)
	}
}
