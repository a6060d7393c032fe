package wire

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"
)

// SameMachine is the RoundTrip to an address of this machine's own.
const SameMachine time.Duration = -1

// Refused is the RoundTrip to a near machine on which nothing listens yet, or to a near firewall.
const Refused time.Duration = -2

// promptRefusal bounds the refusals that count. The kernel does not time them, so a slow one may be a busy process.
const promptRefusal = time.Millisecond

// RoundTrip is how long the kernel found a TCP handshake with an address to take. A busy process at either end does
// not lengthen that. It is 0 if nothing answers, or if the system does not say.
func RoundTrip(ctx context.Context, addr string) time.Duration {
	var local bool
	var began time.Time
	dialer := net.Dialer{FallbackDelay: -1, Control: func(_, resolved string, _ syscall.RawConn) error {
		peer, _ := netip.ParseAddrPort(resolved)
		local, began = isOwn(peer.Addr()), time.Now()
		return nil
	}}
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err == nil {
		defer conn.Close()
	}
	switch {
	case local:
		return SameMachine
	case err == nil:
		return kernelRoundTrip(conn.(*net.TCPConn))
	case errors.Is(err, syscall.ECONNREFUSED) && time.Since(began) < promptRefusal:
		return Refused
	}
	return 0
}

// OnSubnet reports whether an address is on the subnet of one of this machine's interfaces.
func OnSubnet(ctx context.Context, addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	addresses, _ := net.DefaultResolver.LookupIP(ctx, "ip", host) // a name that is not known is on none
	own, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(own, func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && slices.ContainsFunc(addresses, network.Contains)
	})
}

// OnThisMachine reports whether an address is one of this machine's own.
func OnThisMachine(ctx context.Context, addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host) // a name that is not known is not its own
	return slices.ContainsFunc(addresses, isOwn)
}

func isOwn(address netip.Addr) bool {
	own, _ := net.InterfaceAddrs() // without them, this machine passes for a near one
	return address.IsLoopback() || slices.ContainsFunc(own, func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && network.IP.Equal(address.AsSlice())
	})
}
