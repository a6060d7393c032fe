package worker

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// evaluator gives the parameter "line" to a plain shell.
func evaluator(dir string) cluster.Program {
	return cluster.Program{Command: script(`eval "$BUTTERFLY_PARAM_LINE"`).Command, Dir: dir}
}

func evaluating(t *testing.T, dir string) runner { return allowing(t, evaluator(dir)) }

func outputOf(t *testing.T, p runner, line string) string {
	t.Helper()
	output, err := runLine(t, p, line, 0)
	if err != nil {
		t.Errorf("%s: %v", line, err)
	}
	return output
}

// onEachMachine tests a program with each sandbox that a machine may allow, watched and not.
func onEachMachine(t *testing.T, spec cluster.Program, test func(*testing.T, runner)) {
	for _, kind := range []sandbox.Kind{sandbox.Namespaces, sandbox.Landlock, sandbox.None} {
		for _, unwatched := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/unwatched=%v", kind, unwatched), func(t *testing.T) {
				t.Parallel()
				spec := spec
				spec.Unwatched = unwatched
				p := allowing(t, spec)
				if p.sandbox.Kind != sandbox.Namespaces {
					t.Skip("this machine has no namespaces")
				}
				p.sandbox.Kind = kind
				test(t, p)
			})
		}
	}
}

// expectRefusal demands a hand-back that a person must mend, with some words in it.
func expectRefusal(t *testing.T, p runner, line, words string) {
	t.Helper()
	output, err := runLine(t, p, line, 0)
	if h, _ := errors.AsType[*handBack](
		err,
	); h == nil || h.cause != work.LargeDir ||
		!strings.Contains(err.Error(), words) {
		t.Errorf("it gave %q, %v; want a refusal with %q", output, err, words)
	}
}

// Bugs 1080, 3403, 3405, 3511 and 3966.
func TestViewHasExactlyWhatIsDeclared(t *testing.T) {
	t.Parallel()
	dir := installOrdinary(t)
	const look = `find . -mindepth 1 -printf '%p %y\n' | sort | tr '\n' ,`
	for _, c := range []struct {
		copied, linked cluster.Paths
		want           string
	}{
		{cluster.Paths{"calib/cuts"}, cluster.Paths{"bin"}, "./bin l,./calib d,./calib/cuts f,"},
		{cluster.Paths{"calib/", "calib/cuts"}, cluster.Paths{"calib/v1"}, "./calib d,./calib/cuts f,./calib/v1 l,"},
		{cluster.Paths{"current"}, nil, "./current d,./current/gains f,"},
		{nil, cluster.Paths{}, ""},
	} {
		spec := evaluator(dir)
		spec.Copy, spec.Link = c.copied, c.linked
		onEachMachine(t, spec, func(t *testing.T, p runner) {
			if got := outputOf(
				t,
				p,
				look+`; cat ../common/geometry 2>&-; cat $BUTTERFLY_DIR/tables/a`,
			); got != c.want+"a" {
				t.Errorf("copy %q and link %q gave %q", c.copied, c.linked, got)
			}
		})
	}
	if got := outputOf(t, evaluating(t, ""), look+`; printf %s "$BUTTERFLY_DIR"`); got != "" {
		t.Errorf("with no dir it found %q", got)
	}
}

func TestViewKeepsNoWriteToACopy(t *testing.T) {
	t.Parallel()
	dir := installOrdinary(t)
	assert.Must(0, errors.Join(os.Symlink("../common", dir+"/up"), os.Symlink(dir+"/tables/b", dir+"/absolute")))
	assert.Must(0, os.Chmod(dir+"/tables/c", 0o444))
	onEachMachine(t, evaluator(dir), func(t *testing.T, p runner) {
		for range 2 {
			const files = "current/gains up/geometry absolute tables/c"
			got := outputOf(
				t,
				p,
				"set -e; cat "+files+"; echo spoiled | tee "+files+" >&2; mv calib moved; rm -r tables",
			)
			if got != "gain 1 1 1\nbarrel\nbc" {
				t.Errorf("it read %q", got)
			}
		}
	})
}

