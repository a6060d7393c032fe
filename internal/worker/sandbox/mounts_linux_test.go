package sandbox

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/assert"
)

func TestAProgramDoesNotKeepADataDiskMounted(t *testing.T) {
	unmountUnderAProgram(t, unix.MS_PRIVATE, ":")
}

// Bug 204.
func TestAProtectedDataDiskCanBeUnmounted(t *testing.T) {
	unmountUnderAProgram(t, unix.MS_SHARED, "touch $0/x && echo written")
}

// unmountUnderAProgram has that run a line first, which must print nothing. $0 is the disk.
func unmountUnderAProgram(t *testing.T, propagation uintptr, line string) {
	above := t.TempDir()
	if err := unix.Mount(above, above, "", unix.MS_BIND, ""); err != nil {
		t.Skipf("cannot mount: %v", err)
	}
	defer unix.Unmount(above, unix.MNT_DETACH)
	assert.Must(0, errors.Join(unix.Mount("", above, "", propagation, ""), os.Mkdir(above+"/disk", 0o700)))
	secrets, data := t.TempDir(), above+"/disk"
	s, err := newOf([]Kind{Namespaces}, []string{secrets})
	if err != nil || (&Sandbox{Kind: Landlock}).try() != nil {
		t.Skip("this machine lacks one of the two kinds of sandbox")
	}
	s.KeepUnmountable([]string{data})
	if err := unix.Mount("none", data, "tmpfs", unix.MS_NOSUID|unix.MS_NOEXEC|unix.MS_NOATIME, ""); err != nil {
		t.Skipf("cannot mount: %v", err)
	}
	defer unix.Unmount(data, unix.MNT_DETACH)
	if err := unix.Mount("", data, "", propagation, ""); err != nil {
		t.Fatal(err)
	}
	key := filepath.Join(secrets, "key")
	os.WriteFile(key, []byte("secret\n"), 0o600)

	assert.Must(0, os.Mkdir(data+"/keeper", 0o700))
	s.Protect([]string{data, data + "/keeper"}, t.TempDir())
	program := exec.Command("sh", "-c", line+"; cat "+key+"; echo started; read end", data)
	admit := s.Confine(program, Task{})
	stdin, _ := program.StdinPipe()
	stdout, _ := program.StdoutPipe()
	if err := program.Start(); err != nil {
		t.Fatal(err)
	}
	admit()
	defer program.Wait()
	defer stdin.Close()
	if line, _ := bufio.NewReader(stdout).ReadString('\n'); line != "started\n" {
		t.Fatalf("the program said %q", line)
	}

	if err := unix.Unmount(data, 0); err != nil {
		t.Fatal(err)
	}
	mounts, err := os.ReadFile("/proc/" + strconv.Itoa(program.Process.Pid) + "/mountinfo")
	if err != nil || strings.Contains(string(mounts), data) {
		t.Errorf("the program still has the disk mounted (%v)", err)
	}
}
