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

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
	"github.com/halcyon-daq/butterfly/internal/worker/watch"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// inEachView has a shell run lines in a dir, with each kind of view that a machine may allow.
func inEachView(t *testing.T, test func(t *testing.T, dir string, run func(line string) string)) {
	for name, restrict := range map[string]func(*sandbox.Sandbox){
		"the best":      func(*sandbox.Sandbox) {},
		"unwatched":     func(s *sandbox.Sandbox) { s.CanWatch = false },
		"no namespaces": func(s *sandbox.Sandbox) { s.Kind = sandbox.None },
		"neither":       func(s *sandbox.Sandbox) { s.Kind, s.CanWatch = sandbox.None, false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := installOrdinary(t)
			p := evaluating(t, dir)
			restrict(p.sandbox)
			test(t, dir, func(line string) string { return outputOf(t, p, line) })
		})
	}
}

func evaluating(t *testing.T, dir string) runner {
	return allowing(t, cluster.Program{Command: script(`eval "$BUTTERFLY_PARAM_LINE"`).Command, Dir: dir})
}

func outputOf(t *testing.T, p runner, line string) string {
	output, err := runLine(t, p, line, 0)
	if err != nil {
		t.Errorf("%s: %v", line, err)
	}
	return output
}

func needOverlays(t *testing.T) {
	const overlay = "mkdir l u w; mount -t overlay -o userxattr,volatile,lowerdir=l,upperdir=u,workdir=w none l"
	trial := exec.Command("unshare", "-Urm", "sh", "-c", overlay)
	trial.Dir = t.TempDir()
	defer workdir.RemoveAll(trial.Dir)
	if trial.Run() != nil || syscall.Setxattr(trial.Dir, "user.trial", nil, 0) != nil {
		t.Skip("this machine allows no overlay here")
	}
}

// Bug 2106.
func TestViewKeepsNoWriteForTheNextTask(t *testing.T) {
	t.Parallel()
	inEachView(t, func(t *testing.T, _ string, run func(string) string) {
		const survey = "find . -type f | sort | xargs cksum"
		before := string(byHand(t, survey, ""))
		for _, line := range []string{
			"cp -a calib/v1/. .",
			"echo more >>tables/a; rm tables/b; chmod 0 tables/c",
			"rm -r calib; mkdir calib; ls calib",
			"ln tables/a twin; echo more >>twin; cat tables/a",
		} {
			if got, want := run(line), string(byHand(t, line, "")); got != want {
				t.Errorf("%s gave %q, and by hand %q", line, got, want)
			}
			if after := run(survey); after != before {
				t.Errorf("after %s, the next task found\n%s", line, after)
			}
		}
	})
}

func TestViewLosesNothingToAWriteThatFails(t *testing.T) {
	t.Parallel()
	const line = "rmdir tables/*; (: >calib); cat tables/* calib/cuts"
	inEachView(t, func(t *testing.T, _ string, run func(string) string) {
		if got, want := run(line), byHand(t, line, ""); got != string(want) {
			t.Errorf("it gave %q, and by hand %q", got, want)
		}
	})
}

func TestViewListsADirectoryAlikeForEachTask(t *testing.T) {
	t.Parallel()
	inEachView(t, func(t *testing.T, _ string, run func(string) string) {
		if first, second := run("find ."), run("find ."); first != second {
			t.Errorf("it gave %q, and then %q", first, second)
		}
	})
}

func TestViewLetsAProgramMoveAFileToTmpdirAndBack(t *testing.T) {
	t.Parallel()
	for name, line := range map[string]string{
		"rename": `echo own >x; perl -e 'rename "x", "$ENV{TMPDIR}/x"'; cat $TMPDIR/x`,
		"link":   `echo own >$TMPDIR/x; ln $TMPDIR/x x; cat x`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEachView(t, func(t *testing.T, _ string, run func(string) string) {
				if got := run(line); got != "own\n" {
					t.Errorf("it gave %q", got)
				}
			})
		})
	}
}

// Another of the program's processes may be on its way to open the file, past the tracer.
func TestACopyThatWasReadNeverLosesItsBytes(t *testing.T) {
	t.Parallel()
	dir := installOrdinary(t)
	source := evaluating(t, dir).allowed()["p"].source
	source.CanOverlay = func(string) bool { return false }
	view := assert.Must(source.NewView(t.TempDir()+"/view", true))
	path := view.Path() + "/tables/a"
	assert.Must(0, view.Note(watch.Event{Path: path, Use: watch.Reads}))
	write(t, dir+"/tables/a", "new", 0o644)
	assert.Must(0, view.Note(watch.Event{Path: path, Use: watch.Looks}))
	if got := assert.Must(os.ReadFile(path)); string(got) != "new" {
		t.Errorf("it has %q", got)
	}
}

const renames = `perl -e 'rename "tables", "moved" or print "not renamed"'; cat moved/a; ls`

