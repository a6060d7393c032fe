package wire

import (
	"net"

	"golang.org/x/sys/unix"
)

// awaitKernel waits until a socket has no unsent bytes. Meanwhile it counts as writable only then.
func awaitKernel(conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	writableBelow := func(fd uintptr, unsent int) error {
		return unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsent)
	}
	waited := false
	err = raw.Write(func(fd uintptr) (done bool) {
		if unsent, err := unix.IoctlGetUint32(int(fd), unix.SIOCOUTQNSD); err != nil || unsent == 0 {
			return true
		}
		if waited = true; writableBelow(fd, 1) != nil {
			return true
		}
		// The kernel tells that a socket has become writable only if somebody has found it not to be.
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		return ready > 0 || err != nil
	})
	if waited {
		_ = raw.Control(func(fd uintptr) { _ = writableBelow(fd, 0) }) // 0 is the system's default
	}
	return err
}
