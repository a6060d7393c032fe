package wire

import (
	"net"
	"net/netip"
	"testing"
)

func TestTheKernelTimesAHandshakeButThisMachineHasNoDistance(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if kernelRoundTrip(conn) <= 0 {
		t.Error("a new connection has no round trip")
	}
	if trip := RoundTrip(t.Context(), l.Addr().String()); trip != SameMachine {
		t.Errorf("this machine is %v away", trip)
	}
	l.Close()
	if trip := RoundTrip(t.Context(), l.Addr().String()); trip != SameMachine {
		t.Errorf("while nothing listens, this machine is %v away", trip)
	}
}

// Bug 1585.
func TestEveryAddressOfThisMachineIsItsOwn(t *testing.T) {
	addresses, err := net.InterfaceAddrs()
	if err != nil {
		t.Fatal(err)
	}
	for _, a := range addresses {
		if !isOwn(netip.MustParsePrefix(a.String()).Addr()) {
			t.Errorf("%s is taken for another machine", a)
		}
	}
	if isOwn(netip.MustParseAddr("203.0.113.77")) {
		t.Error("an address that is kept for documents is taken for this machine's")
	}
}
