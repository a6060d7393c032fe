package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

const (
	// promptLookup is how long a name's lookup is waited for, if its last addresses can be used instead.
	promptLookup = 100 * time.Millisecond
	// nextAddress is the head start that each of a name's addresses has over the next.
	nextAddress = 300 * time.Millisecond
)

// Dial connects a dialer to a node's address, without depending on a prompt name server.
// The connection is closed once its host name leads to another machine.
func Dial(ctx context.Context, dialer *net.Dialer, addr string) (net.Conn, error) {
	conn, err := nodeNames.dial(ctx, dialer, addr)
	if tcp, ok := conn.(*net.TCPConn); ok {
		hostNames.add(addr, tcp)
	}
	return conn, err
}

var nodeNames = names{lookUp: net.DefaultResolver.LookupHost, latest: map[string]*lookup{}}

// names looks up nodes' host names. While a name server is silent, every lookup takes longer than a node waits for a
// connection. So a lookup outlasts its caller, and the last answer serves meanwhile. A follower closes what then
// reaches a machine that has been replaced.
type names struct {
	lookUp func(ctx context.Context, host string) ([]string, error)

	mu     sync.Mutex
	latest map[string]*lookup
}

type lookup struct {
	began   time.Time
	earlier []string // what the last one gave
	done    chan struct{}

	addresses []string
	err       error
}

// join gives the lookup of a host that is under way, and begins one if there is none.
func (n *names) join(ctx context.Context, host string) *lookup {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &lookup{began: time.Now(), done: make(chan struct{})}
	if last := n.latest[host]; last != nil && !clock.Signalled(last.done) {
		return last
	} else if last != nil {
		l.earlier = last.addresses
	}
	n.latest[host] = l
	go func() {
		defer close(l.done)
		l.addresses, l.err = n.lookUp(context.WithoutCancel(ctx), host) // the resolver has its own limits
		if failure, ok := errors.AsType[*net.DNSError](l.err); ok && !failure.IsNotFound && l.earlier != nil {
			l.addresses, l.err = l.earlier, nil
		} else if l.err == nil {
			l.addresses = withOtherFamily(l.addresses, l.earlier)
		}
	}()
	return l
}

// withOtherFamily adds the earlier addresses of a family that an answer lacks, since its question may have failed.
func withOtherFamily(answer, earlier []string) []string {
	isSix := func(address string) bool { return strings.Contains(address, ":") }
	return slices.Concat(answer, slices.DeleteFunc(slices.Clone(earlier), func(old string) bool {
		return slices.ContainsFunc(answer, func(address string) bool { return isSix(address) == isSix(old) })
	}))
}

func (n *names) resolve(ctx context.Context, host string) ([]string, error) {
	l := n.join(ctx, host)
	if l.earlier == nil {
		clock.Await(ctx, l.done)
	} else {
		clock.SleepUntil(ctx, l.done, promptLookup-time.Since(l.began))
	}
	switch {
	case ctx.Err() != nil:
		return nil, fmt.Errorf("looking up %s: %w", host, ctx.Err())
	case clock.Signalled(l.done):
		return l.addresses, l.err
	}
	return l.earlier, nil
}

func (n *names) dial(ctx context.Context, dialer *net.Dialer, addr string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(addr)
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return dialer.DialContext(ctx, "tcp", addr)
	}
	addresses, err := n.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAny(ctx, dialer, addresses, port)
}

// dialAny gives the first connection that one of some addresses accepts.
func dialAny(ctx context.Context, dialer *net.Dialer, addresses []string, port string) (_ net.Conn, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, failures := make(chan net.Conn), make(chan error, len(addresses))
	try := func(address string) {
		conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(address, port))
		if err != nil {
			failures <- err
			return
		}
		select {
		case conns <- conn:
		case <-ctx.Done():
			conn.Close()
		}
	}
	for tried, failed := 0, 0; failed < len(addresses); tried++ {
		if tried < len(addresses) {
			go try(addresses[tried])
		}
		select {
		case conn := <-conns:
			return conn, nil
		case err := <-failures:
			failure, failed = cmp.Or(failure, err), failed+1
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(nextAddress):
		}
	}
	return nil, failure
}
