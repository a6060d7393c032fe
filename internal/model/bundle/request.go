package bundle

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	// answerWait allows for an archive that works out a checksum only when it is asked, or that asks us to come back.
	answerWait = 5 * time.Minute
	// continueWait is for how long a PUT keeps its bytes back, in case a door sends it elsewhere.
	continueWait = 10 * time.Second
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
		MaxIdleConnsPerHost: checksAtOnce, DisableCompression: true, ExpectContinueTimeout: continueWait,
	}}}
}

// httpsOnly keeps a redirect, or a discovered address, from leading to an answer that anybody could have given.
type httpsOnly struct{ *http.Transport }

func (t httpsOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		return nil, fmt.Errorf("the archive leads to %s, which is not HTTPS", r.URL.Host)
	}
	if other, ok := r.Context().Value(transportKey{}).(http.RoundTripper); ok {
		return other.RoundTrip(r)
	}
	return t.Transport.RoundTrip(r)
}

type transportKey struct{}

// WithTransport sends all requests to archives through t. A simulation brings archives of its own.
func WithTransport(ctx context.Context, t http.RoundTripper) context.Context {
	return context.WithValue(ctx, transportKey{}, t)
}

// A request is one message to an archive. Each can be repeated.
type request struct {
	client                 *http.Client
	method, address, token string
	header                 http.Header
	body                   Body
}

// A Body is so many bytes, which Write gives anew each time that it is called.
type Body struct {
	Size  int64
	Write func(context.Context, io.Writer) error
}

func bodyOf(data []byte) Body {
	return Body{int64(len(data)), func(_ context.Context, w io.Writer) error {
		_, err := w.Write(data)
		return err
	}}
}

// open gives the bytes for one try. It calls stalled if the archive stops taking them.
func (b Body) open(ctx context.Context, stalled context.CancelCauseFunc) io.ReadCloser {
	from, to := io.Pipe()
	go func() { to.CloseWithError(b.Write(ctx, watchedWriter{to, stalled})) }()
	return from
}

type watchedWriter struct {
	io.Writer
	cancel context.CancelCauseFunc
}

func (w watchedWriter) Write(p []byte) (int, error) {
	giveUp := func() { w.cancel(fmt.Errorf("the archive has taken nothing for %v", stallWait)) }
	defer time.AfterFunc(stallWait, giveUp).Stop()
	return w.Writer.Write(p)
}

// A statusError is an archive's refusal.
type statusError int

func (e statusError) Error() string {
	return fmt.Sprintf("the archive answers %d %s", int(e), http.StatusText(int(e)))
}

// errAbsent says that the archive has no such file.
const errAbsent = statusError(http.StatusNotFound)

// do is ask for an answer whose body says nothing.
func (r request) do(ctx context.Context) (http.Header, error) {
	resp, err := r.ask(ctx)
	if err != nil {
		return nil, err
	}
	return resp.Header, resp.Body.Close()
}

// ask returns a successful answer, from something other than Butterfly. It asks again while the archive is busy.
func (r request) ask(ctx context.Context) (*http.Response, error) {
	unsigned, _, _ := strings.Cut(r.address, "?")
	defer Await(ctx, r.method+" "+unsigned, r.body.Size)()
	ctx, cancel := context.WithCancelCause(ctx)
	resp, err := backoff.Retry(ctx, func() (*http.Response, error) {
		resp, err := r.follow(ctx, cancel)
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
			return nil, err // a busy server may hang up without an answer
		} else if err != nil {
			return nil, backoff.Permanent(err)
		}
		body := resp.Body
		resp.Body = watchedBody{body, cancel}
		if err = refusal(resp); err != nil {
			body.Close()
		}
		return resp, err
	}, backoff.WithMaxTries(maxTries), backoff.WithMaxElapsedTime(answerWait))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	return resp, nil
}

// refusal is what is wrong with an answer, in a form that says whether and when to ask again.
func refusal(resp *http.Response) error {
	if succeeded(resp) {
		if resp.Header.Get(Header) != "" {
			return backoff.Permanent(errors.New("the archive's address leads back to Butterfly"))
		}
		return nil
	}
	err := fmt.Errorf("%w to %s%s", statusError(resp.StatusCode), resp.Request.Method, codeIn(resp.Body))
	switch resp.StatusCode {
	case http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusBadGateway,
		http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		if seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After")); seconds > 0 {
			return fmt.Errorf("%w: %w", err, backoff.RetryAfter(seconds))
		}
		return err
	}
	return backoff.Permanent(err)
}

// codeIn is the archive's own words for a refusal, in brackets, or is empty.
func codeIn(body io.Reader) string {
	var refusal struct { // S3's is XML, and the Tape REST API's is JSON (RFC 7807)
		Code    string `json:"title"`
		Message string `json:"detail"`
	}
	text, _ := io.ReadAll(io.LimitReader(body, 1<<16))
	if json.Unmarshal(text, &refusal) != nil && xml.Unmarshal(text, &refusal) != nil || refusal.Code == "" {
		return ""
	}
	if refusal.Message != "" {
		return fmt.Sprintf(" (%.60q: %.200q)", refusal.Code, refusal.Message)
	}
	return fmt.Sprintf(" (%.60q)", refusal.Code)
}

func succeeded(resp *http.Response) bool {
	if method := resp.Request.Method; method != http.MethodGet && method != http.MethodHead {
		return slices.Contains([]int{http.StatusOK, http.StatusCreated, http.StatusNoContent}, resp.StatusCode)
	}
	return resp.StatusCode == http.StatusOK ||
		resp.StatusCode == http.StatusPartialContent && resp.Request.Header.Get("Range") != ""
}

// follow goes where the archive's redirects lead. net/http would turn a POST into a GET, and never show the token to
// another host. Some data servers need the token, and S3 refuses one beside a signed address, so another host is shown
// the token once it has answered 401 or 403 without it.
func (r request) follow(ctx context.Context, cancel context.CancelCauseFunc) (*http.Response, error) {
	token := r.token
	for range maxRedirects {
		resp, err := r.send(ctx, cancel)
		demanded := err == nil &&
			(resp.StatusCode == http.StatusUnauthorized || resp.StatusCode == http.StatusForbidden)
		if demanded && r.token != token {
			resp.Body.Close()
			r.token = token
			resp, err = r.send(ctx, cancel)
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
	if hostOf(to) != hostOf(by.Request.URL) {
		r.token = ""
	}
	if by.StatusCode == http.StatusSeeOther && r.method == http.MethodPost {
		r.method, r.body = http.MethodGet, Body{}
	}
	return r
}

func (r request) send(ctx context.Context, cancel context.CancelCauseFunc) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, r.method, r.address, nil)
	if err != nil {
		return nil, err
	}
	if r.body.Size > 0 {
		req.ContentLength, req.Body = r.body.Size, r.body.open(ctx, cancel)
		req.GetBody = func() (io.ReadCloser, error) { return r.body.open(ctx, cancel), nil }
	}
	req.Header.Set("Cache-Control", "no-cache")
	switch r.method {
	case http.MethodHead:
		req.Header.Set("Want-Digest", "adler32")
	case http.MethodPost:
		req.Header.Set("Content-Type", "application/json")
		req.Header["Idempotency-Key"] = nil // net/http then sends it again if an idle connection had been closed
	case http.MethodPut:
		req.Header.Set("Expect", "100-continue") // a door may send it on to a data server
		req.Close = true                         // or net/http would send the door the bytes all the same
	}
	maps.Copy(req.Header, r.header)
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
