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
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// errSharedDied does not say which of the shared process's frames was the cause.
var errSharedDied = errors.New("the shared program died")

// A sharedProcess is one process of a shared program. It is handed a socket for each frame,
// and so works on many at once. docs/programs.md has the protocol.
type sharedProcess struct {
	*process
	control *net.UnixConn

	// Guarded by programs.mu.
	frames   int
	answered time.Time // when it last answered, or started
	loaded   bool      // it has answered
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
	name := in.name
	h, err := p.joinShared(in, t)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	due, timed := ctx.Deadline()
	if !timed {
		due = began.Add(p.deadline())
	}
	// A task that waits for the program to load may be late for that alone. To replace the program then would make the next one late too.
	p.mu.Lock()
	if !h.loaded {
		due = due.Add(due.Sub(began))
	}
	p.mu.Unlock()
	output, err := p.feedShared(ctx, h, t, func(line *os.File) {
		if !givenUp(line, due) {
			p.replaceShared(name, h)
		}
	})
	t.process, err = h.process, p.judge(h.process, t, checkWear(h.process, err))
	if errors.Is(err, errSpent) {
		p.replaceShared(name, h)
	}
	if last := p.leaveShared(name, h, began, ctx.Err() == nil); last {
		h.stop() // outside the lock: a stuck process may be slow to die
	}
	if !errors.Is(err, errSharedDied) && !errors.Is(err, errLostProcess) {
		return output, err
	}
	if h, err = p.startShared(in); err != nil {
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
	if err = outputDir(t.OutputDir).awaitLeftJobs(ctx, leftJobs); err != nil { // it may be a neighbour's
		return true, fmt.Errorf("%w: %w", errLostProcess, err)
	}
	if t.made, exists, err = outputDir(t.OutputDir).read(ctx, h.isWritten, room); len(t.made) > 0 && h.killed.Load() {
		t.made, err = nil, fmt.Errorf("%w before the task's files were read", errSharedDied)
	}
	return exists, err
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

// replaceShared gives a shared process no more frames, and so it goes with its last. Nothing else ends a task that it will not give up.
func (p *programs) replaceShared(name string, h *sharedProcess) {
	p.mu.Lock()
	idle := false
	if p.shared[name] == h {
		delete(p.shared, name)
		idle = h.frames == 0
	}
	p.mu.Unlock()
	if idle {
		h.stop()
	}
}

// joinShared counts a frame in at the program's shared process, which it starts if none is fit for it.
func (p *programs) joinShared(in *installation, t *task) (*sharedProcess, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.shared[in.name]
	if h == nil || !p.fit(in, h.process, t) {
		fresh, err := p.startShared(in)
		if err != nil {
			return nil, err
		}
		if h != nil && h.frames == 0 {
			h.stop()
		}
		h, p.shared[in.name] = fresh, fresh
	}
	h.frames++
	return h, nil
}

// leaveShared notes that a frame is done with a shared process. One frame cannot be killed, only hung up on. A shared process that
// answered nothing during that frame may be stuck, so it gets no more, and goes with its last.
func (p *programs) leaveShared(name string, h *sharedProcess, began time.Time, ended bool) (last bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ended {
		h.answered, h.loaded = time.Now(), true
	} else if p.shared[name] == h && h.answered.Before(began) {
		delete(p.shared, name)
	}
	h.frames--
	return h.frames == 0 && p.shared[name] != h
}

func (p *programs) startShared(in *installation) (*sharedProcess, error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer ours.Close()
	defer theirs.Close()
	control, err := net.FileConn(ours)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errEnvironment, err)
	}
	cmd := p.command(in.spec.Command, "BUTTERFLY_SHARED=1")
	cmd.ExtraFiles = []*os.File{theirs}
	proc, err := p.startServer(in, cmd, func() { control.Close() })
	if err != nil {
		control.Close()
		return nil, err
	}
	proc.stdin.Close() // or a tool that reads it would wait for ever

	go io.Copy(&proc.stderr, proc.stdout) //nolint:errcheck // it carries no answers, and must not fill
	return &sharedProcess{process: proc, control: control.(*net.UnixConn), answered: time.Now()}, nil
}

// feed has the process work on one frame. If ctx ends first, seeOff is called in the background, before the frame's socket is closed.
// After a success the caller closes that, since the program may then kill what the task has left running.
func (h *sharedProcess) feed(
	ctx context.Context, t *task, line, theirs *os.File, maxOutput int64, seeOff func(*os.File),
) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { _ = line.SetReadDeadline(time.Now()) })()
	delivery := t.send(line)
	h.hand(theirs)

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
