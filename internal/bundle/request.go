package bundle

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	// answerWait allows for an archive that works out a checksum only when it is asked, or that asks us to come back.
	answerWait = 5 * time.Minute
	// maxTries and maxRedirects end a request to an archive that stays busy, or that leads in a circle.
	maxTries, maxRedirects = 10, 10
)

// stallWait is how long an answer that has begun may go without a byte. Tests shorten it.
var stallWait = time.Minute

func newClient(ca []byte) *http.Client {
	config := &tls.Config{}
	if len(ca) > 0 {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM(ca) // with none, every connection fails and says why
	}
	leaveToFollow := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{CheckRedirect: leaveToFollow, Transport: httpsOnly{&http.Transport{
		TLSClientConfig: config, TLSHandshakeTimeout: answerWait, ResponseHeaderTimeout: answerWait,
		MaxIdleConnsPerHost: checksAtOnce, DisableCompression: true,
	}}}
}

// httpsOnly keeps a redirect, or a discovered address, from leading to an answer that anybody could have given.
type httpsOnly struct{ *http.Transport }

func (t httpsOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		return nil, fmt.Errorf("the archive leads to %s, which is not HTTPS", r.URL.Host)
	}
	return t.Transport.RoundTrip(r)
}

// A request is one question to an archive. None changes anything there, so each can be repeated.
type request struct {
	client                 *http.Client
	method, address, token string
	body                   []byte
}

// ask returns an answer of 200, from something other than Butterfly. It asks again while the archive is busy.
func (r request) ask(ctx context.Context) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	resp, err := backoff.Retry(ctx, func() (*http.Response, error) {
		resp, err := r.follow(ctx)
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
			return nil, err // a busy server may hang up without an answer
		} else if err != nil {
			return nil, backoff.Permanent(err)
		}
		if err = refusal(resp); err != nil {
			resp.Body.Close()
		}
		return resp, err
	}, backoff.WithMaxTries(maxTries), backoff.WithMaxElapsedTime(answerWait))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	resp.Body = watchedBody{resp.Body, cancel}
	return resp, nil
}

// refusal is what is wrong with an answer, in a form that says whether and when to ask again.
func refusal(resp *http.Response) error {
	err := fmt.Errorf("the archive answers %s", resp.Status)
	switch resp.StatusCode {
	case http.StatusOK:
		if resp.Header.Get(Header) == "" {
			return nil
		}
		err = errors.New("the archive's address leads back to Butterfly")
	case http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusBadGateway,
		http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		if seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After")); seconds > 0 {
			return fmt.Errorf("%w: %w", err, backoff.RetryAfter(seconds))
		}
		return err
	}
	return backoff.Permanent(err)
}

// follow goes where the archive's redirects lead. net/http would turn a POST into a GET, and never show the token to
// another host. Some data servers need the token, and S3 refuses one beside a signed address, so another host is shown
// the token once it has refused the request without it.
func (r request) follow(ctx context.Context) (*http.Response, error) {
	token := r.token
	for range maxRedirects {
		resp, err := r.send(ctx)
		if err == nil && resp.StatusCode/100 == 4 && r.token != token {
			resp.Body.Close()
			r.token = token
			resp, err = r.send(ctx)
		}
		if err != nil {
			return nil, err
		}
		next, err := resp.Location()
		if resp.StatusCode/100 != 3 || err != nil {
			return resp, nil
		}
		resp.Body.Close()
		r = r.redirected(resp, next)
	}
	return nil, fmt.Errorf("the archive redirects more than %d times", maxRedirects)
}

func (r request) redirected(by *http.Response, to *url.URL) request {
	r.address = to.String()
	if to.Host != by.Request.URL.Host {
		r.token = ""
	}
	if by.StatusCode == http.StatusSeeOther && r.method == http.MethodPost {
		r.method, r.body = http.MethodGet, nil
	}
	return r
}

func (r request) send(ctx context.Context) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, r.method, r.address, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Cache-Control", "no-cache")
	switch r.method {
	case http.MethodHead:
		req.Header.Set("Want-Digest", "adler32")
	case http.MethodPost:
		req.Header.Set("Content-Type", "application/json")
		req.Header["Idempotency-Key"] = nil // net/http then sends it again if an idle connection had been closed
	}
	if r.token != "" {
		req.Header.Set("Authorization", "Bearer "+r.token)
	}
	resp, err := r.client.Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return nil, failed.Err // without the address, which may be signed
	}
	return resp, err
}

// A watchedBody gives up on an answer that has stalled.
type watchedBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b watchedBody) Read(p []byte) (int, error) {
	giveUp := func() { b.cancel(fmt.Errorf("the archive has sent nothing for %v", stallWait)) }
	defer time.AfterFunc(stallWait, giveUp).Stop()
	return b.ReadCloser.Read(p)
}

func (b watchedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
