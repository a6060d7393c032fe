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
func lend(to *os.File, frame []byte) (rest []byte, err error) {
	var lent int64
	if isSocket(to) {
		lent, err = lendToSocket(to, frame)
	} else {
		defer widen(to)()
		lent, err = pour(
			to,
			int64(len(frame)),
			func(pipe int, at int64) (int, error) { return vmsplice(pipe, frame[at:]) },
		)
	}
	return frame[lent:], err
}

// lendFile is lend for the pages of a file. It returns how many bytes the kernel took in that way.
func lendFile(to, file *os.File, size int64) (lent int64, _ error) {
	from := int(file.Fd())
	if isSocket(to) {
		widenSocket(to)
		return pour(to, size, func(socket int, at int64) (int, error) { return unix.Sendfile(socket, from, &at, wide) })
	}
	defer widen(to)()
	return pour(to, size, func(pipe int, at int64) (int, error) {
		n, err := unix.Splice(from, &at, pipe, nil, wide, unix.SPLICE_F_NONBLOCK)
		return int(n), err
	})
}

func isSocket(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeSocket != 0
}

// pour calls write whenever a file has room, until it has `size` bytes or write fails. It returns how many it has.
func pour(to *os.File, size int64, write func(fd int, at int64) (int, error)) (at int64, _ error) {
	conn, err := to.SyscallConn()
	if err != nil {
		return 0, err
	}
	err = conn.Write(func(fd uintptr) (ended bool) {
		for at < size {
			n, err := write(int(fd), at)
			if err != nil || n == 0 {
				return !errors.Is(err, unix.EAGAIN)
			}
			at += int64(n)
		}
		return true
	})
	return at, err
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

func widenSocket(socket *os.File) {
	// As far as it may.
	control(socket, func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, wide) })
}

// lendToSocket goes through a pipe, since only that can borrow pages.
func lendToSocket(to *os.File, frame []byte) (lent int64, _ error) {
	var pipe [2]int
	if unix.Pipe2(pipe[:], unix.O_CLOEXEC) != nil {
		return 0, nil
	}
	in := os.NewFile(uintptr(pipe[1]), "pipe")
	defer widen(in)()
	defer in.Close()
	defer unix.Close(pipe[0])
	widenSocket(to)
	inPipe := 0
	return pour(to, int64(len(frame)), func(socket int, at int64) (_ int, err error) {
		if inPipe <= 0 {
			if inPipe, err = vmsplice(pipe[1], frame[at:]); err != nil {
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
