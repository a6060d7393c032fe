package client

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// knowing is a keeper that knows of n of everything.
func knowing(n int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body := `{"run": 1, "complete": true, "done": 2, "passes": [{}` + strings.Repeat(", {}", n-1) + "]}"
		switch path := r.URL.Path; {
		case r.URL.Query().Has("before"):
			body = "[]"
		case strings.HasSuffix(path, "/results"), strings.HasSuffix(path, "/frames"):
			body = strings.Repeat("{}\n", n)
		case strings.HasSuffix(path, "/runs"), strings.HasSuffix(path, "/bundles"):
			body = "[{}" + strings.Repeat(", {}", n-1) + "]"
		case strings.HasSuffix(path, "/catalog"):
			body = `{"streams": [{}` + strings.Repeat(", {}", n-1) + "]}"
		}
		answer(http.StatusOK, body)(w, r)
	}
}

func cutOff(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(BehindHeader, "it is cut off")
		handler(w, r)
	}
}

func countResults(results iter.Seq2[Result, error]) (n int, _ error) {
	for _, err := range results {
		if err != nil {
			return n, err
		}
		n++
	}
	return n, nil
}

func TestAKeeperThatMayBeBehindNeverHasTheLastWord(t *testing.T) {
	ctx := t.Context()
	listings := map[string]func(*Client) (int, error){
		"Runs":    func(c *Client) (int, error) { all, err := c.Runs(ctx); return len(all), err },
		"Run":     func(c *Client) (int, error) { run, err := c.Run(ctx, 1); return len(run.Passes), err },
		"Catalog": func(c *Client) (int, error) { all, err := c.Catalog(ctx, 1); return len(all.Streams), err },
		"Frames":  func(c *Client) (int, error) { all, err := c.Frames(ctx, 1, "s000"); return len(all), err },
		"Bundles": func(c *Client) (int, error) { all, err := c.Bundles(ctx, 1); return len(all), err },
		"Story":   func(c *Client) (int, error) { story, err := c.Story(ctx, name); return len(story.Passes), err },
		"Results": func(c *Client) (int, error) { return countResults(c.Results(ctx, 1, Prompt, "")) },
		"Follow":  func(c *Client) (int, error) { return countResults(c.Follow(ctx, 1, Prompt, "")) },
	}
	for situation, s := range map[string]struct {
		near, far http.HandlerFunc
		want      int
		err       error
	}{
		"the other site knows better":      {cutOff(knowing(1)), knowing(2), 2, nil},
		"its refusal is out of date":       {cutOff(answer(http.StatusGone, "")), knowing(2), 2, nil},
		"the other site is dark":           {cutOff(knowing(1)), hangUp, 1, ErrBehind},
		"the other site has not heard":     {cutOff(knowing(1)), answer(http.StatusNotFound, ""), 1, ErrBehind},
		"it is the other that is cut off":  {knowing(2), cutOff(knowing(1)), 2, nil},
		"neither has the ledger's support": {cutOff(knowing(1)), cutOff(knowing(1)), 1, ErrIncomplete},
	} {
		for listing, list := range listings {
			c := twoSites(t, s.near, s.far)
			c.Patience = 0
			if got, err := list(c); got != s.want || !errors.Is(err, s.err) {
				t.Errorf("%s, when %s: got %d and %v, not %d and %v", listing, situation, got, err, s.want, s.err)
			}
		}
	}
}

func TestANotFoundStandsBesideThatOfAKeeperThatMayBeBehind(t *testing.T) {
	for want, far := range map[int]http.HandlerFunc{http.StatusNotFound: answer(http.StatusNotFound, ""), 0: hangUp} {
		c := twoSites(t, cutOff(answer(http.StatusNotFound, "")), far)
		c.Patience = 0
		if _, err := c.Story(t.Context(), name); StatusOf(err) != want || errors.Is(err, ErrBehind) != (want == 0) {
			t.Errorf("got %v, and not the status %d", err, want)
		}
	}
}

