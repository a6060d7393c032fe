package client

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

var (
	name    = Name{Run: 1, Stream: "s000", Frame: 7}
	content = bytes.Repeat([]byte("0123456789"), 10_000)
)

func serve(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/revoked" { // a client asks every keeper this; see lookout_test.go
			w.Header().Set(revocationHeader, notRevoked)
			return
		}
		handler(w, r)
	}))
	t.Cleanup(server.Close)
	return server
}

// twoSites connects to one keeper a site, and prefers near's. Near is also the buffer.
func twoSites(t *testing.T, near, far http.HandlerFunc) *Client {
	t.Helper()
	nearServer := serve(t, near)
	ca := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: nearServer.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := New(Connection{
		CA: ca, Token: "secret",
		Sites:   map[string][]string{"near": {nearServer.URL}, "far": {serve(t, far).URL}},
		Streams: map[string]string{name.Stream: nearServer.URL},
	}, "near")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func answer(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func hang(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func unasked(t *testing.T) http.HandlerFunc {
	return func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the far site was asked for %s", r.URL) }
}

func TestTurnsToTheOtherSite(t *testing.T) {
	for how, near := range map[string]http.HandlerFunc{"catching up": answer(503, ""), "crashed": hangUp, "paused": hang} {
		t.Run(how, func(t *testing.T) {
			var asked atomic.Int32
			c := twoSites(t, func(w http.ResponseWriter, r *http.Request) { asked.Add(1); near(w, r) }, answer(200, `{"site":"far"}`))
			c.stall = time.Second
			for range 2 {
				if status, err := c.Status(t.Context()); err != nil || status.Site != "far" {
					t.Fatalf("got %+v, %v", status, err)
				}
			}
			if asked.Load() != 1 {
				t.Errorf("the failed keeper was asked %d times, not once", asked.Load())
			}
		})
	}
}

func TestAtNeverAsksTheOtherSite(t *testing.T) {
	c := twoSites(t, answer(503, `{"detail":"catching up"}`), unasked(t))
	c.Patience = 0
	if _, err := c.At("near").Catalog(t.Context(), 1); !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "catching up") {
		t.Errorf("got %v", err)
	}
}

func TestARefusalIsFinal(t *testing.T) {
	c := twoSites(t, answer(409, `{"detail":"the run is open"}`), unasked(t))
	if _, err := c.DeleteRun(t.Context(), 1, DeleteOptions{}); StatusOf(err) != 409 || !strings.Contains(err.Error(), "the run is open") {
		t.Errorf("got %v", err)
	}
}

func TestNotFoundStandsOnlyIfNobodyKnowsBetter(t *testing.T) {
	c := twoSites(t, answer(404, ""), answer(200, `{"name":"again"}`))
	if pass, err := c.Pass(t.Context(), 1, "again"); err != nil || pass.Name != "again" {
		t.Errorf("with one keeper behind, got %+v, %v", pass, err)
	}
	c = twoSites(t, answer(404, ""), hangUp)
	if _, err := c.Pass(t.Context(), 1, "absent"); StatusOf(err) != 404 {
		t.Errorf("with one site dark, got %v", err)
	}
}

func TestNamesCannotLeaveTheirPath(t *testing.T) {
	c := twoSites(t, unasked(t), unasked(t))
	if _, err := c.Get(t.Context(), Name{Run: 1, Stream: "../x"}); err == nil {
		t.Error("a stream called ../x was read")
	}
	if err := c.BeginPass(t.Context(), 1, "..", PassSpec{}); err == nil {
		t.Error("a pass called .. was begun")
	}
}

func TestSendRepeatsUntilAnswered(t *testing.T) {
	var tries atomic.Int32
	c := twoSites(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if !bytes.Equal(body, content) || r.Header.Get(checksumHeader) != frame.SumOf(content).String() {
			t.Errorf("got %d bytes with the checksum %q", len(body), r.Header.Get(checksumHeader))
		}
		if tries.Add(1) < 3 {
			hangUp(w, r)
		}
	}, unasked(t))
	if err := c.Send(t.Context(), name, content, 0); err != nil || tries.Load() != 3 {
		t.Errorf("got %v after %d tries", err, tries.Load())
	}
}

func TestSendDoesNotRepeatWhatIsRecordedAsLost(t *testing.T) {
	for _, status := range []int{503, 410} {
		var tries atomic.Int32
		c := twoSites(t, func(w http.ResponseWriter, _ *http.Request) {
			if try := tries.Add(1); try == 1 {
				w.WriteHeader(status)
			} else if try == 2 && status == 503 { // a buffer confirms its refusal so
				w.WriteHeader(http.StatusGone)
			}
		}, unasked(t))
		c.Patience = 0
		if err := c.Send(t.Context(), name, []byte("x"), 0); !errors.Is(err, ErrRefused) || errors.Is(err, ErrUnreachable) {
			t.Errorf("%d gave %v", status, err)
		}
	}
}

// store serves data under content's checksum, and breaks off after `limit` bytes of each answer.
func store(data []byte, limit int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		from := 0
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &from)
		w.Header().Set(checksumHeader, frame.SumOf(content).String())
		w.Header().Set("Content-Length", strconv.Itoa(len(data)-from))
		_, _ = w.Write(data[from:min(from+limit, len(data))])
	}
}

