package handover

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

// A Delivery is one frame on its way into a pipe or socket.
type Delivery struct {
	to   *os.File
	lent *Buffer
	done chan struct{}
	err  error
}

// Send begins to write a header and a frame, and does not wait. Closing the file ends it.
// If from is not nil, then it holds the frame.
func Send(to *os.File, header, frame []byte, from *Buffer) *Delivery {
	d := &Delivery{to: to, done: make(chan struct{})}
	if from.lendable() {
		d.lent = from
		from.users.Add(1)
		from.loans.Add(1)
	} else if header, frame = writeAtOnce(to, header, frame); len(header)+len(frame) == 0 {
		close(d.done)
		return d
	}
	go func() {
		defer close(d.done)
		defer d.lent.Release()
		if _, d.err = to.Write(header); d.err == nil {
			d.err = d.write(frame)
		}
	}()
	return d
}

func (d *Delivery) write(frame []byte) (err error) {
	if file := d.lent.File(); file != nil {
		return writeFile(d.to, file, d.lent.size)
	}
	if d.lent != nil {
		frame, err = lend(d.to, frame)
	}
	if err == nil && len(frame) > 0 {
		_, err = d.to.Write(frame)
	}
	return err
}

func writeFile(to, file *os.File, size int64) error {
	lent, err := lendFile(to, file, size)
	if err == nil && lent < size {
		err = Copy(to, io.NewSectionReader(file, lent, size-lent), size-lent)
	}
	if err != nil && !errors.Is(err, unix.EPIPE) { // the disk may have failed, and the reader must not wait for ever
		to.Close()
	}
	return err
}

// writeAtOnce returns what there was no room for.
func writeAtOnce(to *os.File, header, frame []byte) (_, _ []byte) {
	n := 0
	control(to, func(fd int) { n, _ = unix.Writev(fd, [][]byte{header, frame}) }) // the next write says what is wrong
	n = max(n, 0)
	return header[min(n, len(header)):], frame[max(n-len(header), 0):]
}

// control does nothing to a file that is closed.
func control(file *os.File, do func(fd int)) {
	if conn, err := file.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { do(int(fd)) })
	}
}

// Ended reports whether Wait would return at once.
func (d *Delivery) Ended() bool { return clock.Signalled(d.done) }

// Wait returns when all has been written, or cannot be.
func (d *Delivery) Wait() error {
	<-d.done
	return d.err
}

// Copied says that the reader has copied what it took, and has passed no page on.
// If it has taken all, the frame's memory may then be used again.
func (d *Delivery) Copied() {
	if d.lent != nil && d.Ended() && d.err == nil && drained(d.to) {
		d.lent.loans.Add(-1)
	}
}
