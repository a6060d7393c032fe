package wan

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"golang.org/x/sys/unix"
)

const (
	// goodputStreams keeps one connection's window from being what is measured.
	goodputStreams = 8
	// goodputWarmUp lets the connections leave their slow start.
	goodputWarmUp = 2 * time.Second
	goodputSpan   = 3 * time.Second
)

// Goodput measures the bytes a second that plain TCP delivers from one location
// to another, with BBR where the kernel has it. It fills the links for five
// seconds, so give it a WAN that nothing else uses.
func (w *WAN) Goodput(ctx context.Context, from, to int) (float64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender, err1 := w.AddHost(from)
	receiver, err2 := w.AddHost(to)
	if err := errors.Join(err1, err2); err != nil {
		return 0, err
	}
	var listener *net.TCPListener
	err := receiver.Do(func() (err error) {
		listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(receiver.Addr, 0)))
		return err
	})
	if err != nil {
		return 0, err
	}
	defer listener.Close()

	go drain(ctx, listener)
	var conns []*net.TCPConn
	for range goodputStreams {
		conn, err := sender.Dial(ctx, "tcp", listener.Addr().String())
		if err != nil {
			return 0, err
		}
		conns = append(conns, conn.(*net.TCPConn))
		go flood(ctx, conn.(*net.TCPConn))
	}

	clock.Sleep(ctx, goodputWarmUp)
	start, before := time.Now(), delivered(conns)
	clock.Sleep(ctx, goodputSpan)
	return float64(delivered(conns)-before) / time.Since(start).Seconds(), ctx.Err()
}

// delivered is the payload that has reached the receiver, in order or not. What
// the receiver has read would not do: bytes that arrived in the warm-up, behind
// a loss, are read after it, and made a link seem to carry 108% of its cap.
func delivered(conns []*net.TCPConn) (bytes int64) {
	for _, conn := range conns {
		control(conn, func(fd int) {
			if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				bytes += int64(info.Delivered) * int64(info.Snd_mss)
			}
		})
	}
	return bytes
}

// control does nothing to a connection that has been closed.
func control(conn syscall.Conn, fn func(fd int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { fn(int(fd)) })
	}
}

func drain(ctx context.Context, listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		go func() { _, _ = io.Copy(io.Discard, conn) }()
	}
}

func flood(ctx context.Context, conn *net.TCPConn) {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_ = conn.SetLinger(0) // unsent bytes would keep the namespace for minutes
	control(conn, func(fd int) { _ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
	for chunk := make([]byte, 256<<10); ; {
		if _, err := conn.Write(chunk); err != nil {
			return
		}
	}
}
