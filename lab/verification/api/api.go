// Package api is a client of Butterfly's public interface, written from docs/wire.md. It never retries a failure.
package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// NodeVersion is the header Butterfly-Version of a message that poses as a node's. Any other protocol gets 426.
const NodeVersion = "6 verification"

// A Client is a connection file, and the means to use it.
type Client struct {
	CA       string              `json:"ca"`
	Token    string              `json:"token"`
	Sites    map[string][]string `json:"sites"`
	Streams  map[string]string   `json:"streams"`
	Standbys map[string][]string `json:"standbys"`

	Roots *x509.CertPool `json:"-"`
	HTTP  *http.Client   `json:"-"`
}

// Open reads a connection file. The token in tokenFile, if one is named, replaces its own.
func Open(path, tokenFile string) (*Client, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := &Client{Roots: x509.NewCertPool()}
	if err := json.Unmarshal(data, c); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !filepath.IsAbs(c.CA) {
		c.CA = filepath.Join(filepath.Dir(path), c.CA)
	}
	ca, err := os.ReadFile(c.CA)
	if err != nil {
		return nil, err
	}
	c.Roots.AppendCertsFromPEM(ca)
	c.HTTP = Over(&tls.Config{RootCAs: c.Roots})
	if tokenFile != "" {
		c.Token, err = ReadToken(tokenFile)
	}
	return c, err
}

// ReadToken reads a token's file.
func ReadToken(path string) (string, error) {
	token, err := os.ReadFile(path)
	return string(bytes.TrimSpace(token)), err
}

// Over makes an HTTP/1.1 client that follows no redirect.
func Over(config *tls.Config) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			TLSClientConfig:     config,
			DialContext:         (&net.Dialer{Timeout: 10 * time.Second}).DialContext,
			MaxIdleConnsPerHost: 32,
			IdleConnTimeout:     10 * time.Second,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// WithToken is the same client with another token, or with none.
func (c Client) WithToken(token string) *Client {
	c.Token = token
	return &c
}

// Keepers lists every keeper's address, site by site.
func (c *Client) Keepers() []string {
	var keepers []string
	for _, site := range slices.Sorted(maps.Keys(c.Sites)) {
		keepers = append(keepers, c.Sites[site]...)
	}
	return keepers
}

// StreamNames lists the streams in order.
func (c *Client) StreamNames() []string { return slices.Sorted(maps.Keys(c.Streams)) }

// An Answer is a whole response. One that was cut short, or never came, has status 0 and an error.
type Answer struct {
	Status int
	Header http.Header
	Body   []byte
	Err    error
}

// OK says whether the status is 2xx.
func (a Answer) OK() bool { return a.Status/100 == 2 }

func (a Answer) String() string {
	if a.Err != nil {
		return a.Err.Error()
	}
	return fmt.Sprintf("%d %.160q", a.Status, a.Body)
}

// patience is longer than any pause in the schedule, so that a paused node's late answers are seen too.
const patience = 40 * time.Second

// Do makes one request. The headers are pairs of a name and a value.
func (c *Client) Do(ctx context.Context, method, url string, body []byte, headers ...string) Answer {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return Answer{Err: err}
	}
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
		req.Header.Set("Butterfly-Accept-Doubt", "true") // so that a cut-off site's listings are judged too
	}
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return Answer{Err: err}
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return Answer{Err: err}
	}
	return Answer{Status: resp.StatusCode, Header: resp.Header, Body: data}
}

// Command is Do for a request that controls something. After a 428 it is repeated with that answer's version,
// as docs/wire.md says.
func (c *Client) Command(ctx context.Context, method, url string, body []byte) Answer {
	const version = "Butterfly-Version"
	a := c.Do(ctx, method, url, body)
	if a.Status == http.StatusPreconditionRequired {
		a = c.Do(ctx, method, url, body, version, a.Header.Get(version))
	}
	return a
}

// Get fetches a URL. It follows a redirect without the token, since the address must carry its own authority.
func (c *Client) Get(ctx context.Context, url string) Answer {
	a := c.Do(ctx, http.MethodGet, url, nil)
	for hops := 0; a.Status == http.StatusTemporaryRedirect && hops < 3; hops++ {
		a = c.WithToken("").Do(ctx, http.MethodGet, a.Header.Get("Location"), nil)
	}
	return a
}

// Sleep waits, and says whether the context outlasted the wait.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}
