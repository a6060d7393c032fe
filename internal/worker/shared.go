package worker

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/worker/handover"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// errSharedDied does not say which of the shared process's frames was the cause.
var errSharedDied = errors.New("the shared program died")

// A sharedProcess is one process of a shared program. It is handed a socket for each frame,
// and so works on many at once. docs/resident-programs.md has the protocol.
type sharedProcess struct {
	*process
	control  *net.UnixConn
	settings [2]string // of its first task
	started  time.Time

	// The first task's socket is handed over at once, and the others wait until the process has taken that.
	handFirst sync.Once
	handed    atomic.Bool
	greeted   chan struct{} // closed once it is known whether it has a setup
	loaded    chan struct{} // closed once it has taken its first task, or has ended
	loadedAt  time.Time     // set before that

	// Guarded by programs.mu.
	key      sharedKey
	frames   int
	answered time.Time // when it last answered, or started
}

// A sharedKey has settings only for a process with a setup.
type sharedKey struct {
	program  string
	settings [2]string
}

// runShared gives a frame to the program's shared process, and to its successor if that one seems spent.
func (p *programs) runShared(ctx context.Context, in *installation, t *task) ([]byte, error) {
	output, err := p.tryShared(ctx, in, t, (*process).checkWear)
	if errors.Is(err, errSpent) {
		output, err = p.tryShared(ctx, in, t, func(_ *process, err error) error { return err })
		t.process.noteSecondOpinion(err)
	}
	return output, err
}

// tryShared gives a frame to the program's shared process. If that dies, or loses a process,
// the frame is tried in a process of its own, since a failure counts against a frame and must not be its neighbour's.
func (p *programs) tryShared(
	ctx context.Context, in *installation, t *task, checkWear func(*process, error) error,
) ([]byte, error) {
	h, err := p.joinShared(ctx, in, t)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	output, err := p.feedShared(ctx, h, t, func(line *os.File) { p.seeOff(in, h, line, began) })
	t.process, err = h.process, p.judge(h.process, t, checkWear(h.process, err))
	if errors.Is(err, errSpent) {
		p.replaceShared(h)
	}
	if last := p.leaveShared(h, began, ctx.Err() == nil); last {
		h.stop() // outside the lock: a stuck process may be slow to die
	}
	if !errors.Is(err, errSharedDied) && !errors.Is(err, errLostProcess) && !errors.Is(err, errMemory) {
		return output, err
	}
	if h, err = p.startShared(in, t, 1); err != nil {
		return nil, err
	}
	defer h.stop()
	output, err = p.feedShared(ctx, h, t, func(*os.File) {})
	t.process = h.process
	return output, p.judge(h.process, t, err)
}

// feedShared names a task's directory and its log, feeds it, and then reads those. The program makes them if it has
// any use for them. Without a log of its own, the task gets all that the process printed meanwhile.
func (p *programs) feedShared(ctx context.Context, h *sharedProcess, t *task, seeOff func(*os.File)) ([]byte, error) {
	t.discountWatch(h.process)
	name := t.installation.name
	base := filepath.Join(p.scratch.inputsDir(name), filepath.Base(p.scratch.newPath()))
	dir, logFile := base+".out", base+".log"
	t.OutputDir, t.LogFile = dir, logFile
	remove := func() { _, _ = workdir.RemoveAll(dir), workdir.RemoveAll(logFile) } // or they go with scratch
	line, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	socket, _ := theirs.Stat() // it cannot fail on a new socket
	printed := h.stderr.listen()
	leftJobs, losses := h.family.LossesBehind(socket)
	output, err := h.feed(ctx, t, line, theirs, p.maxOutput(name), func(line *os.File) {
		seeOff(line)
		remove()
	})
	hasDir, hasLog := false, false
	if err == nil {
		hasDir, err = h.takeFiles(ctx, t, leftJobs, p.maxOutput(name)-int64(len(output)))
		line.Close() // not sooner, since the program may then kill a process that has a file open
	}
	common, err := printed(), h.checkEnd(t, losses(), err)
	if t.log, hasLog = readLog(logFile); !hasLog {
		t.log = common
	} else if _, refused := errors.AsType[refusal](err); err != nil && !refused && len(t.log) > 0 {
		err = fmt.Errorf("%w: %s", err, summarize(lastWords(t.log)))
	}
	if hasDir || hasLog || err != nil {
		remove()
	}
	return output, err
}

