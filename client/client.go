// Package client is the Go interface to a Butterfly cluster, and what the
// butterfly command itself uses.
//
// Every request is safe to repeat, so a Client repeats it: at the next keeper of
// its site, then at the other site, until one answers or Patience runs out. It
// gives up on a node that makes no progress, never on one that is merely slow.
// An attempt that it gave up cannot undo a later command: see VersionHeader.
// Frames and outputs are checked against their checksums in both directions.
package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/tlsrecord"
)

// A Connection says how to reach a cluster. `butterfly init` and `butterfly up`
// each write one as JSON.
type Connection struct {
	// CA is the path of the certificate that signed every node's.
	CA string `json:"ca"`
	// Token is read from its file again for each request, if Load or DiscoverToken found it in one.
	Token string `json:"token,omitempty"`
	// Sites has the addresses of each site's keepers.
	Sites map[string][]string `json:"sites"`
	// Streams has the address of each stream's buffer.
	Streams map[string]string `json:"streams"`
	// Standbys has the addresses of the other buffers that take a stream's frames, in the order to try them.
	Standbys map[string][]string `json:"standbys,omitempty"`
	// Dial, if set, opens the connections, as in an http.Transport.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error) `json:"-"`

	tokenFile, tokenOfFile string
}

// Load reads a connection file. A relative CA is taken to be beside it.
func Load(path string) (Connection, error) {
	var conn Connection
	data, err := os.ReadFile(path)
	if err != nil {
		return conn, err
	}
	if err := json.Unmarshal(data, &conn); err != nil {
		return conn, fmt.Errorf("%s is not a connection file: %w", path, err)
	}
	if conn.CA != "" && !filepath.IsAbs(conn.CA) {
		conn.CA = filepath.Join(filepath.Dir(path), conn.CA)
	}
	conn.tokenFile, conn.tokenOfFile = path, conn.Token
	return conn, nil
}

// A Client is safe for concurrent use.
type Client struct {
	// Patience is how long a request is tried again while no node answers it.
	// Every keeper is tried once, however little there is.
	Patience time.Duration
	// AsItIs has Get, Open, OpenFile and OutputFiles give an output that is incomplete or in doubt, where they
	// would fail with ErrIncomplete. It is off because nothing else in their answers says so. Set it if you check
	// each Outcome yourself. See journal/bugs/bug-3024-go-passes-over-the-verdict.md.
	AsItIs bool

	conn    Connection
	bearer  *bearer
	http    *http.Client
	fresh   *http.Client // makes a new connection for each request
	lookout *lookout
	routes  *sync.Map // of *route, by stream
	keepers []*keeper // in order of preference
	stall   time.Duration
	oneSite bool // see At
	anySite bool // no site is preferred
}

const (
	// DefaultPatience outlasts the restart of a node.
	DefaultPatience = 30 * time.Second

	// connectTimeout covers a few lost packets on a 50 ms round trip.
	connectTimeout = 3 * time.Second
	// stallTimeout is how long a node may move no byte. It outlasts the few
	// seconds that a keeper may itself wait for a dead peer.
	stallTimeout = 12 * time.Second
)

// New makes a client that prefers the given site; if that is empty, the first by name, unless it is cut off.
func New(conn Connection, site string) (*Client, error) {
	pem, err := os.ReadFile(conn.CA)
	if err != nil {
		return nil, fmt.Errorf("the cluster's CA: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("the cluster's CA: no certificate in %s", conn.CA)
	}
	c := &Client{Patience: DefaultPatience, conn: conn, stall: stallTimeout, anySite: site == ""}
	// With its own TLS configuration a Transport speaks HTTP/1.1, which moves
	// large bodies for much less CPU than HTTP/2.
	transport := &http.Transport{
		DialContext:         batch.Dial(dialer{net.DefaultResolver.LookupHost}),
		TLSClientConfig:     &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true},
		TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: 1024, // or Senders that share a Client would open connections for every frame
		IdleConnTimeout:     time.Minute,
	}
	if conn.Dial != nil {
		transport.DialContext = conn.Dial
	}
	once := transport.Clone()
	once.DisableKeepAlives = true
	c.http = &http.Client{Transport: guard{tlsrecord.NewTransport(transport), c}}
	c.fresh = &http.Client{Transport: tlsrecord.NewTransport(once)}

	sites := c.Sites()
	if site != "" {
		i := slices.Index(sites, site)
		if i < 0 {
			return nil, fmt.Errorf("no site %q: the cluster has %s", site, strings.Join(sites, " and "))
		}
		sites[0], sites[i] = sites[i], sites[0]
	}
	for _, site := range sites {
		// Shuffled, so that many readers spread over a site's keepers.
		for _, i := range rand.Perm(len(conn.Sites[site])) {
			c.keepers = append(c.keepers, &keeper{site: site, url: conn.Sites[site][i]})
		}
	}
	c.bearer, c.routes = newBearer(conn), new(sync.Map)
	c.lookout = &lookout{keepers: c.keepers, verdicts: map[suspect]*verdict{}}
	return c, nil
}

// Sites lists the cluster's sites by name.
func (c *Client) Sites() []string { return slices.Sorted(maps.Keys(c.conn.Sites)) }

// Streams lists the cluster's streams by name.
func (c *Client) Streams() []string { return slices.Sorted(maps.Keys(c.conn.Streams)) }

// At returns a client that asks one site and never the other, for questions
// such as what that site has. It shares c's connections.
func (c *Client) At(site string) *Client {
	at := *c
	at.oneSite = true
	at.keepers = slices.DeleteFunc(slices.Clone(c.keepers), func(k *keeper) bool { return k.site != site })
	return &at
}

// Close ends the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }
