package worker

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/program"
)

const (
	maxAnswerLine = 64 << 10
	// exitWithin is how long a process whose pipe has closed gets to exit by itself.
	exitWithin = time.Second
)

// A resident is a process that is fed frame after frame. docs/programs.md has the protocol.
type resident struct {
	*process
	answers   *bufio.Reader
	idleSince time.Time
}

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

// feed has the process work on one frame. After anything but an answer, the process is dead.
func (r *resident) feed(ctx context.Context, f program.Frame, maxOutput int64) ([]byte, error) {
	spared := context.AfterFunc(ctx, r.stop)
	r.stderr.reset()
	written := make(chan error, 1)
	go func() { written <- writeFrame(r.stdin, f) }()

	output, err := readAnswer(r.answers, maxOutput)
	if _, refused := errors.AsType[refusal](err); err == nil || refused {
		if failure := <-written; !spared() || failure != nil {
			r.stop()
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

func writeFrame(to io.Writer, f program.Frame) error {
	if err := json.NewEncoder(to).Encode(f); err != nil {
		return err
	}
	_, err := to.Write(f.Data)
	return err
}

func readAnswer(from *bufio.Reader, maxOutput int64) ([]byte, error) {
	var line []byte
	err := bufio.ErrBufferFull
	for errors.Is(err, bufio.ErrBufferFull) && len(line) < maxAnswerLine {
		var part []byte
		part, err = from.ReadSlice('\n')
		line = append(line, part...)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the answer: %w", err)
	}
	var answer program.Answer
	switch err := json.Unmarshal(line, &answer); {
	case err == nil && answer.Error != "":
		return nil, refusal(answer.Error)
	case err != nil || answer.Size == nil:
		return nil, fmt.Errorf(`the answer %.80q is neither {"size":N} nor {"error":"why"}`, line)
	case *answer.Size < 0 || *answer.Size > maxOutput:
		return nil, fmt.Errorf("the output's size, %d, is not from 0 to %d, which max_output or max_frame allows", *answer.Size, maxOutput)
	}
	output := make([]byte, *answer.Size)
	if _, err := io.ReadFull(from, output); err != nil {
		return nil, fmt.Errorf("reading the output: %w", err)
	}
	return output, nil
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