func TestViewMakesALinkReadOnly(t *testing.T) {
	t.Parallel()
	spec := evaluator(installOrdinary(t))
	spec.Link = cluster.Paths{"tables", "calib/cuts"}
	p := allowing(t, spec)
	if p.sandbox.Kind != sandbox.Namespaces {
		t.Skip("this machine has no namespaces")
	}
	const spoil = "echo spoiled | tee tables/a tables/new calib/cuts >&2; rm tables/b; cat tables/* calib/cuts"
	if got := outputOf(t, p, spoil); got != "abccut 1 1 1\n" {
		t.Errorf("it read %q", got)
	}
}

func TestViewOfAnOrdinaryUser(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("the other tests have done it")
	}
	const nobody = 65534
	self := assert.Must(os.Open("/proc/self/exe")) // nobody may not enter its directory
	defer self.Close()
	cmd := exec.Command("/proc/self/fd/3", "-test.run", "^TestView|Hidden")
	cmd.Dir, cmd.ExtraFiles, cmd.Env = "/", []*os.File{self}, []string{"PATH=/usr/bin:/bin"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

func TestADirThatCannotBeCopiedIsRefusedWithTheLineToAdd(t *testing.T) {
	t.Parallel()
	for install, words := range map[string]string{
		"truncate -s 101MB geometry":              "`link: [geometry]`",
		"mkdir lib; cd lib; touch $(seq 1001)":    "`link: [lib]`",
		"mkfifo service":                          "`link: [service]`",
		"ln -s $PWD loop":                         "list it under `link`",
		"truncate -s 1G ../huge; ln -s ../huge .": "`link: [huge]`",
	} {
		spec := evaluator(t.TempDir())
		assert.Must(0, exec.Command("sh", "-c", "cd $0; "+install, spec.Dir).Run())
		expectRefusal(t, allowing(t, spec), "true", words)
		spec.Link = cluster.Paths{assert.Must(os.ReadDir(spec.Dir))[0].Name()}
		if got := outputOf(t, allowing(t, spec), "ls"); got != spec.Link[0]+"\n" {
			t.Errorf("with the link it found %q", got)
		}
		spec.Link = cluster.Paths{"mistyped"}
		expectRefusal(t, allowing(t, spec), "true", "mistyped")
	}
}

func TestNoSecretIsCopied(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	write(t, dir+"/secrets/key", "key", 0o600)
	write(t, dir+"/sub/gains", "gains", 0o600)
	assert.Must(0, os.Symlink(dir+"/secrets/key", dir+"/sub/alias"))
	hiding := func(copied cluster.Paths) runner {
		spec := evaluator(dir)
		spec.Copy = copied
		p := allowing(t, spec)
		p.sandbox, _ = sandbox.New(dir + "/secrets")
		return p
	}
	if got := outputOf(t, hiding(nil), "find . ! -type d"); got != "./sub/gains\n" {
		t.Errorf("it found %q", got)
	}
	expectRefusal(t, hiding(cluster.Paths{"sub/alias"}), "true", "hidden")
}

// Bugs 3972 and 4167.
func TestATaskKeepsItsVersionWhileItsDirIsSwapped(t *testing.T) {
	t.Parallel()
	spec := evaluator(filepath.Join(t.TempDir(), "current"))
	spec.Copy, spec.Link = cluster.Paths{"calib"}, cluster.Paths{"geometry"}
	top := filepath.Dir(spec.Dir)
	for _, file := range []string{"v1/calib/a", "v1/geometry", "v2/calib/a", "v2/geometry"} {
		write(t, filepath.Join(top, file), file[:2], 0o600)
	}
	assert.Must(0, os.Symlink("v1", spec.Dir))
	p := allowing(t, spec)
	const read = "cat $PWD/calib/a geometry;"
	if got := outputOf(
		t,
		p,
		read+"ln -sfn v2 "+spec.Dir+"; mv $BUTTERFLY_DIR/calib "+top+"/old;"+read,
	); got != "v1v1v1v1" {
		t.Errorf("it read %q", got)
	}
	if got := outputOf(t, p, read); got != "v2v2" {
		t.Errorf("the next task read %q", got)
	}
}

// Bug 3972.
func TestATaskIsRepeatedIfWhatItLinksToIsSwapped(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		spec.Dir, spec.Link = t.TempDir(), cluster.Paths{"release/calib"}
		write(t, spec.Dir+"/release/calib/a", "old", 0o600)
		write(t, spec.Dir+"/next/calib/a", "new", 0o600)
		const swap = `(cd $BUTTERFLY_DIR; [ -e last ] || { mv release last; mv next release; }); `
		if got := outputOf(t, allowing(t, spec), "cat release/calib/a; "+swap+"cat release/calib/a"); got != "newnew" {
			t.Errorf("it read %q", got)
		}
	})
}

