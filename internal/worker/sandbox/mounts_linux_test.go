package sandbox

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAProgramDoesNotKeepADataDiskMounted(t *testing.T) {
	secrets, data := t.TempDir(), t.TempDir()
	s, err := newOf([]Kind{Namespaces}, []string{secrets})
	if err != nil || (&Sandbox{Kind: Landlock}).try() != nil {
		t.Skip("this machine lacks one of the two kinds of sandbox")
	}
	s.KeepUnmountable([]string{data})
	if err := unix.Mount("none", data, "tmpfs", 0, ""); err != nil {
		t.Skipf("cannot mount: %v", err)
	}
	defer unix.Unmount(data, unix.MNT_DETACH)
	if err := unix.Mount("", data, "", unix.MS_PRIVATE, ""); err != nil {
		t.Fatal(err)
	}
	key := filepath.Join(secrets, "key")
	os.WriteFile(key, []byte("secret\n"), 0o600)

	program := exec.Command("sh", "-c", "cat "+key+"; echo started; read end")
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
