package wire

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
)

// Bug 3604. If the question for one family of addresses fails, the resolver gives the other's, and no error.
func TestHalfAnAnswerMovesNoName(t *testing.T) {
	const four, six = "192.0.2.1", "2001:db8::1"
	for _, denied := range []bool{false, true} {
		f := follower{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
			return nil, &net.DNSError{IsNotFound: denied}
		}}
		if left := f.hasLeft("store", net.ParseIP(four), []netip.Addr{netip.MustParseAddr(six)}); left != denied {
			t.Errorf("its IPv4 address is denied: %t, and it is taken to have left: %t", denied, left)
		}
	}

	n := names{latest: map[string]*lookup{}}
	for _, answer := range [][]string{{six, four}, {six}, {six}} {
		n.lookUp = func(context.Context, string) ([]string, error) { return answer, nil }
		l := n.join(t.Context(), "store")
		if <-l.done; !slices.Equal(l.addresses, []string{six, four}) {
			t.Errorf("after the answer %v, its addresses are %v", answer, l.addresses)
		}
	}
}
