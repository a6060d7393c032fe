package wire

import (
	"crypto/tls"
	"net"

	"golang.org/x/sys/unix"
)

// preferBBR asks for the congestion control that does not take random loss for
// a full link. Sockets accepted by a listener inherit its choice.
func preferBBR(fd uintptr) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") // else the kernel's default will do
}

// bytesMoved is how many bytes a TLS connection has had acknowledged or has
// received, or 0 if that is unknown.
func bytesMoved(conn net.Conn) (n uint64) {
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return 0
	}
	tcp, ok := secure.NetConn().(*net.TCPConn)
	if !ok {
		return 0
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			n = info.Bytes_acked + info.Bytes_received
		}
	})
	return n
}
