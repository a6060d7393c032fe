package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

// Bug 2311.
func TestASlowLookupDoesNotCountAsConnecting(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	host, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	slow := dialer{func(ctx context.Context, _ string) ([]string, error) {
		clock.Sleep(ctx, connectTimeout+100*time.Millisecond)
		return []string{host}, ctx.Err()
	}}
	conn, err := slow.DialContext(t.Context(), "tcp", "slow.invalid:"+port)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
