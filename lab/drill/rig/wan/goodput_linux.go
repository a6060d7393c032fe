package wan

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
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
	conns, err := w.Flood(ctx, from, to, w.Enough(to), func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
	if err != nil {
		return 0, err
	}
	clock.Sleep(ctx, goodputWarmUp)
	start, before := time.Now(), delivered(conns)
	clock.Sleep(ctx, goodputSpan)
	return float64(delivered(conns)-before) / time.Since(start).Seconds(), ctx.Err()
}

// Enough is how many connections fill a location's link.
func (w *WAN) Enough(location int) int {
	return Enough(w.settings.Links[location].In, 2*w.settings.Delay, w.settings.Window)
}

// Flood sends as fast as it can from one location to another, until ctx ends. It
// returns the sending ends of its connections, and gives each other end to receive.
func (w *WAN) Flood(ctx context.Context, from, to, connections int, receive func(net.Conn)) ([]*net.TCPConn, error) {
	sender, err1 := w.AddHost(from)
	receiver, err2 := w.AddHost(to)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	var listener *net.TCPListener
	err := receiver.Do(func() (err error) {
		listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(receiver.Addr, 0)))
		return err
	})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go accept(ctx, listener, receive)

	conns := make([]*net.TCPConn, connections)
	var dialing errgroup.Group
	for i := range conns {
		dialing.Go(func() error {
			conn, err := sender.Dial(ctx, "tcp", listener.Addr().String())
			if err == nil {
				conns[i] = conn.(*net.TCPConn)
				go Fill(ctx, conns[i])
			}
			return err
		})
	}
	return conns, dialing.Wait()
}

// delivered is the payload that has reached the receiver, in order or not. What
// the receiver has read would not do: bytes that arrived in the warm-up, behind
// a loss, are read after it, and made a link seem to carry 108% of its cap.
// Nor would counting segments: a connection at its window sends short ones.
func delivered(conns []*net.TCPConn) (bytes int64) {
	for _, conn := range conns {
		control(conn, func(fd int) {
			if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				bytes += int64(info.Bytes_acked) + int64(info.Sacked)*int64(info.Snd_mss)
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

func accept(ctx context.Context, listener net.Listener, receive func(net.Conn)) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		go receive(conn)
	}
}

func preferBBR(conn *net.TCPConn) {
	control(conn, func(fd int) { _ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
}
