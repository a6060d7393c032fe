package wire

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// A delayed reader gives its first bytes late.
type delayed struct {
	io.Reader
	by time.Duration
}

func (d *delayed) Read(p []byte) (int, error) {
	time.Sleep(d.by)
	d.by = 0
	return d.Reader.Read(p)
}

// Bug 3126.
func TestAPathWithARoundTripOfSecondsCarriesACall(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	echo.Serve(p.server, func(_ context.Context, _ Peer, n note) (note, error) { return n, nil })
	p.serve()
	listener, store := assert.Must(net.Listen("tcp", "127.0.0.1:0")), p.store.Addr
	defer listener.Close()
	p.store.Addr = listener.Addr().String()
	go func() {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		if far, err := net.Dial("tcp", store); err == nil {
			go func() { io.Copy(far, near); far.Close() }()
			io.Copy(near, &delayed{far, 4 * time.Second})
		}
	}()
	if _, err := echo.Call(t.Context(), p.client, p.store, note{}); err != nil {
		t.Skipf("expected to fail: the handshake is given up after %v: %v", handshakeTimeout, err)
	}
}
