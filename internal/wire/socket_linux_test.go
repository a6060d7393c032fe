package wire

import (
	"crypto/tls"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/wire/batch"
)

func socketPair(t *testing.T) (dialled, accepted *net.TCPConn) {
	listener := assert.Must(Listen(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	dialled = assert.Must(TCP{}.DialContext(t.Context(), "tcp", listener.Addr().String())).(*net.TCPConn)
	accepted = assert.Must(listener.Accept()).(*net.TCPConn)
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return dialled, accepted
}

func TestBothEndsUseBBR(t *testing.T) {
	if allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control"); !strings.Contains(string(allowed), "bbr") {
		t.Skip("this kernel does not offer BBR")
	}
	dialled, accepted := socketPair(t)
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
