package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/handover"
	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// In a trial by hand, standard input is a file. Some programs take only a pipe, as an event loop does. So one that
// fails before it has read anything is tried with that. A pipe can mislead a process in ways that the watch does not
// see, so it is kept only if the file then fails again.

type inputHabits struct {
	readsFile, needsPipe atomic.Bool
	pipeTrials           sync.Map // has the trialStep of each attempt's next process
}

type trialStep uint8

const (
	noTrial trialStep = iota
	tryPipe
	tryFileAgain
)

// A standardInput is that of a process for one task.
type standardInput struct {
	*os.File
	size int
	step trialStep

	// The rest is for a pipe.
	writer *os.File
	mu     sync.Mutex // bytes are counted as they enter it
	sent   int
}

func (p *programs) newStandardInput(b *build, t *task) (_ *standardInput, err error) {
	in := &standardInput{size: len(t.Data)}
	step, _ := b.pipeTrials.LoadAndDelete(t.Attempt)
	in.step, _ = step.(trialStep)
	if !p.sandbox.CanWatch || !b.watchable() || b.readsFile.Load() || in.step != tryPipe && !b.needsPipe.Load() {
		in.File, err = handover.File(t.Data)
	} else {
		in.File, in.writer, err = os.Pipe()
	}
	return in, err
}

func (in *standardInput) isPipe() bool { return in != nil && in.writer != nil }

// feed fills a pipe in the background. The frame is in use until end returns, which closes the input.
func (in *standardInput) feed(frame []byte) (end func()) {
	var feeding sync.WaitGroup
	if conn, err := in.writer.SyscallConn(); err == nil {
		feeding.Go(func() {
			defer in.writer.Close()
			_ = conn.Write(func(fd uintptr) bool { // it fails when the task is over
				in.mu.Lock()
				defer in.mu.Unlock()
				n, _ := syscall.Write(int(fd), frame[in.sent:]) // it has a reader, so it can only be full
				in.sent += max(n, 0)
				return in.sent == len(frame)
			})
		})
	}
	return func() {
		closeAll(in.writer, in.File)
		feeding.Wait()
	}
}

func (in *standardInput) position() int64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return int64(in.sent - unread(in.File))
}

// left is how many of the frame's bytes have yet to be read.
func (in *standardInput) left() int64 { return int64(in.size) - in.position() }

// ownDescriptor matches the paths by which a process opens one anew.
var ownDescriptor = regexp.MustCompile(`^/(?:dev|proc/self)/fd/`)

func (in *standardInput) isAt(e watch.Event) bool {
	path := filepath.Clean(e.Path)
	if path == "/dev/stdin" {
		path = "/dev/fd/0"
	}
	descriptors := fmt.Sprintf("/proc/%d/fd", e.Thread)
	if path = ownDescriptor.ReplaceAllString(path, descriptors+"/"); filepath.Dir(path) != descriptors {
		return false
	}
	ours, _ := in.Stat()
	theirs, err := os.Stat(path)
	return err == nil && os.SameFile(ours, theirs)
}

// notePipedInput answers for a pipe as a file would. Where it cannot, it voids the task.
func (p *process) notePipedInput(e watch.Event) {
	switch in := p.input; {
	case e.Use == watch.Examines:
		if own, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", in.descriptor())); own == e.Path {
			e.Amend.Store(new(in.giveSize))
		}
	case !in.isAt(e):
	case e.Amend != nil:
		e.Amend.Store(new(in.giveSize))
	case e.Kind == watch.Tells && !e.FromEnd:
		e.Position.Store(new(in.position()))
	case e.Kind != watch.Uses, e.Use == watch.Reads && in.position() > 0:
		p.build.readsFile.Store(true)
		p.void(disturbed("it moves about in its standard input, which is a file from now on"))
	}
}

// descriptor is Fd, which would also change the mode that the program has set.
func (in *standardInput) descriptor() (number uintptr) {
	if conn, err := in.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { number = fd }) // it fails when the task is over
	}
	return number
}

func (in *standardInput) giveSize(s *watch.Status) { s.Size = int64(in.size) }

// learnOfInput takes what a task has ended with, and returns its error.
func (p *process) learnOfInput(ctx context.Context, t *task, err error) error {
	switch b := p.build; {
	case p.input.isPipe():
		return p.learnOfPipe(t, err)
	case b.readsFile.Load() || p.input.size == 0 || !p.watched:
	case handover.WasRead(p.input.File):
		b.readsFile.Store(true)
	case err == nil:
	case ctx.Err() == nil && !errors.Is(err, errEnvironment) && !p.alive() && p.cmd.ProcessState.ExitCode() > 0:
		if p.input.step == tryFileAgain {
			b.needsPipe.Store(true)
		} else {
			b.pipeTrials.Store(t.Attempt, tryPipe)
		}
		return disturbed("it failed before it read its frame, and may need that in a pipe")
	}
	return err
}

func (p *process) learnOfPipe(t *task, err error) error {
	switch b := p.build; {
	case err == nil && p.input.step == tryPipe && !b.needsPipe.Load():
		b.pipeTrials.Store(t.Attempt, tryFileAgain)
		return disturbed("it succeeded with a pipe, but the file may have failed by chance")
	case err != nil && !teaches(err): // the pipe may be the cause
		b.needsPipe.Store(false)
	}
	return err
}
