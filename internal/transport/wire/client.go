package wire

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

const (
	// TCP repeats its SYN after one second and then backs off. Trying afresh more
	// often keeps a node from sleeping through the end of a cut.
	dialStagger      = 300 * time.Millisecond
	dialTimeout      = 2 * time.Second
	handshakeTimeout = 3 * time.Second

	// A pooled connection keeps its congestion window and skips two round trips.
	// There is room for all the orders that a buffer has in flight, or each burst of
	// frames would begin with a storm of handshakes.
	maxIdleConns = 512
	IdleTimeout  = 5 * time.Minute
)

// A Client reaches other nodes. It is safe for concurrent use.
type Client struct {
	identity *auth.Identity
	dialer   timedDialer

	mu    sync.Mutex
	peers map[[4]string]*peer // by what a node's certificate must say, and its address
}

// NewClient makes a client that shows the given identity on a network.
func NewClient(identity *auth.Identity, network Network) *Client {
	return &Client{identity: identity, dialer: timedDialer{network}, peers: map[[4]string]*peer{}}
}

// Close ends all calls, and closes the connections that no transfer is using.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.peers {
		p.close()
	}
	clear(c.peers)
}

// A peer is the connections to one node.
type peer struct {
	name, addr string
	node       *cluster.Node
	identity   *auth.Identity
	dialer     timedDialer
	bulk       *http.Transport

	mu   sync.Mutex
	dial *dial // the latest
}

// A dial is one attempt to connect, shared by all the calls that wait for it.
// Left to itself, net/http would open a connection for each of them.
type dial struct {
	done chan struct{}
	conn *callingEnd
	err  error
}

func (c *Client) peer(to *cluster.Node) *peer {
	c.mu.Lock()
	defer c.mu.Unlock()
	addr := to.Now().Addr
	key := [4]string{to.Name, string(to.Role), to.Location, addr}
	p := c.peers[key]
	if p == nil {
		p = &peer{name: to.Name, addr: addr, node: to, identity: c.identity, dialer: c.dialer, bulk: c.transport()}
		p.bulk.Protocols.SetHTTP1(true)
		p.bulk.DialTLSContext = p.pacedDialer()
		c.peers[key] = p
	}
	return p
}

func (c *Client) transport() *http.Transport {
	return &http.Transport{
		DialContext:         batch.Dial(c.dialer),
		Protocols:           new(http.Protocols),
		DisableCompression:  true,
		MaxIdleConnsPerHost: maxIdleConns,
		IdleConnTimeout:     IdleTimeout,

		ExpectContinueTimeout: IdleTimeout, // clientPatience decides
	}
}

// A timedDialer begins another try every dialStagger, takes the first that connects, and gives up after dialTimeout.
type timedDialer struct{ Network }

func (d timedDialer) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	first := make(chan outcome)
	for {
		go func() {
			conn, err := d.Network.DialContext(ctx, network, addr)
			select {
			case first <- outcome{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		}()
		select {
		case o := <-first:
			return o.conn, o.err
		case <-ctx.Done():
			return nil, fmt.Errorf("connecting to %s: %w", addr, ctx.Err())
		case <-time.After(dialStagger):
		}
	}
}

// An impatientConn fails when its peer is silent for timing.PeerSilence.
type impatientConn struct{ net.Conn }

func (c impatientConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(timing.PeerSilence)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// callConn returns the one connection for calls to the peer, and dials it if need be.
func (p *peer) callConn(ctx context.Context) (*callingEnd, error) {
	p.mu.Lock()
	if p.dial == nil || p.dial.spent() {
		p.dial = p.redial(p.dial)
	}
	d := p.dial
	p.mu.Unlock()
	select {
	case <-d.done:
		return d.conn, d.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (p *peer) redial(old *dial) *dial {
	go old.close()
	d := &dial{done: make(chan struct{})}
	go func() {
		defer close(d.done)
		d.conn, d.err = p.connect()
	}()
	return d
}

func (p *peer) connect() (*callingEnd, error) {
	raw, err := p.dialer.DialContext(context.Background(), "tcp", p.addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	conn, err := p.identity.Connect(ctx, impatientConn{raw}, p.node, callsProtocol, "http/1.1")
	if err != nil {
		return nil, err
	}
	if conn.ConnectionState().NegotiatedProtocol == callsProtocol {
		return newCallingEnd(conn), nil
	}
	raw.Close()
	return nil, Errorf(http.StatusUpgradeRequired, "%s has an older build; %s", p.name, upgradeAdvice)
}

func (p *peer) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	go p.dial.close()
	p.bulk.CloseIdleConnections()
}

// spent reports whether the dial failed, or its connection takes no more calls.
func (d *dial) spent() bool {
	select {
	case <-d.done:
		return d.err != nil || d.conn.life.Err() != nil
	default:
		return false
	}
}

func (d *dial) close() {
	if d == nil {
		return
	}
	<-d.done
	if d.err == nil {
		d.conn.close(net.ErrClosed)
	}
}
