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
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/worker/handover"
	"github.com/halcyon-daq/butterfly/program"
)

const (
	maxAnswerLine = 64 << 10
	// exitWithin is how long a process whose pipe has closed gets to exit by itself.
	exitWithin = time.Second
)

// A resident is a process that is fed frame after frame. docs/resident-programs.md has the protocol.
type resident struct {
	*process
	answers   *bufio.Reader
	pipe      *os.File // the one that answers reads: standard output, or the outlet
	idleSince time.Time
	idleKept  int           // how many idle processes its program may have
	tasks     int           // it has been given
	settings  [2]string     // of its first task
	hasSetup  bool          // so it takes only tasks with those
	share     share         // of its first task; it keeps the devices open
	loaded    chan struct{} // closed by awaitLoad
}

var errSurplus = errors.New("the program wrote more than its answer to a frame")

// A refusal is a program's own answer that a frame failed. The process stays in step.
type refusal string

func (r refusal) Error() string { return summarize(string(r)) }

// startResident starts a process for a task's settings and devices, and lets it load.
func (p *programs) startResident(in *installation, t *task) (*resident, error) {
	p.evictIdle(t.share)
	settings := t.settings()
	cmd := p.command(in.spec.Command, t.share, "BUTTERFLY_RESIDENT=1", settings[0], settings[1])
	proc, err := p.startServer(in, cmd, 1, func() {})
	if err != nil {
		return nil, err
	}
	r := &resident{
		process: proc, answers: bufio.NewReader(proc.stdout), pipe: proc.stdout, settings: settings,
		idleKept: max(minIdleKept, 2*p.tasksAtOnce(in)), share: t.share, loaded: make(chan struct{}),
	}
	go r.awaitLoad()
	return r, nil
}

// accepts reports whether the process may have a task with some settings. Only an answer shows that it has no setup.
func (r *resident) accepts(settings func() [2]string) bool {
	return r.tasks > 0 && !r.hasSetup || r.settings == settings()
}

// feed has the process work on one frame. After anything but exactly one answer, the process is dead.
func (r *resident) feed(ctx context.Context, t *task, maxOutput int64) ([]byte, error) {
	if err := r.makeOutputDir(t); err != nil {
		r.stop()
		return nil, fmt.Errorf("%w: %w", errEnvironment, err)
	}
	spared := context.AfterFunc(ctx, r.stop)
	line, fresh := t.line(), r.tasks == 0
	if r.tasks++; fresh {
		t.whileLoading(func() { <-r.loaded })
		line = line[1:]
	}
	send := sync.OnceValue(func() *handover.Delivery { return handover.Send(r.stdin, line, t.Data, t.memory) })
	r.family.TaskBegins(func() bool { return send().Ended() && unread(r.stdin) == 0 })
	delivery := send()

	output, answer, err := r.readAnswer(t, maxOutput, fresh)
	if _, refused := errors.AsType[refusal](err); err != nil && !refused {
		spared()
		return nil, r.stopUnanswered(ctx, err, fresh)
	}
	r.hasSetup = r.hasSetup || answer.Setup
	failure := delivery.Wait()
	r.tookFrame(delivery)
	fit, unread := r.takeFiles(ctx, t, answer.Pool, maxOutput-int64(len(output)))
	surplus := hasSurplus(r.answers, r.pipe)
	if !spared() || failure != nil || !fit || surplus {
		r.stop()
	}
	if err = cmp.Or(err, unread); err != nil {
		return nil, err
	} else if surplus {
		return nil, r.explain(errSurplus)
	}
	return output, nil
}

// readAnswer reads a task's answer. A fresh process behind a relay may first announce its outlet.
func (r *resident) readAnswer(t *task, maxOutput int64, fresh bool) ([]byte, program.Answer, error) {
	defer r.stderr.catchUp()
	output, answer, err := readAnswerTo(t.Attempt, r.answers, maxOutput)
	if first, ok := errors.AsType[noAnswer](err); ok && fresh && r.turnToOutlet(first) {
		return readAnswerTo(t.Attempt, r.answers, maxOutput)
	}
	return output, answer, err
}

