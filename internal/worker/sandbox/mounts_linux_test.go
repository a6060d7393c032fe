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

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox/launcher"
)

func TestAProgramDoesNotKeepADataDiskMounted(t *testing.T) {
	unmountUnderAProgram(t, unix.MS_PRIVATE, "touch $0/keeper/x && echo written") // bug 204: it gets Landlock
}

// Bug 204.
func TestAProtectedDataDiskCanBeUnmounted(t *testing.T) {
	unmountUnderAProgram(t, unix.MS_SHARED, "touch $0/x $0/keeper/x; ls $0/x $0/keeper/x")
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
	s.Protect([]string{data + "/keeper"}, []string{data + "/keeper"}, t.TempDir())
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

// Bug 204.
func TestLandlockProtectsOtherNodesData(t *testing.T) {
	s, err := newOf([]Kind{Landlock}, []string{t.TempDir()})
	if err != nil || landlockVersion() < launcher.KnowsTruncation {
		t.Skip("this machine lacks a recent Landlock")
	}
	data, own := t.TempDir(), t.TempDir()
	assert.Must(0, os.WriteFile(data+"/frame", []byte("sound"), 0o600))
	s.Protect([]string{data}, nil, own)
	const spoil = `cd $1; f=$0/frame; { echo forged >$f; perl -e 'truncate shift, 0' $f; ln $f alias; echo forged >alias
		touch $0/new; mv $f moved; rm $f; mv $0 $0.moved; } 2>&-; mkdir d; echo own >f; mv f d; ls $0; cat $f d/f`
	if said, err := s.run(exec.Command("sh", "-c", spoil, data, own), Task{}); said != "frame\nsoundown\n" {
		t.Errorf("it gave %q, %v", said, err)
	}
}

// Bugs 204 and 3402.
func TestEachWeaknessIsNamed(t *testing.T) {
	defer func(real func() int) { landlockVersion = real }(landlockVersion)
	some := []string{t.TempDir()}
	for _, c := range []struct {
		kind    Kind
		version int
		slurm   bool
		data    []string
		weak    bool
	}{
		{Landlock, 8, true, nil, true},
		{Landlock, 9, true, nil, false},
		{Namespaces, 8, true, nil, false},
		{Landlock, 2, false, nil, false},
		{Landlock, 2, false, some, true},
		{Landlock, 3, false, some, false},
		{Namespaces, 2, false, some, false},
	} {
		landlockVersion = func() int { return c.version }
		s := &Sandbox{Kind: c.kind, GuardsSockets: c.slurm}
		if s.Protect(c.data, nil, t.TempDir()); (s.Weakness() != nil) != c.weak {
			t.Errorf("%+v gave %v", c, s.Weakness())
		}
	}
}
