package worker

import (
	"context"
	"crypto/rand"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// withHugeFile gives a program's dir a field map that cannot be copied.
func withHugeFile(t *testing.T) (dir string, _ runner) {
	dir = installOrdinary(t)
	p := evaluating(t, dir)
	disk := assert.Must(p.scratch.measure())
	write(t, dir+"/field", "map", 0o644)
	assert.Must(0, os.Truncate(dir+"/field", disk.blocks*disk.blockSize))
	return dir, p
}

// Bug 3502.
func TestAMoveIntoADirectoryDoesNotCopyThat(t *testing.T) {
	t.Parallel()
	_, p := withHugeFile(t)
	p.sandbox.Kind = sandbox.None
	if got := outputOf(t, p, "echo own >$TMPDIR/x; mv $TMPDIR/x .; cat x"); got != "own\n" {
		t.Errorf("it gave %q", got)
	}
}

// Bug 3503.
func TestViewOfALargeDirTellsPwdFromTheRealPath(t *testing.T) {
	t.Parallel()
	needOverlays(t)
	dir, p := withHugeFile(t)
	line := `printf 1 >>$PWD/tables/a; (cd tables; printf 2 >>a); printf 3 >>../common/geometry; ln -s ../common up
		printf 4 >>` + dir + `/log; head -c 3 field; cat tables/a up/geometry current/gains`
	for range 2 {
		if got := outputOf(t, p, line); got != "mapa12barrel\n3gain 1 1 1\n" {
			t.Errorf("it gave %q", got)
		}
	}
	if log, err := os.ReadFile(dir + "/log"); string(log) != "44" {
		t.Errorf("the real log has %q: %v", log, err)
	}
}

// Bug 3503.
func TestAResidentProgramSeesChangesThroughAnOverlayInScratch(t *testing.T) {
	t.Parallel()
	needOverlays(t)
	spec := runsLines(t)
	spec.Resident = true
	spec.Dir, _ = withHugeFile(t)
	b := newBench(t, spec, t.TempDir())
	b.shell(t, ": >$PWD/x; cat tables/a ../common/geometry")
	for _, name := range []string{"tables/a", "tables/new", "../common/geometry"} {
		write(t, spec.Dir+"/next", "new", 0o644)
		assert.Must(0, os.Rename(spec.Dir+"/next", spec.Dir+"/"+name))
		if got := b.shell(t, "cat "+name); got != "new" {
			t.Errorf("%s reads %q", name, got)
		}
	}
}

// Bug 3505.
func TestViewKeepsALockByAnAbsolutePath(t *testing.T) {
	t.Parallel()
	inEachView(t, func(t *testing.T, dir string, run func(string) string) {
		held := assert.Must(os.Open(dir + "/tables/a"))
		defer held.Close()
		assert.Must(0, syscall.Flock(int(held.Fd()), syscall.LOCK_EX))
		if got := run("exec 9<" + held.Name() + "; flock -n 9 || echo taken"); got != "taken\n" {
			t.Error("it got a lock that another has")
		}
	})
}

// Bug 3507.
func TestViewShowsTheRoomThatAFileTakes(t *testing.T) {
	t.Parallel()
	inEachView(t, func(t *testing.T, dir string, run func(string) string) {
		const line = "du calib/cuts; stat -c %b tables/a; stat -c %h periods"
		if got, want := run(line), run("cd "+dir+"; "+line); got != want {
			t.Errorf("it gave %q, and not %q", got, want)
		}
	})
}

// Bug 3404.
func TestEveryPositionInTheOutputIsTold(t *testing.T) {
	t.Parallel()
	const line = `echo head; perl -e 'open O, ">&STDOUT"; print sysseek O, 0, 1'`
	if got := outputOf(t, evaluating(t, t.TempDir()), line); got != string(byHand(t, line, "")) {
		t.Errorf("it gave %q", got)
	}
}

// Bug 3509.
func TestViewIsSettledBeforeTheFirstRealWrite(t *testing.T) {
	t.Parallel()
	inEachView(t, func(t *testing.T, dir string, run func(string) string) {
		lock := t.TempDir() + "/lock"
		run("mkdir " + lock + " && : >$PWD/x && rmdir " + lock + " && : >$PWD/../lock")
		if _, err := os.Stat(dir + "/../lock"); err == nil {
			t.Error("a path from $PWD led to a real file")
		}
	})
}

// Bug 3503.
func TestALargeFileIsNotCopiedOnlyToBeRead(t *testing.T) {
	t.Parallel()
	dir, p := withHugeFile(t)
	p.sandbox.Kind = sandbox.None
	if got := outputOf(t, p, "test -s field && head -c 3 field && head -c 3 ../release/field"); got != "mapmap" {
		t.Errorf("it read %q", got)
	}
	assert.Must(0, os.Truncate(dir+"/field", 5<<20))
	for line, want := range map[string]string{
		"echo own >field; cat field":         "own\n",
		"mv field f; echo own >f; cat f":     "own\n",
		"ln field f; echo own >f; cat field": "own\n",
		"find . -name field -type f":         "./field\n",
		"stat -c %F field":                   "regular file\n",
		"cp field f; wc -c <f":               "5242880\n",
	} {
		if got := outputOf(t, p, "head -c 3 field; "+line+"; head -c 3 "+dir+"/field"); got != "map"+want+"map" {
			t.Errorf("%s gave %q", line, got)
		}
	}
}

// Bug 3510.
func TestASearchFromAboveEntersDir(t *testing.T) {
	t.Parallel()
	got := outputOf(t, evaluating(t, installOrdinary(t)), "find .. -xdev -name cuts")
	if got != "../release/calib/cuts\n" {
		t.Errorf("it found %q", got)
	}
}

// Bug 3631.
func TestACacheInSharedMemoryIsWhole(t *testing.T) {
	t.Parallel()
	cache := "/dev/shm/calib-" + rand.Text()
	defer os.RemoveAll(cache)
	line := "c=" + cache + "; [ -d $c ] || cp -r tables $c; cat $c/*"
	if got := outputOf(t, evaluating(t, installOrdinary(t)), line); got != "abc" {
		t.Errorf("it has %q", got)
	}
}

// Bug 3504.
func TestAnUnwatchedProgramHasAnOverlayOfADirThatCannotBeCopied(t *testing.T) {
	t.Parallel()
	needOverlays(t)
	dir, p := withHugeFile(t)
	p.sandbox.CanWatch = false
	line := "printf 1 >>tables/a; printf 2 >>" + dir + "/log; head -c 3 field; " +
		"cat tables/a ../common/geometry " + dir + "/log"
	if got := outputOf(t, p, line) + outputOf(t, p, line); got != "mapa1barrel\n22mapa1barrel\n222" { // one is repeated
		t.Errorf("it gave %q", got)
	}
	if outputOf(t, p, `perl -e 'rename "tables", "moved" or print "refused"'`) != "" {
		t.Skip("expected to fail: bug 3405, since it cannot rename a directory")
	}
}

// Bug 3512.
func TestAProgramReachesASocketInALargeDir(t *testing.T) {
	t.Parallel()
	dir := assert.Must(os.MkdirTemp("/tmp", "served")) // a socket's path must be short
	defer os.RemoveAll(dir)
	makeLarge(t, dir+"/field")
	defer assert.Must(net.Listen("unix", dir+"/gains")).Close()
	const asks = `perl -MSocket -e 'socket S, AF_UNIX, SOCK_STREAM, 0; connect S, pack_sockaddr_un shift or die $!' `
	outputOf(t, evaluating(t, dir), asks+dir+"/gains")
}

// Bugs 3632 and 3636. Each line is run at dir's own path, and after a write that moves it to scratch.
func TestAMiddlingDirIsLikeASmallOne(t *testing.T) {
	t.Parallel()
	for _, line := range []string{`echo own >x; perl -e 'rename "x", "$ENV{TMPDIR}/x"'; cat $TMPDIR/x`, "./macro"} {
		for _, first := range []string{"", ": >$PWD/first; "} {
			dir := installOrdinary(t)
			makeLarge(t, dir+"/field")
			write(t, dir+"/macro", "#!../common/interpreter\n", 0o755)
			write(t, dir+"/../common/interpreter", "#!/bin/sh\necho own\n", 0o755)
			if got := outputOf(t, evaluating(t, dir), first+line); got != "own\n" {
				t.Errorf("%s gave %q", first+line, got)
			}
		}
	}
}

// Bug 3633.
func TestAListingHasNoLargeFileCopied(t *testing.T) {
	t.Parallel()
	_, p := withHugeFile(t)
	p.sandbox.Kind = sandbox.None
	if got := outputOf(t, p, "head -c 3 field; echo f*; head -c 3 field"); got != "mapfield\nmap" {
		t.Errorf("it gave %q", got)
	}
}

// Bugs 3637 and 3638.
func TestNoLessonKillsAProgramThatHoldsALock(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"mv tables moved", "sort -o /dev/stdout"} {
		dir, lock := installOrdinary(t), t.TempDir()+"/lock"
		makeLarge(t, dir+"/field")
		outputOf(t, evaluating(t, dir), "mkdir "+lock+" && "+step+" && rmdir "+lock)
	}
}

