package lab

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// complacent is a cluster that agrees to everything, and has done nothing but frame 0's first result.
func complacent(w http.ResponseWriter, r *http.Request) {
	switch {
	case strings.HasSuffix(r.URL.Path, "/results"):
		fmt.Fprintln(w, `{"stream":"s","frame":0,"status":"ok","attempt":"first"}`)
	case strings.HasSuffix(r.URL.Path, "/passes/prompt/streams/s/frames/0"):
		fmt.Fprintf(w, `{"stream":"s","frame":0,"pass":"prompt","attempt":"first","input":%q}`, record.Sum(nil))
	default:
		fmt.Fprintln(w, `{"state":"running"}`)
	}
}

// The acts ask their own questions, so the judge's tests say nothing of them.
func TestTheActsNoticeWrongAnswers(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(complacent))
	defer server.Close()
	done := []sample{{Key: record.Key{Stream: "s"}}}
	for _, c := range []struct {
		what  string
		ask   func(*stage)
		holds bool
	}{
		{"a right output", func(s *stage) { s.requireParameters("", done, nil) }, true},
		{"a right state", func(s *stage) { s.awaitState("", "prompt", "running") }, true},
		{"a right status", func(s *stage) { s.open("", "") }, true},
		{"an output of other bytes", func(s *stage) { s.requireOK("", "prompt", []sample{newSample("s", 0, 1)}) }, false},
		{"an output without its parameters", func(s *stage) { s.requireParameters("", done, map[string]string{"gain": "2"}) }, false},
		{"a pass that does not stall", func(s *stage) { s.awaitState("", "prompt", "stalled") }, false},
		{"a request that is not refused", func(s *stage) { s.expect("", server.URL, http.MethodPut, "", "", http.StatusConflict) }, false},
		{"a frame that is not saved", func(s *stage) { s.awaitSaved("", done) }, false},
		{"a frame with other bytes", func(s *stage) { s.awaitAtBothSites("", done) }, false},
		{"a deleted run that is served", func(s *stage) { s.throughout("", 1, "", s.answers("", http.StatusGone)) }, false},
		{"a right task", func(s *stage) { s.requireTask("", server.URL, "prompt", done[0].Key, nil, nil) }, true},
		{"a task without its inputs", func(s *stage) { s.requireTask("", server.URL, "prompt", done[0].Key, given(done), nil) }, false},
		{"a task without its file", func(s *stage) {
			s.requireTask("", server.URL, "prompt", done[0].Key, nil, map[string]string{"gains": "sum"})
		}, false},
		{"a physicist who controls data taking", func(s *stage) { s.requireKeptFrom("", s.Client) }, false},
		{"a heavy definition that is taken", func(s *stage) { s.requireWeighed("") }, false},
		{"a stopped pass whose results change", func(s *stage) { s.requireOnly("", "prompt", map[record.Key]record.Result{{Stream: "other"}: {}}) }, false},
		{"a discarded output that is served", func(s *stage) { s.requireDiscarded("", "prompt", done) }, false},
		{"a command that fails", func(s *stage) { s.requireCommand("") }, false},
	} {
		dir := t.TempDir()
		w, err := record.Create(dir, "clients")
		if err != nil {
			t.Fatal(err)
		}
		sites := map[string][]string{ridgeway: {server.URL}, corbel: {server.URL}}
		l := &Lab{Client: &api.Client{HTTP: server.Client(), Sites: sites}, record: w, binary: "false"}
		limit := time.Minute
		if !c.holds {
			limit = 300 * time.Millisecond // in place of recoveryLimit
		}
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		c.ask(l.stage(ctx, 0))
		cancel()
		if held := allHeld(t, w, dir); held != c.holds {
			t.Errorf("with %s, the check held: %v", c.what, held)
		}
	}
}

func allHeld(t *testing.T, w *record.Writer, dir string) bool {
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	events, err := record.Load(dir)
	if err != nil || len(events) == 0 {
		t.Fatalf("%d events: %v", len(events), err)
	}
	for _, e := range events {
		if !e.Probe.OK {
			return false
		}
	}
	return true
}