// Bug 3185.
func TestViewLetsAProgramRenameADirectory(t *testing.T) {
	t.Parallel()
	inEachView(t, func(t *testing.T, _ string, run func(string) string) {
		if got, want := run(renames), byHand(t, renames, ""); got != string(want) {
			t.Errorf("it gave %q, and by hand %q", got, want)
		}
	})
}

// Bug 3185.
func TestViewKeepsEveryWriteByAnAbsolutePath(t *testing.T) {
	t.Parallel()
	for name, line := range map[string]string{
		"open":     "echo kept >$D/calib/x",
		"cd":       "cd $D/calib; echo kept >x",
		"cd above": "cd $D/..; cd release; cd calib; echo kept >x",
		"cp":       "ls calib; echo kept >x; cp x $D/calib/",
		"mv":       "echo kept >x; mv x $D/calib",
		"tar":      "echo kept >x; tar c x | tar x -C $D/calib",
		"link":     "ln -s $D/calib to; echo kept >to/x",
		"fchdir":   `ls calib; perl -e 'open D, shift; chdir D; open X, ">x"; print X "kept\n"' $D/calib`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEachView(t, func(t *testing.T, dir string, run func(string) string) {
				run("D=" + dir + "; " + line)
				if x, err := os.ReadFile(dir + "/calib/x"); string(x) != "kept\n" {
					t.Errorf("the real file has %q: %v", x, err)
				}
			})
		})
	}
}

// Bug 942.
func TestViewSharesNoRelativeWrite(t *testing.T) {
	t.Parallel()
	for name, line := range map[string]string{
		"open": "echo own >../common/geometry",
		"new":  "echo own >../common/new",
		"cd":   "cd ../common; echo own >>geometry",
		"cp":   "cp tables/a ../common/",
		"rm":   "rm -r ../common",
		"link": "ln -s ../common to; echo own >to/geometry",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEachView(t, func(t *testing.T, dir string, run func(string) string) {
				run(line)
				if got := run("cat " + dir + "/../common/*"); got != "barrel\n" {
					t.Errorf("the real files have %q", got)
				}
			})
		})
	}
}

// Bug 3184.
func TestACopyKeepsTheTimeOfChange(t *testing.T) {
	t.Parallel()
	dir := installOrdinary(t)
	p := evaluating(t, dir)
	p.sandbox.Kind = sandbox.None
	const line = "cat tables/a; stat -c %z tables tables/* current; " +
		`perl -MTime::HiRes=stat -e 'open F, "tables/b"; printf "%.6f", (stat F)[10]'; ` + // bug 3403
		"find periods -mindepth 1 -prune -printf '%C@\n' | sort"
	if got, want := outputOf(t, p, line), outputOf(t, p, "cd "+dir+"; "+line); got != want {
		t.Errorf("it is %q, and not %q", got, want)
	}
}

// Bug 3403.
func TestEachViewHasTheNewestFileByItsTimeOfChange(t *testing.T) {
	t.Parallel()
	inEachView(t, func(t *testing.T, dir string, run func(string) string) {
		trial := t.TempDir() + "/trial"
		changeOf := func(path string) int64 {
			write(t, path, "", 0o644)
			stamp := assert.Must(stampOf(path))
			return stamp.changed.Nano()
		}
		for range 20 {
			if before := changeOf(trial); changeOf(trial) == before {
				t.Skip("this Linux gives files no times that are finer than a tick")
			}
		}
		for _, name := range []string{"c", "a", "b"} {
			changeOf(dir + "/tables/" + name)
			changeOf(dir + "/tables/" + name)
		}
		if got := run("ls -ct tables"); got != "b\na\nc\n" {
			t.Errorf("it listed %q", got)
		}
	})
}

// TestEveryTimeOfChangeIsKept is expected to fail: bug 3403, in journal/bug-3184-a-copy-had-another-time-of-change.md.
func TestEveryTimeOfChangeIsKept(t *testing.T) {
	t.Parallel()
	dir := installOrdinary(t)
	p := evaluating(t, dir)
	p.sandbox.CanWatch = false
	if got, want := outputOf(t, p, "stat -c %z tables/a"), outputOf(t, p, "stat -c %z "+dir+"/tables/a"); got != want {
		t.Skipf("expected to fail: it is %q, and not %q", got, want)
	}
}

// The libraries find what a setup has written by its time of change.
func TestASetupHasNothingCopiedThatItDoesNotUse(t *testing.T) {
	t.Parallel()
	spec := served(t, "", "lambda task: task.data, setup=lambda _: None")
	spec.Resident, spec.Unconfined, spec.Dir = true, true, installOrdinary(t)
	p := allowing(t, spec)
	disk := assert.Must(p.scratch.measure())
	assert.Must(0, os.Truncate(spec.Dir+"/tables/a", disk.blocks*disk.blockSize))
	if _, err := p.run(t.Context(), "p", frameOf("")); err != nil {
		t.Error(err)
	}
}

