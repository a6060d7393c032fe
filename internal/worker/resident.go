package worker

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/program"
)

const (
	maxAnswerLine = 64 << 10
	// exitWithin is how long a process whose pipe has closed gets to exit by itself.
	exitWithin = time.Second
	// turnWithin is how long an answer waits for its process to be seen reading again.
	turnWithin = time.Second
)

// A resident is a process that is fed frame after frame. docs/programs.md has the protocol.
type resident struct {
	*process
	answers   *bufio.Reader
	idleSince time.Time

	// Only their order ties answers that name no attempt to their frames. So such a
	// process gets no frame until it has come back for one, having written nothing more.
	mayGoOn bool // it has not come back since its last answer
	opened  bool // the next frame's line has been begun; see ready
	seen    bool // the kernel has shown it reading, at some time
	unseen  bool // it was once waited for in vain
}

var errSurplus = errors.New("the program wrote more than its answer to a frame")

// A refusal is a program's own answer that a frame failed. The process stays in step.
type refusal string

func (r refusal) Error() string { return summarize(string(r)) }

func (p *programs) startResident(spec cluster.Program) (*resident, error) {
	proc, err := start(p.command(spec, "BUTTERFLY_RESIDENT=1"))
	if err != nil {
		return nil, err
	}
	return &resident{process: proc, answers: bufio.NewReader(proc.stdout)}, nil
}

// feed has the process work on one frame. After anything but exactly one answer, the process is dead.
func (r *resident) feed(ctx context.Context, f program.Frame, maxOutput int64) ([]byte, error) {
	spared := context.AfterFunc(ctx, r.stop)
	r.stderr.reset()
	written := make(chan error, 1)
	go func(opened bool) { written <- writeFrame(r.stdin, f, opened) }(r.opened)
	r.opened = false

	output, named, err := readAnswerTo(f.Attempt, r.answers, maxOutput)
	if _, refused := errors.AsType[refusal](err); err == nil || refused {
		failure := <-written
		inStep := spared() && failure == nil
		r.mayGoOn = inStep && !named && !r.comesBack()
		surplus := hasSurplus(r.answers, r.stdout)
		if !inStep || surplus {
			r.stop()
		}
		if surplus && err == nil {
			return nil, r.explain(errSurplus)
		}
		return output, err
	}
	spared()
	defer r.stop()
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		if r.exitsSoon() && r.wait() != nil {
			return nil, r.wait()
		}
		err = errors.New("the program closed its output without a whole answer")
	}
	return nil, r.explain(err)
}

// comesBack waits a moment for a process that has answered to block on reading its next frame. One
// that waits in another way, as with select, is never seen to, and is not waited for a second time.
func (r *resident) comesBack() (reading bool) {
	if r.unseen && !r.seen {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), turnWithin)
	defer cancel()
	await(ctx, func() bool {
		reading = blockedOn(r.stdin, r.cmd.Process.Pid)
		return reading || !r.usable()
	})
	r.seen, r.unseen = r.seen || reading, r.unseen || !reading
	return reading
}

// ready reports whether an idle process can be fed now. If it has not been seen to come back, it is
// first sent the brace with which every frame's line opens, and has come back when it reads that.
func (r *resident) ready(ctx context.Context) bool {
	if r.mayGoOn {
		if _, err := r.stdin.Write([]byte("{")); err != nil {
			return false
		}
		r.opened = true
		await(ctx, func() bool { return unread(r.stdin) == 0 || !r.usable() })
	}
	return r.usable()
}

func (r *resident) usable() bool { return r.alive() && !hasSurplus(r.answers, r.stdout) }

// hasSurplus reports whether a program has written more than has been asked of it and read.
func hasSurplus(answers *bufio.Reader, from *os.File) bool {
	return answers.Buffered() > 0 || unread(from) > 0
}

// writeFrame leaves out the line's opening brace, if that was sent ahead.
func writeFrame(to io.Writer, f program.Frame, opened bool) error {
	line, _ := json.Marshal(f) // it is strings and numbers
	if opened {
		line = line[1:]
	}
	if _, err := to.Write(append(line, '\n')); err != nil {
		return err
	}
	_, err := to.Write(f.Data)
	return err
}

// readAnswerTo reads an attempt's answer, and also reports whether that named the attempt.
func readAnswerTo(attempt string, from *bufio.Reader, maxOutput int64) (output []byte, named bool, _ error) {
	var line []byte
	err := bufio.ErrBufferFull
	for errors.Is(err, bufio.ErrBufferFull) && len(line) < maxAnswerLine {
		var part []byte
		part, err = from.ReadSlice('\n')
		line = append(line, part...)
	}
	if err != nil {
		return nil, named, fmt.Errorf("reading the answer: %w", err)
	}
	var answer program.Answer
	err = json.Unmarshal(line, &answer)
	switch named = answer.Attempt != ""; {
	case named && answer.Attempt != attempt:
		return nil, named, fmt.Errorf("the answer is for attempt %.96q, and this is %q", answer.Attempt, attempt)
	case err == nil && answer.Error != "":
		return nil, named, refusal(answer.Error)
	case err != nil || answer.Size == nil:
		return nil, named, fmt.Errorf(`the answer %.80q is neither {"size":N} nor {"error":"why"}`, line)
	case *answer.Size < 0 || *answer.Size > maxOutput:
		return nil, named, fmt.Errorf("the output's size, %d, is not from 0 to %d, which max_output or max_frame allows", *answer.Size, maxOutput)
	}
	output = make([]byte, *answer.Size)
	if _, err := io.ReadFull(from, output); err != nil {
		return nil, named, fmt.Errorf("reading the output: %w", err)
	}
	return output, named, nil
}

// dismiss tells an idle process that there are no more frames.
func (r *resident) dismiss() { r.dismissBy(r.stdin) }

// dismissBy closes the program's source of frames, and kills it if it does not then exit by itself.
func (p *process) dismissBy(frames io.Closer) {
	frames.Close()
	p.exitsSoon()
	p.stop()
}

func (p *process) exitsSoon() bool {
	clock.SleepUntil(context.Background(), p.exited, exitWithin)
	return !p.alive()
}
