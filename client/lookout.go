package client

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

// A sender always delivers its frame, since a revoked buffer may be the true one, and keepers may be silent.
// But it does not take an acknowledgement for one if a keeper says that its certificate is revoked.
// The Python and C++ senders have the same rule. See docs/security.md.
const (
	// verdictLife is how long the keepers' word on a certificate stands before they are asked again.
	verdictLife = 5 * time.Second
	// verdictWait is how long a frame or a request waits for the first of them to answer.
	// None waits if none answered the last time.
	verdictWait = time.Second
)

// Keepers answer in these headers even a request that has no token.
const (
	// revokedHeader is in any answer about a revoked certificate.
	revokedHeader = "Butterfly-Revoked"
	// revocationHeader has the revoked serial and the admin's signature, or else notRevoked.
	revocationHeader = "Butterfly-Revocation"
	notRevoked       = "none"
)

// A lookout remembers what the keepers have said of certificates. It sends them no token.
type lookout struct {
	keepers []*keeper

	mu       sync.Mutex
	verdicts map[suspect]*verdict
}

// A suspect is a certificate, and the keeper that has shown it. That is nil for a buffer's.
type suspect struct {
	certificate string
	keeper      *keeper
}

type verdict struct {
	asked   time.Time
	heard   bool            // some keeper has answered since then
	known   context.Context // ends when nobody should wait any longer
	revoked bool
}

// An accusation reports whether the headers of a keeper's answer are enough to take a certificate for revoked.
type accusation func(http.Header) bool

// revoked reports whether a buffer's certificate is known to be revoked.
func (l *lookout) revoked(via *http.Client, certificate []byte) bool {
	said := func(h http.Header) bool { return h.Get(revokedHeader) != "" }
	return l.judge(via, suspect{certificate: string(certificate)}, said)
}

// keeperRevoked reports whether another keeper has proven that a keeper's certificate is revoked.
func (l *lookout) keeperRevoked(via *http.Client, k *keeper, chain []*x509.Certificate) bool {
	proven := func(h http.Header) bool { return provesRevoked(h.Get(revocationHeader), chain) }
	return l.judge(via, suspect{string(chain[0].Raw), k}, proven)
}

func (l *lookout) judge(via *http.Client, s suspect, accuses accusation) bool {
	l.mu.Lock()
	v := l.verdicts[s]
	if v == nil {
		v = &verdict{heard: true}
		l.verdicts[s] = v
	}
	if time.Since(v.asked) >= verdictLife {
		known, stopWaiting := context.WithTimeout(context.Background(), verdictWait)
		if !v.heard {
			stopWaiting()
		}
		v.asked, v.heard, v.known = time.Now(), false, known
		go l.askAll(via, s, accuses, v, stopWaiting)
	}
	known := v.known
	l.mu.Unlock()

	<-known.Done()
	l.mu.Lock()
	defer l.mu.Unlock()
	return v.revoked
}

// askAll believes any one keeper that a certificate is revoked, and only all together that it no longer is.
// No keeper is asked about itself.
func (l *lookout) askAll(via *http.Client, s suspect, accuses accusation, v *verdict, stopWaiting func()) {
	defer stopWaiting()
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte(s.certificate)})
	path := "/v1/revoked?certificate=" + url.QueryEscape(string(certificate))
	others := slices.DeleteFunc(slices.Clone(l.keepers), func(k *keeper) bool { return k == s.keeper })
	var asking sync.WaitGroup
	denials := 0
	for _, k := range others {
		asking.Go(func() {
			said := headersAt(ctx, via, k.url+path)
			revoked := accuses(said)
			if !revoked && said.Get(revocationHeader) != notRevoked {
				return
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			if !revoked {
				denials++
			}
			v.heard, v.revoked = true, revoked || v.revoked && denials < len(others)
			stopWaiting()
		})
	}
	asking.Wait()
}

// headersAt gives those of the answer to a GET, or none.
func headersAt(ctx context.Context, via *http.Client, address string) http.Header {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil
	}
	resp, err := via.Do(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(resp.Body, 4096)) // so that the connection is kept
	return resp.Header
}
