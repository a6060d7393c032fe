package timing_test

import (
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

func TestTheDefaultsFitTogether(t *testing.T) {
	defaults := cluster.Defaults()
	for _, problem := range timing.Check(defaults.Deadline, defaults.StoreGrace) {
		t.Error(problem)
	}
}

func TestShortDurationsInTheClusterFileAreNamed(t *testing.T) {
	got := timing.Check(10*time.Second, time.Second)
	if len(got) != 2 || !strings.HasPrefix(got[0], "deadline is 10s, and with less than 12s") || !strings.HasPrefix(got[1], "store_grace is 1s") {
		t.Errorf("got %q", got)
	}
}

func TestTheConstantsFitTogether(t *testing.T) {
	need := func(name string, has, least time.Duration, otherwise string) {
		if has < least {
			t.Errorf("%s is %s, and with less than %s %s", name, has, least, otherwise)
		}
	}
	need("PeerSilence", timing.PeerSilence, 2*timing.Ping, "one late ping makes a peer down")
	need("SecondSite", timing.SecondSite, timing.FrameLate, "a frame is let go before it is late")
	need("Relay", timing.Relay, timing.SecondSite+timing.PeerSilence, "one dead store fails a relayed frame")
	need("UnsavedAlarm", timing.UnsavedAlarm, timing.SecondSite+timing.Heartbeat, "a frame on its way to being held raises an alarm")
	need("KeeperStart", timing.KeeperStart, timing.PeerSilence, "a new keeper gives up on a machine that may yet answer")
	need("KeeperLag", timing.KeeperLag, 3*timing.Heartbeat, "a keeper whose peer is down waits for stores that have no news")
	need("Loss", timing.Loss, 2*timing.Heartbeat, "a frame is lost on one answer from each machine")
	need("UnseenLoss", timing.UnseenLoss, timing.Loss, "a frame that is still being sent is lost sooner than any other")
	need("LeaseExpiry", timing.LeaseExpiry, 3*timing.WorkerBeat, "one lost heartbeat ends a worker's leases")
	need("LedgerSession", timing.LedgerSession, timing.WorkerBeat+timing.KeeperAnswer, "a dead keeper's claims lapse before its workers have moved")
	need("LedgerSession", timing.LedgerSession, 2*timing.Election, "an election ends every keeper's claims")
	need("SiteSilence", timing.SiteSilence, 3*timing.KeeperBeat, "a packet that is lost twice has the frames of a site done again")
	need("BuildLead", timing.BuildLead, timing.WorkerBeat+timing.KeeperAnswer, "the first workers to find a new keeper choose the build")
	need("OpenConfirm", timing.OpenConfirm, 2*timing.Election, "an election leaves a run's opening unconfirmed")
}
