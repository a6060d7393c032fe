package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// A site that cannot hear the readout would take a live run for a quiet one, and the buffers would then refuse its frames.
func TestAnOpenRunIsNotDeletedByASiteThatCannotHearTheReadout(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.eventually(0, "gaps 1", "all 2 frames")
	s.kill(s.Config.Select("", cluster.Buffer)...)
	s.each("", cluster.Keeper, s.Kill)
	s.start(s.Config.Select("", cluster.Keeper)...)
	s.eventually(0, "run list", "1 open")

	s.expect(exitUnreachable, "run delete 1 --force --patience 1s", "may be receiving frames")
	s.expect(0, "run end 1 --frames 1")
	s.expect(0, "run delete 1 --force")
}

// Outputs that were on their way when a pass was cancelled never get a result, so no winner replaces them.
func TestACancelledPassLeavesNothingOnADrainingStore(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	shape.Programs["slow"] = cluster.Program{Command: []string{"sh", "-c", "touch started; until [ -e go ]; do sleep 0.1; done; cat"}, Dir: t.TempDir()}
	s := newOperator(t, shape)
	s.take(1, 4)
	s.expect(0, "run end 1 --frames 4")
	s.eventually(0, "verify 1", "8 frames and 8 outputs")
	s.expect(0, "reprocess 1 typo --program slow")
	signals := shape.Programs["slow"].Dir
	until(t, func() error { _, err := os.Stat(filepath.Join(signals, "started")); return err })

	// With the ledger away, outputs are stored and cannot be committed.
	ledger := s.Config.Select("", cluster.Ledger)
	before := s.storedBytes()
	s.kill(ledger...)
	must(0, os.WriteFile(filepath.Join(signals, "go"), nil, 0o600))
	until(t, func() error { return check(s.storedBytes() >= before+frameSize, "no output has been stored") })
	s.each("", cluster.Worker, s.Kill)
	s.each("", cluster.Keeper, s.Kill)
	s.start(slices.Concat(ledger, s.Config.Select("", cluster.Keeper))...)

	s.eventually(0, "pass cancel 1 typo", "0 of 8 frames")
	until(t, func() error { return check(s.storedBytes() < before+frameSize, "the outputs are still stored") })
	s.expect(0, "verify 1", "8 frames and 8 outputs")
}

func (s *shift) storedBytes() (bytes int64) {
	for _, n := range must(s.client.Status(s.t.Context())).Nodes {
		if n.Role == string(cluster.Store) {
			bytes += n.UsedBytes
		}
	}
	return bytes
}

func check(ok bool, problem string) error {
	if ok {
		return nil
	}
	return errors.New(problem)
}

func TestExportReplacesOnlyAManifest(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.eventually(0, "verify 1", "2 frames and 2 outputs")
	for range 2 {
		s.expect(0, "export 1 manifest")
		s.expect(0, "export 1 list --rucio halcyon --site corbel")
	}
	s.expect(1, "export 1 "+s.ConfigPath(), "is not a manifest")
	must(cluster.Load(s.ConfigPath()))
	must(0, os.Mkdir(filepath.Join(s.dir, "directory"), 0o700))
	s.expect(1, "export 1 directory")
	if left := must(os.ReadDir(s.dir)); len(left) != 3 {
		t.Errorf("the exports left %v", left)
	}
}
