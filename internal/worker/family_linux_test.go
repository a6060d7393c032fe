package worker

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/work"
	"github.com/halcyon-daq/butterfly/internal/worker/family"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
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
		"sleep 3600 >/dev/null 2>&1 & printf 'with a daemon'": "",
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

func TestADaemonThatFailsIsReapedAndFailsNoOtherTask(t *testing.T) {
	t.Parallel()
	b := newBench(t, script(`eval "$BUTTERFLY_PARAM_LINE"`), t.TempDir())
	daemon := strings.TrimSpace(b.shell(t, `setsid -f sh -c 'ulimit -c 0; echo $$; exec sleep 60 >&- 2>&-'`))
	b.shell(t, fmt.Sprintf("kill -SEGV %s; while grep -qs 'State:.[RSD]' /proc/%[1]s/status; do :; done", daemon))
	eventually(t, "the daemon is reaped", func() bool {
		family.Sweep()
		return syscall.Kill(assert.Must(strconv.Atoi(daemon)), 0) != nil
	})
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
			left, err := runLine(t, p, "setsid -f"+sleeps+"; (timeout 1h"+sleeps+" 2>&- &) | head -n 1", 0)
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

// Bug 1080.
func TestALargeDirIsRealFilesInTheSandboxAndShowsNoSecret(t *testing.T) {
	t.Parallel()
	spec := script(`eval "$BUTTERFLY_PARAM_LINE"`)
	spec.Dir = t.TempDir()
	const overlay = "mkdir l u w; mount -t overlay -o userxattr,volatile,lowerdir=l,upperdir=u,workdir=w none l"
	trial := exec.Command("unshare", "-Urm", "sh", "-c", overlay)
	if trial.Dir = t.TempDir(); trial.Run() != nil {
		t.Skip("this machine allows no overlay here")
	}
	defer workdir.RemoveAll(trial.Dir)
	makeLarge(t, filepath.Join(spec.Dir, "calib/large"))
	write(t, filepath.Join(spec.Dir, "etc/secrets/key"), "gain of a thief\n", 0o600)
	write(t, filepath.Join(spec.Dir, "token"), "gain of a thief\n", 0o600)
	b := newBench(t, spec, filepath.Join(spec.Dir, "scratch"))
	secrets := []string{filepath.Join(spec.Dir, "etc/secrets"), filepath.Join(spec.Dir, "token")}
	*b.programs.sandbox = *assert.Must(sandbox.New(secrets...))
	write(t, filepath.Join(b.programs.scratch.dir, "other"), "gain of another task\n", 0o600)
	seesFiles(t, spec, b)
}
