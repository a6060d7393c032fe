package worker

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A harvest is what an attempt has stored, taken apart.
type harvest struct {
	work.Report
	output, log string
	files       map[string]string
}

// harvest has runsLines run a line in the task's output directory.
func (b bench) harvest(t *testing.T, line string) harvest {
	job := protocol.Job{Parameters: map[string]string{"line": `cd "$BUTTERFLY_OUTPUT_DIR" || exit; ` + line}}
	report, _ := b.try(t.Context(), "p", "a", job)
	var object string
	b.site.locked(func() { object = string(b.site.outputs[report.Sum]) })
	size, files, err := attachment.Unpack(strings.NewReader(object), report.Size)
	if err != nil {
		t.Fatal(err)
	}
	h := harvest{report, object[:size], work.ShortLog(report.Error), map[string]string{}}
	for _, f := range files {
		h.files[f.Name] = object[f.Offset:][:f.Size]
	}
	if l := report.Annex; l != nil && l.LogSize > 0 {
		h.log = object[l.LogOffset(report.Size):][:l.LogSize]
	}
	return h
}

func TestEachTaskHasItsOwnLogAndFiles(t *testing.T) {
	t.Parallel()
	type files = map[string]string
	long := strings.Repeat("\x00", logHead) + fmt.Sprintf("\n[%d bytes are left out]\n", 1000003-logHead-logEnd) +
		strings.Repeat("\x00", logEnd-3) + "end"
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		b := newBench(t, spec, t.TempDir())
		for _, c := range []struct {
			line, output, log string
			files             files
		}{
			{`printf 1 >a.root; : >'é %?#'; printf o; printf ' l' >&2`, "o", " l", files{"a.root": "1", "é %?#": ""}},
			{`printf 2 >b; echo why >&2; exit 3`, "", "why\nTraceback", nil},
			{`head -c 1000000 /dev/zero >&2; printf end >&2`, "", long, nil},
			{`rmdir "$PWD"`, "", "", nil},
			{`printf 3 >c; echo short >&2`, "", "short\n", files{"c": "3"}},
		} {
			h := b.harvest(t, c.line)
			if h.State == work.Failed {
				h.log = h.log[:min(len(h.log), max(len(c.log), 1))]
			}
			if h.output != c.output || h.log != c.log || !maps.Equal(h.files, c.files) {
				t.Errorf("%s gave %q, the log %.200q and %q: %s", c.line, h.output, h.log, h.files, h.Error)
			}
		}
		if h := b.harvest(t, `printf plain; echo short >&2`); h.Annex != nil || h.Size != 5 {
			t.Errorf("a plain output was stored as %+v", h.Report)
		}
	})
}

func TestATaskFailsRatherThanLoseAFile(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		spec.MaxOutput = 10000
		b := newBench(t, spec, t.TempDir())
		for line, why := range map[string]string{
			`ln -s /etc/passwd link`:              "not a plain file",
			`mkfifo pipe`:                         "not a plain file",
			`mkdir plots`:                         "not a plain file",
			`: >"$(printf 'a\tb')"`:               "not a file's name",
			`: >"$(printf '\377')"`:               "not a file's name",
			`truncate -s 1T huge`:                 "larger than",
			`truncate -s 4000 a b; cat a`:         "larger than",
			`touch $(seq 1000)`:                   "more than 1000 files",
			`d=$PWD; rm -r "$d"; ln -s /etc "$d"`: "not a directory",
		} {
			h := b.harvest(t, ": >good; "+line)
			if h.State != work.Failed || !strings.Contains(h.Error, why) || len(h.files) > 0 {
				t.Errorf("%s: %s with %q: %s", line, h.State, h.files, h.Error)
			}
		}
		if h := b.harvest(t, ": >alone"); h.State != work.Finished || len(h.files) != 1 {
			t.Errorf("the next task has %q: %s", h.files, h.Error)
		}
	})
}

func TestAFileThatMayNotBeWholeFailsItsTask(t *testing.T) {
	t.Parallel()
	unclosed := served(t, "kept = []", `lambda task: kept.append(open(task.output_dir / "a", "w")) or b""`)
	unclosed.Resident = true
	// The shell ends once its child has the file open, and the child fails once the shell has gone.
	orphan := script(`cd $BUTTERFLY_OUTPUT_DIR; (exec 3>a; while kill -0 $$; do sleep 0.01; done; exit 7) >/dev/null &
		until [ -e a ]; do sleep 0.01; done`)
	shared := unclosed // bug 3723
	shared.Resident, shared.Shared = false, true
	programs := map[string]cluster.Program{"still open": unclosed, "open for writing": shared, "did not wait": orphan}
	for why, spec := range programs {
		h := newBench(t, spec, t.TempDir()).harvest(t, "")
		if h.State != work.Failed || !strings.Contains(h.Error, why) {
			t.Errorf("%s: %s: %s", why, h.State, h.Error)
		}
	}
}

func TestASharedProgramThatKeepsNoLogsHasOneInCommon(t *testing.T) {
	t.Parallel()
	spec := python("import json, os, socket, sys", "control = socket.socket(fileno=3)",
		"while fds := socket.recv_fds(control, 1, 1)[1]:",
		" with open(fds[0], 'rb') as f:",
		"  task = json.loads(f.readline()); f.read(task['size'])",
		"  print(task['parameters']['line'][-3:] * 99, file=sys.stderr)",
		`  os.write(fds[0], b'{"attempt": "%s", "size": 0}\n' % task['attempt'].encode())`)
	spec.Shared = true
	b := newBench(t, spec, t.TempDir())
	for _, word := range []string{"one", "two"} {
		if h := b.harvest(t, word); h.log != strings.Repeat(word, 99)+"\n" {
			t.Errorf("%s has the log %q: %s", word, h.log, h.Error)
		}
	}
}