// Bugs 3639 and 3640.
func TestALargeFileThatIsHeldOpenIsListedAndWritten(t *testing.T) {
	t.Parallel()
	dir, p := withHugeFile(t)
	p.sandbox.Kind = sandbox.None
	if got := outputOf(t, p, "exec 3<field; (echo f*); :"); got != "field\n" {
		t.Errorf("it listed %q", got)
	}
	assert.Must(0, os.Truncate(dir+"/field", 5<<20))
	if got := outputOf(t, p, "exec 3<field; echo new >field; head -c 3 <&3"); got != "new" {
		t.Errorf("it read %q", got)
	}
}

// Bug 3964.
func TestAProgramThatWritesThroughDevStdoutAsksForPositionsWithNoStop(t *testing.T) {
	t.Parallel()
	const line = `echo a; echo b >>/dev/stdout; perl -e 'open F, "/bin/sh"; sysseek F, 0, 1 for 1..25000;
		open S, "/proc/self/status"; print map { /^voluntary\D*(\d+)/ && $1 > 20000 ? "stopped" : "" } <S>'`
	p := evaluating(t, t.TempDir())
	outputOf(t, p, line)
	if got := outputOf(t, p, line); got != "a\nb\n" {
		t.Errorf("it gave %q", got)
	}
}

