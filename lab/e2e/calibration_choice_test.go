package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 2112.
func TestACalibrationWithNoFrameBeneathItsChainIsPassedOver(t *testing.T) {
	s := newCalibrated(t, cluster.Pass{Input: client.Prompt, Span: new(uint32(0))}, 5*time.Minute)
	s.apply(func(c *cluster.Config) {
		last := c.Passes["cal"]
		last.Input = "minutes"
		c.Passes["cal"] = last
		c.Passes["minutes"] = cluster.Pass{Program: "fit", Input: client.Prompt, Span: new(uint32(2))}
	})
	s.takeAndEnd(1, 2)
	s.expect(0, "run start 2")
	s.eventually(0, "run end 2 --frames 2 --force")
	s.eventually(0, "get 2 all 0 --pass cal", "2/0:2")
	s.takeAndEnd(3, 1)
	s.expectCalibrations(3, "1/0:2")
}

// Bug 2103. Corbel knows nothing of the runs 2 and 3 when it queues the opening.
func TestARunThatIsOpenedInACutComesAfterTheRunsThatItsSiteMissed(t *testing.T) {
	s := newCalibrated(t, cluster.Pass{Input: client.Prompt, Span: new(uint32(0))}, 5*time.Minute)
	s.takeAndEnd(1, 1)
	s.atBothSites(0, "wait 1 --pass cal")
	s.kill(s.at(local.Corbel)...)
	s.takeAndEnd(2, 1)
	s.eventually(0, "wait 2 --pass cal")
	s.takeAndEnd(3, 1)
	s.eventually(0, "wait 3 --pass cal")

	others := slices.Concat(s.at(local.Ridgeway), s.at(cluster.Readout))
	s.kill(others...)
	s.each(local.Corbel, cluster.Store, s.StartNode)
	s.each(local.Corbel, cluster.Keeper, s.StartNode)
	s.eventually(0, "run start 4 --site corbel", "the ledger has not confirmed")
	s.start(append(others, s.Config.Select(local.Corbel, cluster.Ledger)...)...)
	s.send(4, "s000", 0, 1)
	s.send(4, "s001", 0, 1)
	s.eventually(0, "run end 4 --frames 1")
	s.expectCalibrations(4, "3/0:2")
	s.takeAndEnd(5, 1)
	s.expectCalibrations(5, "4/0:2")
}

// Bugs 2310 and 3254.
func TestTheCalibrationThatALiveRunFollowsCannotBeDiscarded(t *testing.T) {
	s := newCalibrated(t, cluster.Pass{Span: new(uint32(2))}, 5*time.Minute)
	s.take(1, 3)
	s.eventually(0, "get 1 s000 2 --pass prompt", "1/0:4")
	s.expect(exitRefused, "pass discard 1 cal", "go only with their run")
	s.eventually(0, "run end 1 --frames 3")
	s.eventually(0, "wait 1")
	s.expect(exitRefused, "pass discard 1 cal", "go only with their run")
}