// The manual's example, with an image that has only a shell and cat.
func TestAProgramRunsInAnUnpackedImage(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("apptainer"); err != nil {
		t.Skip("this machine has no apptainer")
	}
	image, dir := t.TempDir(), t.TempDir()
	const unpack = `cd $0; mkdir -p bin etc tmp proc dev sys var/tmp; printf image >etc/name; touch etc/passwd etc/group
		for tool in /bin/sh /bin/cat; do cp -L --parents $tool $(ldd $tool | grep -o '/[^ ]*') .; done`
	assert.Must(0, exec.Command("sh", "-ec", unpack, image).Run())
	write(t, dir+"/reco", "#!/bin/sh\ncat - reco.cfg geometry/barrel /etc/name; : >$BUTTERFLY_OUTPUT_DIR/a", 0o700)
	write(t, dir+"/reco.cfg", "cuts ", 0o600)
	write(t, dir+"/geometry/barrel", "barrel ", 0o600)
	p := allowing(t, cluster.Program{
		Script: `apptainer exec --bind "${PWD%/*},$BUTTERFLY_DIR" ` + image + " ./reco",
		Dir:    dir, Copy: cluster.Paths{"reco", "reco.cfg"}, Link: cluster.Paths{"geometry"},
	})
	task := frameOf("hits ")
	if output, err := p.run(t.Context(), "p", task); string(output) != "hits cuts barrel image" || len(task.made) != 1 {
		t.Errorf("it gave %q and %d files: %v", output, len(task.made), err)
	}
}

// Bugs 3346 and 4162.
func TestStandardInputIsWhatTheProgramDeclares(t *testing.T) {
	t.Parallel()
	for stdin, want := range map[string]string{"": "file", cluster.StdinFile: "file", cluster.StdinPipe: "pipe"} {
		spec := evaluator("")
		spec.Stdin = stdin
		p := allowing(t, spec)
		run := func(line string) string {
			task := frameOf(strings.Repeat("x", 300_000))
			task.Parameters["line"] = line
			output, _ := p.run(t.Context(), "p", task)
			return string(output)
		}
		for range 3 { // no failure teaches the worker anything
			got := run(
				"exit 1",
			) + run(
				"if [ -p /dev/stdin ]; then echo pipe; else echo file; fi; wc -c",
			) + run(
				"echo unread",
			)
			if got != want+"\n300000\nunread\n" {
				t.Errorf("stdin %q gave %q", stdin, got)
			}
		}
	}
}

// Bug 3728.
func TestAToolMayReadStandardInputToItsEnd(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		if got := outputOf(t, allowing(t, spec), "timeout 20 wc -c"); got != "0\n" {
			t.Errorf("it gave %q", got)
		}
	})
}

