package wire

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

func socketPair(t *testing.T) (dialled, accepted *net.TCPConn) {
	listener := assert.Must(Listen(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	dialled = assert.Must(TCP{}.DialContext(t.Context(), "tcp", listener.Addr().String())).(*net.TCPConn)
	accepted = assert.Must(listener.Accept()).(*net.TCPConn)
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return dialled, accepted
}

func TestBothEndsUseBBRUnlessTheyAreKnownToBeNear(t *testing.T) {
	if allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control"); !strings.Contains(string(allowed), "bbr") {
		t.Skip("this kernel does not offer BBR")
	}
	dialled, accepted := socketPair(t)
	suitRoundTrip(dialled, time.Millisecond)
	suitRoundTrip(accepted, 0)
	for _, conn := range []*net.TCPConn{dialled, accepted} {
		assert.Must(0, assert.Must(conn.SyscallConn()).Control(func(fd uintptr) {
			if name := assert.Must(unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)); name != "bbr" {
				t.Errorf("%v uses %s", conn.LocalAddr(), name)
			}
		}))
	}
}

func TestBytesInTheKernelCountAsProgress(t *testing.T) {
	t.Parallel()
	dialled, _ := socketPair(t)
	var aborted atomic.Bool
	dog := watch(clientPatience, func() { aborted.Store(true) })
	defer dog.stop()
	dog.follow(tls.Client(dialled, nil))
	dog.add(1)
	for start := time.Now(); time.Since(start) < clientPatience*3/2; time.Sleep(50 * time.Millisecond) {
		assert.Must(dialled.Write([]byte{0}))
	}
	if aborted.Load() {
		t.Error("a socket that was draining was taken for stalled")
	}
}

func TestTheKernelIsAskedThroughEveryLayer(t *testing.T) {
	dialled, accepted := socketPair(t)
	assert.Must(accepted.Write([]byte{0}))
	assert.Must(dialled.Read([]byte{0}))
	if bytesMoved(tls.Client(&batch.Conn{Conn: dialled}, nil)) == 0 {
		t.Error("no progress shows")
	}
}

// A reader that waited for a whole batch must still hear of the few bytes that end a body, or follow it.
func TestTheEndOfALargeBodyWakesItsReader(t *testing.T) {
	listener := batch.Listener{Listener: assert.Must(Listen(t.Context(), "127.0.0.1:0"))}
	defer listener.Close()
	dialled := assert.Must(TCP{}.DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer dialled.Close()
	conn := assert.Must(listener.Accept()).(*batch.Conn)
	defer conn.Close()
	go func() {
		for _, size := range []int{300_000, 600_000, 99_999, 1, 5} {
			time.Sleep(20 * time.Millisecond)
			_, _ = dialled.Write(make([]byte, size))
		}
	}()
	assert.Must(0, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	assert.Must(io.ReadFull(conn.Reader(conn, 1e6), make([]byte, 1e6)))
	assert.Must(io.ReadFull(conn, make([]byte, 5)))
	assert.Must(0, conn.SetReadDeadline(time.Now()))
	if _, err := conn.Read([]byte{0}); !os.IsTimeout(err) {
		t.Errorf("a read after its deadline gave %v", err)
	}
}
