package worker

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/program"
)

const (
	// stderrKept is how much of a program's last words explain its failure.
	stderrKept = 400
	// A long log keeps its beginning and its end, and a line between them says how much is left out.
	logHead = attachment.MaxLog / 4
	logEnd  = attachment.MaxLog - logHead - 64
)

// A logbook keeps what a process has written to standard error for one task.
type logbook struct {
	head, end []byte
	written   int64
}

func (l *logbook) Write(p []byte) (int, error) {
	l.written += int64(len(p))
	first := min(len(p), logHead-len(l.head))
	l.head, l.end = append(l.head, p[:first]...), append(l.end, p[first:]...)
	if len(l.end) > 2*logEnd {
		l.end = append(l.end[:0], l.end[len(l.end)-logEnd:]...)
	}
	return len(p), nil
}

func (l *logbook) bytes() []byte {
	if leftOut := l.written - logHead - logEnd; leftOut > 0 {
		return slices.Concat(l.head, fmt.Appendf(nil, "\n[%d bytes are left out]\n", leftOut), last(l.end, logEnd))
	}
	return slices.Concat(l.head, l.end)
}

func last(text []byte, count int) []byte { return text[max(0, len(text)-count):] }

// A tail takes a process's standard error.
type tail struct {
	pipe *os.File

	mu     sync.Mutex
	own    logbook    // since its last task ended
	tasks  []*logbook // of those that a shared process is running
	buffer []byte
}

func (t *tail) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.note(p)
	return len(p), nil
}

func (t *tail) note(p []byte) {
	_, _ = t.own.Write(p) // it never fails
	for _, l := range t.tasks {
		_, _ = l.Write(p)
	}
}

// follow reads the pipe until its last writer has gone, or it is closed.
func (t *tail) follow() {
	conn, err := t.pipe.SyscallConn()
	for ended := false; err == nil && !ended; {
		err = conn.Read(func(fd uintptr) bool {
			n, err := t.readSome(fd)
			ended = n <= 0 && !errors.Is(err, syscall.EINTR)
			return !errors.Is(err, syscall.EAGAIN)
		})
	}
}

// readSome does not wait. It holds the lock, so that bytes are always either in the pipe or noted.
func (t *tail) readSome(fd uintptr) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if size := int(min(512+t.own.written, 32<<10)); len(t.buffer) < size { // most programs say little
		t.buffer = make([]byte, 2*size)
	}
	n, err := syscall.Read(int(fd), t.buffer)
	t.note(t.buffer[:max(n, 0)])
	return n, err
}

// catchUp notes all that has been written so far. An answer can overtake it, since that comes by another pipe.
func (t *tail) catchUp() {
	left := unread(t.pipe)
	if conn, err := t.pipe.SyscallConn(); left > 0 && err == nil {
		_ = conn.Control(func(fd uintptr) { // it fails once the process is stopped
			for n := 1; left > 0 && n > 0; left -= n {
				n, _ = t.readSome(fd)
			}
		})
	}
}

// String is the process's last words.
func (t *tail) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return lastWords(slices.Concat(last(t.own.head, stderrKept), last(t.own.end, stderrKept)))
}

func lastWords(log []byte) string { return strings.TrimSpace(string(last(log, stderrKept))) }

// saysUnfinished reports whether a library has said that its function has begun, and not that it has returned.
func (t *tail) saysUnfinished() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	log := string(t.own.bytes())
	return strings.LastIndex(log, program.BegunLine) > strings.LastIndex(log, program.ReturnedLine)
}

// refusesBanner reports whether a library has said program.BannerRefusal, in its log or in a file.
func (t *tail) refusesBanner(path string) bool {
	t.catchUp()
	said, _ := readLog(path)
	t.mu.Lock()
	defer t.mu.Unlock()
	return bytes.Contains(append(said, t.own.bytes()...), []byte(program.BannerRefusal))
}

// take gives the log of a task that has ended, and begins the next one's.
func (t *tail) take() (log []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	log, t.own = t.own.bytes(), logbook{}
	return log
}

// listen begins the log of one task of a shared process, which has all that is written until end is called.
func (t *tail) listen() (end func() []byte) {
	l := new(logbook)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tasks = append(t.tasks, l)
	return func() []byte {
		t.catchUp()
		t.mu.Lock()
		defer t.mu.Unlock()
		t.tasks = slices.DeleteFunc(t.tasks, func(other *logbook) bool { return other == l })
		return l.bytes()
	}
}

// readLog reads the log that a shared program has kept for one task, if it has.
func readLog(path string) (log []byte, kept bool) {
	file, size, err := openPlain(nil, path)
	if err != nil {
		return nil, false
	}
	defer file.Close()
	var l logbook
	_, _ = io.Copy(&l, io.NewSectionReader(file, 0, min(size, logHead))) // what cannot be read is left out
	l.written = max(l.written, size-logEnd)
	_, _ = io.Copy(&l, io.NewSectionReader(file, l.written, size-l.written))
	return l.bytes(), true
}
