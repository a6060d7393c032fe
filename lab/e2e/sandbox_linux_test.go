package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

// startWithout starts a command as on a machine that lacks user namespaces, Landlock, or both.
func startWithout(cmd *exec.Cmd, namespaces, landlock bool) error {
	answer := func(denied bool) unix.SockFilter {
		if denied {
			return unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)}
		}
		return unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
	}
	const load, number, firstArgument = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, 0, 16
	filter := []unix.SockFilter{
		{Code: load, K: number},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_LANDLOCK_CREATE_RULESET, Jf: 1},
		answer(landlock),
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_CLONE, Jf: 3},
		{Code: load, K: firstArgument},
		{Code: unix.BPF_JMP | unix.BPF_JSET, K: unix.CLONE_NEWUSER, Jf: 1},
		answer(namespaces),
		answer(false),
	}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the filter is this thread's and its children's, and the thread ends with the goroutine
		program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		must(0, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
		if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
			started <- errno
			return
		}
		started <- cmd.Start()
	}()
	return <-started
}

// Slurm keeps each job's script, and so its credential, in one spool directory, where its user can read it.
func TestAJobsProgramGetsNoJobsCredential(t *testing.T) {
	if version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION); errno != 0 || version < 2 {
		t.Skip("this machine lacks Landlock")
	}
	machine := must(os.MkdirTemp("", "batch"))
	t.Cleanup(func() { os.RemoveAll(machine) })
	shape := leanShape()
	const steal = "{ grep -ls KEY $0/spool/job1/slurm_script $0/spool/job2/slurm_script || true; } | wc -l"
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"sh", "-c", steal, machine}}
	shape.Tune = func(c *cluster.Config) { c.Node(batchNode).Dir, c.Node(batchNode).MaxSlots = "", 8 }
	u := newUser(t, shape)
	u.each("", cluster.Worker, u.Kill)
	put := func(path string, content []byte) {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(machine, path)), 0o755))
		must(0, os.WriteFile(filepath.Join(machine, path), content, 0o644))
	}
	must(0, os.Chmod(machine, 0o755))
	put("spool/job1/slurm_script", u.credential("first", "1h"))
	put("spool/job2/slurm_script", u.credential("second", "1h"))
	config := must(os.ReadFile(u.ConfigPath()))
	put("cluster.yaml", config)
	put("unconfined.yaml", regexp.MustCompile(`( +)command:`).ReplaceAll(config, []byte("${1}unconfined: true\n$0")))
	binary := must(os.Open(localtest.Binary(t))) // another user may not enter its directory
	defer binary.Close()

	u.expect(0, "run start 1")
	for i, c := range []struct {
		noNamespaces, noLandlock bool
		file, stolen             string
	}{
		{false, false, "cluster.yaml", "0"},
		{true, false, "cluster.yaml", "0"},
		{true, true, "cluster.yaml", ""}, // it does not start
		{true, true, "unconfined.yaml", "2"},
	} {
		var log strings.Builder
		job := exec.CommandContext(t.Context(), "/proc/self/fd/3", "worker", "--cluster", c.file, "--node", batchNode, "--credential", "spool/job1/slurm_script")
		job.Dir, job.ExtraFiles, job.Stderr = machine, []*os.File{binary}, &log
		if os.Geteuid() == 0 {
			job.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		}
		must(0, startWithout(job, c.noNamespaces, c.noLandlock))
		if c.stolen == "" {
			timer := time.AfterFunc(hangLimit, func() { _ = job.Process.Kill() })
			if err := job.Wait(); !timer.Stop() || err == nil || !strings.Contains(log.String(), "programs.prompt.unconfined") {
				t.Errorf("a worker with no sandbox should refuse to start, but: %v\n%s", err, &log)
			}
			continue
		}
		u.send(1, "s000", i, 1)
		if got := u.eventually(0, fmt.Sprint("get 1 s000 ", i, " --pass prompt")); got != c.stolen+"\n" {
			t.Errorf("%+v: the program read this many credentials: %s", c, got)
		}
		must(0, job.Process.Signal(syscall.SIGTERM))
		_ = job.Wait()
	}
}
