package wire

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

// Bug 2311.
func TestASilentNameServerHoldsUpOnlyTheFirstConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 5 * time.Second
		n := names{latest: map[string]*lookup{}}
		for i, step := range []struct {
			takes        time.Duration
			answer, want []string
			err          error
		}{
			{slow, []string{"old"}, nil, nil},
			{slow, []string{"new"}, []string{"old"}, nil},
			{slow, nil, []string{"new"}, &net.DNSError{IsTimeout: true}},
			{0, nil, []string{"new"}, &net.DNSError{IsTemporary: true}},
			{0, []string{"moved"}, []string{"moved"}, nil},
			{0, nil, nil, &net.DNSError{IsNotFound: true}},
		} {
			n.lookUp = func(ctx context.Context, _ string) ([]string, error) {
				if !clock.Sleep(ctx, step.takes) {
					return nil, ctx.Err()
				}
				return step.answer, step.err
			}
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			if got, err := n.resolve(ctx, "store"); !slices.Equal(got, step.want) {
				t.Errorf("step %d gives %v, and not %v: %v", i, got, step.want, err)
			}
			cancel()
			<-n.latest["store"].done
		}
	})
}

func TestEachAddressOfANameIsTried(t *testing.T) {
	l := assert.Must(Listen(t.Context(), "127.0.0.1:0"))
	defer l.Close()
	host, port, _ := net.SplitHostPort(l.Addr().String())
	conn, err := dialAny(t.Context(), new(net.Dialer), []string{"127.0.0.2", host}, port)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
