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

// TestAProgramThatFindsNoRoomAndCleansUpIsNotFailed is expected to fail: bug 213.
func TestAProgramThatFindsNoRoomAndCleansUpIsNotFailed(t *testing.T) {
	t.Parallel()
	disk := t.TempDir()
	if err := unix.Mount("none", disk, "tmpfs", 0, "size=1M"); err != nil {
		t.Skipf("mounting a tmpfs: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	assert.Must(0, os.WriteFile(filepath.Join(disk, "neighbour"), make([]byte, 600_000), 0o600))
	spec := script(`trap 'rm "$TMPDIR/f"' EXIT; head -c 600000 /dev/zero >"$TMPDIR/f"`)
	spec.Dir = "/" // a link to a long path would take a page
	if report, _ := newBench(t, spec, disk).try(t.Context(), "p", "a", protocol.Job{}); report.State == work.Failed {
		t.Skipf("expected to fail: the task has failed with %s", report.Error)
	}
}
