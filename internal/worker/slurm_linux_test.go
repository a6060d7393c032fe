package worker

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// Bug 2502.
func TestAJobsProgramCannotProveItsAccountToSlurm(t *testing.T) {
	dir := assert.Must(os.MkdirTemp("/tmp", "slurm")) // a socket's path must be short
	defer os.RemoveAll(dir)
	defer assert.Must(net.Listen("unix", dir+"/munge")).Close()
	defer assert.Must(net.Listen("unix", dir+"/other")).Close()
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
	if got := outputOf(t, p, connects+dir); got != "other" {
		t.Errorf("in namespaces it reached %q", got)
	}
	const hidesSockets = 9
	version, _, _ := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	if int(version) < hidesSockets {
		t.Skipf("expected to fail: bug 3402, since version %d of Landlock hides no socket", int(version))
	}
	p.sandbox.Kind = sandbox.Landlock
	if got := outputOf(t, p, connects+dir); got != "other" {
		t.Errorf("under Landlock it reached %q", got)
	}
}
