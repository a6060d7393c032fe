package e2e

import (
	"bytes"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// A slowRoute leads a client to a keeper. It keeps a copy of each request, as the network may of one that was given up.
type slowRoute struct {
	client *client.Client
	keeper http.Handler
	mu     sync.Mutex
	held   []*http.Request
	// meanwhile, if set, is done after the next request that succeeds, whose answer is then lost.
	meanwhile func()
}

func newSlowRoute(s *shift) *slowRoute {
	o := s.outsider()
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(o.keepers()[0])))
	proxy.Transport = o.http.Transport
	route := &slowRoute{keeper: proxy}
	proxy.ModifyResponse = func(answer *http.Response) error {
		route.mu.Lock()
		defer route.mu.Unlock()
		if route.meanwhile != nil && answer.StatusCode == http.StatusOK {
			route.meanwhile()
			route.meanwhile, answer.StatusCode = nil, http.StatusBadGateway
		}
		return nil
	}
	server := httptest.NewTLSServer(route)
	s.t.Cleanup(server.Close)
	ca := filepath.Join(s.dir, "route.pem")
	must(0, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	route.client = must(client.New(client.Connection{CA: ca, Token: s.Info().Token, Sites: map[string][]string{"far": {server.URL}}}, "far"))
	s.t.Cleanup(route.client.Close)
	return route
}

func (s *slowRoute) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body := must(io.ReadAll(r.Body))
	held := httptest.NewRequest(r.Method, r.RequestURI, bytes.NewReader(body))
	held.Header, r.Body = r.Header.Clone(), io.NopCloser(bytes.NewReader(body))
	s.mu.Lock()
	s.held = append(s.held, held)
	s.mu.Unlock()
	s.keeper.ServeHTTP(w, r)
}

// deliver lets the copies arrive.
func (s *slowRoute) deliver() {
	s.mu.Lock()
	held := s.held
	s.held = nil
	s.mu.Unlock()
	for _, r := range held {
		s.keeper.ServeHTTP(httptest.NewRecorder(), r)
	}
}

func (s *slowRoute) loseNextAnswer(meanwhile func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.meanwhile = meanwhile
}

func TestARequestThatArrivesLateUndoesNoLaterCommand(t *testing.T) {
	s := newOperator(t, leanShape())
	route, ctx := newSlowRoute(s), t.Context()
	s.take(1, 2)
	run := func() client.Run { return must(s.client.Run(ctx, 1)) }

	type command func(*client.Client) error
	pause := func(c *client.Client) error { _, err := c.PausePass(ctx, 1, client.Prompt); return err }
	resume := func(c *client.Client) error { _, err := c.ResumePass(ctx, 1, client.Prompt); return err }
	end := func(frames uint32) command {
		return func(c *client.Client) error { return c.EndRunWith(ctx, 1, client.RunEnd{Frames: frames, Force: true}) }
	}
	reopen := func(c *client.Client) error { return c.ReopenRun(ctx, 1) }
	remove := func(c *client.Client) error {
		_, err := c.DeleteRun(ctx, 1, client.DeleteOptions{Force: true})
		return err
	}
	undelete := func(c *client.Client) error { return c.UndeleteRun(ctx, 1) }

	for _, c := range []struct {
		name         string
		first, later command
		stands       func() bool
	}{
		{"resume, pause", resume, pause, func() bool { return run().Passes[0].State == "paused" }},
		{"end, reopen", end(2), reopen, func() bool { return !run().Ended }},
		{"end, correct", end(1), end(3), func() bool { return run().Frames == 3 }},
		{"reopen, end", reopen, end(2), func() bool { return run().Ended }},
		{"delete, undelete", remove, undelete, func() bool { return run().Deleted.IsZero() }},
		{"undelete, delete", undelete, remove, func() bool { return !run().Deleted.IsZero() }},
	} {
		// The first command has its answer lost, and succeeds at its second attempt.
		route.loseNextAnswer(func() {})
		must(0, c.first(route.client))
		must(0, c.later(s.client))
		if route.deliver(); !c.stands() {
			t.Errorf("%s: the late request undid the later command", c.name)
		}
	}

	// The later command may also come between two attempts.
	route.loseNextAnswer(func() { must(0, remove(s.client)) })
	if err := undelete(route.client); client.StatusOf(err) != http.StatusConflict || run().Deleted.IsZero() {
		t.Errorf("a second attempt should be refused after a later command, but: %v", err)
	}
}

// Bug 813. No attempt at the end has arrived when the run is reopened.
func TestAnEndThatArrivesLateDoesNotEndARunThatWasReopenedWhileOpen(t *testing.T) {
	s := newOperator(t, leanShape())
	o, ctx := s.outsider(), t.Context()
	s.take(1, 2)
	s.atBothSites(0, "gaps 1", "all 4 frames")
	end := func(keeper, version string) (status int, next string) {
		req := must(http.NewRequestWithContext(ctx, http.MethodPost, keeper+"/v1/runs/1/end", bytes.NewReader([]byte(`{"frames": 2}`))))
		req.Header.Set("Authorization", "Bearer "+s.Info().Token)
		req.Header.Set(client.VersionHeader, version)
		resp := must(o.http.Do(req))
		defer resp.Body.Close()
		return resp.StatusCode, resp.Header.Get(client.VersionHeader)
	}
	_, version := end(o.keepers()[0], client.AskVersion)

	route := newSlowRoute(s)
	route.loseNextAnswer(func() {})
	must(0, route.client.ReopenRun(ctx, 1))
	if status, _ := end(o.keepers()[0], version); status != http.StatusConflict || must(s.client.Run(ctx, 1)).Ended {
		t.Fatalf("the late end is answered %d", status)
	}

	s.expect(0, "run end 1 --frames 2 --site ridgeway")
	route.deliver()
	s.atBothSites(0, "wait 1", "4 results")
}