// Bugs 3181 and 3341.
func TestASeekInTheOutputFailsTheTask(t *testing.T) {
	t.Parallel()
	p := evaluating(t, "")
	for _, line := range []string{
		`perl -e 'print "????body"; seek STDOUT, 0, 0; print "head"'`,
		`perl -e 'print "head????body"; seek STDOUT, -8, 1; print "size"'`, // bug 6223
		`perl -e 'print "head????body"; seek STDOUT, -8, 2; print "size"'`,
		`perl -e 'open O, ">&STDOUT"; print O "????body"; seek O, 0, 0; print O "head"'`,
		`perl -e 'open O, ">/dev/stdout"; print O "????body"; seek O, 0, 0; print O "head"'`,
		`perl -e 'open O, ">/dev/stdout"; print O "head????body"; seek O, 4, 0; print O "size"'`, // bug 6224
		`perl -e 'open O, ">&STDOUT"; print O "head????body"; seek O, -8, 1; print O "size"'`,
		`perl -e 'print "head"; seek STDOUT, 4, 1; print "body"'`,
		`perl -e 'seek STDOUT, 4, 0; print "body"'`,
		`perl -e '$at = sysseek(STDOUT, 0, 1) // -1; print "????body"; seek STDOUT, $at, 0; print "head"'`,
		`python3 -c 'import ctypes, os; ctypes.CDLL(None).pwrite(os.dup(1), b"size", 4, 4)'`,
		`python3 -c 'import os; os.pwritev(1, [b"size"], 4)' || true`, // bug 6566
	} {
		if output, err := runLine(t, p, line, 0); !errors.Is(err, errSeeks) {
			t.Errorf("%s gave %q, %v", line, output, err)
		}
	}
	// Bug 6560. zip asks for the position, and then tries to go to the -1 that it got.
	const probes = `perl -e 'sysseek STDOUT, 0, 0; seek STDOUT, -1, 0; print "head"'; printf body >/dev/stdout
		perl -e 'sysseek STDOUT, 0, 1'; python3 -c 'import os; os.pwritev(1, [b"tail"], -1)'`
	if got := outputOf(t, p, probes); got != "headbodytail" {
		t.Errorf("a program that only asks gave %q", got)
	}
}

// Bug 6222. No shell tells its script of these failures, whatever its options are.
func TestAFailedProcessSubstitutionFailsItsTask(t *testing.T) {
	t.Parallel()
	const reco = `printf '#!/bin/sh\necho half; exit 3' >reco; chmod +x reco; `
	p := evaluating(t, "")
	// Each line waits, so that the shell has reaped the process and the worker does not inherit it.
	inBash := func(line string) string { return reco + `bash -euo pipefail -c '` + line + `; sleep 0.5; echo whole'` }
	for _, line := range []string{
		inBash(`while read hit; do echo $hit; done < <(echo half; exit 3)`),
		inBash(`paste <(echo a) <(./reco)`),
		inBash(`echo a | tee >(cat; exit 3) >/dev/null`),
		inBash(`x=$(paste <(./reco))`),
		reco + `x=$(./reco | cat); echo $x`,
		reco + `x=$(sh -c 'exit 3' --input=reco | cat); echo $x`,              // bug 6561
		`bash -c 'paste <(echo a) <(sh -c "exit 3" | sort); sleep 0.5; true'`, // bug 6561
		reco + `python3 -c 'import subprocess; subprocess.run("./reco | gzip >x", shell=True, capture_output=True)'`,
	} {
		if output, err := runLine(t, p, line, 0); err == nil || errors.Is(err, errEnvironment) {
			t.Errorf("%s gave %q, %v", line, output, err)
		}
	}
	for _, line := range []string{
		`paste <(echo a) <(./reco || true) >&2`, `head -n 1 <(yes) >&2`, `cat <(grep none /dev/null)`,
		`if cmp -s <(echo a) <(echo b); then :; fi`, `while read a; do ./reco || true; done < <(echo a) >&2`,
		`if x=$(./reco); then :; fi`,
	} {
		if got := outputOf(t, p, inBash(line)); got != "whole\n" {
			t.Errorf("%s gave %q", line, got)
		}
	}
}