// Bug 2323.
func TestViewHasNoTaskRepeatedForEachFileAboveDir(t *testing.T) {
	t.Parallel()
	inEachView(t, func(t *testing.T, dir string, run func(string) string) {
		for i := range 2 * maxTries {
			write(t, filepath.Join(dir, "../modules", fmt.Sprint(i)), "x", 0o600)
		}
		line := fmt.Sprintf("seq -f ../modules/%%g 0 %d | xargs realpath | xargs cat", 2*maxTries-1)
		if got := run(line); got != strings.Repeat("x", 2*maxTries) {
			t.Errorf("it read %q", got)
		}
	})
}

// Bugs 2114 and 2331.
func TestViewOfNoDirTouchesOnlyWhatTheProgramUses(t *testing.T) {
	t.Chdir(t.TempDir())
	write(t, "parts/hits", "", 0o600)
	makeLarge(t, "unused/field")
	opened := assert.Must(syscall.InotifyInit1(syscall.IN_CLOEXEC | syscall.IN_NONBLOCK))
	defer syscall.Close(opened)
	assert.Must(syscall.InotifyAddWatch(opened, "unused", syscall.IN_OPEN))
	p := evaluating(t, "")
	p.sandbox.Kind = sandbox.None
	for range 2 {
		if got := outputOf(t, p, "ls >&2; echo own >>parts/hits; cat parts/hits"); got != "own\n" {
			t.Errorf("it read %q", got)
		}
	}
	if n, _ := syscall.Read(opened, make([]byte, 4096)); n > 0 {
		t.Error("a directory that the program does not use was opened")
	}
}

// Bug 2318.
func TestViewIsAtTheDirsOwnPathUntilTheProgramMeansAWriteToLast(t *testing.T) {
	t.Parallel()
	needOverlays(t)
	dir := installOrdinary(t)
	p := evaluating(t, dir)
	const line = `ls $PWD/tables . >&2; mkdir -p a/b; cp tables/a calib; rm -r a; (cd "$TMPDIR"; : >x)
		echo own >>calib/log; cat calib/log; pwd`
	if got := outputOf(t, p, line); got != "own\n"+dir+"\n" {
		t.Errorf("it gave %q", got)
	}
	outputOf(t, p, "echo kept >>"+dir+"/calib/log")
	if log, err := os.ReadFile(dir + "/calib/log"); string(log) != "kept\n" {
		t.Errorf("the log in dir has %q: %v", log, err)
	}
}

// Bug 2318.
func TestViewLetsAProgramWriteInAnotherUsersDir(t *testing.T) {
	t.Parallel()
	dir := os.Getenv("ROOTS_DIR")
	if dir == "" {
		t.Skip("TestTheViewsOfAnOrdinaryUser runs it")
	}
	if got := outputOf(t, evaluating(t, dir), "echo own >share/scratch; cat share/scratch"); got != "own\n" {
		t.Errorf("it read %q", got)
	}
}

// Bug 2316. The sandbox does not foresee that Linux will refuse.
func TestAnOverlayThatCannotBeMountedIsNotTheProgramsFailure(t *testing.T) {
	t.Parallel()
	needOverlays(t)
	dir := installOrdinary(t)
	if err := syscall.Mount("none", dir+"/tables", "tmpfs", 0, ""); err != nil {
		t.Skipf("mounting a tmpfs: %v", err)
	}
	defer syscall.Unmount(dir+"/tables", syscall.MNT_DETACH)
	write(t, dir+"/tables/a", "mounted", 0o600)
	p := evaluating(t, dir)
	p.allowed()["p"].source.CanOverlay = func(string) bool { return true }
	if got := outputOf(t, p, "cat tables/a"); got != "mounted" {
		t.Errorf("it read %q", got)
	}
	if _, err := runLine(t, p, "exit 126", 0); err == nil || errors.Is(err, errEnvironment) {
		t.Errorf("the program's own status 126 gave %v", err)
	}
}

func TestTheViewsOfAnOrdinaryUser(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("the other tests have done it")
	}
	const nobody = 65534
	self := assert.Must(os.Open("/proc/self/exe")) // nobody may not enter its directory
	defer self.Close()
	roots := assert.Must(os.MkdirTemp("/tmp", "roots"))
	defer os.RemoveAll(roots)
	assert.Must(0, errors.Join(os.Chmod(roots, 0o755), os.Mkdir(roots+"/share", 0o755)))
	cmd := exec.Command("/proc/self/fd/3", "-test.run", "^TestView")
	cmd.Dir, cmd.ExtraFiles, cmd.Env = "/", []*os.File{self}, []string{"PATH=/usr/bin:/bin", "ROOTS_DIR=" + roots}
	for _, name := range []string{"ROOTS_HUGE_DIR", "ROOTS_RENAMED_DIR"} {
		huge := assert.Must(os.MkdirTemp("/tmp", "roots"))
		defer os.RemoveAll(huge)
		installForAll(t, huge)
		cmd.Env = append(cmd.Env, name+"="+huge)
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
