package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestATokenGetsNoMoreThroughPassesThanItsScopesGive(t *testing.T) {
	iam, shape := startIssuer(t), leanShape()
	shape.Tune = func(c *cluster.Config) { c.OIDC, c.Passes = &iam.OIDC, map[string]cluster.Pass{"cal": {}} }
	s := newOperator(t, shape)
	o, physicist := s.outsider(), s.asPhysicist()
	s.takeAndEnd(1, 1)
	s.atBothSites(0, "wait 1 --pass cal")

	// Bugs 2504 and 955.
	s.apply(func(c *cluster.Config) {
		c.Passes = map[string]cluster.Pass{"gains": {}}
		c.Limits = map[string]cluster.Limit{"token:physicist": {OutputBytes: 1}}
	})
	s.atBothSites(exitDenied, "pass cancel 1 cal"+physicist)
	s.atBothSites(exitDenied, "reprocess 1 again --redoes cal"+physicist)

	// Bug 3731.
	shift := " --token " + iam.token("storage.read:/ compute.create butterfly.control:/runs", time.Hour)
	s.atBothSites(exitDenied, "pass discard 1 cal"+shift)
	s.atBothSites(exitDenied, "reprocess 1 again --redoes cal"+shift)
	s.eventually(0, "reprocess 1 again --redoes cal")
	s.expect(0, "run start 3"+shift)
	s.eventually(0, "pass pause 3 gains"+shift)
	s.eventually(0, "pass pause 3 prompt"+shift)

	// Bug 2505.
	guest := iam.token("storage.read:/runs/1/passes/mine storage.read:/runs/1/streams/s000 compute.create", time.Hour)
	o.put(guest, "runs/1/passes/mine", client.PassSpec{Input: client.Prompt}, http.StatusForbidden)
	o.put(guest, "runs/1/passes/mine", client.PassSpec{}, http.StatusForbidden)
	s.eventually(0, "reprocess 1 mine --streams s000 --token "+guest)
	if answer := s.eventually(0, "run tag 1 good --json --token "+guest); strings.Contains(answer, client.Prompt) {
		t.Errorf("a tag's answer shows the run's passes: %s", answer)
	}

	// Bug 2507.
	s.expect(0, "run start 2")
	s.expect(0, "reprocess 2 first"+physicist)
	s.eventually(0, "reprocess 2 second --redoes first"+physicist)
	s.expect(0, "reprocess 1 fills"+physicist)
	s.atBothSites(0, "pass show 2 second", "have reached their quota")

	// Bug 2508.
	cut, manifest := strings.Repeat("x", 5000), filepath.Join(t.TempDir(), "run.csv")
	s.expect(0, "reprocess 1 long --param cut="+cut)
	s.atBothSites(0, "wait 1 --pass long")
	if list := fmt.Sprint(must(s.client.Run(t.Context(), 1))); strings.Contains(list, cut) {
		t.Error("the run's summary has a long parameter")
	}
	s.expect(0, "pass show 1 long --json", cut)
	if s.eventually(0, "export 1 "+manifest); !strings.Contains(string(must(os.ReadFile(manifest))), cut) {
		t.Error("the manifest lacks a long parameter")
	}
}
