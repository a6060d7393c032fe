package wire

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// One HTTP/2 connection could hold 65,536 requests, by never making room for their answers.
func TestStrangersMayNotSpeakHTTP2(t *testing.T) {
	p := newPair(t)
	p.serve()
	transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	transport.Protocols.SetHTTP2(true)
	defer transport.CloseIdleConnections()
	if resp, err := transport.RoundTrip(assert.Must(http.NewRequest("GET", "https://"+p.store.Addr+"/", nil))); err == nil {
		resp.Body.Close()
		t.Errorf("a stranger got %s over %s", resp.Status, resp.Proto)
	}
}

// crowd makes requests that stay in progress, one after another, and counts them until one is turned away.
func crowd(t *testing.T, most int, entered <-chan struct{}, request func()) (inProgress int) {
	ended := make(chan struct{}, most)
	for ; inProgress < most; inProgress++ {
		go func() { request(); ended <- struct{}{} }()
		select {
		case <-entered:
		case <-ended:
			return inProgress
		}
	}
	t.Fatalf("%d requests are in progress at once", most)
	return most
}

func TestAWorkersMessagesShareItsPlacesOverAllConnections(t *testing.T) {
	p := newPair(t)
	hold, entered := Method[[]byte, int]{Name: "hold", Callers: []cluster.Role{cluster.Worker, cluster.Keeper}}, make(chan struct{})
	hold.Serve(p.server, func(ctx context.Context, _ Peer, message []byte) (int, error) {
		if len(message) > 0 {
			entered <- struct{}{}
			<-ctx.Done()
		}
		return 0, nil
	})
	p.serve()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	message := make([]byte, 1<<20-placeSize/2)
	if held := crowd(t, 20, entered, func() { hold.Call(ctx, p.clientOf("worker"), p.store, message) }); held != 8 {
		t.Errorf("a worker had %d messages of a MiB held", held)
	}
	assert.Must(hold.Call(ctx, p.client, p.store, nil)) // others are served meanwhile
	giveUp()
	for err := io.EOF; err != nil; { // until the places are free again
		_, err = hold.Call(t.Context(), p.clientOf("worker"), p.store, nil)
	}
}

func TestATokenHasOnlySoManyRequestsInProgress(t *testing.T) {
	p := newPair(t)
	p.config.Limits = map[string]cluster.Limit{"default": {Requests: 100}}
	p.server.config.Set(p.config)
	entered := make(chan struct{})
	p.server.Public("GET /follow", auth.Read, func(http.ResponseWriter, *http.Request) error {
		select {
		case entered <- struct{}{}:
			<-t.Context().Done()
		case <-t.Context().Done():
		}
		return nil
	})
	p.serve()
	var status atomic.Int64
	token := assert.Must(auth.ReadToken(p.config, auth.ReaderToken))
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	held := crowd(t, 700, entered, func() {
		req := assert.Must(http.NewRequestWithContext(t.Context(), "GET", "https://"+p.store.Addr+"/follow", nil))
		req.Header.Set("Authorization", "Bearer "+token)
		if resp, err := transport.RoundTrip(req); err == nil {
			status.Store(int64(resp.StatusCode))
			resp.Body.Close()
		}
	})
	if held != 512+100 || status.Load() != http.StatusTooManyRequests {
		t.Errorf("after %d requests, the next got %d", held, status.Load())
	}
}
