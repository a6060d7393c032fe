package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestAClusterThatOnlyKeepsFramesNeedsNoWorkers(t *testing.T) {
	need(t, "xrootd")
	shape := leanShape()
	shape.Sites[0].Workers, shape.Sites[1].Workers, shape.Programs = 0, 0, nil
	shape.Tune = func(c *cluster.Config) { c.Processing = new(false) }
	s := newOperator(t, shape)
	s.retain(0.9, &s.startSiteArchive(false).Archive, nil)

	s.expect(exitRefused, "run start 1 --span 2", "processing: false")
	s.takeWhole(1)
	s.send(2, "s000", 0, 1) // nobody opens this run
	s.send(2, "s001", 0, 1)
	s.expect(0, "run end 2 --frames 1")
	for run, frames := range map[uint64]int{1: 8, 2: 2} {
		s.awaitRun(run, "archived, with no pass", func(r client.Run) bool {
			return r.Archived[local.Ridgeway] == frames && len(r.Passes) == 0
		})
	}
	s.atBothSites(0, "wait 1", "Run 1 has settled")
	s.eventually(0, "status --check", "Processing is off")
	s.eventually(0, "verify 1")
	s.expect(0, "export 1 "+s.dir+"/run.parquet")
	s.eventually(0, "run delete 1")
}

func TestTurningProcessingOnOrOffLeavesEarlierRunsAsTheyAre(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Passes = map[string]cluster.Pass{"standing": {}} }
	s := newOperator(t, shape)
	s.take(1, 1)
	s.apply(func(c *cluster.Config) { c.Processing = new(false) }, "+ processing: false")
	s.atBothSites(0, "status", "Processing is off")
	s.take(2, 1)
	s.expect(0, "run start 1") // a repeat is still the same opening
	s.send(1, "s000", 1, 1)
	s.send(1, "s001", 1, 1)
	s.expect(0, "run end 1 --frames 2")
	s.expect(0, "wait 1", "4 results")

	s.apply(func(c *cluster.Config) { c.Processing = nil }, "- processing: false")
	s.restart(cluster.Keeper)
	s.expect(0, "run start 2")
	s.expect(0, "run end 2 --frames 1")
	s.expect(exitUsage, "run start 3 --program (none)", "not one of the cluster's programs")
	s.takeWhole(3)
	s.expect(0, "wait 3 --pass standing", "8 results")
	s.expect(0, "wait 2", "no prompt pass")
	until(t, func() error {
		_, page := s.outsider().atCorbel("overview?run=2")
		if !bytes.Contains(page, []byte(`"unprocessed":[0,1]`)) {
			return fmt.Errorf("the dashboard is told %s", page)
		}
		return nil
	})
	for name, spec := range map[string]client.PassSpec{client.Prompt: {}, "sum": {Input: client.Prompt}} {
		if err := s.client.BeginPass(t.Context(), 2, name, spec); client.StatusOf(err) != http.StatusConflict {
			t.Errorf("pass %s needs a prompt pass, but beginning it gave: %v", name, err)
		}
	}
	s.expect(0, "reprocess 2 later")
	s.expect(0, "wait 2 --pass later", "2 results")
	s.awaitRun(2, "left with its one pass", func(r client.Run) bool { return len(r.Passes) == 1 })
}
