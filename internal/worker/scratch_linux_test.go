package worker

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Bug 2111.
func TestAWorkerLeavesAnotherMachinesScratchAlone(t *testing.T) {
	shared := t.TempDir()
	theirs := filepath.Join(shared, scratchPrefix+"far-away-1")
	assert.Must(0, os.Mkdir(theirs, 0o700))
	assert.Must(openScratch(shared)).close()
	if _, err := os.Stat(theirs); err != nil {
		t.Error(err)
	}
}

// Bug 2111.
func TestATaskWhoseScratchIsRemovedIsHandedBack(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		meet := t.TempDir()
		b := newBench(t, spec, t.TempDir())
		made := make(chan harvest)
		go func() {
			made <- b.harvest(t, fmt.Sprintf(": >file; cd %s; : >made; until [ -e gone ]; do sleep 0.01; done", meet))
		}()
		eventually(t, "the file is made", func() bool { _, err := os.Stat(meet + "/made"); return err == nil })
		assert.Must(0, os.Rename(b.programs.scratch.dir, filepath.Join(t.TempDir(), "removed")))
		write(t, meet+"/gone", "", 0o600)
		if h := <-made; h.State != work.Returned || !strings.Contains(h.Error, "was removed") {
			t.Errorf("it is %s, with the files %q: %s", h.State, h.files, h.Error)
		}
		if h := b.harvest(t, ": >file"); len(h.files) != 1 {
			t.Errorf("the next task has the files %q: %s", h.files, h.Error)
		}
	})
}

// Bug 2110.
func TestAProgramWhoseToolsCannotRunInScratchIsRefused(t *testing.T) {
	t.Parallel()
	disk := t.TempDir()
	if unix.Mount("none", disk, "tmpfs", unix.MS_NOEXEC, "") != nil {
		t.Skip("this needs to mount")
	}
	t.Cleanup(func() { unix.Unmount(disk, unix.MNT_DETACH) })
	spec := script(`eval "$BUTTERFLY_PARAM_LINE"`)
	for dir, line := range map[string]string{
		installOrdinary(t): `PATH=$OLDPWD/bin:$PATH; factor 7`,
		t.TempDir():        `cd - >&2; echo 'echo calibrated' >factor; chmod +x factor; PATH=$PWD:$PATH; factor 7`,
	} {
		spec.Dir = dir
		h := newBench(t, spec, disk).harvest(t, line)
		if h.output != "calibrated\n" && (h.State != work.Returned || !strings.Contains(h.Error, "noexec")) {
			t.Errorf("%s is %s, with %q: %s", line, h.State, h.output, h.Error)
		}
	}
	spec.Dir, spec.Link, spec.Build = installOrdinary(t), cluster.Paths{"bin"}, []string{"bin"} // bug 3256
	if h := newBench(t, spec, disk).harvest(t, `PATH=$OLDPWD/bin:$PATH; factor 7`); h.output != "calibrated\n" {
		t.Errorf("a program that links its tools gave %q: %s", h.output, h.Error)
	}
}

// refuseLeases has Linux answer this process as NFS does for a file of which it holds no delegation.
func refuseLeases() {
	const load, equals = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ
	filter := []unix.SockFilter{
		{Code: load},
		{Code: equals, K: unix.SYS_FCNTL, Jf: 3},
		{Code: load, K: 24},
		{Code: equals, K: unix.F_SETLEASE, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EAGAIN)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	runtime.LockOSThread()
	assert.Must(0, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno != 0 {
		panic(errno)
	}
}

// Bug 2317. It runs in a process of its own.
func TestTasksEndOnAScratchWithoutLeases(t *testing.T) {
	t.Parallel()
	if os.Getenv("WITHOUT_LEASES") == "" {
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		alone.Env = append(os.Environ(), "WITHOUT_LEASES=1")
		if said, err := alone.CombinedOutput(); err != nil {
			t.Errorf("%v: %.2000s", err, said)
		}
		return
	}
	refuseLeases()
	b := newBench(t, script(`exec >$BUTTERFLY_OUTPUT 2>&1; eval "$BUTTERFLY_PARAM_LINE"`), t.TempDir())
	h := b.harvest(t, `printf 1 >a; printf half; (sleep 0.2; printf ' and half') &`)
	if h.output != "half and half" || h.files["a"] != "1" {
		t.Errorf("it gave %q and %q: %s", h.output, h.files, h.Error)
	}
	job := protocol.Job{Files: map[string]protocol.Input{"gains": b.input(7)}}
	if report, _ := b.try(t.Context(), "p", "a", job); report.State != work.Finished {
		t.Errorf("a task with a file of its pass is %s: %s", report.State, report.Error)
	}
	unclosed := served(t, "kept = []", `lambda task: kept.append(open(task.output_dir / "a", "w")) or b""`)
	unclosed.Resident = true
	if h := newBench(t, unclosed, t.TempDir()).harvest(t, ""); !strings.Contains(h.Error, "still open") {
		t.Errorf("a task with an unclosed file is %s: %s", h.State, h.Error)
	}
}