// Bug 6380. Unlike a question about the machine, these stages have data to work on.
func TestAFailedStageThatHasReadTheFrameFailsItsTask(t *testing.T) {
	t.Parallel()
	p := evaluating(t, "")
	run := func(line string) (string, error) {
		task := frameOf("no gzip file")
		task.Parameters["line"] = line + "; echo whole"
		output, err := p.run(t.Context(), "p", task)
		return string(output), err
	}
	for _, line := range []string{
		`n=$(zcat | wc -l)`,
		`bash -c 'n=$(zcat | wc -l)'`,
		`n=$(zcat /dev/stdin | wc -l)`,
		`cat >input; n=$(gzip -d <input | wc -l)`,
		`python3 -c 'import os; os.popen("zcat | wc -l").read()'`,
	} {
		if output, err := run(line); !strings.Contains(fmt.Sprint(err), "which a shell hid") {
			t.Errorf("%s gave %q, %v", line, output, err)
		}
	}
	for _, line := range []string{
		`n=$(ls /no/such | wc -l)`,
		`cat >input; n=$(ls /no/such | wc -l)`,
		`n=$(ls /no/such </dev/null | wc -l)`,
		`cat | sh -c 'n=$(no-such-compiler -v 2>&1 | sed -n p); cat >&2'`, // as ROOT asks
		`cat | sh -c '{ n=$(ls /no/such | wc -l); } </dev/null; cat >&2'`,
		`n=$({ zcat || true; } | wc -l)`,
		// Bug 6780: setup scripts ask in these ways too.
		`cat | sh -c 'n=$(cat /no/such-release | cut -c1); cat >&2'`,
		`for d in /no/such; do echo $d; done | while read d; do n=$(ls $d | wc -l); done`,
		`n=$(echo /bin:/no/such | tr : '\n' | while read d; do [ -d $d ] && echo $d; done | paste -sd:)`,
		`n=$(echo /bin /no/such | xargs ls -d | tail -1)`,
		`n=$(echo other | diff /dev/stdin /etc/passwd | wc -l)`,
		`n=$(cmp - /dev/null </etc/passwd | wc -l)`,
	} {
		if output, err := run(line); output != "whole\n" {
			t.Errorf("%s gave %q, %v", line, output, err)
		}
	}
}

// TestAFailedStageThatIsPipedTheFrameFailsItsTask is expected to fail: bug 6380.
func TestAFailedStageThatIsPipedTheFrameFailsItsTask(t *testing.T) {
	t.Parallel()
	const line = `printf frame >input; hits=$(cat input | zcat | wc -l); echo $hits`
	if output, err := runLine(t, evaluating(t, ""), line, 0); err == nil {
		t.Skipf("expected to fail: the task is ok with %q", output)
	}
}

// TestAFailedStageThatOpensTheFrameItselfFailsItsTask is expected to fail: what is left of bug 6380.
func TestAFailedStageThatOpensTheFrameItselfFailsItsTask(t *testing.T) {
	t.Parallel()
	const line = `printf frame >input; hits=$(perl -e 'open F, "input"; <F> eq "sound" or die' | wc -l); echo $hits`
	if output, err := runLine(t, evaluating(t, ""), line, 0); err == nil {
		t.Skipf("expected to fail: the task is ok with %q", output)
	}
}

// Bug 869.
func TestAHiddenFailureFailsItsTask(t *testing.T) {
	t.Parallel()
	const reco = `sh -c 'echo half; exit 3'`
	p := evaluating(t, "")
	for _, line := range []string{
		reco + " | gzip",
		"cat | " + reco + " | gzip >kept; cat kept",
		"(echo half; exit 3) | while read line; do echo $line; done",
		"(" + reco + " | cat) | gzip",
		`bash -c "` + reco + ` | cat"`,
		"sort /no/such | wc -l", // it closes its output before it exits
		"no-such-tool | wc -l",
		reco + " & wait",
		`bash -c "` + reco + ` >part & wait; cat part"`,
	} {
		if output, err := runLine(
			t,
			p,
			line,
			0,
		); !strings.Contains(fmt.Sprint(err), "which a shell hid") ||
			errors.Is(err, errEnvironment) {
			t.Errorf("%s gave %q, %v", line, output, err)
		}
	}
	for _, line := range []string{
		"{ " + reco + " || true; } | cat >&2",
		"if found=$(" + reco + "); then :; fi",
		"found=$(" + reco + " | cat)",
		"echo hits | grep none | cat",
		"yes | head -n 1 >&2",
		`python3 -c 'while True: print()' | head -n 1 >&2`,
		`python3 -c 'import os, subprocess; os.popen("false | cat").read()
subprocess.run("false", capture_output=True)'`,
		`sh -c 'trap "exit 1" TERM; : >set; while sleep 0.01; do :; done' &
			until [ -e set ]; do :; done; kill $!; wait`,
		`bash -o pipefail -c "` + reco + ` | cat >&2 || true"`,
		reco + " >&2 || true",
	} {
		if got := outputOf(t, p, line+"; echo whole"); got != "whole\n" {
			t.Errorf("%s gave %q", line, got)
		}
	}
}

