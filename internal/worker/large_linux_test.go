package worker

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// Bug 1080.
func TestALargeDirIsRealFilesToEveryProgram(t *testing.T) {
	t.Parallel()
	spec := runsLines(t)
	spec.Dir = t.TempDir()
	makeLarge(t, filepath.Join(spec.Dir, "field"))
	for i := range 300 {
		write(t, filepath.Join(spec.Dir, "calib/gains", fmt.Sprint(i)), "", 0o600)
	}
	inEachConvention(t, spec, func(t *testing.T, spec cluster.Program) {
		const line = "find calib/gains -type f | wc -l; stat -c %s field; tar c field | tar xO | wc -c; find . -type l"
		if got := newBench(t, spec, t.TempDir()).shell(t, line); got != "300\n5242880\n5242880\n" {
			t.Errorf("it found %q", got)
		}
	})
}

func TestAProgramReadsFromALargeDirAsThatChanges(t *testing.T) {
	t.Parallel()
	const keeps = `kept = open("calib/kept")`
	spec := served(t, keeps, `lambda task: subprocess.check_output(task.parameters["line"], shell=True)`)
	inEachConvention(t, spec, func(t *testing.T, spec cluster.Program) {
		spec.Dir = t.TempDir()
		install := func(name, text string) {
			write(t, filepath.Join(spec.Dir, name+".new"), text, 0o600)
			assert.Must(0, os.Rename(filepath.Join(spec.Dir, name+".new"), filepath.Join(spec.Dir, name)))
		}
		makeLarge(t, filepath.Join(spec.Dir, "field"))
		for _, name := range []string{"calib/kept", "replaced", "database"} {
			install(name, "old")
		}
		b := newBench(t, spec, t.TempDir())
		for _, name := range []string{"added", "replaced", "database", "calib/kept"} {
			b.shell(t, "cat added replaced; cat <>database") // SQLite too opens for writing what it only reads
			install(name, "new")
			if got := b.shell(t, "cat "+name); got != "new" {
				t.Errorf("%s reads %q", name, got)
			}
		}
	})
}

func TestAResidentProgramOutlastsANewFileInALargeDir(t *testing.T) {
	t.Parallel()
	spec := runsLines(t)
	spec.Resident, spec.Dir = true, t.TempDir()
	makeLarge(t, filepath.Join(spec.Dir, "field"))
	b := newBench(t, spec, t.TempDir())
	first := b.shell(t, "cat run2; : >own; echo $PPID")
	makeLarge(t, filepath.Join(spec.Dir, "run2"))
	if got := b.shell(t, "stat -c %s run2; echo $PPID"); got != "5242880\n"+first {
		t.Errorf("after process %s came %q", first, got)
	}
}

func TestADirThatCanNeitherBeMountedNorCopiedIsRefused(t *testing.T) {
	t.Parallel()
	spec := script(": >>huge; find . -type f")
	spec.Unconfined, spec.Dir = true, t.TempDir()
	b := newBench(t, spec, t.TempDir())
	disk := assert.Must(b.programs.scratch.measure())
	write(t, filepath.Join(spec.Dir, "huge"), "", 0o600)
	assert.Must(0, os.Truncate(filepath.Join(spec.Dir, "huge"), disk.blocks*disk.blockSize))
	report, _ := b.try(t.Context(), "p", "a", protocol.Job{})
	if report.State != work.Returned || !strings.Contains(report.Error, "absolute path") {
		t.Errorf("the attempt is %s: %s", report.State, report.Error)
	}
	assert.Must(0, os.Truncate(filepath.Join(spec.Dir, "huge"), 1))
	if got := b.shell(t, ""); got != "./huge\n" {
		t.Errorf("once the file was small, it found %q", got)
	}
}

// withoutDir is an unconfined program with no dir, whose worker was started beside a large file.
func withoutDir(t *testing.T) bench {
	t.Chdir(t.TempDir())
	makeLarge(t, assert.Must(filepath.Abs("field")))
	spec := script(`eval "$BUTTERFLY_PARAM_LINE"`)
	spec.Unconfined = true
	return newBench(t, spec, t.TempDir())
}

func TestATaskThatReadALinkInPlaceOfAFileIsRepeatedWithTheFile(t *testing.T) {
	if got := withoutDir(t).shell(t, "tar c field | tar xO | wc -c"); got != "5242880\n" {
		t.Errorf("the archive has %q bytes", got)
	}
}

// Bug 1080.
func TestAProgramWithNoDirFindsALargeFileThatItNeverOpens(t *testing.T) {
	if withoutDir(t).shell(t, "find . -type f") != "./field\n" {
		t.Error("it took the file for a link")
	}
}

// Bug 1363. That is where systemd and most containers start a worker.
func TestAProgramWithNoDirMayListTheRootAndUseItsDirectories(t *testing.T) {
	t.Chdir("/")
	spec := script(`eval "$BUTTERFLY_PARAM_LINE"`)
	spec.Unconfined = true
	for _, line := range []string{"ls -l >&2", "test -d proc/self"} {
		if got := newBench(t, spec, t.TempDir()).shell(t, line+" && echo done"); got != "done\n" {
			t.Errorf("%s gave %q", line, got)
		}
	}
}

