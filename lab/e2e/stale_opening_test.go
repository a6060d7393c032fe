package e2e

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 3981. Corbel's nodes start from the first file, and have missed the second.
func TestAnOpeningUnderAnOldMapHidesNoStreamAndNoChangedDefault(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.atBothSites(0, "gaps 1")
	corbel, others := s.dataNodes(local.Corbel), slices.Concat(s.at(local.Ridgeway), s.at("readout"))
	first := must(os.ReadFile(s.ConfigPath()))
	s.kill(corbel...)
	s.edit(addAStreamAndADefault)
	s.expect(0, s.applying("--site ridgeway"))
	s.kill(others...)
	must(0, os.WriteFile(s.ConfigPath(), first, 0o600))

	s.launch(corbel)
	s.eventually(0, "run start 2 --site corbel", "the ledger has not confirmed")
	s.eventually(1, "run start 3 --site corbel --param gain=7 --patience 1s", "was not opened")
	s.start(others...)
	s.expectBothChangesToShow(2)

	s.expect(0, "run start 3 --site corbel --param gain=7")
	s.expect(0, "run start 4 --site corbel")
	for run := 3; run <= 4; run++ { // neither has taken an old default (bug 3986)
		s.send(run, "s000", 0, 1)
		s.eventually(0, fmt.Sprint("results ", run), "s000 0 ok")
	}
}

// Bug 3985. The file can become the map only after the opening.
func TestAnOpeningBeforeAnEditedFileIsTheMapHidesNoneOfItsChanges(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.atBothSites(0, "gaps 1")
	s.apply(func(c *cluster.Config) { // to change this default takes every keeper's consent
		c.Passes = map[string]cluster.Pass{"prompt": {Parameters: map[string]string{"gain": "1"}}}
	})
	s.kill(s.Config.Nodes...)
	s.edit(addAStreamAndADefault)
	late := append(s.members(), s.Config.Select(local.Corbel, cluster.Keeper)...)
	s.launch(slices.DeleteFunc(slices.Clone(s.Config.Nodes), func(n *cluster.Node) bool {
		return slices.Contains(late, n)
	}))
	s.eventually(0, "run start 2 --site ridgeway", "the ledger has not confirmed")
	s.launch(s.members())
	until(t, func() error {
		run, err := s.client.Run(t.Context(), 2)
		return cmp.Or(err, check(!run.Queued, "the opening is queued"))
	})
	s.start(s.Config.Select(local.Corbel, cluster.Keeper)...)
	s.expectBothChangesToShow(2)
}

// Bug 3989.
func TestAnOpeningTakesNothingFromOneKeepersDraft(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.atBothSites(0, "gaps 1")
	keepers, first := s.Config.Select(local.Ridgeway, cluster.Keeper), must(os.ReadFile(s.ConfigPath()))
	s.kill(append(s.members(), keepers...)...)
	s.edit(addAStreamAndADefault)
	s.launch(keepers)
	s.eventually(0, "run start 2 --site ridgeway", "the ledger has not confirmed")
	must(0, os.WriteFile(s.ConfigPath(), first, 0o600))
	s.start(s.members()...)
	s.send(2, "s000", 0, 1)
	s.send(2, "s001", 0, 1)
	s.eventually(0, "run end 2 --frames 1")
	s.atBothSites(0, "wait 2", "2 results", "0 frames lost")
}

func addAStreamAndADefault(c *cluster.Config) {
	buffer := c.Select("", cluster.Buffer)[0]
	buffer.Streams = append(buffer.Streams, "added")
	c.Passes = map[string]cluster.Pass{"prompt": {Parameters: map[string]string{"gain": "2"}}}
}

// launch starts nodes that cannot be ready without the ledger.
func (s *shift) launch(nodes []*cluster.Node) {
	for _, n := range nodes {
		must(0, s.StartNode(n.Name))
		if n.Role != cluster.Worker {
			until(s.t, func() error { return listens(n) })
		}
	}
}

func (s *shift) expectBothChangesToShow(run int) {
	s.t.Helper()
	s.send(run, "s000", 0, 1)
	s.send(run, "s001", 0, 1)
	s.eventually(0, fmt.Sprintf("pass show %d prompt", run), "is stalled", "other defaults")
	s.eventually(0, fmt.Sprintf("run end %d --frames 1", run))
	s.atBothSites(exitUnfinished, fmt.Sprint("gaps ", run), "added lost: never_received")
}
