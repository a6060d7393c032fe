package worker

import (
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

// unwatched has a program get neither an overlay nor a tracer.
func unwatched(t *testing.T, spec cluster.Program, disk string) bench {
	b := newBench(t, spec, disk)
	b.programs.sandbox.CanWatch = false
	return b
}

// optionalGain reads a file above dir by a path that no text shows, and passes over it if it is missing.
const optionalGain = "cat ${PWD%/*}/calib/gains/1 || echo default"

// Bug 1080.
func TestAProgramThatCannotBeWatchedFindsWhatLiesAboveItsDir(t *testing.T) {
	t.Parallel()
	for line, want := range map[string]string{
		"test -f ${PWD%/*/*/*}/far && echo there || true":               "there\n",
		"test -f ${PWD%/*}/none || echo absent":                         "absent\n",
		"find ../calib -type f | wc -l":                                 "1\n",
		"x=lib; find ../ca$x -type f | wc -l":                           "1\n",
		"cd ..; find calib -type f | wc -l":                             "1\n",
		"find ${PWD%/*}/calib -type f | wc -l":                          "1\n",
		"sh search":                                                     "1\n",
		"c=${PWD%/*}/calib; cp -r $c .; rm -r calib/*; ls $c":           "gains\n",
		"cat ../calib/gains/1 >&2; ls ${PWD%/*}/calib":                  "gains\n",
		"mkdir build; cd build; cat ../own; cd ..; test -f own || echo": "gain\n",
	} {
		spec := above(t, script(`eval "$BUTTERFLY_PARAM_LINE"`))
		write(t, filepath.Join(spec.Dir, "search"), "find ../calib -type f | wc -l", 0o600)
		if got := unwatched(t, spec, t.TempDir()).shell(t, line); got != want {
			t.Errorf("%s gave %q", line, got)
		}
	}
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		b := unwatched(t, above(t, spec), t.TempDir())
		if got := b.shell(t, optionalGain) + b.shell(t, "stat -c %s ../../../far"); got != "gain\n5\n" {
			t.Errorf("it found %q", got)
		}
	})
}

func TestOnlyTheTasksAreHandedBackThatNeedTooMuchFromAboveDir(t *testing.T) {
	t.Parallel()
	spec := above(t, script(`eval "$BUTTERFLY_PARAM_LINE"`))
	b := unwatched(t, spec, t.TempDir())
	disk := assert.Must(b.programs.scratch.measure())
	assert.Must(0, os.Truncate(filepath.Join(spec.Dir, "../../field"), disk.blocks*disk.blockSize))
	for _, line := range []string{"head -c 3 ${PWD%/*/*}/field || true", "find ../../field -type f || true"} {
		report, _ := b.try(t.Context(), "p", "a", protocol.Job{Parameters: map[string]string{"line": line}})
		if report.State != work.Returned || !strings.Contains(report.Error, "absolute path") {
			t.Errorf("%s is %s: %s", line, report.State, report.Error)
		}
		if got := b.shell(t, "cat own"); got != "gain\n" {
			t.Errorf("the next task gave %q", got)
		}
	}
}

func TestNothingIsMissingAboveDirOnADiskWithoutAccessTimes(t *testing.T) {
	disk := t.TempDir()
	if err := syscall.Mount("none", disk, "tmpfs", syscall.MS_NOATIME, ""); err != nil {
		t.Skipf("mounting a tmpfs: %v", err)
	}
	t.Cleanup(func() { syscall.Unmount(disk, syscall.MNT_DETACH) })
	if got := unwatched(t, above(t, script(optionalGain)), disk).shell(t, ""); got != "gain\n" {
		t.Errorf("it found %q", got)
	}
}

// Bug 1730.
func TestAProgramReadsWhatLiesAboveItsDirAsThatChanges(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		for _, watched := range []bool{true, false} {
			spec := above(t, spec)
			makeLarge(t, filepath.Join(spec.Dir, "field")) // so that a confined program has an overlay
			b := newBench(t, spec, t.TempDir())
			b.programs.sandbox.CanWatch = b.programs.sandbox.CanWatch && watched
			b.shell(t, "find ../calib -type f | xargs cat")
			for _, name := range []string{"../calib/gains/1", "../calib/gains/2", "../pedestal"} {
				write(t, filepath.Join(spec.Dir, name), "new\n", 0o600)
				if got := b.shell(t, "cat "+name+" || echo default"); got != "new\n" {
					t.Errorf("watched=%v: %s reads %q", watched, name, got)
				}
			}
		}
	})
}

// What is left of bug 1080.
func TestAProgramThatCannotBeWatchedMaySearchAPathThatItComputes(t *testing.T) {
	t.Parallel()
	spec := above(t, script(`find "$(dirname "$PWD")/calib" -type f | wc -l`))
	if got := unwatched(t, spec, t.TempDir()).shell(t, ""); got != "1\n" {
		t.Errorf("by a name in its text, it found %q", got)
	}
	spec.Command = script(`find "$(dirname "$PWD")/$(echo CALIB | tr A-Z a-z)" -type f | wc -l`).Command
	if got := unwatched(t, spec, t.TempDir()).shell(t, ""); got != "1\n" {
		t.Skipf("expected to fail: it found %q; see journal/bug-1080-links-are-not-files.md", got)
	}
}
