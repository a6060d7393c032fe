package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/preempt"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/worker/family"
	"github.com/halcyon-daq/butterfly/internal/worker/memory"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
	"github.com/halcyon-daq/butterfly/internal/worker/trace"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
	"github.com/halcyon-daq/butterfly/program"
)

// stderrTimeout bounds the wait for standard error to close after the program's first process has exited.
const stderrTimeout = time.Second

// errSignalled is an errEnvironment as far as one worker can tell. Its keeper sees whether it keeps befalling one frame.
var errSignalled = &handBack{work.Signalled, "a signal ended the program, as in preemption"}

var errMemory = errors.New(
	"the task's processes were killed, since together they used more than the program's `memory`",
)

// A process is a program and whatever it starts, in a process group of their own.
type process struct {
	cmd     *exec.Cmd
	family  *family.Family
	scratch *scratch
	space   *workspace
	listing *workdir.Listing // what its working directory was made of
	stdin   *os.File         // nil in a process for one task
	stdout  *os.File
	outlet  outlet
	stderr  tail
	heard   chan struct{} // closed when standard error ends
	exited  chan struct{}
	build   *build // what was installed when it started
	stop    func() // kills them all, waits and closes the pipes; safe to repeat

	memory    *memory.Bound // nil if its program has none
	isWritten writeTest
	refusals  atomic.Int32 // in a row: see checkWear

	// How it was started, and whether that has turned out to be wrong. See watched.go.
	watched, unconfined bool
	held                trace.Stopwatch
	watchesReads        bool
	pipesOutput         bool        // its standard output is that of one task
	hasPrinted          atomic.Bool // set before the first byte is taken from that
	watcher             *os.File
	complaints          *os.File // of its launcher
	abandoned           atomic.Pointer[error]
	doomed              context.Context // it ends when the process is killed
	doom                func()
	forwards, killed    atomic.Bool

	signalsBefore uint64     // programs.signals when it started
	verdict       sync.Mutex // guards the rest, and keeps its workspace while that is judged
	spaceClosed   bool
	spaceErr      error
	writtenBefore int64 // see noteRoom
	blocksAtClose int64
	listedAt      time.Time // listing was still right then
}

// command prepares a program's process, with some more variables in its environment.
func (p *programs) command(command []string, given share, env ...string) *exec.Cmd {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Env, cmd.SysProcAttr = slices.Concat(p.env, p.stock.variables(given), env), sandbox.OwnGroup()
	return cmd
}

// start starts a process, with pipes from its standard output and error. They stay open until stop, since
// the first process may leave its work to others, which would die of a closed pipe.
// It gets a pipe to its standard input too, unless the command has one.
func (p *programs) start(in *installation, space *workspace, cmd *exec.Cmd, stopped func(*process)) (*process, error) {
	// Our own pipes, because Wait would close the package's.
	var theirStdin, stdin *os.File
	var errIn error
	if cmd.Stdin == nil {
		theirStdin, stdin, errIn = os.Pipe()
		cmd.Stdin = theirStdin
	}
	stdout, theirStdout, errOut := os.Pipe()
	stderr, theirStderr, errErr := os.Pipe()
	defer closeAll(theirStdin, theirStdout, theirStderr)
	outlet, errOutlet := openOutlet(space.io(), theirStdout)
	// The output goes first, so that nothing is read which was made from part of a frame.
	hangUp := func() { closeAll(outlet.File, outlet.writer, stdout, stdin, stderr) }
	if err := cmp.Or(errIn, errOut, errErr, errOutlet); err != nil {
		hangUp()
		return nil, fmt.Errorf("%w: %w", errEnvironment, err)
	}
	cmd.Stdout, cmd.Stderr = theirStdout, theirStderr
	proc := &process{
		cmd: cmd, family: family.New(), scratch: p.scratch, space: space, stdin: stdin, stdout: stdout, outlet: outlet,
		heard: make(chan struct{}), exited: make(chan struct{}), build: in.last.Load(), signalsBefore: p.signals.Load(),
	}
	proc.watched, proc.unconfined = p.sandbox.CanWatch && !in.spec.Unwatched, in.spec.Unconfined
	proc.family.Watched, proc.isWritten = proc.watched, proc.family.Writes
	if stdin == nil {
		pipe, _ := stdout.Stat() // it cannot fail on a new pipe
		proc.family.Output = fmt.Sprintf("pipe:[%d]", pipe.Sys().(*syscall.Stat_t).Ino)
	}
	if p.scratch.leases {
		proc.isWritten = beingWritten
	}
	if !in.spec.Mentions(cluster.OutputVariable) { // with a path, any process may be writing the output
		proc.pipesOutput = stdin == nil
		log, _ := stderr.Stat()
		null, _ := os.Stat(os.DevNull) // nil is the same as no file
		proc.family.Sinks = []os.FileInfo{log, null}
	}
	hang := *p.newHang.Load()
	if err := p.launch(in, proc); err != nil {
		hangUp()
		closeAll(proc.watcher, proc.complaints)
		return nil, err
	}
	proc.stderr.pipe = stderr
	// A process that is watched waits for trace.Serve, and so can start no other outside its cgroup.
	proc.memory = memory.Start(cmd.Process.Pid, proc.watched, int64(in.spec.Memory), max(space.tasks, 1), proc.family)
	proc.follow(hangUp, func() {
		proc.memory.End()
		in.forgetBytecodeOf(space)
		stopped(proc)
	})
	go proc.startAgainAt(hang)
	if !in.spec.Shared { // whose processes together are no one task's
		go proc.measure()
	}
	if proc.watched {
		proc.watchesReads = proc.build.readsSignals.Load()
		extra := trace.Extra{Reads: proc.watchesReads, Seeks: proc.pipesOutput}
		go trace.Serve(cmd.Process.Pid, proc.watcher, extra, &proc.held, proc.note)
	}
	return proc, nil
}

