package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func (u user) asPhysicist() string {
	return " --token " + must(auth.ReadToken(u.Config, auth.PhysicistToken))
}

func TestQuotasStopAnOwnerUntilTheyDiscardOrAreRaised(t *testing.T) {
	s := newOperator(t, leanShape())
	physicist := s.asPhysicist()
	limit := func(l cluster.Limit) {
		s.apply(func(c *cluster.Config) { c.Limits = map[string]cluster.Limit{"default": l} }, "limits.default")
		s.atBothSites(0, "owners --json", fmt.Sprintf(`"max_output_bytes":%d`, int64(l.OutputBytes)))
	}
	s.take(1, 1)
	s.eventually(0, "run end 1 --frames 1")
	s.expect(0, "run start 2")
	s.expect(0, "reprocess 1 trial"+physicist)
	s.expect(0, "reprocess 2 next"+physicist)
	s.expect(0, "wait 1 --pass trial")

	limit(cluster.Limit{OutputBytes: 2 * frameSize, OwnPasses: 2})
	s.atBothSites(0, "owners", "token:physicist 1 2 (at most 2 a run) 1 200 kB of 200 kB")
	s.atBothSites(0, "pass show 2 next", "stalled", "have reached their quota")
	s.expect(exitRefused, "reprocess 1 more"+physicist, "have reached their quota")
	s.expect(0, "reprocess 1 trial"+physicist) // which is only a repeat
	s.expect(0, "reprocess 2 production")
	s.take(2, 1)
	s.eventually(0, "run end 2 --frames 1")
	s.expect(0, "wait 2 --pass production")
	s.eventually(0, "pass show 2 next", "stalled: 0 of 2")

	s.expect(0, "pass discard 1 trial"+physicist, "discarded")
	s.eventually(0, "wait 2 --pass next", "2 results")
	s.atBothSites(0, "owners token:physicist", "2 next complete 200 kB 1 trial cancelled 0 B")
	s.expect(exitRefused, "reprocess 1 more"+physicist, "have reached their quota")

	limit(cluster.Limit{OutputBytes: 1e9, OwnPasses: 2})
	s.expect(0, "reprocess 1 more"+physicist)
	s.atBothSites(0, "wait 1 --pass more", "2 results")
	s.expect(exitRefused, "reprocess 1 third"+physicist, "owns 2 passes in run 1")
}

func TestOwnersDiscardOnlyWhatNobodyElseRestsOn(t *testing.T) {
	iam, shape := startIssuer(t), leanShape()
	shape.Tune = func(c *cluster.Config) { c.OIDC = &iam.OIDC }
	s := newOperator(t, shape)
	physicist, ada := s.asPhysicist(), " --token "+iam.token("storage.read:/ compute.create", time.Hour)
	s.take(1, 1)
	s.eventually(0, "run end 1 --frames 1")
	s.expect(0, "run start 2")
	for _, pass := range []string{"read", "gains", "calibration"} {
		s.expect(0, "reprocess 1 "+pass+physicist)
		s.expect(0, "wait 1 --pass "+pass)
	}
	s.eventually(0, "reprocess 1 reader --input read"+ada)
	s.eventually(0, "reprocess 2 fit --file f=runs/1/passes/gains/streams/s000/frames/0"+ada)
	s.eventually(0, "run start 3 --file f=runs/1/passes/calibration/streams/s000/frames/0")
	s.eventually(0, "reprocess 3 again --redoes prompt") // so that prompt pass is in the ledger

	for _, pass := range []string{"1 prompt", "3 again", "1 reader", "1 none"} {
		s.expect(exitDenied, "pass discard "+pass+physicist)
	}
	s.expect(exitRefused, "pass discard 1 read"+physicist, "pass reader of run 1 rests on")
	s.expect(exitRefused, "pass discard 1 gains"+physicist, "pass fit of run 2 rests on")
	s.expect(exitRefused, "pass discard 1 calibration"+physicist, "of run 3 rests on")
	s.expect(0, "get 1 s000 0 --pass read")

	s.expect(0, "pass discard 1 reader"+ada)
	for range 2 {
		s.expect(0, "pass discard 1 read"+physicist, "2 of 2 frames have a result", "discarded")
	}
	s.atBothSites(exitNotFound, "get 1 s000 0 --pass read", "discarded")
	s.expect(0, "pass discard 1 gains")
}

func TestAPhysicistsFailingTrialDoesNotWarnTheShift(t *testing.T) {
	shape := leanShape()
	shape.Programs["broken"] = cluster.Program{Command: []string{"false"}}
	s := newOperator(t, shape)
	s.take(1, 4)
	s.expect(0, "reprocess 1 a-trial --program broken"+s.asPhysicist())
	s.eventually(0, "pass show 1 a-trial --site ridgeway", "stalled")

	// A verdict names the first of a run's stalled passes.
	s.expect(0, "reprocess 1 production --program broken")
	said := s.eventually(0, "status --json --site ridgeway", "Pass production of run 1 is stalled")
	if strings.Contains(said, "Pass a-trial of run 1") {
		t.Error(said)
	}
}

func TestTheSectionOnSharesAsWritten(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.expect(0, "reprocess 1 trial"+s.asPhysicist())
	s.expect(0, "reprocess 1 production")
	section := regexp.MustCompile("(?s)## Shares and quotas.*?```yaml\n(.*?)```.*?```sh\n(.*?)```").
		FindSubmatch(must(os.ReadFile("../../docs/passes.md")))
	s.edit(func(c *cluster.Config) { must(0, yaml.Unmarshal(section[1], c)) })
	for line := range strings.Lines(string(section[2])) {
		line, _, _ = strings.Cut(strings.TrimPrefix(line, "butterfly "), "#")
		s.expect(0, strings.Replace(line, "cluster.yaml", s.ConfigPath(), 1))
	}
	s.atBothSites(0, "owners", "token:admin 300 1 1", "token:physicist 1 1 (at most 10 a run) 0 0 B of 2.0 TB")
}