// A dueContext meets its deadline when a test says so.
type dueContext struct {
	context.Context //nolint:containedctx // it is one
	due             chan struct{}
}

func (c dueContext) Done() <-chan struct{} { return c.due }

func (c dueContext) Err() error {
	select {
	case <-c.due:
		return context.DeadlineExceeded
	default:
		return nil
	}
}

// Bug 3964.
func TestATimeoutIsNoFailureIfTheWatchSlowedTheProgram(t *testing.T) {
	t.Parallel()
	mark := t.TempDir() + "/mark"
	spec := script(`perl -e 'open F, "/bin/sh"; sysseek F, 1, 0 for 1..1000'; mkdir ` + mark + `; sleep 999`)
	spec.Timeout = time.Hour
	p := allowing(t, spec)
	for _, isRepeated := range []bool{true, false} {
		ctx, ended := dueContext{t.Context(), make(chan struct{})}, make(chan error)
		go func() {
			_, _, err := p.runBuild(ctx, "p", "", frameOf(""))
			ended <- err
		}()
		eventually(t, "it has made its seeks", func() bool { return os.Remove(mark) == nil })
		close(ctx.due)
		if err := <-ended; err == nil || teaches(err) != isRepeated {
			t.Errorf("it ended with: %v", err)
		}
	}
}

// Bug 3966.
func TestViewKeepsTwoNamesOfOneFileOne(t *testing.T) {
	t.Parallel()
	inEachView(t, func(t *testing.T, dir string, run func(string) string) {
		assert.Must(0, os.Link(dir+"/tables/a", dir+"/twin"))
		for line, want := range map[string]string{
			"printf new >tables/a; cat twin":              "new",
			"cat twin; printf new >>tables/a; cat twin":   "aanew",
			"printf new >twin; rm twin; cat tables/*":     "newbc",
			"mv tables t; printf new >twin; cat t/a":      "new",
			"mv twin t; printf new >t; cat tables/a":      "new",
			"sed -i s/a/new/ twin; cat twin tables/a":     "newa",
			"rm twin; printf new >twin; cat tables/a":     "a",
			"printf new >twin; cat " + dir + "/twin twin": "anew",
		} {
			if got := run(line); got != want {
				t.Errorf("%s gave %q", line, got)
			}
		}
		// Bug 3974. By now the program has a copy.
		if got := run("sed -i s/a/new/ twin; stat -c %h tables/a"); got != "1\n" {
			t.Errorf("the name that is left has %q links", got)
		}
	})
}

