package client

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// A sender always delivers its frame, since a revoked buffer may be the true one, and keepers may be silent.
// But it does not take an acknowledgement for one if a keeper says that its certificate is revoked.
// The Python and C++ senders have the same rule. See docs/security.md.
const (
	// verdictLife is how long the keepers' word on a certificate stands before they are asked again.
	verdictLife = 5 * time.Second
	// verdictWait is how long a frame waits for the first of them to answer. None waits if none answered the last time.
	verdictWait = time.Second
)

// revokedHeader is in any answer about a revoked certificate, even one that refuses the sender's token.
const revokedHeader = "Butterfly-Revoked"

// A lookout remembers what the keepers have said of the buffers' certificates.
type lookout struct {
	keepers []*keeper
	bearer  *bearer

	mu       sync.Mutex
	verdicts map[string]*verdict // by certificate
}

type verdict struct {
	asked   time.Time
	heard   bool            // some keeper has answered since then
	known   context.Context // ends when nobody should wait any longer
	revoked bool
}

// revoked reports whether a certificate is known to be revoked.
func (l *lookout) revoked(via *http.Client, certificate []byte) bool {
	l.mu.Lock()
	v := l.verdicts[string(certificate)]
	if v == nil {
		v = &verdict{heard: true}
		l.verdicts[string(certificate)] = v
	}
	if time.Since(v.asked) >= verdictLife {
		known, stopWaiting := context.WithTimeout(context.Background(), verdictWait)
		if !v.heard {
			stopWaiting()
		}
		v.asked, v.heard, v.known = time.Now(), false, known
		go l.askAll(via, certificate, v, stopWaiting)
	}
	known := v.known
	l.mu.Unlock()

	<-known.Done()
	l.mu.Lock()
	defer l.mu.Unlock()
	return v.revoked
}

// askAll believes any one keeper that a certificate is revoked, and only all together that it no longer is.
func (l *lookout) askAll(via *http.Client, certificate []byte, v *verdict, stopWaiting func()) {
	defer stopWaiting()
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	path := "/v1/revoked?certificate=" + url.QueryEscape(string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})))
	var asking sync.WaitGroup
	denials := 0
	for _, k := range l.keepers {
		asking.Go(func() {
			revoked, answered := l.ask(ctx, via, k.url+path)
			if !answered {
				return
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			if !revoked {
				denials++
			}
			v.heard, v.revoked = true, revoked || v.revoked && denials < len(l.keepers)
			stopWaiting()
		})
	}
	asking.Wait()
}

func (l *lookout) ask(ctx context.Context, via *http.Client, address string) (revoked, answered bool) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return false, false
	}
	req.Header.Set("Authorization", "Bearer "+l.bearer.current())
	resp, err := via.Do(req)
	if err != nil {
		return false, false
	}
	defer resp.Body.Close()
	if resp.Header.Get(revokedHeader) != "" {
		return true, true
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, 4096))
	answered = err == nil && resp.StatusCode == http.StatusOK && json.Unmarshal(body, &revoked) == nil
	return revoked, answered
}