// stopUnanswered stops a process whose answer could not be read, and says why the task has failed.
// fresh says that this was the process's first task.
func (r *resident) stopUnanswered(ctx context.Context, err error, fresh bool) error {
	defer r.stop()
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		if r.exitsSoon() && r.wait() != nil {
			return r.wait()
		}
		err = errNoWholeAnswer
	}
	// It may have been about to exit, or still have been answering, when it was given this task.
	if !fresh && ctx.Err() == nil && (errors.Is(err, errNoWholeAnswer) || errors.Is(err, errOtherAttempt)) {
		return errSpent
	}
	return r.explain(err)
}

// awaitLoad gives a fresh process the brace with which every task begins, and waits until it has read that. Nothing
// that it prints until then can be an answer, so that goes to the log.
func (r *resident) awaitLoad() {
	defer close(r.loaded)
	_, _ = r.stdin.WriteString("{") // if the process has gone, reading its answer says how
	var printed []byte
	await(r.doomed, func() bool {
		loaded := unread(r.stdin) == 0 || !r.alive()
		more := make([]byte, unread(r.stdout))
		n, _ := io.ReadFull(r.stdout, more) // it fails only once the process is stopped
		printed = append(last(printed, maxChatter), more[:n]...)
		return loaded
	})
	before, after, announced := bytes.Cut(printed, r.outlet.announcement())
	if _, _ = r.stderr.Write(slices.Concat(before, after)); announced { // it never fails
		r.turnToOutlet(r.outlet.announcement())
	}
}

// turnToOutlet reports whether a line announces the process's outlet, and then takes the answers from there.
func (r *resident) turnToOutlet(line []byte) bool {
	if !bytes.HasSuffix(line, r.outlet.announcement()) {
		return false
	}
	r.outlet.writer.Close()
	go io.Copy(&r.stderr, r.answers) //nolint:errcheck // it carries no answers, and must not fill
	r.answers, r.pipe = bufio.NewReader(r.outlet), r.outlet.File
	return true
}

func (r *resident) usable() bool {
	return r.alive() && (r.tasks == 0 || !hasSurplus(r.answers, r.pipe))
}

// ready reports whether an idle process has done nothing that could spoil another task.
func (r *resident) ready() bool {
	return r.usable() && r.family.TakeLosses().Err(false) == nil
}

// hasSurplus reports whether a program has written more than has been asked of it and read.
func hasSurplus(answers *bufio.Reader, from *os.File) bool {
	return answers.Buffered() > 0 || unread(from) > 0
}

// line is what a resident or shared program reads before a task's frame.
func (t *task) line() []byte {
	line, _ := json.Marshal(&t.Frame) // it is strings and numbers
	return append(line, '\n')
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
	return fmt.Sprintf(
		`the answer %.80q is neither {"attempt":"…","size":N} nor {"attempt":"…","error":"why"}`,
		[]byte(line),
	)
}

var (
	errNoWholeAnswer = errors.New("the program closed its output without a whole answer")
	errOtherAttempt  = errors.New("the answer is for another attempt")
	errUnnamedAnswer = errors.New(`the answer names no attempt: add "attempt" to it, with the value in the task's line`)
)

// readAnswerTo reads an attempt's answer, and the output that follows it.
func readAnswerTo(attempt string, from *bufio.Reader, maxOutput int64) (output []byte, answer program.Answer, _ error) {
	line, err := readLine(from)
	switch {
	case err != nil:
		return nil, answer, fmt.Errorf("reading the answer: %w", err)
	case !bytes.HasSuffix(line, []byte("\n")) || json.Unmarshal(line, &answer) != nil,
		answer.Error == "" && answer.Size == nil:
		return nil, answer, noAnswer(line)
	case answer.Attempt == "":
		return nil, answer, errUnnamedAnswer
	case answer.Attempt != attempt:
		return nil, answer, fmt.Errorf("%w, %.96q, and this is %q", errOtherAttempt, answer.Attempt, attempt)
	case answer.Error != "":
		return nil, answer, refusal(answer.Error)
	case *answer.Size < 0 || *answer.Size > maxOutput:
		return nil, answer, fmt.Errorf(
			"the output's size, %d, is not from 0 to %d, which max_output or max_frame allows",
			*answer.Size,
			maxOutput,
		)
	}
	output = make([]byte, *answer.Size)
	if _, err := io.ReadFull(from, output); err != nil {
		return nil, answer, fmt.Errorf("reading the output: %w", err)
	}
	return output, answer, nil
}

// dismiss tells an idle process that there are no more frames. One that has had none would find a broken line.
func (r *resident) dismiss() {
	if r.tasks == 0 {
		r.stop()
	}
	r.dismissBy(r.stdin)
}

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
