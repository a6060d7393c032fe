package worker

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Each input and file here takes one page of a disk that has ten, and a task's two lists take one each.
func TestATaskFailsForLackOfRoomOnlyIfTheDiskIsTooSmall(t *testing.T) {
	disk, page := t.TempDir(), os.Getpagesize()
	if err := unix.Mount("none", disk, "tmpfs", 0, "nr_blocks=10"); err != nil {
		t.Skipf("mounting a tmpfs: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	b := newBench(t, script(`head -c $(($BUTTERFLY_PARAM_PAGES * $(getconf PAGESIZE))) /dev/zero >$BUTTERFLY_OUTPUT`), disk)
	expect := func(what string, inputs, files uint32, outputPages string, want work.State, words string) {
		t.Helper()
		job := protocol.Job{Files: map[string]protocol.Input{}, Parameters: map[string]string{"pages": outputPages}}
		for n := range inputs {
			job.Inputs = append(job.Inputs, b.input(n))
		}
		for n := range files {
			job.Files[string('a'+rune(n))] = b.input(100 + n)
		}
		if report, _ := b.try(t.Context(), "p", "a", job); report.State != want || !strings.Contains(report.Error, words) {
			t.Errorf("%s is %s: %s", what, report.State, report.Error)
		}
	}
	expect("a task with many files", 1, 6, "1", work.Finished, "")
	expect("one that finds those files in its way", 6, 0, "1", work.Returned, errNoRoom.text)
	expect("its next attempt", 6, 0, "1", work.Finished, "")
	expect("one with more inputs than the disk holds", 11, 0, "1", work.Failed, "do not fit")
	expect("one with more files than the disk holds", 1, 11, "1", work.Failed, "do not fit")
	expect("one whose output fills the disk", 1, 0, "20", work.Failed, "")

	if err := os.WriteFile(filepath.Join(disk, "neighbour"), make([]byte, 5*page), 0o600); err != nil {
		t.Fatal(err)
	}
	expect("one whose inputs find a neighbour in their way", 6, 0, "1", work.Returned, errNoRoom.text)
	expect("one whose output does", 1, 0, "4", work.Returned, errNoRoom.text)
	expect("one that is too large beside a neighbour", 11, 0, "1", work.Failed, "do not fit")
}

// Bug 213.
func TestAProgramThatFindsNoRoomForAScratchFileIsNotFailed(t *testing.T) {
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		disk, page := t.TempDir(), os.Getpagesize()
		if err := unix.Mount("none", disk, "tmpfs", 0, "nr_blocks=10"); err != nil {
			t.Skipf("mounting a tmpfs: %v", err)
		}
		t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
		b := newBench(t, spec, disk)
		expect := func(what string, pages int, want work.State, cause work.Cause) {
			t.Helper()
			line := fmt.Sprintf("head -c %d /dev/zero >scratch && rm scratch", pages*page)
			report, _ := b.try(t.Context(), "p", "a", protocol.Job{Parameters: map[string]string{"line": line}})
			if report.State != want || report.Cause != cause {
				t.Errorf("%s is %s: %s", what, report.State, report.Error)
			}
		}
		expect("a task that is alone on the disk", 6, work.Finished, 0)
		write(t, filepath.Join(disk, "neighbour"), strings.Repeat("x", 5*page), 0o600)
		expect("the same beside a neighbour", 6, work.Returned, work.NoRoom)
		os.Remove(filepath.Join(disk, "neighbour"))
		expect("one that needs more than the disk", 11, work.Failed, 0)
	})
}

// Bug 6521. A program that checks or reserves its room fails without filling the disk.
func TestAFrameOnTheScratchDiskFailsNoProgramThatWantsItsRoom(t *testing.T) {
	disk := t.TempDir()
	if err := unix.Mount("none", disk, "tmpfs", 0, "size=600M"); err != nil {
		t.Skipf("mounting a tmpfs: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	b := newBench(t, script(`[ $(df -m --output=avail . | tail -1) -ge $BUTTERFLY_PARAM_ROOM ] || exit 3`), disk)
	b.site.large.Store(newContent(make([]byte, hugeFrame)))
	for room, want := range map[string]work.State{"500": work.Finished, "700": work.Failed} {
		report, _ := b.try(t.Context(), "p", "a", protocol.Job{Parameters: map[string]string{"room": room}})
		if report.State != want {
			t.Errorf("one that wants %s MiB is %s: %s", room, report.State, report.Error)
		}
	}
}