// takeFiles reads those of a task that has been answered, and reports whether it has made their directory.
func (h *sharedProcess) takeFiles(
	ctx context.Context, t *task, leftJobs func() bool, room int64,
) (exists bool, err error) {
	if err = awaitLeftJobs(ctx, leftJobs); err != nil { // it may be a neighbour's
		return true, fmt.Errorf("%w: %w", errLostProcess, err)
	}
	if t.made, exists, err = outputDir(t.OutputDir).read(ctx, h.isWritten, room); len(t.made) > 0 && h.killed.Load() {
		t.made, err = nil, fmt.Errorf("%w before the task's files were read", errSharedDied)
	}
	return exists, err
}

// seeOff hangs up on a task that was stopped. If the program keeps it, as it must keep a goroutine, only the end of its
// process ends it. That comes at the program's timeout, and the process's other tasks are then run again.
// With no timeout, the process gets no more tasks after the cluster's deadline, and goes with its last.
func (p *programs) seeOff(in *installation, h *sharedProcess, line *os.File, began time.Time) {
	if !clock.Signalled(h.loaded) {
		began = h.started.Add(p.deadline())
	} else if h.loadedAt.After(began) {
		began = h.loadedAt
	}
	if givenUp(line, began.Add(cmp.Or(in.spec.Timeout, p.deadline()))) {
		return
	}
	if p.replaceShared(h); in.spec.Timeout > 0 {
		h.stop()
	}
}

// givenUp hangs up on a task, and reports whether the program closes its end too by the time that the task was due.
func givenUp(line *os.File, due time.Time) bool {
	if conn, err := line.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_WR) }) // it fails if the program has gone
	}
	_ = line.SetReadDeadline(time.Now().Add(max(time.Until(due), 0) + exitWithin))
	_, err := io.Copy(io.Discard, line)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

// replaceShared gives a shared process no more frames, and so it goes with its last.
func (p *programs) replaceShared(h *sharedProcess) {
	p.mu.Lock()
	idle := p.shared[h.key] == h && h.frames == 0
	if p.shared[h.key] == h {
		delete(p.shared, h.key)
	}
	p.mu.Unlock()
	if idle {
		h.stop()
	}
}

// joinShared counts a frame in at the program's shared process, which it starts if none is fit for it.
func (p *programs) joinShared(ctx context.Context, in *installation, t *task) (*sharedProcess, error) {
	for {
		h, joined, err := p.tryToJoin(in, t)
		if joined || err != nil {
			return h, err
		}
		if !t.awaitLoading(ctx, h.greeted) {
			return nil, errStillLoading
		}
	}
}

var errStillLoading = errors.New("the program was still loading")

// tryToJoin does not join a process that was started for other settings, until it is known to have no setup.
func (p *programs) tryToJoin(in *installation, t *task) (_ *sharedProcess, joined bool, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	key := sharedKey{program: in.name}
	if in.last.Load().hasSetup.Load() {
		key.settings = t.settings()
	}
	h := p.shared[key]
	if h == nil || !p.fit(in, h.process, t) {
		fresh, err := p.startShared(in, t, p.tasksAtOnce(in)+1) // one more for what its forks have in common
		if err != nil {
			return nil, false, err
		}
		if h != nil && h.frames == 0 {
			h.stop()
		}
		h, p.shared[key], fresh.key = fresh, fresh, key
	}
	if !clock.Signalled(h.greeted) && h.settings != t.settings() {
		return h, false, nil
	}
	h.frames++
	return h, true, nil
}

// leaveShared notes that a frame is done with a shared process. One frame cannot be killed, only hung up on. A loaded
// process that answered nothing during that frame may be stuck, so it gets no more, and goes with its last.
func (p *programs) leaveShared(h *sharedProcess, began time.Time, ended bool) (last bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ended {
		h.answered = time.Now()
	} else if p.shared[h.key] == h && h.answered.Before(began) && clock.Signalled(h.loaded) {
		delete(p.shared, h.key)
	}
	h.frames--
	return h.frames == 0 && p.shared[h.key] != h
}

// startShared starts a process with the settings of a task, and with the `memory` of so many.
func (p *programs) startShared(in *installation, t *task, tasks int) (*sharedProcess, error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer ours.Close()
	control, err := net.FileConn(ours)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errEnvironment, errors.Join(err, theirs.Close()))
	}
	h := &sharedProcess{
		control: control.(*net.UnixConn), settings: t.settings(), started: time.Now(), answered: time.Now(),
		greeted: make(chan struct{}), loaded: make(chan struct{}),
	}
	cmd := p.command(in.spec.Command, share{}, "BUTTERFLY_SHARED=1", h.settings[0], h.settings[1])
	cmd.ExtraFiles = []*os.File{theirs}
	if h.process, err = p.startServer(in, cmd, tasks, func() { control.Close() }); err != nil {
		control.Close()
		theirs.Close()
		return nil, err
	}
	h.stdin.Close() // or a tool that reads it would wait for ever

	go io.Copy(&h.stderr, h.stdout) //nolint:errcheck // it carries no answers, and must not fill
	go p.greet(h, theirs)
	return h, nil
}

