package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

const (
	prometheusDir = "../../deploy/prometheus"
	alertsFile    = prometheusDir + "/alerts.yml"
	grafanaFile   = "../../deploy/grafana/butterfly.json"
	runbookFile   = "../../docs/runbook.md"
)

// matches is the distinct texts that a pattern's group finds in some files.
func matches(pattern string, files ...string) (found []string) {
	for _, file := range files {
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(must(os.ReadFile(file)), -1) {
			found = append(found, string(match[1]))
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func TestEveryAlertHasARunbookSectionAndAStory(t *testing.T) {
	alerts := matches(`alert: (\w+)`, alertsFile)
	if sections := matches(`(?m)^### (\w+)$`, runbookFile); !slices.Equal(alerts, sections) {
		t.Errorf("the alerts are\n%v, but the runbook has\n%v", alerts, sections)
	}
	if fired := matches(`alertname="(\w+)"`, prometheusDir+"/alerts_test.yml"); !slices.Equal(alerts, fired) {
		t.Errorf("the alerts are\n%v, but their tests fire\n%v", alerts, fired)
	}
}

func TestPromtoolAcceptsTheAlerts(t *testing.T) {
	need(t, "promtool")
	t.Parallel()
	for _, line := range []string{"check rules alerts.yml", "test rules alerts_test.yml"} {
		cmd := exec.Command("promtool", strings.Fields(line)...)
		cmd.Dir = prometheusDir
		if o := finish(t, cmd); o.code != 0 {
			t.Errorf("promtool %s: %s", line, o)
		}
	}
}

func TestPrometheusFindsEveryMetricAndSeesAnOutage(t *testing.T) {
	need(t, "prometheus")
	shape := smallShape()
	shape.Sites = [2]local.SiteShape{{Stores: 2, Keepers: 1, Workers: 1, Slots: 2}, {Stores: 1, Keepers: 1}}
	u := newUser(t, shape)
	p := u.startPrometheus()
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 3)

	// A selector with its labels, so that a misspelt label or value fails too.
	for _, selector := range matches(`\b((?:up\b\{[^}]*\})|(?:node:)?butterfly_\w+(?:\{[^}]*\})?)`, alertsFile, grafanaFile) {
		p.finds(strings.ReplaceAll(selector, `\"`, `"`))
	}
	for _, name := range matches(`\b(butterfly_\w+)`, runbookFile) {
		p.finds(name)
	}
	for _, query := range matches(`"expr": ("(?:[^"\\]|\\.)*")`, grafanaFile) {
		if err := json.Unmarshal([]byte(query), &query); err != nil {
			t.Fatal(err)
		}
		p.finds(strings.ReplaceAll(query, "$__rate_interval", "10m"))
	}

	u.each(local.Corbel, cluster.Store, u.Kill)
	u.send(1, "s001", 0, 2)
	p.finds(`ALERTS{alertname="SiteSilent", at="corbel"}`)
	p.finds(`butterfly_keeper_debt_frames{site="corbel", location="ridgeway"} >= 2`)
	p.finds(`butterfly_keeper_verdict{topic="sites", location="ridgeway"} == 1`)
	p.finds(`butterfly_buffer_pinned_bytes >= 200000`)
	u.eventually(0, "status --site ridgeway", "WARNING: Corbel does not answer", "Corbel is owed", "Data is safe.")
	if log := string(must(os.ReadFile(u.LogPath("ridgeway-keeper-0")))); !strings.Contains(log, `"msg":"a node went silent","node":"ridgeway-keeper-0","peer":"corbel-store-0"`) {
		t.Errorf("the keeper's log does not mention the silent store:\n%s", log)
	}
}

type prometheus struct {
	t        *testing.T
	url, log string
}

// startPrometheus runs the real thing, on the files of deploy/prometheus as they are.
func (u user) startPrometheus() prometheus {
	dir := filepath.Join(u.dir, "prometheus")
	if err := os.CopyFS(dir, os.DirFS(prometheusDir)); err != nil {
		u.t.Fatal(err)
	}
	for name, content := range map[string][]byte{
		"targets.yml": []byte(u.expect(0, "cluster targets "+u.ConfigPath())),
		"ca.pem":      must(os.ReadFile(auth.CAPath(u.Config))),
		"reader":      must(os.ReadFile(filepath.Join(u.Config.Secrets, "tokens", "reader"))),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
			u.t.Fatal(err)
		}
	}

	p := prometheus{t: u.t, log: filepath.Join(dir, "log")}
	log := must(os.Create(p.log))
	defer log.Close()
	cmd := exec.CommandContext(u.t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	cmd.Dir, cmd.Stderr = dir, log
	if err := cmd.Start(); err != nil {
		u.t.Fatal(err)
	}
	u.t.Cleanup(func() { _ = cmd.Wait() })
	p.await("listen", func() bool {
		addrs := matches(`Listening on" address=(\S+)`, p.log)
		p.url = "http://" + strings.Join(addrs, "")
		return len(addrs) == 1
	})
	return p
}

// finds waits until a query has an answer.
func (p prometheus) finds(query string) {
	p.t.Helper()
	p.await("find "+query, func() bool {
		resp := must(http.PostForm(p.url+"/api/v1/query", url.Values{"query": {query}}))
		defer resp.Body.Close()
		answer := must(io.ReadAll(resp.Body))
		if resp.StatusCode == http.StatusBadRequest {
			p.t.Fatalf("%s: %s", query, answer)
		}
		return strings.Contains(string(answer), `"value":`)
	})
}

func (p prometheus) await(what string, done func() bool) {
	p.t.Helper()
	for start := time.Now(); !done(); time.Sleep(200 * time.Millisecond) {
		if time.Since(start) > hangLimit {
			p.t.Fatalf("Prometheus should come to %s. Its log:\n%s", what, must(os.ReadFile(p.log)))
		}
	}
}