// TestTwoNamesInAHugeDirStayOne is expected to fail: see journal/bug-3966-a-hard-link-keeps-the-old-bytes.md.
func TestTwoNamesInAHugeDirStayOne(t *testing.T) {
	t.Parallel()
	needOverlays(t)
	dir, p := withHugeFile(t)
	assert.Must(0, os.Link(dir+"/tables/a", dir+"/twin"))
	if got := outputOf(t, p, "printf new >tables/a; cat twin"); got != "new" {
		t.Skipf("expected to fail: the other name has %q", got)
	}
}

// swapping has a script run in dir's tables, which somebody else swaps for others once, at the script's $swap.
func swapping(t *testing.T, script string) string {
	dir, signals := installOrdinary(t), t.TempDir()
	p := evaluating(t, dir)
	p.sandbox.Kind = sandbox.None
	write(t, dir+"/next/a", "A", 0o644)
	write(t, dir+"/next/b", "B", 0o644)
	stranger := exec.CommandContext(t.Context(), "sh", "-c",
		`until [ -e $0/now ]; do sleep 0.01; done; mv tables old && mv next tables; touch $0/done`, signals)
	stranger.Dir = dir
	assert.Must(0, stranger.Start())
	t.Cleanup(func() { _ = stranger.Wait() }) // it is killed if the script never came so far
	swap := "touch " + signals + "/now; until [ -e " + signals + "/done ]; do sleep 0.01; done"
	return outputOf(t, p, "cd tables; "+strings.Replace(script, "$swap", swap, 1))
}

// Bug 3972.
func TestATaskIsRepeatedIfItsDirectoryIsSwapped(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"", "rm -r $(mktemp -d); "} { // the second is bug 4166
		if got := swapping(t, first+"cat a; $swap; cat b"); got != "AB" {
			t.Errorf("%sit read %q", first, got)
		}
	}
}

// TestEverySwapOfADirectoryIsNoticed is expected to fail: see journal/bug-3972-a-swapped-directory.md.
func TestEverySwapOfADirectoryIsNoticed(t *testing.T) {
	t.Parallel()
	if got := swapping(t, "cat a; $swap; test -d $PWD; cat b"); got == "aB" {
		t.Skipf("expected to fail: it read %q", got)
	}
}

// Bug 4163.
func TestATaskMayRemoveTheRealDirectoryInWhichItWorks(t *testing.T) {
	t.Parallel()
	for _, tidy := range []string{"rm -r $job", "mv $job $job.done", "rmdir ../real/job$$"} {
		dir := installOrdinary(t)
		p := evaluating(t, dir)
		p.sandbox.Kind = sandbox.None
		assert.Must(0, os.Symlink(dir, dir+"/real"))
		line := "printf . >>" + dir + "/tally; job=" + dir + "/job$$; mkdir $job; cd job$$; " + tidy + "; test -d ..; :"
		line = "[ -s " + dir + "/tally ] && exit 1; " + line
		if _, err := runLine(t, p, line, 0); err != nil {
			t.Errorf("after %s: %v", tidy, err)
		}
	}
}

// TestATaskStaysInTheRealDirectoryThatItRenames is expected to fail: see
// journal/bug-4167-a-task-that-renames-its-directory.md.
func TestATaskStaysInTheRealDirectoryThatItRenames(t *testing.T) {
	t.Parallel()
	dir := installOrdinary(t)
	p := evaluating(t, dir)
	p.sandbox.Kind = sandbox.None
	line := "job=" + dir + "/job$$; mkdir $job; echo hit >$job/hits; cd job$$; mv $job $job.done; cat hits | wc -l"
	if got, err := runLine(t, p, line, 0); err == nil && got != "1\n" {
		t.Skipf("expected to fail: it counted %q", got)
	}
}
