//go:build !race

package batch

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A quietSocket is a TCP connection whose system calls Go's scheduler is not told of. They never block, but a large one
// lasts long enough to be taken for blocked, and the scheduler would then wake two other threads for each.
// The race detector needs to see them, and so goes without. See journal/cost-of-a-byte.md.
type quietSocket struct {
	net.Conn
	raw syscall.RawConn
	// A read waits until wanted bytes have come. The kernel has last been told mark.
	wanted, mark int
	// sendFlags are for the next write.
	sendFlags uintptr
}

func newSocket(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &quietSocket{Conn: conn, raw: raw, wanted: 1, mark: 1}
		}
	}
	return conn
}

// NetConn is the *net.TCPConn.
func (s *quietSocket) NetConn() net.Conn { return s.Conn }

func (s *quietSocket) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno unix.Errno
	err = s.raw.Read(func(fd uintptr) (done bool) {
		if n, errno = move(unix.SYS_RECVFROM, fd, p, 0); errno == unix.EAGAIN && s.mark != s.wanted {
			s.setMark(int(fd))
		}
		return errno != unix.EAGAIN
	})
	if err = s.explain("read", err, errno); err == nil && n == 0 {
		return 0, io.EOF
	}
	return n, err
}

func (s *quietSocket) wakeAt(bytes int) { s.wanted = bytes }

// setMark does nothing if the kernel does not count the bytes that arrive, for a slow peer would then seem stalled.
func (s *quietSocket) setMark(fd int) {
	s.mark = s.wanted
	if !countsBytes.Load() {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Bytes_received == 0 {
			return
		}
		countsBytes.Store(true)
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, s.mark)
}

var countsBytes atomic.Bool

// moreFollows says that the next write is followed at once by another, with which it can share a packet.
func (s *quietSocket) moreFollows() { s.sendFlags = unix.MSG_MORE }

func (s *quietSocket) Write(p []byte) (written int, err error) {
	flags := s.sendFlags | unix.MSG_NOSIGNAL
	s.sendFlags = 0
	var errno unix.Errno
	err = s.raw.Write(func(fd uintptr) (done bool) {
		for errno = 0; errno == 0 && written < len(p); {
			var n int
			n, errno = move(unix.SYS_SENDTO, fd, p[written:], flags)
			written += n
		}
		return errno != unix.EAGAIN
	})
	return written, s.explain("write", err, errno)
}

func move(call, fd uintptr, p []byte, flags uintptr) (int, unix.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
		if errno == 0 {
			return int(n), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// explain words a failure as package net would. The error is that of the wait, and errno that of the call.
func (s *quietSocket) explain(op string, err error, errno unix.Errno) error {
	switch {
	case err != nil:
		err = errors.Unwrap(err)
	case errno != 0:
		err = os.NewSyscallError(op, errno)
	default:
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: err}
}
