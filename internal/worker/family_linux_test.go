package worker

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/worker/family"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// Bug 864.
func TestASecondProcessThatFailsGivesNoOutput(t *testing.T) {
	t.Parallel()
	// Each second process waits until the first has gone, or that one's shell might reap it.
	const orphaned = "while kill -0 $first 2>/dev/null; do sleep 0.01; done; printf half; "
	for line, failure := range map[string]string{
		"(" + orphaned + "exit 3) &":                          "exit status 3",
		"(" + orphaned + "exec >&-; exit 3) &":                "exit status 3",
		"(" + orphaned + "exit 3) >$BUTTERFLY_OUTPUT 2>&1 &":  "exit status 3",
		"setsid -f sh -c '" + orphaned + "exit 3'":            "exit status 3",
		"setsid -f sh -c 'printf half; exit 3' | cat":         "exit status 3",
		"setsid -f sh -c '" + orphaned + "kill -SEGV $$'":     "segmentation fault",
		"setsid -f sh -c '" + orphaned + "true'":              "",
		`bash -c "printf whole 2> >(grep -v Warning >&2)"`:    "", // bug 1081
		`bash -c "exec 2> >(grep -v Warning >&2); cat"`:       "",
		"sleep 3600 & printf whole; kill $!":                  "",
		"sleep 3600 & printf whole; kill -KILL $!":            "",
		"sleep 3600 >/dev/null 2>&1 & printf 'with a daemon'": "still running",
	} {
		for _, unconfined := range []bool{false, true} {
			spec := script("export first=$$; " + line)
			spec.Unconfined = unconfined
			output, err := allowing(t, spec).run(t.Context(), "p", frameOf(""))
			if (err == nil) != (failure == "") || !strings.Contains(fmt.Sprint(err), failure) {
				t.Errorf("%s, unconfined %v, gave %q, %v", line, unconfined, output, err)
			}
		}
	}
}

// Bug 2322.
func TestNoProcessOutlivesItsProgram(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		for _, watched := range []bool{true, false} {
			spec.Dir = t.TempDir()
			p := allowing(t, spec)
			p.sandbox.CanWatch = p.sandbox.CanWatch && watched
			const sleeps = ` sh -c 'echo $$; exec sleep 999 >&- 2>&-'`
			pids := filepath.Join(t.TempDir(), "pids") // a process for one task fails by them, and has no output
			_, err := runLine(
				t,
				p,
				"{ setsid -f"+sleeps+"; (timeout 1h"+sleeps+" 2>&- &) | head -n 1; } | cat >"+pids,
				0,
			)
			left := string(assert.Must(os.ReadFile(pids)))
			if p.close(); len(strings.Fields(left)) != 2 {
				t.Fatalf("it gave %q, %v", left, err)
			}
			for pid := range strings.FieldsSeq(left) {
				eventually(t, "the process is killed and reaped", func() bool {
					family.Sweep()
					return syscall.Kill(assert.Must(strconv.Atoi(pid)), 0) != nil
				})
			}
		}
	})
}

// Bug 943.
func TestWhichProgramsMayHideAStop(t *testing.T) {
	t.Parallel()
	const handler = "signal.signal(signal.SIGTERM, print)"
	const blocks = "signal.pthread_sigmask(0, [15]); signal.sigtimedwait([15], 0)"
	const connects = "import socket; socket.socket(socket.AF_UNIX).connect_ex('daemon')"
	const raises = handler + "; signal.raise_signal(15)"
	resident := func(spec cluster.Program) cluster.Program {
		spec.Resident = true
		return spec
	}
	for name, c := range map[string]struct {
		spec cluster.Program
		held bool
	}{
		"cat":                        {cluster.Program{Command: []string{"cat"}}, false},
		"a shell":                    {script("sleep 0.1; cat"), false},
		"Python":                     {served(t, "", "lambda task: task.data"), false},
		"Go":                         {goProgram(t, false), false},
		"resident Go":                {goProgram(t, true), false},
		"an unused trap":             {script("trap : TERM; id"), false},
		"an unused handler":          {resident(served(t, handler, "lambda task: task.data")), false},
		"a connection":               {served(t, connects, "lambda task: task.data"), false},
		"a relay":                    {served(t, handler+"; "+connects, "lambda task: task.data"), true},
		"a trap":                     {script("trap : TERM; kill $$"), true},
		"a trap for a warning":       {script("trap : USR1; kill -USR1 $$"), true},
		"a child's trap":             {script(`sh -c 'trap : TERM; kill $$'; true`), true},
		"a handler that Python ends": {served(t, raises, "lambda task: task.data"), true},
		"a resident's handler":       {resident(served(t, raises, "lambda task: task.data")), true},
		"a blocked signal":           {served(t, blocks, "lambda task: task.data"), true},
		"an orphan's death":          {script("setsid -f sh -c 'kill $$'"), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := allowing(t, c.spec)
			for range 2 { // the second time, the build is known and the process is new
				task := frameOf("")
				if _, err := p.run(t.Context(), "p", task); err != nil || task.process.mayHideAStop() != c.held {
					t.Fatalf("held should be %v: %v", c.held, err)
				}
				p.close()
			}
		})
	}
}

func TestASuccessIsHandedBackIfTheWorkerGetsASignalAfterIt(t *testing.T) {
	p := allowing(t, script("trap 'echo partial; exit 0' USR1; kill -USR1 $$"))
	defer p.hearSignals()()
	task := frameOf("")
	if _, err := p.run(t.Context(), "p", task); err != nil {
		t.Fatal(err)
	}
	w, finished := &worker{programs: p.programs}, work.Report{State: work.Finished}
	l := &lease{madeBy: task.process}
	if report := w.hold(t.Context(), l, finished); report.State != work.Finished || !l.report.Held {
		t.Errorf("with no signal, the keeper hears %+v and then %+v", l.report, report)
	}
	syscall.Kill(os.Getpid(), syscall.SIGUSR1)
	eventually(t, "the signal is heard", func() bool { return p.signals.Load() > 0 })
	if report := w.hold(t.Context(), l, finished); report.State != work.Returned || report.Cause != work.Signalled {
		t.Errorf("after a signal, the keeper hears %+v", report)
	}
}

// Bug 204.
func TestAProgramCannotReachAnotherTasksFiles(t *testing.T) {
	t.Parallel()
	b := newBench(t, script(`eval "$BUTTERFLY_PARAM_LINE"`), t.TempDir())
	if b.programs.sandbox.Kind != sandbox.Namespaces {
		t.Skip("this machine lacks user namespaces")
	}
	meet, output := t.TempDir(), make(chan string)
	wait := func(name string) string {
		return "until [ -s " + filepath.Join(meet, name) + " ]; do sleep 0.01; done; "
	}
	go func() { output <- b.shell(t, "echo own >f; pwd >"+meet+"/where; "+wait("tried")+"cat f") }()
	b.shell(t, wait("where")+"echo forged >$(cat "+meet+"/where)/f; echo >"+meet+"/tried")
	if got := <-output; got != "own\n" {
		t.Errorf("the task read %q", got)
	}
}