func redirect(to *httptest.Server) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, to.URL+"/?ticket=x", 307) }
}

func TestReadResumesForAsLongAsItMakesProgress(t *testing.T) {
	c := twoSites(t, redirect(serve(t, store(content, len(content)/7))), unasked(t))
	c.Patience = 100 * time.Millisecond // less than the pauses add up to
	if data, err := c.Get(t.Context(), name); err != nil || !bytes.Equal(data, content) {
		t.Errorf("got %d bytes, %v", len(data), err)
	}
}

func TestReadAsksAgainWhenAStoreHasLostItsCopy(t *testing.T) {
	c := twoSites(t, redirect(serve(t, answer(404, ""))), store(content, len(content)))
	if data, err := c.Get(t.Context(), name); err != nil || !bytes.Equal(data, content) {
		t.Errorf("got %d bytes, %v", len(data), err)
	}
}

func TestReadFindsAFlippedBit(t *testing.T) {
	flipped := slices.Clone(content)
	flipped[12345] ^= 1
	c := twoSites(t, store(flipped, len(flipped)), unasked(t))
	if _, err := c.Get(t.Context(), name); !errors.Is(err, ErrChecksum) {
		t.Errorf("got %v", err)
	}
}

func TestASlowReaderIsNotAStalledNode(t *testing.T) {
	var asked atomic.Int32
	c := twoSites(t, func(w http.ResponseWriter, r *http.Request) { asked.Add(1); store(content, len(content))(w, r) }, unasked(t))
	c.stall = time.Second
	r, err := c.Open(t.Context(), name)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	time.Sleep(c.stall * 3 / 2)
	if _, err := io.Copy(io.Discard, r); err != nil || asked.Load() != 1 {
		t.Errorf("got %v after %d requests", err, asked.Load())
	}
}

func TestInterimAnswersAreProgress(t *testing.T) {
	const stall = 2 * time.Second
	c := twoSites(t, func(w http.ResponseWriter, _ *http.Request) {
		for began := time.Now(); time.Since(began) < stall*3/2; time.Sleep(stall / 20) {
			w.WriteHeader(http.StatusContinue)
		}
		fmt.Fprint(w, `{"archive": "checked"}`)
	}, unasked(t))
	c.stall = stall
	if run, err := c.DeleteRun(t.Context(), 1, DeleteOptions{}); err != nil || run.Archive != "checked" {
		t.Errorf("got %+v and %v", run, err)
	}
}

// TestFollowGivesEachResultOnce has both keepers end every listing after three results.
func TestFollowGivesEachResultOnce(t *testing.T) {
	const results = 10
	for how, end := range map[string]http.HandlerFunc{
		"crashing":        hangUp,
		"in mid line":     func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"stream":"s0`) },
		"by going silent": hang,
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			keeper := func(w http.ResponseWriter, r *http.Request) {
				if !strings.HasSuffix(r.URL.Path, "/results") {
					_ = json.NewEncoder(w).Encode(Pass{Complete: true, Done: results})
					return
				}
				from, _ := strconv.Atoi(r.FormValue("after"))
				for n := from; n < min(from+3, results); n++ {
					_ = json.NewEncoder(w).Encode(Result{Frame: uint32(n), Cursor: strconv.Itoa(n + 1)})
				}
				w.(http.Flusher).Flush()
				if from+3 < results {
					end(w, r)
				}
			}
			c := twoSites(t, keeper, keeper)
			c.stall = time.Second
			var got []uint32
			for result, err := range c.Follow(t.Context(), 1, Prompt, "") {
				if err != nil {
					t.Fatal(err)
				}
				got = append(got, result.Frame)
			}
			if !slices.Equal(got, slices.Collect(frame.Span(0, results).All())) {
				t.Errorf("got frames %v", got)
			}
		})
	}
}

func TestTokenDiscoveryOrder(t *testing.T) {
	dir := t.TempDir()
	file, runtime := filepath.Join(dir, "token"), filepath.Join(dir, fmt.Sprint("bt_u", os.Geteuid()))
	if err := errors.Join(os.WriteFile(file, []byte(" file\n"), 0o600), os.WriteFile(runtime, []byte("runtime"), 0o600)); err != nil {
		t.Fatal(err)
	}
	t.Setenv("XDG_RUNTIME_DIR", dir)
	for _, step := range []struct{ token, file, want string }{
		{"variable\n", file, "variable"},
		{"", file, "file"},
		{" ", file + ".absent", "runtime"},
	} {
		t.Setenv("BEARER_TOKEN", step.token)
		t.Setenv("BEARER_TOKEN_FILE", step.file)
		if got, err := DiscoverToken(); got != step.want || err != nil {
			t.Errorf("got %q, %v; want %q", got, err, step.want)
		}
	}
}

func TestParametersThatJSONWouldChangeAreRefused(t *testing.T) {
	c, parameters := new(Client), map[string]string{"tag": "caf\xe9"}
	for _, err := range []error{
		c.StartRun(t.Context(), 1, RunSpec{Parameters: parameters}),
		c.BeginPass(t.Context(), 1, "x", PassSpec{Parameters: parameters}),
	} {
		if err == nil || !strings.Contains(err.Error(), "UTF-8") {
			t.Errorf("it gave %v", err)
		}
	}
}