func TestAFollowerOutwaitsAnOutageOfTheLedger(t *testing.T) {
	var asked atomic.Int32
	c := twoSites(t, func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) <= 4 {
			w.Header().Set(BehindHeader, "it cannot reach the ledger")
		}
		knowing(2)(w, r)
	}, hangUp)
	c.Patience = 100 * time.Millisecond
	if got, err := countResults(c.Follow(t.Context(), 1, Prompt, "")); got != 2 || err != nil {
		t.Errorf("got %d results and %v", got, err)
	}
}

// The other site would not hear of it, so that the prompt pass would begin late there, or never be complete.
func TestARunIsOpenedAndEndedAtASiteThatIsConnected(t *testing.T) {
	ctx := t.Context()
	for change, do := range map[string]func(*Client) error{
		"start":  func(c *Client) error { return c.StartRun(ctx, 1, RunSpec{}) },
		"end":    func(c *Client) error { return c.EndRun(ctx, 1, 1) },
		"reopen": func(c *Client) error { return c.ReopenRun(ctx, 1) },
	} {
		for _, s := range []struct{ chosen, cut, want string }{{"", "far", "near"}, {"", "near", "far"}, {"", "far near", "far"}, {"far", "far", "far"}} {
			took := make(chan string, 2)
			site := func(name string) http.HandlerFunc {
				return func(w http.ResponseWriter, r *http.Request) {
					if strings.Contains(s.cut, name) && r.URL.Query().Get("connected") == "true" {
						w.WriteHeader(http.StatusServiceUnavailable)
						return
					}
					took <- name
					knowing(1)(w, r)
				}
			}
			c, err := New(twoSites(t, site("near"), site("far")).conn, s.chosen)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(c.Close)
			if err := do(c); err != nil || len(took) != 1 || <-took != s.want {
				t.Errorf("%s, with %q chosen and %s cut off, should go to %s alone (error: %v)", change, s.chosen, s.cut, s.want, err)
			}
		}
	}
}

// The client must not give its error to a loop that had ended, which is a panic.
func TestACallerMayLeaveTheResultsOfAKeeperThatIsBehind(t *testing.T) {
	c := twoSites(t, cutOff(knowing(2)), hangUp)
	c.Patience = 0
	for _, err := range c.Results(t.Context(), 1, Prompt, "") {
		if err != nil {
			t.Error(err)
		}
		break
	}
}

// Bug 114. A site that is cut off may have missed a wipe, and have an older run's frame under the name.
func TestASiteThatIsCutOffIsReadOnlyIfTheOtherCannotBe(t *testing.T) {
	alone := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("connected") == "true" {
			w.WriteHeader(http.StatusPreconditionFailed)
			return
		}
		answer(http.StatusOK, "old")(w, r)
	}
	for situation, s := range map[string]struct {
		far  http.HandlerFunc
		size int64
	}{
		"the other site has the frame": {answer(http.StatusOK, "today's"), 7},
		"it has no such frame":         {answer(http.StatusNotFound, ""), 0},
		"it cannot tell":               {answer(http.StatusServiceUnavailable, ""), 0},
		"it is dark":                   {hangUp, 3},
		"it is cut off too":            {alone, 3},
	} {
		c := twoSites(t, alone, s.far)
		c.anySite, c.Patience = true, 300*time.Millisecond
		var size int64
		if r, err := c.Open(t.Context(), name); err == nil {
			size = r.Size
			r.Close()
		}
		if size != s.size {
			t.Errorf("%s: got a frame of %d bytes, not %d", situation, size, s.size)
		}
	}
}

// Bug 1752. Nor may it give the context's error to a loop that has ended.
func TestACallerMayCancelAndLeaveTheResults(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, err := range twoSites(t, knowing(2), hangUp).Results(ctx, 1, Prompt, "") {
		if err != nil {
			t.Error(err)
		}
		cancel()
		break
	}
}
