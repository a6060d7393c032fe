package e2e

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// holdUp connects to a keeper, and is answered some times. Its next request is held up until deliver is called.
func (o outsider) holdUp(keeper string, answers int, method, path, body string) (deliver func() (status int)) {
	config := o.http.Transport.(*http.Transport).TLSClientConfig.Clone()
	config.NextProtos = nil
	conn := must(tls.Dial("tcp", strings.TrimPrefix(keeper, "https://"), config))
	o.t.Cleanup(func() { conn.Close() })
	from := bufio.NewReader(conn)
	ask := func(method, path, body string) int {
		req := must(http.NewRequest(method, keeper+path, strings.NewReader(body)))
		req.Header.Set("Authorization", "Bearer "+o.bearer)
		must(0, req.Write(conn))
		resp := must(http.ReadResponse(from, req))
		defer resp.Body.Close()
		return resp.StatusCode
	}
	for range answers {
		ask(http.MethodGet, "/v1/runs/1", "")
	}
	return func() int { return ask(method, path, body) }
}

// Bug 835. The keeper does not see the client hang up.
func TestALateRequestWithoutAVersionUndoesNoLaterCommand(t *testing.T) {
	s := newOperator(t, leanShape())
	o := s.outsider()
	s.take(1, 2)
	s.atBothSites(0, "gaps 1", "all 4 frames")
	run := func() client.Run { return must(s.client.Run(t.Context(), 1)) }
	paused := func() bool { return run().Passes[0].State == client.Paused }

	for _, c := range []struct {
		path, body, twin, later string
		stands                  func() bool
	}{
		{"/passes/prompt/resume", "", "pass resume 1 prompt", "pass pause 1 prompt", paused},
		{"/passes/prompt/pause", "", "pass pause 1 prompt", "pass resume 1 prompt", func() bool { return !paused() }},
		{"/end", `{"frames": 2}`, "run end 1 --frames 2", "run reopen 1", func() bool { return !run().Ended }},
		{"/reopen", "", "run reopen 1", "run end 1 --frames 2", func() bool { return run().Ended }},
		{"/undelete", "", "run undelete 1", "run delete 1 --force", func() bool { return !run().Deleted.IsZero() }},
	} {
		var late []func() int
		for _, keeper := range o.keepers() {
			for answers := range 2 {
				late = append(late, o.holdUp(keeper, answers, http.MethodPost, "/v1/runs/1"+c.path, c.body))
			}
		}
		s.expect(0, c.twin)
		s.expect(0, c.later)
		for _, deliver := range late {
			if status := deliver(); status != http.StatusServiceUnavailable || !c.stands() {
				t.Errorf("a late %s got %d after `%s`", c.path, status, c.later)
			}
		}
	}
}

// One client keeps its connections, and the other makes a new one for each request, as curl does. The first two
// commands on a pass or an end need no version. A later one that could be a late copy gets 428, and is carried out with
// the version.
func TestPlainRequestsInTurnAtBothSitesAreCarriedOutWithTheVersionThatTheyAreGiven(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 2)
	s.atBothSites(0, "gaps 1", "all 4 frames")
	given := 0
	for _, likeCurl := range []bool{false, true} {
		o := s.outsider()
		o.http.Transport.(*http.Transport).DisableKeepAlives = likeCurl
		for range 20 {
			path := []string{"passes/prompt/pause", "passes/prompt/resume", "end", "reopen"}[given%4]
			keeper, body := o.keepers()[given%2], fmt.Sprintf(`{"frames": %d}`, given+2)
			status, version := o.versioned(keeper, http.MethodPost, path, body, "")
			if given++; given > 4 && path != "end" {
				if status != http.StatusPreconditionRequired {
					t.Fatalf("command %d, %s, got %d with no version", given, path, status)
				}
				status, _ = o.versioned(keeper, http.MethodPost, path, body, version)
			}
			if status != http.StatusOK {
				t.Fatalf("command %d, %s, got %d", given, path, status)
			}
		}
	}
	if status, _ := s.outsider().versioned(
		s.outsider().keepers()[0],
		http.MethodPost,
		"passes/prompt/cancel",
		"",
		"",
	); status != http.StatusOK {
		t.Errorf("cancelling undoes nothing, yet got %d", status)
	}
}

// versioned makes a plain request about run 1, and returns the answer's status and version.
func (o outsider) versioned(keeper, method, path, body, version string) (int, string) {
	url := strings.TrimSuffix(keeper+"/v1/runs/1/"+path, "/")
	req := must(
		http.NewRequestWithContext(o.t.Context(), method, strings.Replace(url, "/?", "?", 1), strings.NewReader(body)),
	)
	req.Header.Set("Authorization", "Bearer "+o.bearer)
	if version != "" {
		req.Header.Set(client.VersionHeader, version)
	}
	resp := must(o.http.Do(req))
	defer resp.Body.Close()
	must(io.Copy(io.Discard, resp.Body))
	return resp.StatusCode, resp.Header.Get(client.VersionHeader)
}
