package worker

import (
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// slurmJob gives a job's worker, and a way to ask which of the sockets "munge" and "other" its program reaches.
func slurmJob(t *testing.T) (_ runner, reached func() string) {
	dir := assert.Must(os.MkdirTemp("/tmp", "slurm")) // a socket's path must be short
	t.Cleanup(func() { os.RemoveAll(dir) })
	for _, name := range []string{"/munge", "/other"} {
		socket := assert.Must(net.Listen("unix", dir+name))
		t.Cleanup(func() { socket.Close() })
	}
	write(t, dir+"/slurm.conf", "#AuthInfo=socket="+dir+"/other\nInclude auth.conf\n", 0o600)
	write(t, dir+"/auth.conf", "AuthInfo=ttl=60,socket="+dir+"/munge,cred_expire=9\n", 0o600)
	t.Setenv("SLURM_CONF", dir+"/slurm.conf")
	t.Setenv("SLURM_JWT", "token")
	const connects = `printf "$SLURM_JWT"; perl -MSocket -e 'for (qw(munge other)) {
		socket S, AF_UNIX, SOCK_STREAM, 0; print if connect S, pack_sockaddr_un "$ARGV[0]/$_" }' `
	p := evaluating(t, t.TempDir())
	var err error
	if p.sandbox, err = sandbox.New(slurmPaths(dir + "/spool/job1/slurm_script")...); err != nil {
		t.Skipf("this machine has no namespaces: %v", err)
	}
	return p, func() string { return outputOf(t, p, connects+dir) }
}

// Bug 2502.
func TestAJobsProgramCannotProveItsAccountToSlurm(t *testing.T) {
	p, reached := slurmJob(t)
	if got := reached(); got != "other" {
		t.Errorf("in namespaces it reached %q", got)
	}
	const hidesSockets = 9
	version, _, _ := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	if int(version) < hidesSockets {
		t.Skipf("version %d of Landlock hides no socket", int(version))
	}
	p.sandbox.Kind = sandbox.Landlock
	if got := reached(); got != "other" {
		t.Errorf("under Landlock it reached %q", got)
	}
}

// Bug 3402.
func TestAnOldLandlockIsRefusedUnderSlurm(t *testing.T) {
	if os.Getenv("OLD_LANDLOCK") == "" { // a filter cannot be taken back
		again := exec.Command("/proc/self/exe", "-test.v", "-test.run", t.Name())
		again.Env = append(os.Environ(), "OLD_LANDLOCK=1")
		if said, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		} else if strings.Contains(string(said), "--- SKIP") {
			t.Skipf("%q", said)
		}
		return
	}
	noVersion := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_LANDLOCK_CREATE_RULESET, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_ABS, K: 32}, // its third argument
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.LANDLOCK_CREATE_RULESET_VERSION, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	filter := &unix.SockFprog{Len: uint16(len(noVersion)), Filter: &noVersion[0]}
	if _, _, err := unix.Syscall(unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(filter))); err != 0 {
		t.Skipf("installing a filter: %v", err)
	}
	for _, allowed := range []bool{false, true} {
		spec := evaluator("")
		spec.WeakSandbox = allowed
		p := allowing(t, spec)
		p.node.Env.JobCredential = t.TempDir() + "/job1/slurm_script"
		p.sandbox = newSandbox(p.node)
		p.sandbox.Kind = sandbox.Landlock
		if allowed {
			outputOf(t, p, "true")
		} else if expectRefusal(t, p, "true", "programs.p.weak_sandbox"); p.checkConfined() == nil {
			t.Error("the worker would start")
		}
	}
}
