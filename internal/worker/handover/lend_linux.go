package handover

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	narrow, wide = 64 << 10, 1 << 20 // what a pipe holds by default, and the most that it may
	hugePage     = 2 << 20
)

// widened has a token for each wide pipe. Once a user's pipes hold 64 MiB, Linux makes all their new ones tiny.
var widened = make(chan struct{}, 8)

func advise(memory []byte, size int) {
	_ = unix.Madvise(memory, unix.MADV_DONTFORK) // to start a sandbox would write-protect it all
	if size >= 2*hugePage {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // small pages do too
	}
}

// lend gives a pipe or socket a frame's own pages. It returns what the kernel would not take in that way.
func lend(to *os.File, frame []byte) (rest []byte, _ error) {
	if isSocket(to) {
		return lendToSocket(to, frame)
	}
	defer widen(to)()
	return pour(to, frame, vmsplice)
}

func isSocket(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeSocket != 0
}

// pour calls write whenever a file has room, until it has all or write fails.
func pour(to *os.File, rest []byte, write func(fd int, rest []byte) (int, error)) (_ []byte, err error) {
	conn, err := to.SyscallConn()
	if err != nil {
		return rest, err
	}
	err = conn.Write(func(fd uintptr) (ended bool) {
		for len(rest) > 0 {
			n, err := write(int(fd), rest)
			if err != nil {
				return !errors.Is(err, unix.EAGAIN)
			}
			rest = rest[n:]
		}
		return true
	})
	return rest, err
}

func vmsplice(pipe int, bytes []byte) (int, error) {
	piece := unix.Iovec{Base: &bytes[0]}
	piece.SetLen(min(len(bytes), wide))
	return unix.Vmsplice(pipe, []unix.Iovec{piece}, unix.SPLICE_F_NONBLOCK)
}

// widen lets a pipe hold more, so that its two sides wake each other less often.
func widen(pipe *os.File) (undo func()) {
	select {
	case widened <- struct{}{}:
	default:
		return func() {}
	}
	resize := func(size int) (err error) {
		control(pipe, func(fd int) { _, err = unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, size) })
		return err
	}
	_ = resize(wide) // a narrow one works too
	undo = func() {
		if errors.Is(resize(narrow), unix.EBUSY) { // it has yet to be read
			time.AfterFunc(20*time.Millisecond, undo)
		} else {
			<-widened
		}
	}
	return undo
}

// lendToSocket goes through a pipe, since only that can borrow pages.
func lendToSocket(to *os.File, frame []byte) (rest []byte, _ error) {
	var pipe [2]int
	if unix.Pipe2(pipe[:], unix.O_CLOEXEC) != nil {
		return frame, nil
	}
	in := os.NewFile(uintptr(pipe[1]), "pipe")
	defer widen(in)()
	defer in.Close()
	defer unix.Close(pipe[0])
	control(to, func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, wide) }) // as far as it may
	inPipe := 0
	return pour(to, frame, func(socket int, rest []byte) (_ int, err error) {
		if inPipe <= 0 {
			if inPipe, err = vmsplice(pipe[1], rest); err != nil {
				return 0, err
			}
		}
		n, err := unix.Splice(pipe[0], nil, socket, nil, inPipe, unix.SPLICE_F_NONBLOCK)
		inPipe -= max(int(n), 0)
		return int(n), err
	})
}

// drained reports whether all has been read that was written to a pipe or socket.
func drained(to *os.File) (empty bool) {
	request := uint(unix.TIOCINQ)
	if isSocket(to) {
		request = unix.TIOCOUTQ
	}
	control(to, func(fd int) {
		left, err := unix.IoctlGetUint32(fd, request)
		empty = err == nil && left == 0
	})
	return empty
}
