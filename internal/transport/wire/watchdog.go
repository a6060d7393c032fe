package wire

import (
	"io"
	"net"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

// looks is how many times a watchdog must find nothing moved before it acts.
// Counting looks, not time, means that a process that wakes from a pause does
// not blame its peers for its own absence.
const looks = 5

// A watchdog aborts a transfer that waits on its peer while no byte moves.
type watchdog struct {
	every time.Duration
	abort func()

	mu      sync.Mutex
	timer   *time.Timer // nil once stopped
	conn    net.Conn
	waiting int    // operations that are blocked on the peer
	steps   uint64 // operations begun and ended
	seen    uint64 // the progress at the last look
	idle    int    // looks since it changed
}

// watch starts a watchdog, which calls abort once the transfer has waited on its peer for patience with no progress.
func watch(patience time.Duration, abort func()) *watchdog {
	w := &watchdog{every: patience / looks, abort: abort}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(w.every, w.look)
	return w
}

// follow also counts what the kernel moves on a connection. After a link sags,
// a full socket buffer can take far longer to drain than any sensible patience.
func (w *watchdog) follow(conn net.Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conn = conn
}

// add counts an operation that begins (1) or ends (-1) waiting on the peer.
func (w *watchdog) add(waiting int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting += waiting
	w.steps++
}

// waits reports whether any operation is blocked on the peer.
func (w *watchdog) waits() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.waiting > 0
}

// stop ends the watch. Once it returns, abort is not running and never will.
func (w *watchdog) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
}

// look checks for progress since the last look, and aborts the transfer if there has been none for too many.
func (w *watchdog) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		return
	}
	w.idle++
	if progress := w.steps + bytesMoved(w.conn); progress != w.seen || w.waiting <= 0 {
		w.seen, w.idle = progress, 0
	}
	if w.idle == looks {
		w.abort()
		return
	}
	w.timer.Reset(w.every)
}

// A watchedBody is a body whose reads wait on the peer.
type watchedBody struct {
	io.Closer
	from io.Reader
	dog  *watchdog
}

// watchBody is told the body's length, or -1, and the connection if the body has that to itself.
func watchBody(body io.ReadCloser, length int64, conn *batch.Conn, dog *watchdog) watchedBody {
	return watchedBody{body, conn.Reader(body, length), dog}
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.dog.add(1)
	defer b.dog.add(-1)
	return b.from.Read(p)
}
