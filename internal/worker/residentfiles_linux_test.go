package worker

import (
	"errors"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// residentWriter is a resident program in Python, whose function is called reconstruct.
func residentWriter(t *testing.T, lines string) runner {
	const common = `import concurrent.futures, pathlib, threading
fixed = pathlib.Path(os.environ["BUTTERFLY_OUTPUT_DIR"])
`
	spec := served(t, common+lines, "lambda task: [reconstruct(task), str(os.getpid()).encode()][1]")
	spec.Resident, spec.Dir = true, t.TempDir()
	return allowing(t, spec)
}

// fileOf has a program work on a frame, and returns all that is in the task's files, and its output.
func fileOf(t *testing.T, p runner, frame string) (files, output string) {
	task := frameOf(frame)
	output = string(assert.Must(p.run(t.Context(), "p", task)))
	for _, file := range task.made {
		files += string(file.Data)
	}
	return files, output
}

// Bug 3183.
func TestAResidentTaskThatWritesToTheFixedDirectoryFails(t *testing.T) {
	t.Parallel()
	p := residentWriter(t, "def reconstruct(task): (fixed / 'hits').write_bytes(task.data)")
	if _, err := p.run(t.Context(), "p", frameOf("a")); !errors.Is(err, errFixedOutputDir) {
		t.Errorf("got %v", err)
	}
}

// Bugs 3243 and 3247.
func TestAResidentTasksOutputDirIsADirectoryLikeAnyOther(t *testing.T) {
	t.Parallel()
	p := residentWriter(t, "def reconstruct(task): assert not task.output_dir.is_symlink(); task.output_dir.rmdir()")
	_, first := fileOf(t, p, "a")
	if _, second := fileOf(t, p, "b"); second != first {
		t.Errorf("process %s was replaced by %s", first, second)
	}
}

// Each task has the monitor's present child end, and waits for its next.
func TestAWrappersMonitorDoesNotRestartAResidentProgram(t *testing.T) {
	t.Parallel()
	spec := served(t, `def reconstruct(task):
    (task.output_dir / "hits").write_bytes(task.data)
    for name in "ba": open(os.environ["TMPDIR"] + "/" + name, "w").close()
    return str(os.getpid()).encode()`, "reconstruct")
	const wrapper = `mkfifo $TMPDIR/a $TMPDIR/b; while cat $TMPDIR/b && cat $TMPDIR/a; do :; done >&2 & "$@"`
	spec.Resident, spec.Command = true, append([]string{"sh", "-c", wrapper, "sh"}, spec.Command...)
	p := allowing(t, spec)
	_, first := fileOf(t, p, "a")
	if file, second := fileOf(t, p, "b"); file != "b" || second != first {
		t.Errorf("frame b has the file %q, from process %s after %s", file, second, first)
	}
}

// writesDuringTheNext has each task's job write its file while the next task runs. It lacks the function start.
const writesDuringTheNext = `waiting = []
def write(task, turn, done):
    turn.wait()
    try: where(task).write_bytes(task.data)
    finally: done.set()
def reconstruct(task):
    for turn, done, end in waiting: turn.set(); done.wait(); end()
    events = threading.Event(), threading.Event()
    waiting[:] = [(*events, start(write, task, *events))]
`

const (
	inAThread = `def start(job, *arguments):
    thread = threading.Thread(target=job, args=arguments, daemon=True); thread.start()
    def end():
        while os.path.exists(f"/proc/self/task/{thread.native_id}"): time.sleep(0.001)
    return end
`
	// Python does not wait for this kind of pool.
	inAPool = "import multiprocessing.pool\npool = multiprocessing.pool.ThreadPool(1)\n" +
		"def start(job, *arguments): return pool.apply_async(job, arguments).wait\n"
	toFixedPath = "def where(task): return fixed / 'hits'\n"
	toOwnPath   = "def where(task): return task.output_dir / 'hits'\n"
)

// Bugs 2121 and 3183. The first task leaves a file in time, so that a later one's is no surprise.
func TestNoLateFileIsTheNextFrames(t *testing.T) {
	t.Parallel()
	for _, job := range []string{inAThread, inAPool} {
		for _, where := range []string{toFixedPath, toOwnPath} {
			p := residentWriter(t, job+where+writesDuringTheNext+`late = reconstruct
def reconstruct(task): (task.output_dir / "hits").touch() if task.data == b"in time" else late(task)`)
			fileOf(t, p, "in time")
			fileOf(t, p, "a")
			next := frameOf("b")
			if _, err := p.run(t.Context(), "p", next); len(next.made) > 0 || (err != nil) != (where == toFixedPath) {
				t.Errorf("with %s%sframe b has the files %q: %v", job, where, next.made, err)
			}
		}
	}
}

// Bug 3183.
func TestAProgramWhoseTasksDoNotAllLeaveFilesStaysResident(t *testing.T) {
	t.Parallel()
	p := residentWriter(t, `def reconstruct(task):
    if task.data: (task.output_dir / "hits").write_bytes(task.data)`)
	_, first := fileOf(t, p, "")
	for _, frame := range []string{"a", "", "b"} {
		if file, process := fileOf(t, p, frame); file != frame || process != first {
			t.Errorf("frame %q has the file %q, from process %s after %s", frame, file, process, first)
		}
	}
}

// TestAJobInAnOlderThreadIsWaitedFor is expected to fail: bug 6104, in journal/one-process-for-each-setup.md.
func TestAJobInAnOlderThreadIsWaitedFor(t *testing.T) {
	t.Parallel()
	p, task := residentWriter(t, inAPool+toOwnPath+writesDuringTheNext), frameOf("a")
	if _, err := p.run(t.Context(), "p", task); err == nil && len(task.made) == 0 {
		t.Skip("expected to fail: the task is ok without the file of the job that it did not wait for")
	}
}
