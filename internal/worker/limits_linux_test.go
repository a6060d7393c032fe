package worker

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// TestTwoVersionsOfAModuleAreTwoBuilds is expected to fail: bug 913.
func TestTwoVersionsOfAModuleAreTwoBuilds(t *testing.T) {
	t.Parallel()
	in := &installation{spec: cluster.Program{Command: []string{"sh", "reco.sh"}, Dir: t.TempDir()}}
	write(t, filepath.Join(in.spec.Dir, "reco.sh"), ". ./fit.sh", 0o600)
	idWith := func(module string) string {
		write(t, filepath.Join(in.spec.Dir, "fit.sh"), module, 0o600)
		return assert.Must(in.look()).id
	}
	if old := idWith("echo old"); idWith("echo new") == old {
		t.Skip("expected to fail: both have the program_id " + old)
	}
}

// TestAProgramCannotReachAnotherWorkersScratch is expected to fail: bug 204.
func TestAProgramCannotReachAnotherWorkersScratch(t *testing.T) {
	t.Parallel()
	other := assert.Must(openScratch(t.TempDir()))
	defer other.close()
	input := other.newPath()
	write(t, input, "sound", 0o600)
	_, _ = allowing(t, script("printf forged >"+input)).run(t.Context(), "p", frameOf(""))
	if string(assert.Must(os.ReadFile(input))) != "sound" {
		t.Skip("expected to fail: it has changed the other worker's file")
	}
}

// crowdedDisk has room for 1 MiB, of which a neighbour takes more than half.
func crowdedDisk(t *testing.T) string {
	disk := t.TempDir()
	if err := unix.Mount("none", disk, "tmpfs", 0, "size=1M"); err != nil {
		t.Skipf("mounting a tmpfs: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	assert.Must(0, os.WriteFile(filepath.Join(disk, "neighbour"), make([]byte, 600_000), 0o600))
	return disk
}

// TestAProgramThatFindsNoRoomForANamelessFileIsNotFailed is expected to fail: bug 3401.
func TestAProgramThatFindsNoRoomForANamelessFileIsNotFailed(t *testing.T) {
	t.Parallel()
	spec := script(`exec >"$TMPDIR/f"; rm "$TMPDIR/f"; head -c 600000 /dev/zero`)
	spec.Dir = t.TempDir()
	b := newBench(t, spec, crowdedDisk(t))
	if report, _ := b.try(t.Context(), "p", "a", protocol.Job{}); report.State == work.Failed {
		t.Skipf("expected to fail: the task has failed with %s", report.Error)
	}
}

// Bug 213.
func TestAProgramThatFindsNoRoomAndCleansUpIsNotFailed(t *testing.T) {
	t.Parallel()
	disk := crowdedDisk(t)
	spec := script(`trap 'rm "$TMPDIR/f"' EXIT; head -c 600000 /dev/zero >"$TMPDIR/f"`)
	spec.Dir = t.TempDir()
	b := newBench(t, spec, disk)
	if report, _ := b.try(t.Context(), "p", "a", protocol.Job{}); report.Cause != work.NoRoom {
		t.Errorf("beside a neighbour the task is %s: %s", report.State, report.Error)
	}
	assert.Must(0, os.Remove(filepath.Join(disk, "neighbour")))
	spec.Command = script(`trap 'rm "$TMPDIR/f"' EXIT; head -c 2000000 /dev/zero >"$TMPDIR/f"`).Command
	if report, _ := newBench(t, spec, disk).try(t.Context(), "p", "a", protocol.Job{}); report.State != work.Failed {
		t.Errorf("a task that needs more than the disk is %s: %s", report.State, report.Error)
	}
}
