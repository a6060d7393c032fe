package web

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
)

// markup would show as a picture, and not as these words, if the page took it for HTML.
const markup = `<img src="/static/icon.svg">`

// A stub serves the real page, and whatever answers a test gives it. It takes only the token "secret".
type stub struct {
	*httptest.Server
	answers sync.Map // by path: a handler, or else a value to send as JSON
}

func newStub(t *testing.T, overview Overview) *stub {
	s, mux := &stub{}, http.NewServeMux()
	s.answers.Store("/v1/overview", overview)
	s.answers.Store("/v1/events", func(http.ResponseWriter, *http.Request) {})
	for _, pattern := range []string{"/{$}", "/static/{file}"} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { _ = serveFile(w, r) })
	}
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		answer, _ := s.answers.Load(r.URL.Path)
		if r.Header.Get("Authorization") != "Bearer secret" {
			answer = refuse
		}
		if handler, ok := answer.(func(http.ResponseWriter, *http.Request)); ok {
			handler(w, r)
		} else {
			_ = json.NewEncoder(w).Encode(answer)
		}
	})
	s.Server = httptest.NewServer(mux)
	t.Cleanup(s.Close)
	return s
}

func refuse(w http.ResponseWriter, _ *http.Request) {
	http.Error(w, `{"detail": "it is revoked"}`, http.StatusUnauthorized)
}

func hang(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// allWell is a cluster with no trouble and no run.
func allWell() Overview {
	return Overview{Runs: []string{}, History: []health.Point{}, Status: client.Status{
		Site: "here", Keeper: "here-0", AsOf: time.Now(), Runs: []client.Run{},
		Workers: map[string]client.Workers{"here": {}, "there": {}},
		Nodes: []client.NodeStatus{
			{Name: "flp-7", Location: "readout", Role: "buffer", Up: true, UsedBytes: 37, CapacityBytes: 100},
		},
		Keepers: []client.KeeperStatus{
			{Name: "here-0", Up: true}, {Name: "there-0", URL: "https://there.invalid", Up: true},
		},
		Health: client.Health{
			Verdicts: []client.Verdict{{Topic: "data", Level: client.Fine, Headline: "Safe", Details: []string{}}},
			Buffers:  []client.BufferHealth{{Name: "flp-7", Fill: 0.37}},
			Sites:    []client.SiteHealth{{Name: "here"}, {Name: "there"}},
		},
	}}
}

// Bugs 1651, 1654 and 1655.
func TestThePageIsNotGreenWhenItCannotKnow(t *testing.T) {
	keeper := newStub(t, allWell())
	b := newBrowser(t)
	signIn := func(token string) {
		b.sees("#login", "Paste one")
		b.enter("#token", token)
		b.click("#login button")
	}

	b.do(chromedp.Navigate(keeper.URL))
	signIn("sec”ret")
	b.sees("#refusal", "curly quotes")
	signIn(" “secret” ")
	b.sees("title", "All is well")
	b.sees("#machines", "flp-7", "37%", "2 of 2 keepers up")
	zone := evaluate[string](b, `new Date().toLocaleString('en-GB', {timeZoneName: 'short'}).split(' ').pop()`)
	b.sees("#keeper", zone)

	refusing := allWell()
	refusing.Status.Health.Refusing = true
	keeper.answers.Store("/v1/overview", refusing)
	b.sees("#fill-now", "Refusing frames")

	// Each click begins a new request before the last has timed out.
	keeper.answers.Store("/v1/overview", hang)
	clicking := evaluate[int](b, `setInterval(() => document.querySelector('#views button').click(), 1000)`)
	b.sees("body.stale #stale", "does not answer", "Try another: there-0")
	b.sees(`#stale a[href="https://there.invalid/"]`, "there-0")
	b.sees("title", "No answer")
	evaluate[bool](b, `!clearInterval(%d)`, clicking)

	keeper.answers.Store("/v1/overview", allWell())
	b.sees("title", "All is well")
	keeper.answers.Store("/v1/overview", refuse)
	b.sees("#refusal", "it is revoked")
	b.sees("title", "✖ Signed out")

	keeper.answers.Store("/v1/overview", allWell())
	evaluate[string](b, `location.hash = 'token=secret'`)
	b.sees("title", "All is well")
	b.click("#sign-out")
	b.sees("#login", "Paste one")
	if kept := evaluate[string](b, `JSON.stringify([sessionStorage, localStorage])`); strings.Contains(kept, "secret") {
		t.Errorf("the token is still in %s", kept)
	}
}

func TestALogIsShownAsText(t *testing.T) {
	const run, path = 1<<53 + 1, "/runs/9007199254740993" // JavaScript would round it
	overview := allWell()
	overview.Run = &client.Run{Run: run, Passes: []client.Pass{{Run: run, Name: "fit", Done: 9, Suspect: 8}}}
	keeper := newStub(t, overview)
	keeper.answers.Store("/v1/overview"+path+"/passes/fit/failures", Failures{Tasks: []Task{{"all", 10}}, More: 7})
	keeper.answers.Store("/v1"+path+"/streams/all/frames/10/story", json.RawMessage(`{"passes": [{"pass": "fit",
		"result": {"stream": "all", "frame": 10, "status": "failed", "site": "here", "log_size": 28}}]}`))
	keeper.answers.Store("/v1"+path+"/passes/fit/streams/all/logs/10", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte(markup))
	})
	b := newBrowser(t)
	b.do(chromedp.Navigate(keeper.URL + "/#token=secret"))
	b.sees("#passes", "8 suspect")
	b.opens(b.clicks("#passes button"), "all, frame 10", "7 more")
	b.opens(b.clicks("#passes button", "#story li button", "#story-body button"), markup)
}
