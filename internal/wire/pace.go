package wire

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// maxHandshakes bounds the bulk connections to one peer that are being opened at once.
// net/http opens one for every transfer that finds none idle. In a burst of hundreds,
// the handshakes take so long that they time out, and their retries keep it so.
const maxHandshakes = 8

// answered is the context key of a channel that is closed once a transfer has its
// answer, or has failed. net/http would go on opening a connection for it.
type answered struct{}

var errNotNeeded = errors.New("the transfer no longer needs a connection")

// pacedDialer opens a peer's bulk connections a few at a time. A transfer that
// waits meanwhile takes whichever comes free first.
func (p *peer) pacedDialer() func(ctx context.Context, network, addr string) (net.Conn, error) {
	turns := make(chan struct{}, maxHandshakes)
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		needless, _ := ctx.Value(answered{}).(chan struct{})
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-needless:
			return nil, errNotNeeded
		}
		began := time.Now()
		raw, err := p.bulk.DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		p.connectedIn(time.Since(began))
		return p.handshake(ctx, raw)
	}
}

func (p *peer) connectedIn(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.roundTrip == 0 || took < p.roundTrip {
		p.roundTrip = took
	}
}

// RoundTrip is the least time that it has taken to connect to a node for a transfer, or 0.
// The node's kernel answers that, so it does not count how busy the node is.
func (c *Client) RoundTrip(to *cluster.Node) time.Duration {
	p := c.peer(to)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.roundTrip
}