// greet follows a process until it has loaded, which the worker sees from the process's own end of the control socket.
// A process with a setup writes program.HasSetup there first, and is then kept for its own settings.
func (p *programs) greet(h *sharedProcess, theirs *os.File) {
	hasLoaded := func() bool { return h.handed.Load() && !receives(theirs, syscall.MSG_PEEK) || !h.alive() }
	await(h.doomed, func() bool { return receives(h.control, syscall.MSG_PEEK) || hasLoaded() })
	p.mu.Lock()
	if receives(h.control, 0) {
		h.build.hasSetup.Store(true)
		if own := (sharedKey{h.key.program, h.settings}); p.shared[h.key] == h && h.key != own {
			delete(p.shared, h.key)
			if earlier := p.shared[own]; earlier != nil && earlier.frames == 0 { // it is of an earlier build
				go earlier.stop()
			}
			h.key, p.shared[own] = own, h
		}
	}
	close(h.greeted)
	p.mu.Unlock()
	await(h.doomed, hasLoaded)
	theirs.Close()
	h.loadedAt = time.Now()
	close(h.loaded)
}

// receives reports whether a byte waits in a socket. It does not wait.
func receives(socket syscall.Conn, flags int) bool {
	n := 0
	if conn, err := socket.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { // it fails if the socket is closed
			n, _, _ = syscall.Recvfrom(int(fd), make([]byte, 1), flags|syscall.MSG_DONTWAIT)
		})
	}
	return n > 0
}

// feed has the process work on one frame. If ctx ends first, seeOff is called in the background,
// before the frame's socket is closed.
// After a success the caller closes that, since the program may then kill what the task has left running.
func (h *sharedProcess) feed(
	ctx context.Context, t *task, line, theirs *os.File, maxOutput int64, seeOff func(*os.File),
) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { _ = line.SetReadDeadline(time.Now()) })()
	delivery := handover.Send(line, t.line(), t.Data, t.memory)
	h.handWhenLoaded(ctx, t, theirs)

	answers := bufio.NewReader(line)
	output, _, err := readAnswerTo(t.Attempt, answers, maxOutput)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		go func() {
			defer line.Close()
			seeOff(line)
		}()
		return nil, errors.New("it had not answered")
	}
	if err == nil {
		if h.tookFrame(delivery); !hasSurplus(answers, line) {
			return output, nil
		}
	}
	defer line.Close()
	if _, refused := errors.AsType[refusal](err); err == nil || refused || ctx.Err() != nil {
		return nil, cmp.Or(err, errSurplus)
	}
	if h.exitsSoon() {
		return nil, fmt.Errorf("%w: %w", errSharedDied, cmp.Or(h.wait(), err))
	}
	return nil, h.explain(err)
}

// handWhenLoaded returns once the process has loaded, or ctx has ended. It closes the socket.
func (h *sharedProcess) handWhenLoaded(ctx context.Context, t *task, socket *os.File) {
	isFirst := false
	h.handFirst.Do(func() {
		h.hand(socket)
		h.handed.Store(true)
		isFirst = true
	})
	if loaded := t.awaitLoading(ctx, h.loaded); !isFirst && loaded {
		h.hand(socket)
	} else if !isFirst {
		socket.Close()
	}
}

// hand gives the process a socket, and closes that. It does not wait. Any failure shows as a missing answer.
func (h *sharedProcess) hand(socket *os.File) {
	rights, sent := syscall.UnixRights(int(socket.Fd())), false
	if conn, err := h.control.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { sent = syscall.Sendmsg(int(fd), []byte{0}, rights, nil, 0) == nil })
	}
	if sent {
		socket.Close()
		return
	}
	go func() {
		_, _, _ = h.control.WriteMsgUnix([]byte{0}, rights, nil)
		socket.Close()
	}()
}

// dismiss tells an idle shared process that there are no more frames.
func (h *sharedProcess) dismiss() { h.dismissBy(h.control) }

// socketPair makes a connection whose one end is for a program.
func socketPair() (ours, theirs *os.File, err error) {
	syscall.ForkLock.RLock() // no other program may inherit them
	defer syscall.ForkLock.RUnlock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", errEnvironment, err)
	}
	syscall.CloseOnExec(fds[0])
	syscall.CloseOnExec(fds[1])
	_ = syscall.SetNonblock(fds[0], true) // it cannot fail on a new socket
	return os.NewFile(uintptr(fds[0]), "socket"), os.NewFile(uintptr(fds[1]), "socket"), nil
}
