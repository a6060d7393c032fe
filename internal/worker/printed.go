package worker

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// In a trial by hand, standard output is a file. A pipe needs no room, and loses nothing when a program opens
// /dev/stdout anew. But it refuses a seek, so a process gets one only while the worker would see that.

// A process may be stopped at so many seeks, or questions for its position, before its successors are spared that by
// a file. Python asks twice for each module.
const maxSeeks, maxTells = 1000, 20_000

type outputHabits struct{ seeksOutput, seeksMuch, reopensOutput atomic.Bool }

// A printFile is the standard output of a process for one task. It is nil if that is a pipe.
type printFile struct {
	ours, theirs *os.File
	openings     func() int
}

func (p *programs) newPrintFile(b *build, path string) (_ *printFile, err error) {
	unseen := !p.sandbox.CanWatch || !b.watchable() || b.seeksMuch.Load() && !b.needsPipe.Load()
	if b.reopensOutput.Load() || !unseen && !b.seeksOutput.Load() {
		return nil, nil
	}
	f := &printFile{}
	if f.theirs, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		f.ours, err = os.Open(path)
	}
	if err == nil {
		f.openings, err = workdir.CountOpenings(path)
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *printFile) close() {
	if f != nil {
		closeAll(f.ours, f.theirs)
	}
}

var errSeeksAndReopens = errors.New("the program seeks in its standard output, which a pipe refuses, " +
	"and also opens it anew, which would write over a file: have it write to $BUTTERFLY_OUTPUT")

// noteSeek is told of each that a process is about to make while its output is a pipe.
func (p *process) noteSeek(e watch.Event) {
	if p.seeks++; p.seeks == maxSeeks {
		p.noteSlowed()
	}
	switch {
	case !p.isOutputPipe(e.Path):
	case !p.build.reopensOutput.Load():
		p.build.seeksOutput.Store(true)
		p.void(disturbed("it seeks in its standard output, which is a file from now on"))
	case e.Kind == watch.Seeks: // to truncate it is only part of opening it
		p.abandon(errSeeksAndReopens, 0)
	}
}

// noteSlowed is told when a process has been stopped so often that the next gets a file, if it can.
func (p *process) noteSlowed() {
	p.build.seeksMuch.Store(true)
	p.slowed.Store(!p.input.isPipe() && !p.build.reopensOutput.Load())
}

func (p *process) isOutputPipe(path string) bool {
	// To ask a file itself could hang with its mount.
	if name, _ := os.Readlink(path); !p.pipesOutput || !strings.HasPrefix(name, "pipe:") {
		return false
	}
	ours, _ := p.stdout.Stat()
	theirs, err := os.Stat(path)
	return err == nil && os.SameFile(ours, theirs)
}

// tellPosition answers as a file would, unless a seek would then fail the task.
func (p *process) tellPosition(e watch.Event) {
	if p.tells++; p.tells == maxTells {
		p.noteSlowed()
	}
	if !p.build.reopensOutput.Load() && p.isOutputPipe(e.Path) {
		e.Position.Store(new(p.printed.written()))
	}
}

// A countedPipe knows how much has been written to it.
type countedPipe struct {
	pipe *os.File
	mu   sync.Mutex // bytes are either in the pipe or counted
	read int64
}

func (c *countedPipe) written() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.read + int64(unread(c.pipe))
}

func (c *countedPipe) Read(into []byte) (n int, failure error) {
	conn, err := c.pipe.SyscallConn()
	if err == nil {
		err = conn.Read(func(fd uintptr) bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			n, failure = syscall.Read(int(fd), into) // it never waits, so no signal cuts it short
			c.read += int64(max(n, 0))
			return !errors.Is(failure, syscall.EAGAIN)
		})
	}
	if n <= 0 {
		return 0, cmp.Or(err, failure, io.EOF)
	}
	return n, nil
}

// readPrinted returns what is on standard output, once every process has closed that.
func (p *process) readPrinted(ctx context.Context, f *printFile, limit int64) ([]byte, error) {
	if f == nil {
		return readOutput(&p.printed, limit)
	}
	isLarge := func() bool {
		info, err := f.ours.Stat()
		return err != nil || info.Size() > limit
	}
	await(ctx, func() bool { return !p.alive() || isLarge() })
	position, _ := f.theirs.Seek(0, io.SeekCurrent) // it is a plain file
	f.theirs.Close()
	await(ctx, func() bool { return !p.isWritten(f.ours) || isLarge() })
	// Each opening has a position of its own, so two write over each other.
	if f.openings != nil && f.openings()+int(min(position, 1)) > 1 {
		p.build.reopensOutput.Store(true)
		p.abandon(disturbed("it opens its standard output anew, which is a pipe from now on"), 0)
	}
	return readOutput(f.ours, limit)
}