// Bug 1755. The job has no file open when the shell ends.
func TestATaskWithFilesFailsIfAJobOutlivesIt(t *testing.T) {
	t.Parallel()
	spec := script(`cd $BUTTERFLY_OUTPUT_DIR; (echo half >a; sleep 999; echo rest >>a) >/dev/null 2>&1 &
		until [ -s a ]; do sleep 0.01; done`)
	h := newBench(t, spec, t.TempDir()).harvest(t, "")
	if h.State != work.Failed || !strings.Contains(h.Error, "still running") {
		t.Errorf("%s with %q: %s", h.State, h.files, h.Error)
	}
}

// Bug 1755.
func TestAJobInTheBackgroundCutsNoFileShort(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		if spec.Resident || spec.Shared {
			spec.Command = append([]string{"sh", "-c", `setsid -f sleep 999 >&2; exec "$@"`, "sh"}, spec.Command...)
		}
		b := newBench(t, spec, t.TempDir())
		if h := b.harvest(t, "echo whole >a"); h.State != work.Finished {
			t.Errorf("beside its wrapper's daemon, the task is %s: %s", h.State, h.Error)
		}
		for range 2 {
			h := b.harvest(t, `echo half >a; (sleep 999; echo rest >>a) >/dev/null 2>&1 &`)
			if h.State != work.Failed || !strings.Contains(h.Error, "still running") {
				t.Errorf("%s with %q: %s", h.State, h.files, h.Error)
			}
		}
	})
}

// Bug 1755.
func TestABriefJobsFirstFileIsNotLost(t *testing.T) {
	t.Parallel()
	for _, log := range []string{"", "2>&1"} {
		spec := script(`(while kill -0 $$; do sleep 0.01; done; sleep 0.05; echo late >$BUTTERFLY_OUTPUT_DIR/a
			) >/dev/null ` + log + ` &`)
		if h := newBench(t, spec, t.TempDir()).harvest(t, ""); h.files["a"] != "late\n" {
			t.Errorf("%s with %q: %s", h.State, h.files, h.Error)
		}
	}
}

// Bug 4042. The child writes once its task's function has returned.
func TestTheFileOfAChildThatIsNotJoinedIsNotLost(t *testing.T) {
	t.Parallel()
	const child = `__import__("multiprocessing").get_context("fork").Process(target=lambda to:
		__import__("time").sleep(0.05) or os.close(os.open(to / "a", os.O_CREAT)), args=[task.output_dir])`
	starts := served(t, "", "lambda task: "+child+".start() or b''")
	inEachConvention(t, starts, func(t *testing.T, spec cluster.Program) {
		for range 10 { // on a busy machine, a child may outlast the wait
			if _, has := newBench(t, spec, t.TempDir()).harvest(t, "").files["a"]; has {
				return
			}
		}
		t.Error("no worker's first task had its file")
	})
}

// Bug 1755. The job may have made no file yet, and is an orphan or a child for which nobody waits.
func TestEveryForgottenJobIsNoticed(t *testing.T) {
	t.Parallel()
	starts := served(t, "", `lambda task: subprocess.Popen(task.parameters["line"], shell=True, stdout=2) and b""`)
	for name, c := range map[string]struct {
		spec cluster.Program
		line string
	}{
		"an orphan": {runsLines(t), `(sleep 999; echo late >a) >/dev/null 2>&1 &`},
		"a child":   {starts, `sleep 999; echo late >a`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEachConvention(t, c.spec, func(t *testing.T, spec cluster.Program) {
				if h := newBench(
					t,
					spec,
					t.TempDir(),
				).harvest(
					t,
					c.line,
				); h.State != work.Failed ||
					!strings.Contains(h.Error, "still running") {
					t.Errorf("%s with %q: %s", h.State, h.files, h.Error)
				}
			})
		})
	}
}

// Bug 1755. Python would wait for each of these before it exits, however long it takes.
func TestAPythonTaskEndsWithItsThreadsAndPools(t *testing.T) {
	t.Parallel()
	const lines = `import concurrent.futures as futures, threading
def write(to): time.sleep(1.5); (to / "a").write_text("late")
threads, processes = futures.ThreadPoolExecutor(1), futures.ProcessPoolExecutor(1)
`
	for name, start := range map[string]string{
		"a thread":            "threading.Thread(target=write, args=[task.output_dir]).start()",
		"a pool of threads":   "threads.submit(write, task.output_dir)",
		"a pool of processes": "processes.submit(write, task.output_dir)",
	} {
		for _, shared := range []bool{false, true} {
			if shared && name == "a pool of processes" { // a fork cannot use one that is older
				continue
			}
			t.Run(fmt.Sprint(name, "/shared=", shared), func(t *testing.T) {
				t.Parallel()
				spec := served(t, lines, "lambda task: ["+start+", b''][1]")
				spec.Resident, spec.Shared = !shared, shared
				if h := newBench(t, spec, t.TempDir()).harvest(t, ""); h.files["a"] != "late" {
					t.Errorf("%s with %q: %s", h.State, h.files, h.Error)
				}
			})
		}
	}
}