func TestAScriptStopsAtItsFirstFailure(t *testing.T) {
	t.Parallel()
	for line, fails := range map[string]bool{
		"cat | wc -c >$BUTTERFLY_OUTPUT": false,
		"false | cat":                    true, "false; echo": true, "echo $BUTTERFLY_FILE_ABSENT": true,
	} {
		output, err := allowing(
			t,
			cluster.Program{Script: line, Unwatched: true},
		).run(
			t.Context(),
			"p",
			frameOf("hits"),
		)
		if (err != nil) != fails || !fails && string(output) != "4\n" {
			t.Errorf("%s gave %q, %v", line, output, err)
		}
	}
}

// Bug 1755.
func TestATaskEndsWithItsLastProcess(t *testing.T) {
	t.Parallel()
	onEachMachine(t, evaluator(""), func(t *testing.T, p runner) {
		if _, err := runLine(
			t,
			p,
			"setsid -f sleep 999 >&- 2>&-",
			0,
		); !strings.Contains(
			fmt.Sprint(err),
			`"sleep" is still running`,
		) {
			t.Errorf("a daemon gave %v", err)
		}
		task := frameOf("")
		task.Parameters["line"] = `setsid -f sh -c 'sleep 1.5; echo late >$BUTTERFLY_OUTPUT_DIR/a' >&- 2>&-`
		if _, err := p.run(
			t.Context(),
			"p",
			task,
		); err != nil || len(task.made) != 1 ||
			string(task.made[0].Data) != "late\n" {
			t.Errorf("a late job gave %q, %v", task.made, err)
		}
	})
}

// Bug 3182.
func TestAProgramRunsUnwatchedOnlyIfItSaysSo(t *testing.T) {
	t.Parallel()
	const debugger = `python3 -c 'import ctypes, os
if os.fork() == 0: os._exit(ctypes.CDLL(None).ptrace(0, 0, 0, 0) != 0)
print(os.wait()[1])'`
	spec := evaluator("")
	p := allowing(t, spec)
	expectRefusal(t, p, debugger, "`unwatched: true`")
	p.sandbox.CanWatch = false
	if err := p.checkConfined(); !strings.Contains(fmt.Sprint(err), ".unwatched") {
		t.Errorf("a worker that may not trace starts with %v", err)
	}
	spec.Unwatched = true
	if got := outputOf(t, allowing(t, spec), debugger); got != "0\n" {
		t.Errorf("unwatched, it gave %q", got)
	}
}

// Bug 2106.
func TestALauncherThatFailsIsNotTheProgramsFailure(t *testing.T) {
	t.Parallel()
	p := evaluating(t, "")
	if _, err := runLine(t, p, "exit 126", 0); err == nil || errors.Is(err, errEnvironment) {
		t.Errorf("the program's own status 126 gave %v", err)
	}
	if p.sandbox, _ = sandbox.New(p.scratch.dir); p.sandbox.Kind != sandbox.Namespaces {
		t.Skip("this machine has no namespaces")
	}
	if _, err := runLine(t, p, "true", 0); !errors.Is(err, errEnvironment) {
		t.Errorf("a scratch among the secrets gave %v", err)
	}
}
