package wire

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func TestPublicErrorsAreProblems(t *testing.T) {
	p := newPair(t)
	p.server.Public("PUT /v1/frames/{name}", auth.Write, func(w http.ResponseWriter, _ *http.Request) error {
		w.Header().Set("Content-Length", "5")
		return Errorf(http.StatusGone, "refused before")
	})
	p.serve()
	reader, detector := assert.Must(auth.ReadToken(p.config, auth.ReaderToken)), assert.Must(auth.ReadToken(p.config, auth.DetectorToken))
	for _, c := range []struct {
		method, path, token string
		status              int
	}{
		{"PUT", "/v1/frames/a", detector, 410},
		{"PUT", "/v1/frames/a", "", 401},
		{"PUT", "/v1/frames/a", detector + "x", 401},
		{"PUT", "/v1/frames/a", reader, 403},
		{"GET", "/v1/frames/a", reader, 405},
		{"GET", "/v1/nothing", reader, 404},
		{"PUT", "/v1/x/../frames/a", detector, 400},
		{"PUT", "/v1/frames/..", detector, 400},
		{"PUT", "/v1/frames/%2e%2e", detector, 400},
		{"PUT", "/v1/frames/..%2fa", detector, 400},
		{"PUT", "/v1//frames/a", detector, 400},
	} {
		resp := p.public(c.method, c.path, c.token)
		var got problem
		err := json.NewDecoder(resp.Body).Decode(&got)
		if resp.StatusCode != c.status || got.Status != c.status || got.Detail == "" || resp.Header.Get("Content-Type") != "application/problem+json" {
			t.Errorf("%s %s: %s, %+v, %v; want a problem with status %d", c.method, c.path, resp.Status, got, err, c.status)
		}
	}
}

func TestARefusalReachesAClientThatSendsEverythingFirst(t *testing.T) {
	p := newPair(t)
	p.server.Public("PUT /frame", auth.None, func(http.ResponseWriter, *http.Request) error {
		return Errorf(http.StatusServiceUnavailable, "no room")
	})
	p.serve()
	conn := assert.Must(tls.Dial("tcp", p.store.Addr, &tls.Config{InsecureSkipVerify: true}))
	defer conn.Close()
	req := assert.Must(http.NewRequest("PUT", "https://store/frame", bytes.NewReader(make([]byte, 16<<20))))
	if err := req.Write(conn); err != nil {
		t.Fatal(err)
	}
	if resp := assert.Must(http.ReadResponse(bufio.NewReader(conn), req)); resp.StatusCode != http.StatusServiceUnavailable {
		t.Error(resp.Status)
	}
}

func TestOldTLSIsRefused(t *testing.T) {
	p := newPair(t)
	p.serve()
	if conn, err := tls.Dial("tcp", p.store.Addr, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}); err == nil {
		conn.Close()
		t.Error("TLS 1.2 was accepted")
	}
}

func TestTheServerGivesUpOnAStalledClient(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	freed := make(chan error)
	p.server.Bulk("/bulk/{way}", keepers, func(w http.ResponseWriter, r *http.Request, _ Peer) (err error) {
		if r.PathValue("way") == "up" {
			_, err = io.Copy(io.Discard, r.Body)
		} else {
			_, err = w.Write(make([]byte, 64<<20))
		}
		freed <- err
		return err
	})
	long := Method[bool, []byte]{Name: "long", Callers: keepers}
	long.Serve(p.server, func(ctx context.Context, _ Peer, _ bool) ([]byte, error) {
		context.AfterFunc(ctx, func() { freed <- ctx.Err() })
		return make([]byte, 60<<20), nil
	})
	p.server.Refused = func(r *http.Request, err error) {
		if !isBulk(r) {
			freed <- err
		}
	}
	p.serve()
	peer := p.client.peer(p.store)
	source, sink := io.Pipe()
	defer sink.Close()
	go peer.bulk.RoundTrip(p.nodeRequest("PUT", "/bulk/up", source))
	defer assert.Must(peer.bulk.RoundTrip(p.nodeRequest("GET", "/bulk/down", nil))).Body.Close()
	for withheld := range 2 { // a call whose answer is never read, and one whose last byte never comes
		conn := p.dialChannel()
		defer conn.Close()
		request := chunk{call: 1, kind: requestChunk, rest: withheld, bytes: []byte("\x04long\xf5")}
		newChannel(t.Context(), conn, time.Hour).send(&outgoing{chunk: request})
	}
	for range 4 {
		if <-freed == nil {
			t.Error("a stalled transfer succeeded")
		}
	}
}

func TestListenWhereTheAddressIsNotThisMachines(t *testing.T) {
	for _, addr := range []string{"192.0.2.1:0", "store.example:0"} {
		assert.Must(Listen(t.Context(), addr)).Close()
	}
	l := assert.Must(Listen(t.Context(), "127.0.0.1:0"))
	defer l.Close()
	if !strings.HasPrefix(l.Addr().String(), "127.0.0.1:") {
		t.Errorf("a loopback node listens on %v", l.Addr())
	}
}

func TestReadJSON(t *testing.T) {
	for body, status := range map[string]int{
		`{"frames": 1}`: 0, ``: 0, `{"frames": "1"}`: 400, `{} {}`: 400, `{"frames": 1`: 400, strings.Repeat(" ", maxJSON+1): 413,
		`null`: 400, `{"frames": null}`: 0, `{"parameters": {"gain": null}}`: 400, `{"streams": ["a", null]}`: 400,
	} {
		var v struct {
			Frames     int
			Parameters map[string]string
			Streams    []string
		}
		if err := ReadJSON(httptest.NewRequest("POST", "/", strings.NewReader(body)), &v); Status(err) != status {
			t.Errorf("%.20q: %v, want status %d", body, err, status)
		}
	}
}
