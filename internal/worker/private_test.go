package worker

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// served is a program in Python that runs some lines, and then serves a function.
func served(t testing.TB, lines, function string) cluster.Program {
	library, err := filepath.Abs("../../python/src/butterfly")
	if err != nil {
		t.Fatal(err)
	}
	// The package's own __init__ is passed over, since it needs the client's libraries.
	const text = `import os, signal, subprocess, sys, time
sys.modules["butterfly"] = type(sys)("butterfly")
sys.modules["butterfly"].__path__ = [%q]
from butterfly import program
%s
program.serve(%s)`
	return cluster.Program{Command: []string{"python3", "-B", "-c", fmt.Sprintf(text, library, lines, function)}}
}

// inEachConvention tests a program as one process a frame, resident and shared, with and without the sandbox.
func inEachConvention(t *testing.T, spec cluster.Program, test func(*testing.T, cluster.Program)) {
	for _, convention := range []string{"once", "resident", "shared"} {
		for _, unconfined := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/unconfined=%v", convention, unconfined), func(t *testing.T) {
				t.Parallel()
				spec := spec
				spec.Resident, spec.Shared = convention == "resident", convention == "shared"
				spec.Unconfined = unconfined
				test(t, spec)
			})
		}
	}
}

// runsLines is a program that gives the parameter "line" to a shell.
func runsLines(t *testing.T) cluster.Program {
	return served(t, "", `lambda task: subprocess.check_output(task.parameters["line"], shell=True,
	env=os.environ | {"BUTTERFLY_OUTPUT_DIR": task.output_dir})`)
}

// shell has runsLines run a line. Like a keeper, it asks again if the attempt is handed back.
func (b bench) shell(t *testing.T, line string) string {
	job := protocol.Job{Parameters: map[string]string{"line": line}}
	for tries := 1; ; tries++ {
		report, output := b.try(t.Context(), "p", "a", job)
		if report.State == work.Finished {
			return output
		} else if report.State == work.Failed || tries == 4 {
			t.Errorf("%s: %s: %s", line, report.State, report.Error)
			return ""
		}
	}
}

// Bug 942. Each task reads its scratch file only once the other has written its own.
func TestTasksDoNotShareScratchFiles(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		spec.Dir = t.TempDir()
		write(t, filepath.Join(spec.Dir, "small"), "left by a trial", 0o600)
		for _, name := range []string{"old", "work/old", "spool/other"} {
			makeLarge(t, filepath.Join(spec.Dir, name))
		}
		benches := []bench{newBench(t, spec, t.TempDir()), newBench(t, spec, t.TempDir())}
		if !spec.Shared { // whose tasks on one worker are one process
			benches[1] = benches[0]
		}
		for _, name := range []string{"new", "${TMPDIR:?}/new", "small", "old", "work/old", "spool/new"} {
			var tasks sync.WaitGroup
			meet := t.TempDir()
			for i, b := range benches {
				tasks.Go(func() {
					const line = "echo %[1]d >%[2]s; : >%[3]s/%[1]d; " +
						"until [ -e %[3]s/%[4]d ]; do sleep 0.01; done; cat %[2]s"
					if got := b.shell(t, fmt.Sprintf(line, i, name, meet, 1-i)); got != fmt.Sprintln(i) {
						t.Errorf("task %d found %q in %s", i, got, name)
					}
				})
			}
			tasks.Wait()
		}
	})
}

func TestAProgramReadsFromItsDirAsThatChanges(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		top := t.TempDir()
		spec.Dir = filepath.Join(top, "a/b/c")
		spec.Command = append([]string{"env", "./wrap"}, spec.Command...)
		for _, path := range []string{"a/b/c/wrap"} {
			write(t, filepath.Join(top, path), "#!/bin/sh\nexec \"$@\"", 0o700)
		}
		for _, path := range []string{"a/1", "a/b/2", "a/b/c/.3", "a/b/c/d/4"} {
			write(t, filepath.Join(top, path), path[len(path)-1:], 0o600)
		}
		b := newBench(t, spec, t.TempDir())
		if got := b.shell(t, "cat $BUTTERFLY_DIR/../../1 $BUTTERFLY_DIR/../2 .3 d/4 d/../.3"); got != "12343" {
			t.Errorf("it read %q", got)
		}
		for _, gains := range []string{"added", "edited", "edited again"} {
			write(t, filepath.Join(spec.Dir, "gains"), gains, 0o600)
			if got := b.shell(t, "cat gains"); got != gains {
				t.Errorf("it read %q from a file that was %s", got, gains)
			}
		}
	})
}

func TestATaskFindsNothingOfTheLast(t *testing.T) {
	t.Parallel()
	spec := script(`eval "$BUTTERFLY_PARAM_LINE"`)
	spec.Dir = t.TempDir()
	for _, name := range []string{"a", "b", "c"} {
		write(t, filepath.Join(spec.Dir, name), name, 0o600)
	}
	b := newBench(t, spec, t.TempDir())
	first := b.shell(t, "mv a b; rm c; mkdir -p d/e; chmod 500 d; touch f ../g $TMPDIR/h; pwd; echo $TMPDIR")
	for dir := range strings.Lines(first) {
		if _, err := os.Stat(strings.TrimSpace(dir)); err == nil {
			t.Errorf("%s is left", dir)
		}
	}
	if got := b.shell(t, "ls; ls $TMPDIR; ls ../g; cat a b c"); got != "a\nb\nc\nabc" {
		t.Errorf("the next task found %q", got)
	}
}

