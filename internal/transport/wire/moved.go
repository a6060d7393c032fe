package wire

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A follower closes connections to machines that their host names no longer lead to. Such a machine may still answer,
// with the certificate of the node that has replaced it, and would deny all that the new one has.
type follower struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
	every  time.Duration

	mu     sync.Mutex
	byHost map[string][]*net.TCPConn
}

var hostNames = &follower{lookUp: net.DefaultResolver.LookupNetIP, every: timing.Ping}

// add follows a connection that was made to an address, until it is closed.
func (f *follower) add(addr string, conn *net.TCPConn) {
	host, _, _ := net.SplitHostPort(addr)
	if _, err := netip.ParseAddr(host); err == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byHost == nil {
		f.byHost = map[string][]*net.TCPConn{}
	}
	if f.byHost[host] = append(f.byHost[host], conn); len(f.byHost[host]) == 1 {
		go f.follow(host)
	}
}

func (f *follower) follow(host string) {
	for {
		time.Sleep(f.every)
		conns := f.open(host) // first, so that none is newer than the answer
		if len(conns) == 0 {
			return
		}
		addresses, _ := f.lookUp(context.Background(), "ip", host) // a name server that fails moves nothing
		for _, conn := range conns {
			if f.hasLeft(host, conn.RemoteAddr().(*net.TCPAddr).IP, addresses) {
				conn.Close()
			}
		}
	}
}

// hasLeft reports whether a host name, which has given some addresses, no longer leads to one. An answer lacks a whole
// family if only that question has failed, so that is asked again by itself.
func (f *follower) hasLeft(host string, remote net.IP, addresses []netip.Addr) bool {
	leadsThere := func(a netip.Addr) bool { return remote.Equal(a.AsSlice()) }
	if len(addresses) == 0 || slices.ContainsFunc(addresses, leadsThere) {
		return false
	}
	family, isFour := "ip6", remote.To4() != nil
	if slices.ContainsFunc(addresses, func(a netip.Addr) bool { return a.Unmap().Is4() == isFour }) {
		return true
	} else if isFour {
		family = "ip4"
	}
	addresses, err := f.lookUp(context.Background(), family, host)
	if failure, ok := errors.AsType[*net.DNSError](err); ok && !failure.IsNotFound {
		return false
	}
	return !slices.ContainsFunc(addresses, leadsThere)
}

// open forgets the closed connections to a host, and lists the others.
func (f *follower) open(host string) []*net.TCPConn {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.byHost[host] = slices.DeleteFunc(f.byHost[host], func(conn *net.TCPConn) bool {
		raw, err := conn.SyscallConn()
		return err != nil || raw.Control(func(uintptr) {}) != nil
	})
	if len(f.byHost[host]) == 0 {
		delete(f.byHost, host)
	}
	return slices.Clone(f.byHost[host])
}
