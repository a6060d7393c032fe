package worker

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// Bug 6502. The test runs itself in a new PID namespace, which keeps the /proc of the outer one.
func TestAnotherNamespacesProcIsRefused(t *testing.T) {
	const inside = "BUTTERFLY_TEST_IN_NAMESPACE"
	if t.Parallel(); os.Getenv(inside) != "" {
		_, err := new(programs).open()
		t.Fatal(err)
	}
	cmd := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), inside+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	said, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Skipf("this user cannot make a PID namespace: %v", err)
	}
	if !strings.Contains(string(said), "--mount-proc") {
		t.Errorf("the check gave %v: %s", err, said)
	}
}