// launch starts a process in its workspace, and in the sandbox.
func (p *programs) launch(in *installation, proc *process) (err error) {
	if err := p.checkStrength(in); err != nil {
		return err
	}
	cmd, space := proc.cmd, proc.space
	view := sandbox.Task{Scratch: p.scratch.dir, Own: append([]string{space.dir}, space.shown...), Tag: proc.family.Tag}
	view.Unconfined = proc.unconfined
	if cache := in.bytecodeCache(proc.build, p.scratch); cache != "" {
		view.Own, cmd.Env = append(view.Own, cache), append(cmd.Env, "PYTHONPYCACHEPREFIX="+cache)
	}
	for _, dir := range view.Own {
		err = errors.Join(err, os.MkdirAll(dir, 0o700))
	}
	if err != nil {
		return fmt.Errorf("%w: making its scratch directories: %w", errEnvironment, err)
	}
	if err = proc.makeWorkDir(in); err != nil {
		return err
	}
	cmd.Dir, view.Linked = space.workDir(), proc.listing.Linked()
	cmd.Env = append(cmd.Env, "PWD="+cmd.Dir, "TMPDIR="+p.scratch.shorten(space.tmp()))
	if proc.family.Own = []string{p.scratch.dir}; proc.listing.Home != "" {
		proc.family.Own = append(proc.family.Own, proc.listing.Home)
		cmd.Env = append(cmd.Env, cluster.DirVariable+"="+proc.listing.Home)
	}
	if in.spec.Resident {
		cmd.Env = append(cmd.Env, cluster.OutputDirVariable+"="+space.out())
	} else if in.spec.Shared { // unset, it would lead files to the working directory, where they are lost unnoticed
		cmd.Env = append(cmd.Env, cluster.OutputDirVariable+"="+os.DevNull+"/use-the-output_dir-of-each-shared-task")
	}
	if !in.spec.Shared && !in.spec.Mentions(cluster.OutputVariable) { // their standard output carries no output
		cmd.Env = append(cmd.Env, program.PipesVariable+"="+space.io())
	}
	return p.launchInto(view, proc)
}

func (p *programs) launchInto(view sandbox.Task, proc *process) (err error) {
	if proc.complaints, view.Complaints, err = os.Pipe(); err != nil {
		return fmt.Errorf("%w: %w", errEnvironment, err)
	}
	defer view.Complaints.Close()
	if proc.watched {
		if view.Watcher, proc.watcher, err = os.Pipe(); err != nil {
			return fmt.Errorf("%w: %w", errEnvironment, err)
		}
		defer view.Watcher.Close()
	}
	defer p.sandbox.Confine(proc.cmd, view)()
	err = proc.family.Start(proc.cmd)
	if isShortage(err) {
		return fmt.Errorf("%w: %w", errEnvironment, err)
	}
	return err
}

