package e2e

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bugs 207 and 837.
func TestASiteThatIsAloneQueuesOpeningsAndEnds(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 2)
	s.eventually(0, "gaps 1", "all 4 frames")
	others := slices.DeleteFunc(slices.Concat(s.at(local.Ridgeway), s.at("readout")), func(n *cluster.Node) bool {
		return n.Role == cluster.Ledger
	})
	// The members are only paused, since a ledger that has restarted would wait for Corbel's store.
	signalMembers := func(signal syscall.Signal) {
		for _, n := range s.members() {
			if n.Location != local.Corbel {
				must(0, s.Signal(n.Name, signal))
			}
		}
	}

	s.kill(others...)
	signalMembers(syscall.SIGSTOP)
	for range 2 {
		s.expect(0, "run end 1 --frames 3 --force --site corbel", "the end is queued")
	}
	o := s.outsider()
	url := s.Info().Sites[local.Corbel][0] + "/v1/runs/1/end"
	if status, answer := o.ask(http.MethodPost, url, []byte(`{"frames": 3}`)); status != http.StatusAccepted {
		t.Errorf("an end that only one site has is answered %d: %s", status, answer)
	}
	s.expect(1, "run start 2 --streams s000 --site corbel --patience 1s", "was not opened") // bug 2226
	s.expect(1, "run start 3 --period 5s --site corbel --patience 1s", "was not opened")
	s.expect(0, "run start 4 --site corbel", "the ledger has not confirmed")
	s.expect(0, "run end 2 --frames 1 --force --site corbel", "the end is queued")
	for _, change := range []string{"end 1 --frames 1 --force", "reopen 1"} {
		s.expect(exitUnreachable, "run "+change+" --site corbel --patience 1s", "needs the ledger's majority")
	}
	s.eventually(exitUnfinished, "gaps 1 --site corbel", "6 frames are known", "s000 unknown")

	// The others have the majority, and know nothing of that.
	s.kill(s.dataNodes(local.Corbel)...)
	signalMembers(syscall.SIGCONT)
	s.start(others...)
	s.eventually(0, "run reopen 1 --site ridgeway")
	s.expect(0, "run end 1 --frames 2 --site ridgeway")

	s.start(s.dataNodes(local.Corbel)...)
	s.atBothSites(0, "run list", "1 settled 6 4 0 0 2", "2 settled 2 0 0 0 2")
	s.atBothSites(0, "status", "ALARM", "Run 1 was also ended with 2 frames")
	s.expect(0, "run end 1 --frames 2")
	s.eventually(0, "gaps 1", "all 4 frames")
	s.atBothSites(0, "wait 1", "4 results")
	if run := must(s.client.Run(t.Context(), 1)); run.Queued || run.OverruledEnds != nil {
		t.Errorf("after the correction the run is %+v", run)
	}
}

// Bug 813. No attempt at the shorter end has arrived when the true length is given again.
func TestACorrectionThatArrivesLateDoesNotFollowARepeatedEnd(t *testing.T) {
	s := newOperator(t, leanShape())
	o, ctx := s.outsider(), t.Context()
	s.take(1, 2)
	s.expect(0, "run end 1 --frames 2")
	s.expect(0, "wait 1")
	shorten := func(version string) (status int, next string) {
		body := strings.NewReader(`{"frames": 1, "force": true}`)
		req := must(http.NewRequestWithContext(ctx, http.MethodPost, o.keepers()[0]+"/v1/runs/1/end", body))
		req.Header.Set("Authorization", "Bearer "+s.Info().Token)
		if version != "" {
			req.Header.Set(client.VersionHeader, version)
		}
		resp := must(o.http.Do(req))
		defer resp.Body.Close()
		return resp.StatusCode, resp.Header.Get(client.VersionHeader)
	}
	_, version := shorten(client.AskVersion)
	s.expect(0, "run end 1 --frames 2")
	if status, _ := shorten(version); status != http.StatusConflict || must(s.client.Run(ctx, 1)).Frames != 2 {
		t.Errorf("the late correction is answered %d", status)
	}

	// Bug 835. The twin of an end that was corrected names no version.
	s.expect(0, "run end 1 --frames 1 --force")
	s.expect(0, "run end 1 --frames 2")
	if status, _ := shorten(""); status != http.StatusPreconditionRequired {
		t.Errorf("the late twin is answered %d", status)
	}
}
