package e2e

import (
	"os"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/cluster/local"
)

// Bug 3981. Corbel's nodes start from the first file, and have missed the second.
func TestAnOpeningUnderAnOldMapHidesNoStreamAndNoChangedDefault(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.atBothSites(0, "gaps 1")
	corbel, others := s.dataNodes(local.Corbel), slices.Concat(s.at(local.Ridgeway), s.at("readout"))
	first := must(os.ReadFile(s.ConfigPath()))
	s.kill(corbel...)
	s.edit(func(c *cluster.Config) {
		buffer := c.Select("", cluster.Buffer)[0]
		buffer.Streams = append(buffer.Streams, "added")
		c.Passes = map[string]cluster.Pass{"prompt": {Parameters: map[string]string{"gain": "2"}}}
	})
	s.expect(0, s.applying("--site ridgeway"))
	s.kill(others...)
	must(0, os.WriteFile(s.ConfigPath(), first, 0o600))

	for _, n := range corbel { // its keeper is not ready without the ledger
		must(0, s.StartNode(n.Name))
		until(t, func() error { return listens(n) })
	}
	s.eventually(0, "run start 2 --site corbel", "the ledger has not confirmed")
	s.start(others...)
	s.send(2, "s000", 0, 1)
	s.send(2, "s001", 0, 1)
	s.eventually(0, "pass show 2 prompt", "is stalled", "other defaults")
	s.eventually(0, "run end 2 --frames 1")
	s.atBothSites(exitUnfinished, "gaps 2", "added lost: never_received")

	s.expect(0, "run start 3 --site corbel")
	s.send(3, "s000", 0, 1)
	s.eventually(0, "results 3", "s000 0 ok")
}
