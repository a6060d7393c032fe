package results_test

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// twoSites has one keeper at one site, and two at the other, of which the first has claimed a frame.
type twoSites struct {
	*world
	watcher, owner, neighbour *keeper
}

func newTwoSites(t *testing.T) twoSites {
	w := newWorld(t, 1)
	s := twoSites{w, w.keepers[0], w.keepers[1], w.keepers[2]}
	s.watcher.SetOtherSite(s.owner.name, s.neighbour.name)
	s.owner.SetOtherSite(s.watcher.name)
	s.neighbour.SetOtherSite(s.watcher.name)
	s.owner.Claim([]frame.Key{simSeries(0).At(0)})
	s.play(time.Second, w.keepers...)
	return s
}

// play lets time pass in which only some keepers reach the ledger, and counts their writes.
func (w *world) play(d time.Duration, connected ...*keeper) (writes int) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(results.Tick) {
		for _, k := range connected {
			w.follow(k, w.ledger.Revision())
			if write := k.Next(w.now); write != nil {
				k.Finished(write, w.ledger.Write(write.Txn))
				writes++
			}
		}
	}
	return writes
}

func (s twoSites) expectClaimed(want bool) {
	s.Helper()
	if _, others := s.watcher.Claims(simSeries(0)); others.Has(0) != want {
		s.Errorf("the other site's claim stands: %t, want %t", !want, want)
	}
}

func TestASilentSiteLosesItsClaims(t *testing.T) {
	s := newTwoSites(t)
	s.play(timing.SiteSilence-timing.KeeperBeat, s.watcher)
	s.expectClaimed(true)
	s.play(2*timing.KeeperBeat, s.watcher)
	s.expectClaimed(false)
	if writes := s.play(time.Minute, s.watcher); writes > 0 {
		t.Errorf("%d writes were made with nothing claimed", writes)
	}
}

func TestASilentKeeperIsLeftToItsOwnSite(t *testing.T) {
	s := newTwoSites(t)
	s.play(timing.LedgerSession, s.watcher, s.neighbour)
	s.expectClaimed(true)
}

func TestASiteTakesOverFromItsOwnSilentKeeperOnceTheWorkersHaveMoved(t *testing.T) {
	s := newTwoSites(t)
	s.neighbour.SetNeighbours(s.owner.name, s.neighbour.name)
	s.play(time.Second, s.keepers...)
	s.play(timing.WorkerBeat+timing.KeeperMissed, s.watcher, s.neighbour)
	s.expectClaimed(true)
	s.play(2*timing.KeeperBeat, s.watcher, s.neighbour)
	s.expectClaimed(false)
}

func TestAnElectionIsNotASilentSite(t *testing.T) {
	s := newTwoSites(t)
	s.play(2 * timing.Election)
	s.play(timing.KeeperBeat, s.watcher)
	s.expectClaimed(true)
}

func TestABusySiteIsGivenLonger(t *testing.T) {
	s := newTwoSites(t)
	s.play(2*time.Second, s.watcher)
	s.play(time.Second, s.keepers...)
	s.owner.Claim([]frame.Key{simSeries(0).At(0)})
	s.play(time.Second, s.keepers...)
	s.play(2*time.Second, s.watcher)
	s.expectClaimed(true)
}

func TestATakeoverFailsIfTheSiteHasWrittenMeanwhile(t *testing.T) {
	s := newTwoSites(t)
	var takeover *results.Write
	for limit := s.now.Add(time.Minute); takeover == nil && s.now.Before(limit); s.now = s.now.Add(results.Tick) {
		s.follow(s.watcher, s.ledger.Revision())
		switch write := s.watcher.Next(s.now); {
		case write == nil:
		case write.Then[0].Delete:
			takeover = write
		default:
			s.watcher.Finished(write, s.ledger.Write(write.Txn))
		}
	}
	s.play(results.Tick, s.neighbour)
	if takeover == nil || s.ledger.Write(takeover.Txn) {
		t.Error("no takeover was tried, or it was made after the site had spoken")
	}
}
