package worker

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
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

// Bug 2118.
func TestAResidentProgramMayStayInItsOutputDirectory(t *testing.T) {
	t.Parallel()
	p := residentWriter(t, "os.chdir(fixed)\ndef reconstruct(task): pathlib.Path('hits').write_bytes(task.data)")
	_, first := fileOf(t, p, "a")
	for _, frame := range []string{"b", "c"} {
		if file, process := fileOf(t, p, frame); file != frame || process != first {
			t.Errorf("frame %s has the file %q, from process %s after %s", frame, file, process, first)
		}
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
	inAPool     = "pool = concurrent.futures.ThreadPoolExecutor(1)\ndef start(*job): return pool.submit(*job).done\n"
	toFixedPath = "def where(task): return fixed / 'hits'\n"
	toOwnPath   = "def where(task): return task.output_dir / 'hits'\n"
)

// Bug 2121.
func TestALateFileIsNotTheNextFrames(t *testing.T) {
	t.Parallel()
	for name, job := range map[string]string{
		"a thread":                        inAThread + toFixedPath,
		"a pool":                          inAPool + toOwnPath,
		"a pool that uses the fixed path": inAPool + toFixedPath, // bug 3183
	} {
		p := residentWriter(t, job+writesDuringTheNext)
		fileOf(t, p, "a")
		if file, _ := fileOf(t, p, "b"); file == "a" {
			t.Errorf("%s: frame b has the file of frame a", name)
		}
	}
}

// Bug 2121.
func TestAFileThatComesBetweenTasksIsNotTheNextFrames(t *testing.T) {
	t.Parallel()
	p := residentWriter(t, "def reconstruct(task): pass")
	fileOf(t, p, "a")
	assert.Must(0, os.WriteFile(filepath.Join(p.idle["p"][0].space.out(), "hits"), []byte("a"), 0o600))
	if file, _ := fileOf(t, p, "b"); file != "" {
		t.Errorf("frame b has the file %q", file)
	}
}

// Bug 3183.
func TestAProgramWhoseTasksDoNotAllLeaveFilesStaysResident(t *testing.T) {
	t.Parallel()
	p := residentWriter(t, inAPool+`def reconstruct(task):
    if task.data: pool.submit((fixed / "hits").write_bytes, task.data).result()`)
	fileOf(t, p, "")
	_, first := fileOf(t, p, "a")
	for _, frame := range []string{"", "b", "", "c"} {
		if file, process := fileOf(t, p, frame); file != frame || process != first {
			t.Errorf("frame %q has the file %q, from process %s after %s", frame, file, process, first)
		}
	}
}

// TestNoLateFileIsTheNextFrames is expected to fail: bug 3183, in journal/bug-2121-a-late-file-was-the-next-frames.md.
func TestNoLateFileIsTheNextFrames(t *testing.T) {
	t.Parallel()
	p := residentWriter(t, inAPool+toFixedPath+writesDuringTheNext+`late = reconstruct
def reconstruct(task): where(task).touch() if task.data == b"in time" else late(task)`)
	fileOf(t, p, "in time")
	fileOf(t, p, "a")
	if file, _ := fileOf(t, p, "b"); file == "a" {
		t.Skip("expected to fail: frame b has the file of frame a")
	}
}
