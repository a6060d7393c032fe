package wire

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// preferCongestion asks for a congestion control. If that is refused, the socket keeps the one that it has.
func preferCongestion(fd uintptr, name string) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

// bytesMoved is how many bytes a connection has had acknowledged or has
// received, or 0 if that is unknown.
func bytesMoved(conn net.Conn) (n uint64) {
	if simulated, ok := beneath(conn).(interface{ BytesMoved() uint64 }); ok {
		return simulated.BytesMoved()
	}
	info := tcpInfo(conn)
	return info.Bytes_acked + info.Bytes_received
}

func bytesReceived(conn net.Conn) int64 { return int64(tcpInfo(conn).Bytes_received) }

func kernelRoundTrip(conn net.Conn) time.Duration {
	return time.Duration(tcpInfo(conn).Rtt) * time.Microsecond
}

// acknowledgements is the kernel's smoothed round trip, and how many bytes it has had acknowledged, or zeros.
func acknowledgements(conn net.Conn) (time.Duration, uint64) {
	info := tcpInfo(conn)
	return time.Duration(info.Rtt) * time.Microsecond, info.Bytes_acked
}

// tcpInfo is all zeros if the connection is closed, or is not the kernel's.
func tcpInfo(conn net.Conn) (info unix.TCPInfo) {
	tcp, ok := beneath(conn).(*net.TCPConn)
	if !ok {
		return info
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return info
	}
	_ = raw.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}
