package wire

import (
	"context"
	"errors"
	"net"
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
		raw, err := p.bulk.DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		return p.identity.ConnectBulk(ctx, raw, p.node)
	}
}
