package worker

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/worker/handover"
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
	pipe      *os.File // the one that answers reads: standard output, or the outlet
	idleSince time.Time
	tasks     int // it has been given
	// awaitedJobs says that those of its last task had ended, or had had their time, when its files were read.
	awaitedJobs bool
}

var errSurplus = errors.New("the program wrote more than its answer to a frame")

// errMayBeStale says that an answer or a file may be that of an earlier frame. A fresh process never gives it.
var errMayBeStale = errors.New("the result may be an earlier frame's")

// A refusal is a program's own answer that a frame failed. The process stays in step.
type refusal string

func (r refusal) Error() string { return summarize(string(r)) }

func (p *programs) startResident(in *installation) (*resident, error) {
	proc, err := p.startServer(in, p.command(in.spec.Command, "BUTTERFLY_RESIDENT=1"), func() {})
	if err != nil {
		return nil, err
	}
	return &resident{process: proc, answers: bufio.NewReader(proc.stdout), pipe: proc.stdout}, nil
}

// feed has the process work on one frame. After anything but exactly one answer, the process is dead.
func (r *resident) feed(ctx context.Context, t *task, maxOutput int64) ([]byte, error) {
	if err := r.lendDir(t); err != nil {
		r.stop()
		return nil, fmt.Errorf("%w: %w", errEnvironment, err)
	}
	spared := context.AfterFunc(ctx, r.stop)
	send := sync.OnceValue(func() *handover.Delivery { return t.send(r.stdin) })
	r.family.TaskBegins(func() bool { return send().Ended() && unread(r.stdin) == 0 })
	delivery := send()
	used := r.tasks > 0
	r.tasks++

	output, named, err := readAnswerTo(t.Attempt, r.answers, maxOutput)
	if line, ok := errors.AsType[noAnswer](err); ok && !used && r.findOutlet(line, delivery.Ended) {
		output, named, err = readAnswerTo(t.Attempt, r.answers, maxOutput)
	}
	r.stderr.catchUp()
	if _, refused := errors.AsType[refusal](err); err == nil || refused {
		failure := delivery.Wait()
		r.tookFrame(delivery)
		clean, unread := r.takeFiles(ctx, t, maxOutput-int64(len(output)))
		if err := r.checkTurn(cmp.Or(err, unread), spared() && failure == nil && clean, named, used); err != nil {
			return nil, err
		}
		return output, nil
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

// checkTurn stops a process that has answered, unless it is ready for another frame. It returns the task's error.
func (r *resident) checkTurn(err error, inStep, named, used bool) error {
	// Only their order ties answers that name no attempt to their frames.
	mayGoOn := inStep && !named && !r.comesBack()
	surplus := hasSurplus(r.answers, r.pipe)
	if !inStep || surplus || mayGoOn {
		r.stop()
	}
	if mayGoOn && used {
		return errMayBeStale
	}
	if surplus && err == nil {
		return r.explain(errSurplus)
	}
	return err
}

// findOutlet is given a fresh process's first line, which is no answer. It reports whether the process announces its
// outlet, as it must before it reads its frame, and then turns to that for answers.
func (r *resident) findOutlet(line []byte, frameWritten func() bool) bool {
	for chatter := 0; !bytes.HasSuffix(line, r.outlet.announcement()); chatter += len(line) {
		await(context.Background(), func() bool { // stop ends it
			return hasSurplus(r.answers, r.stdout) || frameWritten() && (unread(r.stdin) == 0 || !r.alive())
		})
		if chatter > maxChatter || !hasSurplus(r.answers, r.stdout) {
			return false
		}
		line, _ = readLine(r.answers) // a long one comes in parts
	}
	r.outlet.writer.Close()
	go io.Copy(&r.stderr, r.answers) //nolint:errcheck // it carries no answers, and must not fill
	r.answers, r.pipe = bufio.NewReader(r.outlet), r.outlet.File
	return true
}

// comesBack reports whether a process that has answered has no more to say: it has exited, or does nothing but
// wait for its next frame. One that may read ahead cannot show that, and neither can one that waits with select.
func (r *resident) comesBack() (back bool) {
	ctx, cancel := context.WithTimeout(context.Background(), turnWithin)
	defer cancel()
	await(ctx, func() bool {
		state := stateOf(r.cmd.Process.Pid, r.stdin)
		back = state == reading || !r.usable()
		return back || state == opaque
	})
	return back
}

// A processState is what the kernel shows of a process and those that it has started.
type processState int

const (
	busy    processState = iota
	reading              // one is blocked in reading its frames, and the others, if any, wait for that one to exit
	opaque               // one has several threads, or the kernel does not say
)

func (r *resident) usable() bool { return r.alive() && !hasSurplus(r.answers, r.pipe) }

// ready reports whether an idle process has done nothing that could spoil another task.
func (r *resident) ready() bool {
	return r.usable() && r.family.TakeLosses().Err(false) == nil && r.dirIsVacant()
}

// hasSurplus reports whether a program has written more than has been asked of it and read.
func hasSurplus(answers *bufio.Reader, from *os.File) bool {
	return answers.Buffered() > 0 || unread(from) > 0
}

// send begins to write a task as resident and shared programs read it.
func (t *task) send(to *os.File) *handover.Delivery {
	line, _ := json.Marshal(&t.Frame) // it is strings and numbers
	return handover.Send(to, append(line, '\n'), t.Data, t.memory)
}

// readLine reads a line, or about maxAnswerLine bytes of it.
func readLine(from *bufio.Reader) (line []byte, _ error) {
	for len(line) < maxAnswerLine {
		part, err := from.ReadSlice('\n')
		if line = append(line, part...); !errors.Is(err, bufio.ErrBufferFull) {
			return line, err
		}
	}
	return line, nil
}

// A noAnswer is a line that was read in place of an answer.
type noAnswer []byte

func (line noAnswer) Error() string {
	return fmt.Sprintf(`the answer %.80q is neither {"size":N} nor {"error":"why"}`, []byte(line))
}

// readAnswerTo reads an attempt's answer, and also reports whether that named the attempt.
func readAnswerTo(attempt string, from *bufio.Reader, maxOutput int64) (output []byte, named bool, _ error) {
	line, err := readLine(from)
	if err != nil {
		return nil, named, fmt.Errorf("reading the answer: %w", err)
	} else if !bytes.HasSuffix(line, []byte("\n")) {
		return nil, named, noAnswer(line)
	}
	var answer program.Answer
	err = json.Unmarshal(line, &answer)
	switch named = answer.Attempt != ""; {
	case named && answer.Attempt != attempt:
		return nil, named, fmt.Errorf("the answer is for attempt %.96q, and this is %q", answer.Attempt, attempt)
	case err == nil && answer.Error != "":
		return nil, named, refusal(answer.Error)
	case err != nil || answer.Size == nil:
		return nil, named, noAnswer(line)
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