// Bug 1363.
func TestAProgramWithNoDirMayListAnEntryThatIsTooLargeToCopy(t *testing.T) {
	b := withoutDir(t)
	disk := assert.Must(b.programs.scratch.measure())
	assert.Must(0, os.Truncate("field", disk.blocks*disk.blockSize))
	report, _ := b.try(t.Context(), "p", "a", protocol.Job{Parameters: map[string]string{"line": "ls -l"}})
	if report.State != work.Finished {
		t.Errorf("the attempt is %s: %s", report.State, report.Error)
	}
}

// above is a program whose dir has calibrations beside it, and further up.
func above(t *testing.T, spec cluster.Program) cluster.Program {
	top := t.TempDir()
	spec.Dir = filepath.Join(top, "a/b/c")
	for _, path := range []string{"far", "a/b/calib/gains/1", "a/b/c/own"} {
		write(t, filepath.Join(top, path), "gain\n", 0o600)
	}
	write(t, filepath.Join(top, "a/field"), "map", 0o600)
	assert.Must(0, os.Truncate(filepath.Join(top, "a/field"), 17<<20))
	return spec
}

// Bug 1080.
func TestWhatLiesAboveDirIsRealFiles(t *testing.T) {
	t.Parallel()
	for line, want := range map[string]string{
		"find ../calib/gains -type f | xargs cat":                    "gain\n",
		"ls ../../../.. >&2; grep -rh gain ../calib":                 "gain\n",           // as du would
		"readlink ../calib; realpath --relative-to=. ../calib/gains": "../calib/gains\n", // bug 1521
		"dd if=../../../far iflag=nofollow || true":                  "gain\n",
		"grep -rh gain ..":                             "gain\ngain\n",
		"stat -c %s $PWD/../../../far":                 "5\n",
		"tar cS -C ../.. field | tar xO | head -c 3":   "map",
		"cp -r ../calib .; rm -r calib/*; ls ../calib": "gains\n",
	} {
		b := newBench(t, above(t, script(`eval "$BUTTERFLY_PARAM_LINE"`)), t.TempDir())
		if got := b.shell(t, line); got != want {
			t.Errorf("%s gave %q", line, got)
		}
	}
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		if got := newBench(t, above(t, spec), t.TempDir()).shell(t, "find ../calib -type f | wc -l"); got != "1\n" {
			t.Errorf("it found %q", got)
		}
	})
}

func TestAnOperatorWhoSearchesScratchHasNoTaskRepeated(t *testing.T) {
	t.Parallel()
	meet := t.TempDir()
	spec := above(t, script("cd "+meet+"; echo try >>tries; until [ -e searched ]; do sleep 0.01; done; cat tries"))
	spec.Unconfined = true
	b, tries := newBench(t, spec, t.TempDir()), make(chan string)
	go func() { tries <- b.shell(t, "") }()
	eventually(t, "the task begins", func() bool { _, err := os.Stat(meet + "/tries"); return err == nil })
	filepath.WalkDir(b.programs.scratch.dir, func(string, os.DirEntry, error) error { return nil })
	write(t, meet+"/searched", "", 0o600)
	if got := <-tries; got != "try\n" {
		t.Errorf("the operator's search was taken for the program's: %q", got)
	}
}

func TestAProgramThatCannotBeWatchedGetsNoLinkAndIsHeld(t *testing.T) {
	t.Parallel()
	spec := above(t, script(`find ../calib -type f; eval "$BUTTERFLY_PARAM_LINE"`))
	b := unwatched(t, spec, t.TempDir())
	if got := b.shell(t, "stat -c %s ../../field"); got != "../calib/gains/1\n17825792\n" {
		t.Errorf("it found %q", got)
	}
	report, _ := b.try(t.Context(), "p", "a", protocol.Job{Parameters: map[string]string{"line": "ls .."}})
	if report.State != work.Returned || !strings.Contains(report.Error, "absolute path") {
		t.Errorf("the attempt that listed what it was not given is %s: %s", report.State, report.Error)
	}
	task := frameOf("")
	if _, err := (runner{b.programs}).run(t.Context(), "prompt", task); err != nil || !task.process.mayHideAStop() {
		t.Errorf("its success is not held: %v", err)
	}
}

func TestStandInsAreFoundOutOnADiskWithoutAccessTimes(t *testing.T) {
	disk := t.TempDir()
	if err := syscall.Mount("none", disk, "tmpfs", syscall.MS_NOATIME, ""); err != nil {
		t.Skipf("mounting a tmpfs: %v", err)
	}
	t.Cleanup(func() { syscall.Unmount(disk, syscall.MNT_DETACH) })
	spec := withoutDir(t).programs.allowed()["prompt"].spec
	for _, line := range []string{"find . -type f -printf x", "echo >>field; readlink field || printf x"} {
		if got := newBench(t, spec, disk).shell(t, line); got != "x" {
			t.Errorf("%s gave %q", line, got)
		}
	}
}
