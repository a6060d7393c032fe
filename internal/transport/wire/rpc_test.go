package wire

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

type note struct {
	Text    string
	At      time.Time
	Numbers []uint32
	Held    map[string]frame.Holding
	Copies  []frame.Copy
}

func (n note) Check() error {
	if n.Text == "bad" {
		return errors.New("a bad note")
	}
	return nil
}

var echo = Method[note, note]{Name: "echo", Callers: keepers}

func echoPair(t testing.TB) *pair {
	p := newPair(t)
	echo.Serve(p.server, func(_ context.Context, from Peer, n note) (note, error) {
		switch n.Text {
		case "conflict":
			return n, Errorf(http.StatusConflict, "other bytes")
		case "broken":
			return n, errors.New("broken")
		case "who":
			n.Text = from.Name + " " + from.Location + " " + string(from.Role)
		}
		return n, nil
	})
	p.serve()
	return p
}

func TestCall(t *testing.T) {
	p := echoPair(t)
	sent := note{Text: "not UTF-8: \xff", At: time.Now(), Numbers: make([]uint32, 2_000_000)}
	got, err := echo.Call(t.Context(), p.client, p.store, sent)
	if err != nil || got.Text != sent.Text || !got.At.Equal(sent.At) || len(got.Numbers) != len(sent.Numbers) {
		t.Errorf("got %q at %v with %d numbers, %v", got.Text, got.At, len(got.Numbers), err)
	}
	if got := assert.Must(echo.Call(t.Context(), p.client, p.store, note{Text: "who"})); got.Text != "keeper ridgeway keeper" {
		t.Errorf("the caller was %q", got.Text)
	}
	for text, status := range map[string]int{"conflict": 409, "broken": 500, "bad": 400} {
		if _, err := echo.Call(t.Context(), p.client, p.store, note{Text: text}); Status(err) != status {
			t.Errorf("%s: %v has status %d, want %d", text, err, Status(err), status)
		}
	}
}

func TestCallersAreChecked(t *testing.T) {
	p := echoPair(t)
	if _, err := echo.Call(t.Context(), p.clientOf("worker"), p.store, note{}); Status(err) != http.StatusForbidden {
		t.Errorf("a certificate in the wrong role: %v", err)
	}
	if resp := p.public("POST", "/rpc/echo", assert.Must(auth.ReadToken(p.config, auth.AdminToken))); resp.StatusCode != http.StatusUnauthorized {
		t.Errorf("a token in place of a certificate: %s", resp.Status)
	}

	// A stranger who trusts our authority, with a keeper's certificate from another.
	stranger := &http.Transport{TLSClientConfig: newPair(t).identity("keeper").ClientTLS(p.store)}
	stranger.TLSClientConfig.RootCAs = assert.Must(auth.LoadCA(auth.CAPath(p.config)))
	if resp, err := stranger.RoundTrip(assert.Must(http.NewRequest("POST", "https://"+p.store.Addr+"/rpc/echo", nil))); err == nil {
		t.Errorf("another cluster's certificate got as far as %s", resp.Status)
	}
}

func TestTheNodeThatAnswersIsTheOneDialled(t *testing.T) {
	p := echoPair(t)
	// The store's certificate is also valid for the name of its host.
	for _, name := range []string{"other", "127.0.0.1"} {
		impersonated := *p.store
		impersonated.Name = name
		if _, err := echo.Call(t.Context(), p.client, &impersonated, note{}); err == nil || Status(err) != 0 {
			t.Errorf("the store passed for %s: %v", name, err)
		}
	}
}

func TestAWorkerMaySayLittle(t *testing.T) {
	p := newPair(t)
	say := Method[string, bool]{Name: "say", Callers: []cluster.Role{cluster.Worker}}
	say.Serve(p.server, func(context.Context, Peer, string) (bool, error) { return true, nil })
	p.serve()
	if _, err := say.Call(t.Context(), p.clientOf("worker"), p.store, strings.Repeat("x", maxWorkerMessage)); Status(err) != http.StatusRequestEntityTooLarge {
		t.Error(err)
	}
}

// Four million nulls fit a worker's message, and each would be decoded into a whole struct.
func TestAWorkersMessageCannotSwell(t *testing.T) {
	p := newPair(t)
	callers := []cluster.Role{cluster.Worker}
	Method[[]note, bool]{Name: "say", Callers: callers}.Serve(p.server, func(context.Context, Peer, []note) (bool, error) { return true, nil })
	p.serve()
	nulls := Method[[]*note, bool]{Name: "say", Callers: callers}
	if _, err := nulls.Call(t.Context(), p.clientOf("worker"), p.store, make([]*note, 4_000_000)); Status(err) != http.StatusBadRequest {
		t.Errorf("the answer is %v", err)
	}
}

func TestManyLongCallsShareOneConnection(t *testing.T) {
	const calls = 2000
	p := newPair(t)
	var arrived, callers sync.WaitGroup
	arrived.Add(calls)
	echo.Serve(p.server, func(_ context.Context, _ Peer, n note) (note, error) {
		arrived.Done()
		arrived.Wait()
		return n, nil
	})
	p.serve()
	for range calls {
		callers.Go(func() { assert.Must(echo.Call(t.Context(), p.client, p.store, note{})) })
	}
	callers.Wait()
	if n := p.link.accepted.Load(); n != 1 {
		t.Errorf("%d connections", n)
	}
}

func TestALongCallIsNotADeadPeer(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	echo.Serve(p.server, func(_ context.Context, _ Peer, n note) (note, error) {
		time.Sleep(2 * timing.PeerSilence)
		return n, nil
	})
	p.serve()
	if _, err := echo.Call(t.Context(), p.client, p.store, note{}); err != nil {
		t.Error(err)
	}
}

func TestALargeMessageOnASlowLinkIsNotADeadPeer(t *testing.T) {
	t.Parallel()
	p := echoPair(t)
	p.link.slow.Store(true)
	size := slowRate * int(2*timing.PeerSilence/time.Second)
	if _, err := echo.Call(t.Context(), p.client, p.store, note{Text: strings.Repeat("x", size)}); err != nil {
		t.Error(err)
	}
}

func TestASilentPeerFailsACallAndIsFoundAgain(t *testing.T) {
	t.Parallel()
	p := echoPair(t)
	assert.Must(echo.Call(t.Context(), p.client, p.store, note{}))
	p.link.dead.Store(math.MaxInt64)
	for _, step := range []string{"on the old connection", "in the handshake"} {
		if _, err := echo.Call(t.Context(), p.client, p.store, note{}); err == nil || Status(err) != 0 {
			t.Fatalf("%s: %v", step, err)
		}
	}
	p.link.cut()
	if _, err := echo.Call(t.Context(), p.client, p.store, note{}); err != nil {
		t.Errorf("after healing: %v", err)
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(assert.Must(encoding.Marshal(note{Text: "x", Numbers: []uint32{1}, Held: map[string]frame.Holding{"a": {}}, Copies: []frame.Copy{{}}})))
	f.Add([]byte{0x9b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, body []byte) {
		var n note
		if err := readRequest(httptest.NewRequest("POST", "/", bytes.NewReader(body)), Peer{}, maxMessage, &n); err != nil && Status(err) != http.StatusBadRequest {
			t.Error(err)
		}
	})
}

func BenchmarkCall(b *testing.B) {
	p := newPair(b)
	echo.Serve(p.server, func(_ context.Context, _ Peer, n note) (note, error) { return n, nil })
	p.serve()
	for b.Loop() {
		assert.Must(echo.Call(b.Context(), p.client, p.store, note{}))
	}
}
