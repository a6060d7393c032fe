package wire

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// Bug 2223.
func TestAConnectionEndsWhenItsHostNameMoves(t *testing.T) {
	listener := assert.Must(Listen(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	conn := assert.Must(TCP{}.DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer conn.Close()
	answers := make(chan []netip.Addr)
	f := &follower{every: time.Millisecond}
	f.lookUp = func(context.Context, string, string) ([]netip.Addr, error) { return <-answers, nil }
	f.add("buffer.example:1", conn.(*net.TCPConn))
	old, replacement := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")
	for _, answer := range [][]netip.Addr{{old}, nil, {replacement, old}, {old}} {
		select {
		case answers <- answer:
		case <-time.After(time.Minute):
			t.Fatal("the connection was closed, though the name may still lead there")
		}
	}
	answers <- []netip.Addr{replacement}
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute)) // it may be closed already
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the connection to the old machine gives %v", err)
	}
}
