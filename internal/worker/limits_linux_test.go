package worker

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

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

// Bug 3401.
func TestAProgramThatFindsNoRoomForANamelessFileIsNotFailed(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"close F; exit 1", "POSIX::_exit 1", "POSIX::abort"} {
		spec := script(`ulimit -c 0; perl -MPOSIX -e 'open F, "+>", undef;
			syswrite F, "x" x (600000 + $ENV{BUTTERFLY_PARAM_MORE}); ` + end + "'")
		spec.Dir = t.TempDir()
		disk := crowdedDisk(t)
		b := newBench(t, spec, disk)
		if report, _ := b.try(t.Context(), "p", "a", protocol.Job{}); report.Cause != work.NoRoom {
			t.Errorf("after %s the task is %s: %s", end, report.State, report.Error)
		}
		assert.Must(0, os.Remove(disk+"/neighbour"))
		larger := protocol.Job{Parameters: map[string]string{"more": "2000000"}}
		if report, _ := b.try(t.Context(), "p", "a", larger); report.State != work.Failed {
			t.Errorf("after %s a task that needs more than the disk is %s: %s", end, report.State, report.Error)
		}
	}
}

// Bug 3401.
func TestAProgramThatFindsNoRoomForAMomentIsNotFailed(t *testing.T) {
	t.Parallel()
	disk, meet := crowdedDisk(t), t.TempDir()+"/meet"
	assert.Must(0, unix.Mkfifo(meet, 0o600))
	spec := script(`perl -e '<STDIN>; open F, ">$ENV{TMPDIR}/f"; syswrite F, "x" x 600000;
		open M, "` + meet + `"; <M>; exit 1'`)
	spec.Dir = t.TempDir()
	go func() {
		defer assert.Must(os.OpenFile(meet, os.O_WRONLY, 0)).Close()
		assert.Must(0, os.Remove(disk+"/neighbour"))
	}()
	if report, _ := newBench(t, spec, disk).try(t.Context(), "p", "a", protocol.Job{}); report.State == work.Failed {
		t.Errorf("the task has failed with %s", report.Error)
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