// Batch jobs start in the directory that has all their logs.
func TestAChangeToAFileThatATaskDoesNotUseCostsNothing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	write(t, filepath.Join(dir, "slurm-1.out"), "", 0o600)
	spec := script("echo line >>" + dir + "/slurm-1.out")
	spec.Dir = dir
	if _, err := allowing(t, spec).run(t.Context(), "p", frameOf("")); err != nil {
		t.Error(err)
	}
	if log := assert.Must(os.ReadFile(filepath.Join(dir, "slurm-1.out"))); string(log) != "line\n" {
		t.Errorf("the task was repeated: %q", log)
	}
}

// Bug 954.
func TestOnlyWhatTheFunctionReturnsIsTheOutput(t *testing.T) {
	t.Parallel()
	const library = `print("Welcome\n{}\nto ROOT", end="", flush=True); kept = os.dup(1)`
	python := served(t, library, `lambda task: os.write(kept, b"fitting\n" * 20000) and task.data`)
	for name, inner := range map[string]cluster.Program{"python": python, "go": goProgram(t, false)} {
		wrapped := append([]string{"sh", "-c", `seq 20000; "$@" && printf trailer`, "sh"}, inner.Command...)
		t.Run(name, func(t *testing.T) {
			inEachConvention(t, cluster.Program{Command: wrapped}, func(t *testing.T, spec cluster.Program) {
				p := allowing(t, spec)
				for _, data := range []string{"library", "library " + strings.Repeat("x", maxTestFrame-15)} {
					want := data
					if !spec.Resident && !spec.Shared {
						want += "trailer" // bug 1083: that is the wrapper's own
					}
					if output, err := p.run(t.Context(), "p", frameOf(data)); string(output) != want || err != nil {
						t.Errorf("the output is %.40q: %v", output, err)
					}
				}
			})
		})
	}
}

func TestABannerIsNotTheOutputOfAFunctionThatNeverReturned(t *testing.T) {
	t.Parallel()
	b := newBench(t, served(t, `print("Welcome", flush=True)`, "lambda task: os._exit(0)"), t.TempDir())
	if report, output := b.try(t.Context(), "p", "a", protocol.Job{}); report.State != work.Failed {
		t.Errorf("the attempt is %s, with %q", report.State, output)
	}
}

func TestAWrapperMayStillFilterWhatTheFunctionReturns(t *testing.T) {
	t.Parallel()
	for _, inner := range []cluster.Program{served(t, "", "lambda task: task.data"), goProgram(t, false)} {
		spec := cluster.Program{Command: append([]string{"sh", "-c", `"$@" | tr a-z A-Z`, "sh"}, inner.Command...)}
		if output, err := allowing(t, spec).run(t.Context(), "p", frameOf("library")); string(output) != "LIBRARY" {
			t.Errorf("%s gave %q, %v", inner.Command[0], output, err)
		}
	}
}

// makeLarge makes a file of some megabytes.
func makeLarge(t *testing.T, path string) {
	write(t, path, "", 0o600)
	assert.Must(0, os.Truncate(path, 5<<20))
}

// seesFiles has a program use the tools that treat a link otherwise than a file.
func seesFiles(t *testing.T, spec cluster.Program, b bench) {
	write(t, filepath.Join(spec.Dir, "a.cfg"), "cut\n", 0o600)
	write(t, filepath.Join(spec.Dir, "calib/gains.txt"), "gain\n", 0o600)
	for _, c := range [][2]string{
		{"find calib -name '*.txt' -type f | xargs cat", "gain\n"},
		{"grep -rh gain .; stat -c %s a.cfg", "gain\n4\n"},
		{"tar c a.cfg | tar xO", "cut\n"},
		{"cp -a a.cfg calib $TMPDIR; cd $TMPDIR; echo more >>a.cfg; rm calib/*", ""},
		{"cat a.cfg calib/gains.txt", "cut\ngain\n"},
	} {
		if got := b.shell(t, c[0]); got != c[1] {
			t.Errorf("%s gave %q", c[0], got)
		}
	}
}

// Bug 1080.
func TestSmallEntriesOfDirAreRealFiles(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		spec.Dir = t.TempDir()
		makeLarge(t, filepath.Join(spec.Dir, "b/large"))
		seesFiles(t, spec, newBench(t, spec, t.TempDir()))
	})
}

// Bug 1082. Python's multiprocessing adds 32 bytes to $TMPDIR.
func TestThereIsRoomForASocketsNameInTmpdir(t *testing.T) {
	t.Parallel()
	deep := filepath.Join(t.TempDir(), strings.Repeat("x", 80))
	b := newBench(t, script(`touch $TMPDIR/f && printf %s $TMPDIR`), deep)
	if dir := b.shell(t, ""); len(dir)+32 > 107 {
		t.Errorf("$TMPDIR is %s", dir)
	}
}
