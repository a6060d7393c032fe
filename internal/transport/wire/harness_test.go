package wire

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

var keepers = []cluster.Role{cluster.Keeper}

// A pair is a store's server, and a keeper's client that reaches it through a link.
type pair struct {
	t      testing.TB
	config *cluster.Config
	store  *cluster.Node
	server *Server
	client *Client
	link   *link
}

func newPair(t testing.TB) *pair {
	p := &pair{t: t, config: &cluster.Config{Name: "test", Secrets: t.TempDir(), Nodes: []*cluster.Node{
		{Name: "store", Location: "corbel", Role: cluster.Store, Addr: "127.0.0.1:0"},
		{Name: "keeper", Location: "ridgeway", Role: cluster.Keeper},
		{Name: "worker", Location: "corbel", Role: cluster.Worker},
	}}}
	assert.Must(auth.Init(p.config, false))
	p.store = p.config.Node("store")
	identity := p.identity("store")
	p.server = NewServer(identity, assert.Must(auth.NewTokens(identity)), slog.New(slog.DiscardHandler))
	p.client = p.clientOf("keeper")
	return p
}

func (p *pair) identity(name string) *auth.Identity {
	return assert.Must(auth.LoadIdentity(p.config, p.config.Node(name)))
}

func (p *pair) clientOf(name string) *Client {
	c := NewClient(p.identity(name), TCP{})
	p.t.Cleanup(c.Close)
	return c
}

func (p *pair) serve() {
	listener := assert.Must(Listen(p.t.Context(), "127.0.0.1:0"))
	done, ctx := make(chan error), p.t.Context()
	go func() { done <- p.server.Serve(ctx, listener) }()
	p.t.Cleanup(func() { assert.Must(0, <-done) })
	p.link = newLink(p.t, listener.Addr().String())
	p.store.Addr = p.link.addr
}

// public makes a request as a client with no certificate.
func (p *pair) public(method, path, token string) *http.Response {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: assert.Must(auth.LoadCA(auth.CAPath(p.config)))}, DisableKeepAlives: true}
	req := assert.Must(http.NewRequest(method, "https://"+p.store.Addr+path, nil))
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp := assert.Must(transport.RoundTrip(req))
	p.t.Cleanup(func() { resp.Body.Close() })
	return resp
}

// A link relays TCP connections, and can go silent or slow.
type link struct {
	addr     string
	accepted atomic.Int64
	dead     atomic.Int64 // connections numbered up to this say nothing more
	slow     atomic.Bool
}

const slowRate = 32 << 10 // bytes a second

func newLink(t testing.TB, to string) *link {
	ctx := t.Context()
	listener := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(ctx, func() { listener.Close() })
	l := &link{addr: listener.Addr().String()}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			number := l.accepted.Add(1)
			context.AfterFunc(ctx, func() { near.Close() })
			if far, err := net.Dial("tcp", to); err == nil {
				context.AfterFunc(ctx, func() { far.Close() })
				go l.relay(number, near, far)
				go l.relay(number, far, near)
			}
		}
	}()
	return l
}

// cut silences every connection so far, as if the peer had lost power and come back.
func (l *link) cut() { l.dead.Store(l.accepted.Load()) }

func (l *link) relay(number int64, from io.Reader, to io.WriteCloser) {
	buffer := make([]byte, 4096)
	for {
		n, err := from.Read(buffer)
		if number <= l.dead.Load() {
			return
		}
		if l.slow.Load() {
			time.Sleep(time.Duration(n) * time.Second / slowRate)
		}
		if _, _ = to.Write(buffer[:n]); err != nil {
			to.Close()
			return
		}
	}
}