func isShortage(err error) bool {
	shortages := []error{syscall.EAGAIN, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE}
	return slices.ContainsFunc(shortages, func(shortage error) bool { return errors.Is(err, shortage) })
}

// follow looks after a process that has started, and gives it its stop.
func (p *process) follow(hangUp, stopped func()) {
	p.doomed, p.doom = context.WithCancel(context.Background())
	p.stop = sync.OnceFunc(func() {
		p.killAll()
		<-p.exited
		p.stderr.catchUp()
		hangUp()
		p.family.End()
		stopped()
	})
	go func() {
		p.stderr.follow()
		close(p.heard)
	}()
	go func() {
		p.family.Wait(p.cmd)
		p.hearLauncher()
		clock.SleepUntil(context.Background(), p.heard, stderrTimeout)
		close(p.exited)
		if !p.cmd.ProcessState.Success() {
			p.killAll() // its children must not keep the output open
		}
	}()
}

// measure finds the peak of memory that several processes hold together.
func (p *process) measure() {
	for clock.Sleep(p.doomed, time.Second) {
		p.family.MeasurePeak()
	}
}

// hearLauncher keeps the failure of a launcher that has exited from being taken for the program's.
func (p *process) hearLauncher() {
	defer p.complaints.Close()
	complaint := make([]byte, unread(p.complaints))
	if n, _ := p.complaints.Read(complaint); n > 0 {
		p.abandon(fmt.Errorf("%w: %s", errEnvironment, complaint))
	}
}

// killAll goes on until none is left, since one may be starting another. One that hangs in the kernel is given up.
func (p *process) killAll() {
	p.killed.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), exitWithin)
	defer cancel()
	await(ctx, func() bool {
		p.family.Kill()
		p.doom()
		return p.family.Gone()
	})
}

// startServer starts a resident or shared process, whose workspace lasts until it is stopped.
func (p *programs) startServer(in *installation, cmd *exec.Cmd, tasks int, stopped func()) (*process, error) {
	space, err := p.scratch.newWorkspace()
	if err != nil {
		return nil, err
	}
	space.shown, space.tasks = []string{p.scratch.filesDir(), p.scratch.inputsDir(in.name)}, tasks
	proc, err := p.start(in, space, cmd, func(proc *process) {
		stopped()
		p.closeWorkspace(proc)
	})
	if err != nil {
		return nil, errors.Join(err, workdir.RemoveAll(space.dir))
	}
	return proc, nil
}

// closeAll passes over those that are nil or closed.
func closeAll(files ...*os.File) {
	for _, f := range files {
		f.Close()
	}
}

func (p *process) alive() bool { return !clock.Signalled(p.exited) }

// wait returns nil if the process exits with status 0.
func (p *process) wait() error {
	<-p.exited
	state := p.cmd.ProcessState
	switch {
	case state.Success():
		return nil
	case preempted(state.Sys().(syscall.WaitStatus)):
		return fmt.Errorf("%w: %s", errSignalled, state)
	}
	return p.explain(errors.New(state.String()))
}

// preempted recognises preemption. A batch system signals every process of a job,
// and the program may die before the worker hears. SIGKILL is not among these:
// it is also how a frame dies that needs too much memory.
func preempted(status syscall.WaitStatus) bool {
	return slices.Contains(preempt.Signals, os.Signal(family.Signal(status)))
}

// explain adds to an error the last that the process wrote to standard error.
func (p *process) explain(err error) error {
	if words := p.stderr.String(); words != "" {
		return fmt.Errorf("%w: %s", err, summarize(words))
	}
	return err
}

// summarize repeats the last of several lines in front of them. That is the one in which a traceback gives its reason.
func summarize(words string) string {
	words = strings.TrimSpace(words)
	if i := strings.LastIndexByte(words, '\n'); i >= 0 {
		return strings.TrimSpace(words[i:]) + "\n" + words
	}
	return words
}

// await waits, until ctx ends, for something of which the kernel gives no notice. Mostly it has happened, or is just about to.
func await(ctx context.Context, happened func() bool) {
	for pause := 50 * time.Microsecond; !happened() && clock.Sleep(ctx, pause); {
		pause = min(2*pause, 20*time.Millisecond)
	}
}
