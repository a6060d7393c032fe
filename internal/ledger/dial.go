package ledger

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/ledger/guard"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	askEvery   = 250 * time.Millisecond
	askTimeout = 750 * time.Millisecond // after that, all the members are surveyed
	window     = 16 << 20               // for flow control: the most that gRPC would choose
)

// Dial returns a keeper's client of the ledger, without waiting for a connection.
//
// The client talks to one member at a time, and drops the connection when it leaves that for another. Calls in flight
// then fail, and may or may not have taken effect. So they do when the leader changes, since those on their way to the
// old one would never be answered. But watches then go on.
func Dial(n *node.Node) (*clientv3.Client, error) {
	r := &router{node: n, members: n.Config.Select("", cluster.Ledger), changed: make(chan struct{}), member: nobody}
	r.inTerm, r.endTerm = context.WithCancel(context.Background())
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{"ledger:0"}, // the router picks the address, and does the TLS
		DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(r.dial), quickRedial,
			grpc.WithChainUnaryInterceptor(r.call), grpc.WithChainStreamInterceptor(r.stream),
			// Fixed windows, or gRPC would follow nearly every message with a ping, to measure the path.
			grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		},
		MaxCallSendMsgSize: 2 * maxRequest,
		Logger:             zap.NewNop(),
	})
	if err != nil {
		return nil, err
	}
	go r.run(client.Ctx())
	return client, nil
}

var quickRedial = grpc.WithConnectParams(grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: 400 * time.Millisecond},
	MinConnectTimeout: handshakeTimeout,
})

// A router keeps a client connected to the best member.
type router struct {
	node    *node.Node
	members []*cluster.Node
	dwell   dwell

	mu      sync.Mutex // only run writes these
	member  int
	term    uint64          // in which the member last served
	changed chan struct{}   // closed when the member changes
	inTerm  context.Context // ends when either does
	endTerm func()
}

func (r *router) run(ctx context.Context) {
	// Each keeper starts at another member, to spread them.
	start := max(0, slices.Index(r.node.Config.Select(r.node.Self.Location, cluster.Keeper), r.node.Self))
	start += max(0, slices.IndexFunc(r.members, r.local))
	for {
		if !r.settled(ctx) {
			reports := survey(ctx, r.node.Client, r.members, question{}, func(r report) bool { return r.Serving })
			if ctx.Err() != nil {
				return
			}
			if r.member != nobody {
				start = r.member
			}
			r.route(chooseMember(r.members, reports, r.node.Self.Location, start), reports)
		}
		if !clock.Tick(ctx, askEvery) {
			return
		}
	}
}

func (r *router) local(member *cluster.Node) bool { return member.Location == r.node.Self.Location }

// settled reports whether the member in use is local and serves as it did, so that no other could be better.
func (r *router) settled(ctx context.Context) bool {
	if r.member == nobody || !r.local(r.members[r.member]) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	report, err := askMember.Call(ctx, r.node.Client, r.members[r.member], question{})
	return err == nil && report.Serving && report.Term == r.term
}

func (r *router) route(member int, reports []*report) {
	if member != r.member && r.member != nobody && !r.dwell.leave(time.Now()) {
		member = r.member
	}
	term, name := r.term, "none"
	if member != nobody {
		name = r.members[member].Name
		if report := reports[member]; report != nil && report.Serving {
			term = report.Term
		}
	}
	if member == r.member && term == r.term {
		return
	}
	r.node.Log.Info("using a ledger member", "member", name, "term", guard.Elections(term))
	r.mu.Lock()
	defer r.mu.Unlock()
	if member != r.member {
		close(r.changed)
		r.member, r.changed = member, make(chan struct{})
	}
	r.endTerm()
	r.term = term
	r.inTerm, r.endTerm = context.WithCancel(context.Background())
}

// withinTerm has a call's context end with the term. A call that waits for a first member has not been sent to any.
func (r *router) withinTerm(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.member == nobody {
		return ctx, cancel
	}
	stop := context.AfterFunc(r.inTerm, cancel)
	return ctx, func() { stop(); cancel() }
}

func (r *router) call(
	ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker,
	options ...grpc.CallOption,
) error {
	inTerm, release := r.withinTerm(ctx)
	defer release()
	err := invoke(inTerm, method, req, reply, conn, options...)
	if err != nil && inTerm.Err() != nil && ctx.Err() == nil {
		return status.Error(codes.Unavailable, "the ledger's leader has changed")
	}
	return err
}

// stream is call for the renewal of a session, which a member forwards to the leader too.
func (r *router) stream(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer,
	options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if desc.StreamName == "LeaseKeepAlive" {
		var release func()
		ctx, release = r.withinTerm(ctx)
		context.AfterFunc(ctx, release)
	}
	return open(ctx, desc, conn, method, options...)
}

// dial connects to the chosen member, for as long as it stays chosen.
func (r *router) dial(ctx context.Context, _ string) (net.Conn, error) {
	r.mu.Lock()
	member, changed := r.member, r.changed
	r.mu.Unlock()
	if member == nobody {
		return nil, errors.New("no ledger member is in service")
	}
	chosen, release := context.WithCancel(context.Background())
	go func() {
		defer release()
		clock.Await(chosen, changed)
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(chosen, cancel)
	conn, err := wire.Dial(ctx, new(net.Dialer), r.members[member].EtcdClient)
	if err == nil {
		conn, err = r.node.Identity.Connect(ctx, conn, r.members[member])
	}
	if err != nil {
		release()
		return nil, err
	}
	context.AfterFunc(chosen, func() { conn.Close() })
	return &routedConn{conn, release}, nil
}

type routedConn struct {
	net.Conn
	release func()
}

func (c *routedConn) Close() error {
	c.release()
	return c.Conn.Close()
}
