package ledger

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// streamTimeout ends a connection that a cut has silenced, at both ends, so that
	// it is dialled again and not left to TCP's backoff. etcd pings three times as often.
	streamTimeout = 3 * time.Second
	// TCP repeats its SYN after a second and then backs off, so a new attempt does better.
	dialTimeout = 2 * time.Second
	// handshakeTimeout is long because the peer has just been reached. On a starved
	// machine, handshakes that are given up and begun again are what keeps it starved.
	handshakeTimeout = 20 * time.Second
	// postTimeout lets a peer sync a whole snapshot before it answers.
	postTimeout = 30 * time.Second
)

// listen opens a port that only nodes with the given roles get through.
func listen(ctx context.Context, n *node.Node, addr, protocol string, roles ...cluster.Role) (net.Listener, error) {
	l, err := wire.Listen(ctx, addr)
	if err != nil {
		return nil, err
	}
	secure := func(l net.Listener) net.Listener { return n.Identity.Listener(l, []string{protocol}, roles...) }
	return wire.ForNodes(impatientListener{l}, secure), nil
}

// peerTransport reaches other members' peer ports: for etcd's streams, which are
// never quiet, or for its single messages and snapshots.
//
// etcd 3.7 means its streams to time out, but sets that on a dialer that is never
// used. Its members would notice the end of a long cut only at TCP's next keep-alive.
func peerTransport(n *node.Node, streams bool) *http.Transport {
	members := n.Config.Select("", cluster.Ledger)
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
		i := slices.IndexFunc(members, func(m *cluster.Node) bool { return m.EtcdPeer == addr })
		if i < 0 {
			return nil, fmt.Errorf("no member has the peer address %s", addr)
		}
		raw, err := wire.Dial(ctx, &net.Dialer{Timeout: dialTimeout}, addr)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		impatient := &impatientConn{Conn: raw}
		conn, err := n.Identity.Connect(ctx, impatient, members[i])
		if err != nil {
			return nil, err
		}
		impatient.reads = streams
		return conn, nil
	}
	return &http.Transport{DialTLSContext: dial, DisableKeepAlives: streams, MaxIdleConnsPerHost: 4, ResponseHeaderTimeout: postTimeout}
}

type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &impatientConn{Conn: conn}, nil
}

// An impatientConn fails a write that is stuck, and perhaps a read. It lies under
// TLS and sees a record at a time, so it times progress and not whole messages.
type impatientConn struct {
	net.Conn
	reads bool // armed after the handshake
}

func (c *impatientConn) Read(p []byte) (int, error) {
	if !c.reads {
		return c.Conn.Read(p)
	}
	return inSteps(c.SetReadDeadline, func() (int, error) { return c.Conn.Read(p) })
}

func (c *impatientConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = inSteps(c.SetWriteDeadline, func() (int, error) { return c.Conn.Write(p[written:]) })
		written += n
	}
	if err != nil {
		c.Close() // or TLS would wait again, to say goodbye
	}
	return written, err
}

// inSteps gives f streamTimeout to move any bytes. The time is counted in several
// steps, so that a process that was itself paused or starved does not blame its peer.
func inSteps(setDeadline func(time.Time) error, f func() (int, error)) (n int, err error) {
	const steps = 3
	for range steps {
		if err := setDeadline(time.Now().Add(streamTimeout / steps)); err != nil {
			return 0, err
		}
		if n, err = f(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		if n > 0 {
			return n, nil
		}
	}
	return 0, err
}
